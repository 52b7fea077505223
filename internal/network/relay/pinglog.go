package relay

import (
	"maps"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

// pingLog measures the round trips of pings. They have no IDs, but the answers on one path keep their order.
// A lost ping makes the later round trips of its path seem longer, until it is maxDetourDelay old.
type pingLog struct {
	sendTimes map[pingPath][]time.Duration
	sweepAt   time.Duration
}

type pingPath struct{ relay, destination topology.NodeID }

func (l *pingLog) listUnanswered(path pingPath, now time.Duration) []time.Duration {
	index, _ := slices.BinarySearch(l.sendTimes[path], now-maxDetourDelay)
	return l.sendTimes[path][index:]
}

func (l *pingLog) recordPing(path pingPath, now time.Duration) {
	if l.sendTimes == nil {
		l.sendTimes = map[pingPath][]time.Duration{}
	}
	if now >= l.sweepAt {
		l.sweepAt = now + maxDetourDelay
		maps.DeleteFunc(l.sendTimes, func(_ pingPath, times []time.Duration) bool { return now-times[len(times)-1] > maxDetourDelay })
	}
	l.sendTimes[path] = append(l.listUnanswered(path, now), now)
}

// forgetOtherPaths must be called when working has become or remains the detour. The unanswered pings of the other candidates are then lost.
func (l *pingLog) forgetOtherPaths(working pingPath) {
	maps.DeleteFunc(l.sendTimes, func(path pingPath, _ []time.Duration) bool {
		return path.destination == working.destination && path != working
	})
}

// recordAnswer returns the round trip, or maxDetourDelay if it knows no such ping.
func (l *pingLog) recordAnswer(path pingPath, now time.Duration) (roundTrip time.Duration) {
	times := l.listUnanswered(path, now)
	if delete(l.sendTimes, path); len(times) == 0 {
		return maxDetourDelay
	}
	if len(times) > 1 {
		l.sendTimes[path] = times[1:]
	}
	return now - times[0]
}
