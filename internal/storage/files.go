package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/filelimit"
	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/raftlog"
)

// The table files bypass the page cache once they exceed minDirectDataRatio times the memory budget.
const minDirectDataRatio = 6

var lateLogWriteFeature = version.Feature{Name: "log writes that outlive their process", Version: 5}

// openFiles opens the log and the engine. The engine deletes nothing until both have been verified,
// because a damaged directory may hold the last copy of a write.
func (inc *incarnation) openFiles() (err error) {
	config, directory := inc.config, inc.node.directory
	inc.engine, err = engine.Open(engine.Options{
		FS: config.FS, Directory: directory.getPath(stateName, "engine"), IndexCacheBytes: config.getMaxIndexBytes(),
		MaxOpenFiles: filelimit.GetMaxOpenTables(), PurgeInterval: config.PurgeInterval, Logger: config.Logger, OnFailure: inc.stop,
		Space:          inc.space,
		IsRecovering:   func() bool { return !config.mergesDuringRecovery && inc.node.isRecovering() },
		MinDirectBytes: minDirectDataRatio * min(memlimit.GetBudgetBytes(), math.MaxInt64/minDirectDataRatio),
	})
	if errors.Is(err, engine.ErrUnsupportedFormat) {
		return fmt.Errorf("%w: %w", errIncompatible, err)
	} else if err != nil {
		return err
	}
	var verification errgroup.Group
	verification.Go(inc.verifyTables)
	inc.log, err = raftlog.Open(raftlog.Options{
		FS: config.FS, Directory: directory.getPath(stateName, "log"), SegmentBytes: config.LogSegmentBytes, IsSpaceLow: inc.isSpaceLow,
		MayBypassFS: config.isDefaultFS, MayOutliveProcess: func() bool { return config.VersionGate.PermitsFeature(lateLogWriteFeature) },
		AfterReplay: func(log *raftlog.Log) error {
			if err := verification.Wait(); err != nil {
				return err
			}
			return inc.startEngine(log)
		},
		MustExist: inc.engine.HasState(), // The first segment is durable before the first flush.
	})
	return cmp.Or(verification.Wait(), err)
}

// startEngine deletes the unused table files before the log needs space for a new segment.
func (inc *incarnation) startEngine(log *raftlog.Log) error {
	for _, group := range log.ListGroups() {
		if err := inc.checkLogContinuity(log, group); err != nil {
			return err
		}
	}
	// A directory of version 2 or 3 can have incomplete files there.
	if directory := inc.node.directory; !directory.hasRecordMarker() {
		if err := inc.config.FS.RemoveAll(directory.getPath(stateName, stagingName)); err != nil {
			return err
		}
	}
	return inc.engine.StartWriting()
}

func (inc *incarnation) verifyTables() error {
	skippedCount, err := inc.engine.VerifyTables(verificationTimeout)
	if err == nil && skippedCount > 0 {
		inc.hasUnverifiedFiles.Store(true)
		inc.config.Logger.Info("table files are left to the background scrub", "file_count", skippedCount, "verification_timeout", verificationTimeout)
	}
	return err
}

// checkLogContinuity detects an engine that has lost a flush on which a truncation of the log relied.
func (inc *incarnation) checkLogContinuity(log *raftlog.Log, group uint64) error {
	state, err := decodeShardState(inc.engine.GetState(uint32(group)))
	if logState, _ := log.GetState(group); err == nil && state.GetApplied().GetIndex() < logState.Truncated.Index {
		return fmt.Errorf("%w: the log of shard %d starts after index %d, but the engine has applied only index %d",
			raftlog.ErrCorrupt, group, logState.Truncated.Index, state.GetApplied().GetIndex())
	}
	return err
}

// isRecovering reports whether any replica does not vote yet. It is safe for concurrent use.
func (n *Node) isRecovering() bool {
	return slices.ContainsFunc(n.shards, func(hosted *hostedShard) bool { return hosted.getStatus().Role == RoleRecovering })
}
