package accounting

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// The parts of a call's latency. Those from partRetransmission to partStore belong to a node.
const (
	partGenerator = iota
	partAdmission
	partRetransmission
	partTransit
	partQueueing
	partWaiting
	partStore
	partBetweenRounds
	partUnattributed
	partCount
)

var partNames = [partCount]string{
	"Start delay in the load generator", "Admission and throttle", "Retransmission, or no reply", "Transit: network, relays, receive queues",
	"Queueing in the node", "Waiting for other shards or locks", "Store: replication and sync", "Between rounds: backoff, closure", "Unattributed",
}

// serviceTimeResolution is the unit to which a reply truncates its service time.
const serviceTimeResolution = time.Millisecond

// partTimes holds milliseconds.
type partTimes [partCount]float64

func (p *partTimes) addDuration(part int, duration time.Duration) {
	p[part] += convertToMilliseconds(duration)
}

func (p *partTimes) addTimes(other *partTimes) {
	for part, value := range other {
		p[part] += value
	}
}

func convertToMilliseconds(duration time.Duration) float64 { return 1000 * duration.Seconds() }

// Call is one sampled transaction.
type Call struct {
	IsCommit, IsFailed bool
	// Latency runs from the scheduled start, and so includes StartDelay.
	Latency, StartDelay time.Duration
	// Path is the result of FindCriticalPath.
	Path []writer.Span
}

// FindCriticalPath returns the spans that ended each round of a call, from the last to the first. They do not overlap.
func FindCriticalPath(spans []writer.Span) (path []writer.Span) {
	// A reply also ends the unanswered requests that it makes unnecessary.
	slices.SortFunc(spans, func(a, b writer.Span) int {
		return cmp.Or(cmp.Compare(b.EndedAt, a.EndedAt), cmp.Compare(b.AnsweredAt, a.AnsweredAt), cmp.Compare(a.StartedAt, b.StartedAt))
	})
	for _, span := range spans {
		if span.EndedAt > span.StartedAt && (len(path) == 0 || span.EndedAt <= path[len(path)-1].StartedAt) {
			path = append(path, span)
		}
	}
	return path
}

// splitSpan divides the duration of a request. normalStoreTime is the store's part of a request that has also waited for others.
func splitSpan(span *writer.Span, normalStoreTime time.Duration) (parts partTimes) {
	duration, retryPart := span.EndedAt-span.StartedAt, partRetransmission
	if span.WasBlocked {
		retryPart = partWaiting
	}
	if span.AnsweredAt == 0 {
		parts.addDuration(retryPart, duration)
		return parts
	}
	// A reply whose service began before the latest copy answers an earlier one, for which the first stands.
	answeredDuration := span.AnsweredAt - span.LastSentAt
	if span.ServiceTime > answeredDuration {
		answeredDuration = span.AnsweredAt - span.StartedAt
	}
	service := min(span.ServiceTime, answeredDuration)
	service += min(serviceTimeResolution, answeredDuration-service) / 2 // The middle of the possible values.
	queueing := min(span.Queueing, service)
	store := service - queueing
	if span.HasWaited {
		store = min(store, normalStoreTime)
	}
	parts.addDuration(retryPart, duration-answeredDuration)
	parts.addDuration(partTransit, answeredDuration-service)
	parts.addDuration(partQueueing, queueing)
	parts.addDuration(partStore, store)
	parts.addDuration(partWaiting, service-queueing-store)
	return parts
}

// storeKey with nodeID 0 stands for all nodes.
type storeKey struct {
	nodeID   uint32
	isCommit bool
}

// measureStoreTimes returns the median store time of the requests that have waited for no others.
func measureStoreTimes(clients []*Machine) map[storeKey]time.Duration {
	samples := map[storeKey][]float64{}
	for _, client := range clients {
		for _, call := range client.Calls {
			for _, span := range call.Path {
				if span.AnsweredAt == 0 || span.HasWaited {
					continue
				}
				for _, key := range []storeKey{{span.LastNodeID, call.IsCommit}, {0, call.IsCommit}} {
					samples[key] = append(samples[key], splitSpan(&span, 0)[partStore])
				}
			}
		}
	}
	medians := map[storeKey]time.Duration{}
	for key, values := range samples {
		medians[key] = time.Duration(newDistribution(values).P50 * float64(time.Millisecond))
	}
	return medians
}

// splitCall is a Call whose parts add up to its latency.
type splitCall struct {
	*Call
	clientIndex int
	parts       partTimes
	rounds      []round
	// isSlow is set by groupCalls for the slowest 1% and the failed calls.
	isSlow bool
}

// round is a request on the critical path. Its retransmissions belong to firstNodeID, and its other parts to lastNodeID.
type round struct {
	firstNodeID, lastNodeID uint32
	parts                   partTimes
}

func splitCalls(clients []*Machine) (calls []*splitCall) {
	storeTimes := measureStoreTimes(clients)
	for clientIndex, client := range clients {
		for index := range client.Calls {
			call := &splitCall{Call: &client.Calls[index], clientIndex: clientIndex}
			call.splitLatency(storeTimes)
			calls = append(calls, call)
		}
	}
	return calls
}

func (c *splitCall) splitLatency(storeTimes map[storeKey]time.Duration) {
	c.parts.addDuration(partGenerator, c.StartDelay)
	for index, span := range c.Path {
		if index > 0 {
			c.parts.addDuration(partBetweenRounds, c.Path[index-1].StartedAt-span.EndedAt)
		}
		if span.IsAdmission {
			c.parts.addDuration(partAdmission, span.EndedAt-span.StartedAt)
			continue
		}
		parts := splitSpan(&span, cmp.Or(storeTimes[storeKey{span.LastNodeID, c.IsCommit}], storeTimes[storeKey{0, c.IsCommit}]))
		c.parts.addTimes(&parts)
		c.rounds = append(c.rounds, round{span.FirstNodeID, span.LastNodeID, parts})
	}
	c.parts[partUnattributed] = convertToMilliseconds(c.Latency) - sumValues(c.parts[:])
}

// CallGroup has the means over sampled calls of similar latency. PartsMs adds up to LatencyMs.
type CallGroup struct {
	Name       string             `json:"name"`
	CallCount  int                `json:"calls"`
	RoundCount float64            `json:"rounds"`
	LatencyMs  float64            `json:"latency_ms"`
	PartsMs    map[string]float64 `json:"parts_ms"`
}

// groupCalls returns the groups that are not empty. A typical call is between the 45th and the 55th percentile.
func groupCalls(calls []*splitCall) (groups []CallGroup) {
	slices.SortFunc(calls, func(a, b *splitCall) int { return cmp.Compare(a.Latency, b.Latency) })
	for _, kind := range []string{"Read", "Commit"} {
		var succeeded, failed []*splitCall
		for _, call := range calls {
			switch {
			case call.IsCommit != (kind == "Commit"):
			case call.IsFailed:
				failed = append(failed, call)
			default:
				succeeded = append(succeeded, call)
			}
		}
		count := len(succeeded)
		slowest := succeeded[count-(count+99)/100:]
		for _, call := range slices.Concat(slowest, failed) {
			call.isSlow = true
		}
		typical := succeeded[count*45/100 : (count*55+99)/100]
		groups = append(groups, averageCalls(kind+", typical", typical), averageCalls(kind+", slowest 1%", slowest), averageCalls(kind+", failed", failed))
	}
	return slices.DeleteFunc(groups, func(group CallGroup) bool { return group.CallCount == 0 })
}

func averageCalls(name string, calls []*splitCall) CallGroup {
	group, count := CallGroup{Name: name, CallCount: len(calls), PartsMs: map[string]float64{}}, float64(len(calls))
	for _, call := range calls {
		group.RoundCount += float64(len(call.rounds)) / count
		group.LatencyMs += convertToMilliseconds(call.Latency) / count
		for part, value := range call.parts {
			group.PartsMs[partNames[part]] += value / count
		}
	}
	return group
}

// attribution is the time of sampled calls that belongs to one machine. count is of rounds for a node, and of calls for a client.
type attribution struct {
	count     int
	all, slow partTimes
}

func (a attribution) addTimes(count int, parts *partTimes, isSlow bool) attribution {
	a.count += count
	if a.all.addTimes(parts); isSlow {
		a.slow.addTimes(parts)
	}
	return a
}

func attributeCalls(calls []*splitCall) (byNode map[uint32]attribution, byClient map[int]attribution) {
	byNode, byClient = map[uint32]attribution{}, map[int]attribution{}
	for _, call := range calls {
		byClient[call.clientIndex] = byClient[call.clientIndex].addTimes(1, &call.parts, call.isSlow)
		for _, r := range call.rounds {
			if r.firstNodeID != r.lastNodeID {
				byNode[r.firstNodeID] = byNode[r.firstNodeID].addTimes(1, &partTimes{partRetransmission: r.parts[partRetransmission]}, call.isSlow)
				r.parts[partRetransmission] = 0
			}
			byNode[r.lastNodeID] = byNode[r.lastNodeID].addTimes(1, &r.parts, call.isSlow)
		}
	}
	return byNode, byClient
}
