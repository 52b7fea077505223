package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// baseClosedSuffix ends the name of an empty object that keeps later points from using a base.
	baseClosedSuffix = ".closed"
	// checkedObjectCount is the number of intervals, and of shard files, that one check of a point opens.
	checkedObjectCount = 16
)

// pointChecker is the state of the leader's checks, which repeat those of the start of a restore for a part of the objects at a time (B9).
type pointChecker struct {
	// nextInterval and nextShard are the positions at which the next check continues.
	nextInterval, nextShard int
	checkedBase             *mark
	checkTime               time.Time
}

// selectIndexes returns up to checkedObjectCount indexes below count, cyclically from *next on, and advances that.
// It starts at a random index, so that frequent restarts exempt none.
func selectIndexes(next *int, count int) (indexes []int) {
	if *next == 0 && count > 0 {
		*next = rand.N(count)
	}
	for range min(count, checkedObjectCount) {
		indexes, *next = append(indexes, *next%count), *next%count+1
	}
	return indexes
}

// checkPoint returns an error that matches ErrInvalidInput if it finds an object of the point missing, foreign or truncated.
// It covers the base's mark, the presence of its files, the files of shards, the last interval, and those of
// intervalIndexes, which count from the first after the base.
func (a *archive) checkPoint(ctx context.Context, base *mark, number int, shards, intervalIndexes []int) error {
	if _, err := a.readMark(ctx, base.number, nil); err != nil {
		return err
	}
	files := a.getBaseFiles(base)
	missingShards, err := files.listMissingShards(ctx, listShards(0, a.ShardCount))
	if err != nil {
		return err
	}
	if err := visitShards(ctx, slices.Concat(shards, missingShards), archiveConcurrency, files.checkShardEnds); err != nil || number == base.number {
		return err
	}
	return visitShards(ctx, append(intervalIndexes, number-base.number-1), archiveConcurrency, func(ctx context.Context, index int) error {
		_, err := a.readInterval(ctx, base.number+1+index)
		return err
	})
}

// verifyBase discards p.base if point number could not be restored from it. Points that follow each other at once share a check.
func (p *publisher) verifyBase(ctx context.Context, number int) error {
	c := &p.checker
	if p.base == nil || p.base == c.checkedBase && time.Since(c.checkTime) < p.options.PointInterval/2 {
		return nil
	}
	shards, intervals := selectIndexes(&c.nextShard, p.ShardCount), selectIndexes(&c.nextInterval, number-p.base.number-1)
	err := p.checkPoint(ctx, p.base, number, shards, intervals)
	if errors.Is(err, ErrInvalidInput) {
		return p.discardBase(ctx, p.base.number, err)
	}
	if err != nil {
		return err
	}
	if p.base != c.checkedBase {
		if err := p.storeManifestCopy(ctx); err != nil {
			return err
		}
	}
	c.checkedBase, c.checkTime = p.base, time.Now()
	return nil
}

func (p *publisher) storeManifestCopy(ctx context.Context) error {
	name := getManifestCopyName(p.base.number)
	if _, err := p.store.GetSize(ctx, name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return ignoreExisting(createJSONObject(ctx, p.store, name, p.continuousManifest))
}

// discardBase closes a base whose points cannot all be restored.
func (p *publisher) discardBase(ctx context.Context, number int, damage error) error {
	p.options.Logger.Error("a file of the backup is missing or damaged, so the latest restore points cannot be restored; the next one needs a new base",
		"base", number, "error", damage)
	return p.closeBase(ctx, number)
}

// closeBase makes the next point wait for a new base, also after a restart.
func (p *publisher) closeBase(ctx context.Context, number int) error {
	p.clearBase()
	return createEmptyObject(ctx, p.store, getBaseName(number, baseClosedSuffix))
}

func (a *archive) isBaseClosed(ctx context.Context, number int) (bool, error) {
	_, err := a.store.GetSize(ctx, getBaseName(number, baseClosedSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// clearBase also raises the reported age of the latest point above that of a healthy backup.
func (p *publisher) clearBase() {
	p.base = nil
	p.pointAge.raiseAge(MaxPointAge)
}

// loadBase sets p.base to that of latest, unless that base is closed, or either mark is lost.
func (p *publisher) loadBase(ctx context.Context, latest point) error {
	number := latest.baseNumber
	if isClosed, err := p.isBaseClosed(ctx, number); err != nil {
		return err
	} else if isClosed {
		p.clearBase()
		return nil
	}
	end, err := p.readMark(ctx, latest.number, nil)
	if err == nil {
		p.base, err = p.readMark(ctx, number, nil)
	}
	if errors.Is(err, ErrInvalidInput) {
		return p.discardBase(ctx, number, fmt.Errorf("read the marks of the latest point and its base: %w", err))
	} else if err == nil {
		p.pointAge.setMarkTime(end.Time)
	}
	return err
}

// hasMark reports whether mark number, which is after the latest point, has been created. If it is missing although
// its logs or a base from number on exist, hasMark stores a damaged one, so that no other timestamp gets that number.
func (p *publisher) hasMark(ctx context.Context, number, latestBaseNumber int) (bool, error) {
	covered, err := p.readCoverage(ctx, number) // It precedes the read, since a log is created after its mark.
	if err != nil {
		return false, err
	}
	switch _, err = p.readMark(ctx, number, nil); {
	case err == nil || errors.Is(err, ErrInvalidInput) && !errors.Is(err, fs.ErrNotExist):
		return true, nil
	case !errors.Is(err, fs.ErrNotExist):
		return false, err
	case number > latestBaseNumber && !slices.ContainsFunc(covered, func(name *logName) bool { return name != nil }):
		return false, nil
	}
	return true, createEmptyObject(ctx, p.store, getMarkName(number))
}
