package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sort"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/hlc"
)

// applyRetention runs one pass of B8, and waits until the next is due. No error ends the backup.
func (b *ContinuousBackup) applyRetention(ctx context.Context) error {
	if err := b.deleteExpiredObjects(ctx, b.options.Retention); err != nil && ctx.Err() == nil {
		b.options.Logger.Warn("expired files of the backup could not be deleted", "error", err)
	}
	return wait.ForDuration(ctx, min(b.options.Retention/8, 10*time.Minute))
}

// deleteExpiredObjects deletes points before what they need, so that an interruption leaves every point whole.
func (a *archive) deleteExpiredObjects(ctx context.Context, retention time.Duration) error {
	points, holds, err := a.deleteExpiredPoints(ctx, retention)
	if err != nil {
		return err
	}
	for _, h := range holds { // A pass that failed may have deleted a held point, and not put it back.
		//mutation:B8.heldFiles skip
		points = append(points, h.point)
	}
	firstNeeded := 0
	if len(points) > 0 {
		//mutation:B8.neededBase after firstNeeded = points[0].number
		firstNeeded = slices.MinFunc(points, compareBaseNumbers).baseNumber
	}
	intervals, err := a.listNumbers(ctx, intervalsDirectory, "/")
	intervals = slices.DeleteFunc(intervals, func(number int) bool { return number >= firstNeeded })
	return errors.Join(err, a.deleteUnusedBases(ctx, firstNeeded),
		visitShards(ctx, intervals, archiveConcurrency/8, func(ctx context.Context, number int) error {
			return a.store.DeleteObjects(ctx, getIntervalDirectory(number))
		}))
}

// deleteExpiredPoints returns the points that remain, and the holds after its deletions. It keeps a held point and all later ones.
func (a *archive) deleteExpiredPoints(ctx context.Context, retention time.Duration) ([]point, []hold, error) {
	points, err := a.listPoints(ctx)
	if err != nil || len(points) == 0 {
		return nil, nil, err
	}
	expiredCount, err := a.countExpiredPoints(ctx, points, retention)
	if err != nil {
		return nil, nil, err
	}
	// A jump of the monotonic clock of a cluster's only node moves both times of its marks.
	//mutation:B8.hostClock false 2 of 2
	for expiredCount > 0 && time.Since(points[expiredCount-1].time) < retention {
		expiredCount--
	}
	oldCount, err := a.countExpiredPoints(ctx, points, holdDuration)
	if err != nil {
		return nil, nil, err
	}
	holds, err := a.deleteHolds(ctx, func(h hold) bool { return oldCount > 0 && h.renewalNumber < points[oldCount].number })
	isKept := func(p point) bool {
		//mutation:B8.hold replace h.number <= p.number => h.number < 0
		return slices.ContainsFunc(holds, func(h hold) bool { return h.number <= p.number })
	}
	deletedCount := 0
	for ; err == nil && deletedCount < expiredCount && !isKept(points[deletedCount]); deletedCount++ {
		err = a.store.DeleteObjects(ctx, pointsDirectory+points[deletedCount].getName())
	}
	if err == nil { // A reader may have found its point between the first listing and the deletion.
		//mutation:B8.lateHold skip
		holds, err = a.listHolds(ctx)
	}
	for err == nil && deletedCount > 0 && isKept(points[deletedCount-1]) {
		deletedCount--
		err = createEmptyObject(ctx, a.store, pointsDirectory+points[deletedCount].getName())
	}
	return points[deletedCount:], holds, err
}

func compareBaseNumbers(x, y point) int { return x.baseNumber - y.baseNumber }

// countExpiredPoints keeps the last point that is older than retention, since it is the state at that time. A point
// must be that old by the wall time and by the timestamps, so that a wrong clock deletes nothing.
func (a *archive) countExpiredPoints(ctx context.Context, points []point, retention time.Duration) (int, error) {
	latest, err := a.readMark(ctx, points[len(points)-1].number, nil)
	oldCount := sort.Search(len(points), func(index int) bool {
		if err != nil || latest.AdvanceTime.Sub(points[index].time) < retention {
			return true
		}
		var m *mark
		m, err = a.readMark(ctx, points[index].number, nil)
		//mutation:B8.timestamps false 2 of 2
		return err != nil || hlc.SubtractTimestamps(latest.Timestamp, m.Timestamp) < retention
	})
	//mutation:B8.boundary replace oldCount-1 => oldCount
	return max(oldCount-1, 0), err
}

// deleteUnusedBases deletes the bases below firstNeeded, and the shard files of abandoned ones.
func (a *archive) deleteUnusedBases(ctx context.Context, firstNeeded int) error {
	for _, suffix := range []string{baseStartSuffix, "/", baseOutcomeSuffix, baseClosedSuffix} {
		numbers, err := a.listNumbers(ctx, basesDirectory, suffix)
		if err != nil {
			return err
		}
		for _, number := range numbers {
			isUnused := number < firstNeeded
			if !isUnused && suffix == "/" {
				outcome, err := a.readBaseOutcome(ctx, number)
				if err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
				//mutation:B8.unfinishedBase true 1 of 2
				isUnused = err == nil && !outcome.IsComplete
			}
			if isUnused {
				if err := a.store.DeleteObjects(ctx, getBaseName(number, suffix)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (a *archive) listNumbers(ctx context.Context, directory, suffix string) (numbers []int, err error) {
	names, err := a.store.ListDirectory(ctx, directory)
	for _, name := range names {
		if number, isValid := parseNumberedName(name, suffix); isValid {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}
