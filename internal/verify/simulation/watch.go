package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/watch"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// watchClient runs one watch. The oracle checks each of its reads like any other.
type watchClient struct {
	*client
	keys                []*message.KeyRead
	conditions          []writer.Condition
	watcher             *watch.Watcher
	isReading, isClosed bool
	// hasFailedRead reports that the latest read has failed.
	hasFailedRead bool
	// states is the latest snapshot, or nil.
	states []*message.KeyState
}

// enableWatches adds watches to another profile. A later write repairs a missed invalidation, so the workload ends early.
func enableWatches(s *scheduler, p *parameters) {
	choose(s, choose(s, profiles...).adjustParameters, profiles[0].adjustParameters, favorTakeovers, enableTickets)(s, p)
	p.watchCount = choose(s, 2, 6, 12)
	if !p.hasTemporaryPartition && !p.hasLastingPartition {
		p.faultDuration = s.drawDuration(15*time.Millisecond, p.faultDuration)
	}
	interval := chooseMilliseconds(s, 10, 40, 200)
	p.subscriptionConfig = watch.SubscriptionConfig{
		MinRenewalInterval: interval, MaxRenewalInterval: interval, RequestTimeout: chooseMilliseconds(s, 30, 1000),
	}
	p.agentConfig.Watches = watch.TableConfig{
		Lease: choose(s, 2*interval, time.Second), RetryInterval: chooseMilliseconds(s, 1, 10), MaxBytes: 1 << 20,
		InvalidationInterval: choose(s, 0, 0, 200*time.Microsecond), BurstDuration: time.Millisecond / 2,
	}
}

// maintainWatches replaces the watches that have ended, and closes some, throughout the fault phase.
func (s *simulation) maintainWatches() {
	if s.watchCount == 0 || !s.areFaultsEnabled {
		return
	}
	s.watches = slices.DeleteFunc(s.watches, (*watchClient).hasEnded)
	for len(s.watches) < s.watchCount {
		host := choose(s.scheduler, s.writers...)
		if len(s.watches) > 0 && s.drawChance(0.7) {
			host = choose(s.scheduler, s.watches...).host
		}
		var conditions []writer.Condition
		if s.drawChance(0.3) {
			conditions = append(conditions, s.drawCondition(choose(s.scheduler, s.keys...)))
		}
		s.startWatch(host, s.drawReads(2), conditions)
	}
	if s.drawChance(0.2) {
		closed := choose(s.scheduler, s.watches...)
		closed.host.runStep(closed.closeWatch)
	}
	s.schedule(s.drawDuration(0, 10*time.Millisecond), s.maintainWatches)
}

func (s *simulation) startWatch(host *writerHost, keys []*message.KeyRead, conditions []writer.Condition) *watchClient {
	w := &watchClient{client: s.newClient(fmt.Sprint("watch", s.nextSequence()), host), keys: keys, conditions: conditions}
	read, err := writer.NewRead(s.shardCount, w.session, w.copyKeys(), conditions)
	if err != nil {
		panic(err)
	}
	w.watcher = watch.NewWatcher(read.ListSelections(), s.shardCount, w.scheduleRead)
	s.watches = append(s.watches, w)
	host.runStep(func() {
		for index := 0; index < len(w.watcher.Registrations) && !w.isClosed; index++ {
			host.writer.AddRegistration(&w.watcher.Registrations[index])
		}
	})
	return w
}

func (w *watchClient) copyKeys() (keys []*message.KeyRead) {
	for _, key := range w.keys {
		keys = append(keys, &message.KeyRead{
			Key: key.Key, Selection: key.Selection, Names: slices.Clone(key.Names), StartAfter: key.StartAfter, Limit: key.Limit,
			IsDescending: key.IsDescending,
		})
	}
	return keys
}

func (w *watchClient) hasEnded() bool { return w.isClosed || w.host.isCrashed }

func (w *watchClient) closeWatch() {
	w.isClosed = true
	for index := range w.watcher.Registrations {
		w.host.writer.RemoveRegistration(&w.watcher.Registrations[index])
	}
}

func (w *watchClient) scheduleRead() {
	w.schedule(w.drawLatency(), func() { w.host.runStep(w.readIfInvalid) })
}

func (w *watchClient) readIfInvalid() {
	if w.isReading || w.isClosed {
		return
	}
	mustRead, err := w.watcher.BeginRead()
	if !w.requireValid(err) || !mustRead {
		return
	}
	w.isReading = true
	w.readKeys(w.copyKeys(), w.conditions, func(read *writer.Read) {
		w.isReading, w.hasFailedRead = false, read.Err != nil
		switch {
		case read.Err == nil:
			w.countPath("watch: snapshot read")
			w.states = read.Result.States
			w.scheduleRead()
		case errors.Is(read.Err, writer.ErrConditionFailed):
			w.countPath("watch: ended by a condition")
			w.closeWatch()
		default:
			w.schedule(w.drawDuration(0, pollInterval), w.watcher.InvalidateResult)
		}
	})
}

// describeStaleness compares the latest snapshot with all commits so far, unless a partition keeps w from reading, and w
// knows that: it then waits for a confirmation or a read, which a host reports as an interruption (W7).
func (w *watchClient) describeStaleness() (description string) {
	_, isUnconfirmed := w.watcher.FindUnconfirmedShard()
	isInterrupted := slices.Contains(w.isCut[:], true) && (isUnconfirmed || w.isReading || w.hasFailedRead)
	for index, key := range w.keys {
		if isInterrupted && !w.isKeyAvailable(key.Key) {
			return ""
		}
		latest, _ := w.oracle.replayKey(key.Key, wholeItem, hlc.Infinity)
		expected, hasMore := latest.selectPart(key)
		if w.states == nil {
			description = w.name + " has no snapshot"
			continue
		}
		actual := convertKeyState(w.states[index])
		if key.Selection == message.KeyRead_NAMES {
			actual.version = expected.version
		}
		if actual != expected || w.states[index].HasMore != hasMore {
			description = fmt.Sprintf("%s has %s as %v, but the commits give %v", w.name, key.Key, actual, expected)
		}
	}
	for _, condition := range w.conditions {
		if isInterrupted && !w.isKeyAvailable(condition.Key) {
			return ""
		}
		if latest, _ := w.oracle.replayKey(condition.Key, wholeItem, hlc.Infinity); !latest.satisfiesCondition(convertCondition(condition)) {
			description = fmt.Sprintf("%s continues, but its condition %v is false", w.name, condition)
		}
	}
	return description
}

// checkWatches requires every watch to reach the latest state, or to end if a condition is false there.
func (s *simulation) checkWatches() {
	if len(s.watches) == 0 {
		return
	}
	s.waitUntilClear("stale-watch", func() string {
		for _, w := range s.watches {
			if description := w.describeStaleness(); description != "" && !w.hasEnded() {
				return description
			}
		}
		s.countPath("liveness: watches are current")
		return ""
	})
}

// closeWatches requires the agents to forget the watches, also those of crashed writers.
func (s *simulation) closeWatches() {
	if len(s.watches) == 0 {
		return
	}
	for _, w := range s.watches {
		w.host.runStep(w.closeWatch)
	}
	s.waitUntilClear("leaked-watch", func() string {
		for shard := range s.shardCount {
			host := s.getNewestHost(shard)
			if counts := host.agent.GetStatistics().Watches; counts.SubscriptionCount+counts.RegistrationCount > 0 {
				return fmt.Sprintf("%s still has %+v", host.name, counts)
			}
		}
		return ""
	})
}
