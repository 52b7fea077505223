package storage

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// The writes take 100 KiB/s. One chunk per round trip would carry 40 KiB/s.
func TestSnapshotOvertakesTheWritesOnALinkWithLatency(t *testing.T) {
	for name, lossInterval := range map[string]int{"no loss": 1 << 30, "loss": 150} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1, func(config *Config) { config.KeyCacheBytes, config.LogRetentionBytes = 1<<20, 64<<10 })
				c.crashNode(nodeC)
				c.overwriteKeys(100, 1)
				chunkCount, inFlight := 0, make(chan sentMessage, 1<<12)
				var delivery sync.Mutex // Timers of one instant run in any order, but a link keeps that of its frames.
				c.network.setFilter(func(sent sentMessage) bool {
					if len(sent.frame.SnapshotChunks) == 0 {
						return true
					}
					if chunkCount++; chunkCount%lossInterval != 0 {
						inFlight <- sent
						time.AfterFunc(5*testTick, func() {
							delivery.Lock()
							defer delivery.Unlock()
							c.deliverMessage(<-inFlight)
						})
					}
					return false
				})
				c.startNode(nodeC, newDisk())
				for roundCount := 0; c.getStatus(nodeC).InstalledSnapshotCount == 0; roundCount++ {
					require.Less(t, roundCount, 15)
					c.overwriteKeys(100, 1)
				}
				c.requireEqualReplicas()
			})
		})
	}
}

func TestOptionalTransferIsNotRestartedByTheTruncationOfTheLog(t *testing.T) {
	// The log of 32 KiB may grow to 256 KiB for a follower.
	for name, writeCount := range map[string]int{"within the log": 100, "beyond the log": 400} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1, func(config *Config) { config.KeyCacheBytes = 1 << 20 })
				c.overwriteKeys(1, 1)
				c.requireEqualReplicas()
				var transferNumbers sync.Map
				var transferCount atomic.Int64
				c.network.setFilter(func(sent sentMessage) bool {
					for _, chunk := range sent.frame.SnapshotChunks {
						if _, isKnown := transferNumbers.LoadOrStore(chunk.TransferNumber, true); !isKnown {
							transferCount.Add(1)
						}
					}
					if sent.to != nodeC {
						return true
					}
					sent.frame.SnapshotChunks = nil // Only the heartbeats arrive.
					sent.frame.RaftMessages = slices.DeleteFunc(sent.frame.RaftMessages, func(message *storagepb.RaftMessage) bool { return len(message.Entries) > 0 })
					c.deliverMessage(sentMessage{link: sent.link, data: encodeFrame(nil, sent.frame)})
					return false
				})
				c.overwriteKeys(1, writeCount/2)
				c.runOnReplica(nodeA, func(r *replica) {
					r.incarnation.snapshotSender.runTransfer(r, r.findPeer(nodeC), r.leadership.term, true)
				})
				c.overwriteKeys(1, writeCount/2)
				advanceClock(t, quietPeriod)
				require.EqualValues(t, 1, transferCount.Load())
				c.network.setFilter(nil)
				c.requireEqualReplicas()
			})
		})
	}
}
