package delay

import "time"

const (
	// MinQueueLength is the least number of requests in progress that can be a queue.
	MinQueueLength = 8
	// There is no queue once idleSampleCount consecutive samples had fewer.
	idleSampleCount = 8
	// baseSmoothing is the number of such samples over which the normal latency rises.
	baseSmoothing = 4
	// A run is a sequence of samples that all have minRunDelay. It counts from minRunLength samples.
	minRunDelay, minRunLength = 20 * time.Millisecond, 3
	// minAssumptionDuration is the shortest run that starts an assumption.
	minAssumptionDuration = 5 * time.Second
	// The least latency of a run covers one to two runWindow, since a gradual slowdown starts with a low one.
	runWindow = minAssumptionDuration / 2
	// A latency is steady while it stays within 1/steadyDivisor of its first value.
	steadyDivisor = 4
	// A run of withdrawalDuration plus twice the assumed latency ends an assumption.
	withdrawalDuration = 2 * time.Second
	// A step is a rise to stepFactor times the previous latency plus minStepDelay. It must also be twice the time
	// between the two requests, which counts up to maxStepInterval. The queue of an overload grows more slowly.
	stepFactor, minStepDelay, maxStepInterval = 3, 2 * minRunDelay, 100 * time.Millisecond
	// assumedExcessWeight multiplies the excess over an assumed latency, so that a wrong assumption adds little to a queue.
	assumedExcessWeight = 2
)

// Base holds the normal latency of one kind of request. The zero value is ready to use.
type Base struct {
	// latency was measured without a queue.
	latency time.Duration
	// loadedCount is the number of further samples with few requests until there is no queue.
	loadedCount int
	// assumedLatency counts as normal while it exceeds latency. See reviewAssumption.
	assumedLatency time.Duration
	run            delayRun
	previous       sample
	// Until probationEndsAt, the assumption rests on few samples, and any run withdraws it.
	probationEndsAt time.Duration
}

type sample struct{ startedAt, latency time.Duration }

type delayRun struct {
	startedAt, minLatency time.Duration
	length                int
	// windowMinLatency covers the samples since windowStartedAt.
	windowStartedAt, windowMinLatency time.Duration
	// The latency has been near steadyLatency since peakCount requests were in progress. Unless halvedAt is 0, half as many have been since then.
	steadyLatency, halvedAt time.Duration
	peakCount               int
}

func (r *delayRun) addSample(latency time.Duration, requestCount int, now time.Duration) {
	if r.length++; r.length == 1 {
		r.startedAt, r.minLatency, r.windowStartedAt, r.windowMinLatency = now, latency, now, latency
	} else if now-r.windowStartedAt >= runWindow {
		r.minLatency, r.windowStartedAt, r.windowMinLatency = r.windowMinLatency, now, latency
	}
	r.minLatency, r.windowMinLatency = min(r.minLatency, latency), min(r.windowMinLatency, latency)
	switch {
	case requestCount >= r.peakCount || (latency-r.steadyLatency).Abs() > r.steadyLatency/steadyDivisor:
		r.steadyLatency, r.halvedAt, r.peakCount = latency, 0, requestCount
	case 2*requestCount > r.peakCount:
		r.halvedAt = 0
	case r.halvedAt == 0:
		r.halvedAt = now
	}
}

// isIndependentOfLoad reports whether a request that has started beside half as many others has taken as long.
func (r *delayRun) isIndependentOfLoad(latency, now time.Duration) bool {
	return r.halvedAt != 0 && now-latency > r.halvedAt
}

// MeasureExcess is MeasureDelay without assumptions, for a caller that measures the service time of a slow resource. A Base may get calls of both.
func (b *Base) MeasureExcess(latency time.Duration, requestCount int) time.Duration {
	if b.latency == 0 || latency < b.latency {
		b.latency = max(latency, 1)
	}
	if b.loadedCount = max(b.loadedCount-1, 0); requestCount >= MinQueueLength {
		b.loadedCount = idleSampleCount
	} else if b.loadedCount == 0 {
		b.latency += (latency - b.latency) / baseSmoothing
		return 0
	}
	return max(latency-2*b.latency, 0)
}

// MeasureDelay adds the latency of one of requestCount requests in progress, and returns its excess over twice the normal one.
// That falls at once. It rises while requests are few, or if a delay persists. So a slow disk or a distant peer does not
// count as a queue. Flow control keeps a queue below maxQueueDelay.
func (b *Base) MeasureDelay(latency time.Duration, requestCount int, maxQueueDelay, now time.Duration) time.Duration {
	b.assumedLatency = min(b.assumedLatency, latency)
	b.detectStep(sample{now - latency, latency}, now)
	if b.MeasureExcess(latency, requestCount) == 0 {
		b.run = delayRun{}
		return 0
	}
	b.reviewAssumption(latency, requestCount, maxQueueDelay, now)
	return b.getExcess(latency)
}

func (b *Base) getExcess(latency time.Duration) time.Duration {
	return max(min(latency-2*b.latency, assumedExcessWeight*(latency-2*b.assumedLatency)), 0)
}

// detectStep assumes that a latency is normal if it has risen before any queue could form.
func (b *Base) detectStep(next sample, now time.Duration) {
	previous := b.previous
	b.previous = next
	interval := min(next.startedAt-previous.startedAt, maxStepInterval)
	isStep := next.latency-stepFactor*previous.latency > minStepDelay+2*max(interval, 0)
	if isStep && previous.latency > 0 && b.getExcess(previous.latency) < minStepDelay {
		b.assumedLatency, b.run, b.probationEndsAt = next.latency, delayRun{}, now+withdrawalDuration
	}
}

// reviewAssumption assumes that a delay is normal if it persists, or if fewer requests do not lower it. That admits more requests.
// A slow resource then keeps its
// latency, but a queue grows, and that withdraws the assumption. An assumption never builds on another, so a sustained
// overload cannot raise the normal latency without bound.
func (b *Base) reviewAssumption(latency time.Duration, requestCount int, maxQueueDelay, now time.Duration) {
	if b.getExcess(latency) < minRunDelay {
		b.run = delayRun{}
		return
	}
	b.run.addSample(latency, requestCount, now)
	switch duration, isAssumed := now-b.run.startedAt, b.assumedLatency > b.latency; {
	case b.run.length < minRunLength:
	case isAssumed && (now < b.probationEndsAt || duration >= withdrawalDuration+2*b.assumedLatency):
		b.assumedLatency, b.run = 0, delayRun{}
	case !isAssumed && b.run.isIndependentOfLoad(latency, now):
		b.assumedLatency, b.run, b.probationEndsAt = latency, delayRun{}, now+withdrawalDuration
	case !isAssumed && duration >= b.getAssumptionDuration(maxQueueDelay):
		b.assumedLatency, b.run = b.run.minLatency, delayRun{}
	}
}

// getAssumptionDuration is longer for a delay below maxQueueDelay, which is weaker evidence against a queue.
func (b *Base) getAssumptionDuration(maxQueueDelay time.Duration) time.Duration {
	minDelay := min(max(b.getExcess(b.run.minLatency), minRunDelay), maxQueueDelay)
	return time.Duration(float64(minAssumptionDuration) * float64(maxQueueDelay) / float64(minDelay))
}
