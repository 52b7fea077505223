// Package throttle delays or refuses the new calls that would use a saturated node. The node's Controller computes
// a Report from its queueing, replies of several nodes carry it to the clients, and each client's Follower applies it.
// So it holds a queue however few requests each client sends.
package throttle

import (
	"math"
	"time"
)

// Report is the state of one Controller. From the highest bit, it has the node ID (32 bits), one of
// the node's shards (16), a sequence number (8), sheddingFlag (1) and the level (7). It is never 0.
type Report uint64

const (
	sheddingFlag = 1 << 7
	// stepsPerLevel is the resolution of the level in a Report.
	stepsPerLevel = 16
	maxLevel      = float64(sheddingFlag-1) / stepsPerLevel
	// delayUnit is the delay at level 1. A client of 0.5.0 waits as long on average, by repeated draws against the share.
	delayUnit = 100 * time.Millisecond
)

// convertDelay returns the level of a Report that does not shed.
func convertDelay(delay time.Duration) float64 {
	return math.Log2(1 + float64(delay)/float64(delayUnit))
}

func (r Report) getDelay() time.Duration {
	return min(time.Duration((math.Exp2(r.GetLevel())-1)*float64(delayUnit)), MaxDelay)
}

func newReport(nodeID uint32, shard int, sequence uint8, level float64, isShedding bool) Report {
	report := Report(nodeID)<<32 | Report(uint16(shard))<<16 | Report(sequence)<<8 | Report(math.Round(level*stepsPerLevel))
	if isShedding {
		report |= sheddingFlag
	}
	return report
}

// GetNodeID returns the node that r describes.
func (r Report) GetNodeID() uint32 { return uint32(r >> 32) }

// GetShard returns one of the shards to which r applies.
func (r Report) GetShard() int { return int(uint16(r >> 16)) }

// GetLevel returns the number of times that the admitted share is halved if r sheds, and otherwise encodes the delay.
func (r Report) GetLevel() float64 { return float64(r%sheddingFlag) / stepsPerLevel }

// IsShedding reports whether the calls outside the share are refused. Otherwise all calls wait.
func (r Report) IsShedding() bool { return r&sheddingFlag != 0 }

// isNewerThan compares reports of one Controller that are less than 128 periods apart.
func (r Report) isNewerThan(other Report) bool { return int8(uint8(r>>8)-uint8(other>>8)) > 0 }
