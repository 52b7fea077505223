// Package shardround holds the schedule of early copies in a round, which sends one small request to each of many shards.
//
// A round takes as long as its slowest request, and among many shards some request is nearly always lost several times.
// So once half of the shards have finished, the others get copies of their requests, at growing intervals.
// A copy is a retransmission, but no sign that its node has failed.
package shardround

import "time"

// FirstCopyInterval is the time from the start of the copies to the first one.
const FirstCopyInterval = 20 * time.Millisecond

// ShouldStartCopies is true for exactly one finishedCount from 1 to shardCount.
func ShouldStartCopies(finishedCount, shardCount int) bool { return finishedCount == (shardCount+1)/2 }

// GetNextCopyInterval returns the interval that follows interval. A request gets 30 copies in its first 65 s.
func GetNextCopyInterval(interval time.Duration) time.Duration { return interval + interval/4 }
