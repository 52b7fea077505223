package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
)

// selectPoint refuses an asOf whose state the backup does not have, or that a step back of the cluster time has made ambiguous (B7).
func (a *archive) selectPoint(ctx context.Context, points []point, asOf *time.Time) (point, error) {
	if len(points) == 0 {
		return point{}, fmt.Errorf("%w: the continuous backup in %s has no restore point yet; its first base is incomplete",
			ErrInvalidInput, a.store.GetLocation(""))
	}
	if asOf == nil {
		return points[len(points)-1], nil
	}
	//mutation:B7.exactTime false
	if index := slices.IndexFunc(points, func(p point) bool { return p.time.Equal(*asOf) }); index >= 0 {
		return points[index], nil
	}
	candidates := listCandidates(points, *asOf)
	if len(candidates) == 0 {
		return point{}, newTooEarlyError(*asOf, points[0].time)
	}
	var matches []int
	var matchTimes []string
	for _, index := range candidates {
		if isInGap, err := a.isInGap(ctx, points[index:], *asOf); err != nil {
			return point{}, markInvalidInput(err)
		} else if !isInGap {
			matches, matchTimes = append(matches, index), append(matchTimes, FormatTime(points[index].time))
		}
	}
	switch {
	case len(matches) == 0:
		return point{}, newGapError(points[slices.MaxFunc(candidates, func(x, y int) int { return points[x].time.Compare(points[y].time) }):], *asOf)
	//mutation:B7.ambiguousTime false 1 of 2
	//mutation:B7.minorityTime false 2 of 2
	case len(matches) > 1 || hasMinorityTime(points, matches[0]):
		return point{}, fmt.Errorf("%w: the cluster time has stepped back, so the restore point for %s is uncertain; "+
			"repeat the command with the exact time of a candidate (latest state first): %s", ErrInvalidInput, FormatTime(*asOf), strings.Join(matchTimes, ", "))
	}
	return points[matches[0]], nil
}

// listCandidates returns the index of the last point before asOf in each sequence of ascending times, from the latest
// sequence on. It stops at a point that no earlier one contradicts, so it returns at most one index if all times ascend.
func listCandidates(points []point, asOf time.Time) (indexes []int) {
	for index, p := range slices.Backward(points) {
		isLast := index == len(points)-1 || points[index+1].time.After(asOf) || points[index+1].time.Before(p.time)
		if isLast && !p.time.After(asOf) {
			indexes = append(indexes, index)
			//mutation:B7.earlierSequence true
			if !slices.ContainsFunc(points[:index], func(earlier point) bool { return earlier.time.After(p.time) }) {
				break
			}
		}
	}
	return indexes
}

// hasMinorityTime reports whether earlier points have later times than points[index], and are at least as many as
// the points that they precede in that way. The clocks were then more likely behind at that point than ahead before it.
func hasMinorityTime(points []point, index int) bool {
	contradictionCount, lastIndex := 0, 0
	for earlierIndex, earlier := range points[:index] {
		if earlier.time.After(points[index].time) {
			contradictionCount, lastIndex = contradictionCount+1, earlierIndex
		}
	}
	agreementCount := 0
	for _, later := range points[lastIndex:] {
		if later.time.Before(points[lastIndex].time) {
			agreementCount++
		}
	}
	return contradictionCount > 0 && contradictionCount >= agreementCount
}

// newGapError names points[0], the last point before asOf, and the next.
func newGapError(points []point, asOf time.Time) error {
	err := fmt.Errorf("%w: the backup has a gap at %s; choose the restore point before it, %s", ErrInvalidInput, FormatTime(asOf), FormatTime(points[0].time))
	if len(points) > 1 {
		return fmt.Errorf("%w, or the one after it, %s", err, FormatTime(points[1].time))
	}
	return fmt.Errorf("%w, which is the latest", err)
}

// isInGap reports whether points[0], the last point before asOf, cannot stand for that time.
func (a *archive) isInGap(ctx context.Context, points []point, asOf time.Time) (bool, error) {
	//mutation:B7.oldPoint false
	if asOf.Sub(points[0].time) > MaxPointAge {
		return true, nil
	}
	nextNumber := points[0].number + 1
	covered, err := a.readCoverage(ctx, nextNumber)
	//mutation:B7.nextGap false 2 of 2
	if err != nil || covered.hasGap() {
		return true, err
	}
	if len(points) == 1 || points[1].number <= nextNumber {
		return false, nil
	}
	skipped, err := a.readMark(ctx, nextNumber, nil)
	//mutation:B7.skippedPoint replace !skipped.AdvanceTime.After(asOf) => skipped == nil
	return err == nil && !skipped.AdvanceTime.After(asOf), err
}
