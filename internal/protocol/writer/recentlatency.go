package writer

import (
	"slices"
	"time"
)

// recentLatency is the median of the latest replies of all nodes. One slow node or one long wait does not raise it.
// A general slowdown does so within a few replies, while a small client may get less than one per second from each node.
type recentLatency struct {
	samples     [8]time.Duration
	sampleCount int
	// median is 0 while it is too low to affect a timeout. It is outdated from expiresAt on.
	median, expiresAt time.Duration
}

func (l *recentLatency) addSample(sample, maxTimeout, now time.Duration) {
	l.samples[l.sampleCount%len(l.samples)] = sample
	l.sampleCount++
	if minMedian := maxTimeout / 8; max(sample, l.median) >= minMedian {
		sorted := l.samples
		slices.Sort(sorted[:])
		if l.median = sorted[len(sorted)/2]; l.median < minMedian {
			l.median = 0
		}
		l.expiresAt = now + maxTimeout + 2*l.median
	}
}

func (l *recentLatency) getMedian(now time.Duration) time.Duration {
	if now >= l.expiresAt {
		return 0
	}
	return l.median
}
