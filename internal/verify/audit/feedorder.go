package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/feed"
)

const (
	presentScanInterval = 500 * time.Millisecond
	// presentScanMargin exceeds the time in which a commit can overtake the first requests of a scan (F12).
	presentScanMargin = 300 * time.Millisecond
)

// delivery is the atomic unit in which a consumer has received a version, and the time of that.
type delivery struct {
	unitIndex  int
	receivedAt sequence
}

func (c *feedConsumer) recordDelivery(version jubilee.Version) {
	c.deliveries[version.String()] = delivery{c.unitCount, c.history.getNextSequence()}
}

// deliveredCommit is a transaction that one consumer has received.
type deliveredCommit struct {
	unitIndex int
	// number precedes its submission. shownAt is the first time at which a call or a consumer had seen it.
	number, shownAt sequence
}

// checkAtomicUnits requires that no transaction is in an earlier unit than one that was shown before its submission.
// A snapshot is the first unit.
func (a *feedAudit) checkAtomicUnits(h *history) {
	numbers, shownTimes := map[string]sequence{}, map[string]sequence{}
	recordShown := func(version string, at sequence) { shownTimes[version] = min(cmp.Or(shownTimes[version], at), at) }
	for _, recorded := range h.calls {
		if recorded.Result == resultCommitted && recorded.Transaction != 0 {
			numbers[recorded.Version] = min(cmp.Or(numbers[recorded.Version], recorded.Transaction), recorded.Transaction)
		}
		if recorded.firstResult == resultCommitted {
			recordShown(recorded.Version, recorded.End)
		}
	}
	for _, c := range a.consumers {
		for version, received := range c.deliveries {
			recordShown(version, received.receivedAt)
		}
	}
	for _, c := range a.consumers {
		var commits []deliveredCommit
		for version, received := range c.deliveries {
			commits = append(commits, deliveredCommit{received.unitIndex, numbers[version], shownTimes[version]})
		}
		c.checkUnitOrder(commits)
	}
}

func (c *feedConsumer) checkUnitOrder(commits []deliveredCommit) {
	slices.SortFunc(commits, func(x, y deliveredCommit) int { return cmp.Compare(x.unitIndex, y.unitIndex) })
	var latestOfEarlierUnits, latest deliveredCommit
	for index, commit := range commits {
		if index > 0 && commit.unitIndex > commits[index-1].unitIndex {
			latestOfEarlierUnits = latest
		}
		if commit.shownAt < latestOfEarlierUnits.number {
			c.addViolation("feed-real-time-order", "unit %d has transaction %d, but only unit %d has transaction %d, which was shown at %d",
				latestOfEarlierUnits.unitIndex, latestOfEarlierUnits.number, commit.unitIndex, commit.number, commit.shownAt)
		}
		if commit.number > latest.number {
			latest = commit
		}
	}
}

// presentScan is what a scan from the present has received up to endVersion. startedAt is presentScanMargin after its call.
type presentScan struct {
	startedAt, endedAt sequence
	endVersion         jubilee.Version
	versions           map[string]bool
}

// scanFromPresent records a scan that has lasted longer than presentScanMargin, as one does during an outage.
// An accepted loss may have removed the commits that it lacks.
func (a *feedAudit) scanFromPresent(ctx context.Context) {
	batches := a.client.ScanChanges(ctx, jubilee.ScanChangesRequest{Feed: feedName, Start: jubilee.StartAtPresent})
	startTimes, scan := make(chan sequence, 1), presentScan{versions: map[string]bool{}}
	timer := time.AfterFunc(presentScanMargin, func() { startTimes <- a.history.getNextSequence() })
	for batch, err := range batches {
		if errors.Is(err, jubilee.ErrFeedDelayed) {
			continue
		}
		cursor, parseErr := feed.ParseCursor(string(batch.Cursor))
		if err != nil || parseErr != nil { // The other consumers check the errors.
			break
		}
		scan.endVersion = jubilee.Version(cursor.Timestamp)
		for _, transaction := range batch.Transactions {
			scan.versions[transaction.Version.String()] = true
		}
	}
	if !timer.Stop() && !a.cluster.hasAcceptedLoss.Load() {
		scan.startedAt, scan.endedAt = <-startTimes, a.history.getNextSequence()
		a.presentScans = append(a.presentScans, scan)
	}
}

// checkPresentScans requires each scan to have the transactions that were submitted and acknowledged during it, up to its end.
func (a *feedAudit) checkPresentScans(h *history) {
	hasWrites := map[sequence]bool{}
	for _, t := range h.transactions {
		hasWrites[t.Number] = len(t.SetKeys) > 0
	}
	for _, recorded := range h.calls {
		version, err := jubilee.ParseVersion(recorded.Version)
		if err != nil || recorded.firstResult != resultCommitted || !hasWrites[recorded.Transaction] {
			continue
		}
		for _, scan := range a.presentScans {
			if recorded.Transaction > scan.startedAt && recorded.End < scan.endedAt && version <= scan.endVersion && !scan.versions[recorded.Version] {
				a.consumers[0].addViolation("feed-omission", "a scan from the present at %d has skipped transaction %d", scan.startedAt, recorded.Transaction)
			}
		}
	}
}
