package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// markLease is the first lease of a mark's pin. Only the process that copies a shard of a base extends it.
const markLease = 30 * time.Second

// maxLogWait is how long a mark waits for the logs of the earlier ones, so that it can start a base that is overdue.
const maxLogWait = 20 * time.Second

// publisher creates the marks, starts and ends the bases, and publishes the restore points (B1, B5, B6). After any
// error, it loads its state from the store again.
type publisher struct {
	*ContinuousBackup
	// markCount is the number of the last mark. Every interval up to examinedCount has its point, or can have none.
	markCount, examinedCount int
	// base is complete, and has logs without a gap up to examinedCount. It is nil if there is no such base.
	base *mark
	// nextBase is a later base that is being copied, or is complete and above examinedCount. It may be nil.
	nextBase *mark
	// barrierCount and barrierTime describe the barriers of this process, also those whose mark it could not store.
	barrierCount int
	barrierTime  time.Time
	// isBaseOverdue is set if the last mark would have started a base, but a log was missing.
	isBaseOverdue bool
	checker       pointChecker
}

func (p *publisher) runLoop(ctx context.Context) error {
	err := p.loadState(ctx)
	for stepTime := time.Now(); err == nil && time.Since(stepTime) < maxIdleDuration; {
		stepTime = time.Now()
		if err = p.publishPoints(ctx); err != nil {
			break
		}
		if time.Since(p.barrierTime) >= p.getMarkInterval() || p.isFirstBaseDue() {
			err = p.addMark(ctx)
		} else {
			err = p.waitForPoll(ctx)
		}
	}
	return err
}

func (p *publisher) getMarkInterval() time.Duration {
	if p.isBaseOverdue && p.examinedCount < p.markCount {
		return p.options.PointInterval + maxLogWait
	}
	return p.options.PointInterval
}

// isFirstBaseDue spares a new backup one interval. The first mark only shows that all processes run.
func (p *publisher) isFirstBaseDue() bool {
	return p.markCount == 1 && p.examinedCount == 1 && p.barrierCount == 1
}

func (p *publisher) loadState(ctx context.Context) error {
	p.base, p.nextBase = nil, nil
	latest, err := p.findLatestPoint(ctx)
	if err != nil {
		return err
	}
	if p.examinedCount = latest.number; latest.number > 0 {
		if err := p.loadBase(ctx, latest); err != nil {
			return err
		}
	}
	number, hasOutcome, err := p.findLatestBase(ctx)
	if err != nil {
		return err
	}
	for p.markCount = latest.number; ; p.markCount++ {
		if hasMark, err := p.hasMark(ctx, p.markCount+1, number); err != nil {
			return err
		} else if !hasMark {
			break
		}
	}
	if number <= latest.baseNumber {
		return nil
	}
	if hasOutcome {
		if outcome, err := p.readBaseOutcome(ctx, number); err != nil || !outcome.IsComplete {
			return err
		}
	}
	if isClosed, err := p.isBaseClosed(ctx, number); err != nil || isClosed {
		return err
	}
	p.nextBase, err = p.readMarkUnlessLost(ctx, number)
	return err
}

// publishPoints examines the intervals in order, as far as the other tasks have completed them.
func (p *publisher) publishPoints(ctx context.Context) error {
	for p.examinedCount < p.markCount {
		number := p.examinedCount + 1
		covered, err := p.readCoverage(ctx, number)
		//mutation:B6.allShards false 2 of 2
		if err != nil || covered.findMissingShard() >= 0 {
			return err
		}
		//mutation:B6.gap false
		if covered.hasGap() {
			p.base = nil
		}
		if err := p.verifyInterval(ctx, number); err != nil {
			return err
		}
		if err := p.examineNextBase(ctx, number); err != nil {
			return err
		}
		if p.base == nil && p.nextBase != nil && p.nextBase.number == number {
			return nil // The points from here on follow once that base is complete.
		}
		//mutation:B9.checkPoint replace p.verifyBase(ctx, number) => error(nil)
		if err := p.verifyBase(ctx, number); err != nil {
			return err
		}
		if p.base != nil {
			if err := p.publishPoint(ctx, number); err != nil {
				return err
			}
		}
		p.examinedCount = number
	}
	return nil
}

// examineNextBase makes nextBase the base of point number, if it can be that.
func (p *publisher) examineNextBase(ctx context.Context, number int) error {
	if p.nextBase == nil || p.nextBase.number > number {
		return nil
	}
	//mutation:B6.gapAfterBase false
	if p.base == nil && p.nextBase.number < number {
		return p.abandonNextBase(ctx, "the logs after it have a gap")
	}
	missingShards, err := p.getBaseFiles(p.nextBase).listMissingShards(ctx, listShards(0, p.ShardCount))
	//mutation:B5.allShards false 2 of 2
	if err != nil || len(missingShards) > 0 {
		return err
	}
	outcome, err := p.decideNextBase(ctx, baseOutcome{IsComplete: true})
	if err != nil {
		return err
	}
	//mutation:B5.outcome true
	if outcome.IsComplete {
		p.base = p.nextBase
		p.options.Logger.Info("a base is complete", "base", p.base.number, "time", FormatTime(p.base.AdvanceTime))
	}
	p.nextBase = nil
	return nil
}

// decideNextBase returns proposed, unless the base has had an outcome before.
func (p *publisher) decideNextBase(ctx context.Context, proposed baseOutcome) (baseOutcome, error) {
	err := createJSONObject(ctx, p.store, getBaseName(p.nextBase.number, baseOutcomeSuffix), proposed)
	if errors.Is(err, fs.ErrExist) {
		return p.readBaseOutcome(ctx, p.nextBase.number)
	}
	return proposed, err
}

func (p *publisher) abandonNextBase(ctx context.Context, reason string) error {
	if _, err := p.decideNextBase(ctx, baseOutcome{}); err != nil {
		return err
	}
	p.options.Logger.Warn("a base is abandoned", "base", p.nextBase.number, "reason", reason)
	(&snapshotReader{Cluster: p.cluster, snapshot: p.nextBase.Snapshot}).releaseSnapshot(ctx)
	p.nextBase = nil
	return nil
}

func (p *publisher) publishPoint(ctx context.Context, number int) error {
	m, err := p.readMark(ctx, number, nil)
	if err != nil {
		return err
	}
	if err := createEmptyObject(ctx, p.store, pointsDirectory+point{number, p.base.number, m.AdvanceTime}.getName()); err != nil {
		return err
	}
	p.pointAge.setMarkTime(m.Time)
	p.options.Logger.Info("a restore point is complete", "as_of", FormatTime(m.AdvanceTime))
	return nil
}

func (p *publisher) addMark(ctx context.Context) error {
	probes := make([]*message.Message, p.ShardCount)
	err := p.cluster.visitAllShards(ctx, func(ctx context.Context, round *Cluster, shard int) (err error) {
		if probes[shard], err = round.sendRequest(ctx, p.options.Timeout, shard, newProbe()); err == nil {
			p.pointAge.setClusterTime(getClusterTime(probes[shard].GetSnapshotReply()))
		}
		return err
	})
	if err != nil {
		return err
	}
	m := &mark{number: p.markCount + 1}
	for shard, probe := range probes {
		//mutation:B3.feedID false
		if probe.GetSnapshotReply().FeedCatalog.FindFeed(FeedName).GetId() != p.FeedID {
			return fmt.Errorf("shard %d: %w", shard, errFeedDeleted)
		}
		m.HistoryIDs = append(m.HistoryIDs, probe.HistoryId)
	}
	if err := p.abandonLostBase(ctx, probes); err != nil {
		return err
	}
	// A base starts only if every shard has a process that keeps up, since it would otherwise be lost.
	isBaseDue := p.base == nil || getClusterTime(probes[0].GetSnapshotReply()).Sub(p.base.Time).Abs() >= p.options.BaseInterval
	isKeptUp := p.markCount > 0 && p.examinedCount == p.markCount
	if !isKeptUp && p.nextBase == nil && p.markCount > 0 {
		p.warnOfMissingLog(ctx)
	}
	isBase := isBaseDue && isKeptUp && p.nextBase == nil
	p.isBaseOverdue = isBaseDue && !isKeptUp && p.nextBase == nil
	err = p.createBarrier(ctx, m, isBase)
	//mutation:B1.refusedBase false 1 of 2
	if isBase && errors.Is(err, errRequestRefused) { // Other backups have all lasting pins, but a mark needs none.
		p.options.Logger.Warn("the next base cannot start yet", "error", err)
		return p.createBarrier(ctx, m, false)
	}
	return err
}

func (p *publisher) warnOfMissingLog(ctx context.Context) {
	if covered, err := p.readCoverage(ctx, p.examinedCount+1); err == nil && covered.findMissingShard() >= 0 {
		p.options.Logger.Warn("the next restore point waits for the changes of a shard; check the process whose --shard-range has it",
			"shard", covered.findMissingShard(), "waiting_interval_count", p.markCount-p.examinedCount)
	}
}

// abandonLostBase lists the files after the probes, because a shard is released once its file exists.
func (p *publisher) abandonLostBase(ctx context.Context, probes []*message.Message) error {
	if p.nextBase == nil {
		return nil
	}
	missingShards, err := p.getBaseFiles(p.nextBase).listMissingShards(ctx, listShards(0, p.ShardCount))
	if err != nil {
		return err
	}
	isBasePin := func(pin *record.SnapshotPin) bool { return pin.SnapshotTs == p.nextBase.Timestamp }
	for _, shard := range missingShards {
		if !slices.ContainsFunc(probes[shard].GetSnapshotReply().Pins, isBasePin) || probes[shard].HistoryId != p.nextBase.HistoryIDs[shard] {
			return p.abandonNextBase(ctx, fmt.Sprintf("shard %d no longer has its snapshot", shard))
		}
	}
	return nil
}

// createBarrier completes and stores m (B1). It leaves the snapshot pinned only if it has started a base.
func (p *publisher) createBarrier(ctx context.Context, m *mark, isBase bool) (err error) {
	options := p.options.SnapshotOptions
	options.Rate, options.Lease = 0, markLease
	reader := p.cluster.newSnapshotReader("restore point", options)
	defer reader.meter.finishRun()
	reader.isMark, reader.isBase = true, isBase
	startTime := time.Now()
	if err := reader.pinSnapshot(ctx); err != nil {
		return err
	}
	// The duration of a barrier counts toward the interval, of which the commits keep at least half.
	p.barrierCount, p.barrierTime = p.barrierCount+1, time.Now().Add(-min(time.Since(startTime), p.options.PointInterval/2))
	m.Snapshot, m.AdvanceTime, m.Positions = reader.snapshot, reader.advanceTime, p.cluster.getPositions()
	m.FormatVersion, m.Witnesses = ContinuousFormatVersion, reader.witnesses
	defer reader.startRenewals(ctx)() // No other process can renew the pins of a base before it is started.
	idBlocks, err := reader.collectIDs(ctx)
	if err != nil || !isBase {
		reader.releaseSnapshot(ctx)
	}
	if err != nil {
		return err
	}
	if err = p.createMark(ctx, m, idBlocks); err == nil && isBase {
		p.nextBase, err = m, createEmptyObject(ctx, p.store, getBaseName(m.number, baseStartSuffix))
	}
	if err != nil && isBase {
		reader.releaseSnapshot(ctx)
	}
	p.markCount = m.number
	return err
}
