package linkquality

// TCP repairs most losses of a busy link within a round trip, but stalls at many of those on the sparser connections of
// clients. So minLossCount losses within lossWindowSegments, which is 1%, count as a stall.
const (
	minLossCount       = 3
	lossWindowSegments = 300
)

// segmentCounts holds the totals of one TCP connection.
type segmentCounts struct{ sent, lost uint32 }

// ObserveSegments records the totals of the link's connection. They may start again at zero.
func (l *Link) ObserveSegments(sentCount, lostCount uint32) {
	start := l.lossWindowStart
	if sentCount >= start.sent && lostCount >= start.lost {
		sentDelta, lostDelta := uint64(sentCount-start.sent), uint64(lostCount-start.lost)
		//mutation:linkQuality.loss false 1 of 2
		if lostDelta >= minLossCount && lostDelta*lossWindowSegments >= sentDelta*minLossCount {
			l.stalls.addStall(l.monitor.tickCount)
		} else if sentDelta < lossWindowSegments {
			return
		}
	}
	l.lossWindowStart = segmentCounts{sent: sentCount, lost: lostCount}
}
