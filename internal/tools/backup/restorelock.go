package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// The progress item of a restore has its time, and has a phase until the closed cluster has been found empty.
const (
	restoreTimeField = "time_ms"
	phaseField       = "phase"
	phaseChecking    = "checking"
	phaseRefused     = "refused"
	// finishedFieldPrefix and a shard of the backup name a field that exists once that shard is loaded. It has the shard's bound of S9.
	finishedFieldPrefix = "finished/"
	// lockItemField exists once an item of the backup has replaced the lock.
	lockItemField = "has_lock_item"
)

const maxJoinDelay = 5 * time.Second

// restoreLockKey exists while any restore is unfinished.
var restoreLockKey = formatProgressKey("restore", make([]byte, len(checksum{})))

// errRestoreRefused matches the errors that leave nothing to resume.
var errRestoreRefused = errors.New("this run has restored nothing")

// restoreLock gives one restore a closed and empty cluster (S8). Several processes may resume that restore at once, so
// each step is idempotent, and the first to commit the result of its check decides.
type restoreLock struct {
	*loader
	cluster       *Cluster
	source        Snapshot
	restoreTimeMs int64
	// sameRestore fails once the progress item that this run has joined is deleted, even if a later restore has created it again.
	sameRestore jubilee.Condition
}

// acquireCluster starts or joins the restore, and succeeds once the items may be loaded. Many runs that start
// together exceed the limit on pinned snapshots, and loaded items end a snapshot, so such a run tries again.
func (r *restoreLock) acquireCluster(ctx context.Context) error {
	for deadline, delay := time.Now().Add(r.options.Timeout), retryDelay; ; delay = min(2*delay, maxJoinDelay) {
		err := r.tryAcquireCluster(ctx)
		isTransient := errors.Is(err, ErrSnapshotLost) || errors.Is(err, errRequestRefused) && !errors.Is(err, ErrInvalidInput)
		if !r.joinsOtherRuns || !isTransient || time.Now().After(deadline) {
			return err
		}
		if err := wait.ForDuration(ctx, rand.N(delay)); err != nil {
			return err
		}
	}
}

func (r *restoreLock) tryAcquireCluster(ctx context.Context) error {
	// S8: the time that a resumption ends is read before its progress, so it is not that of a later restore.
	highest, err := r.cluster.probeShards(ctx, r.options.Timeout)
	if err != nil {
		return err
	}
	r.restoreTimeMs = highest.RestoreTimeMs
	err = r.startLoad(ctx, func() error { return r.prepareLock(ctx) })
	if r.joinsOtherRuns && errors.Is(err, ErrInvalidInput) { // The check may have found the items of a run that started meanwhile.
		refusal := err
		err = r.startLoad(ctx, func() error { return refusal })
	}
	if err != nil {
		return err
	}
	if err = r.closeEmptyCluster(ctx); errors.Is(err, errRestoreRefused) {
		return err
	}
	return markInterrupted(err)
}

// prepareLock sets the fields of the new progress item. Its check keeps a mistaken command from closing a cluster in use.
func (r *restoreLock) prepareLock(ctx context.Context) (err error) {
	if err := r.cluster.checkEmpty(ctx, r.options); err != nil {
		return err
	}
	if r.restoreTimeMs, err = r.cluster.chooseRestoreTime(ctx, r.options); err != nil {
		return err
	}
	if r.source.estimateClock(r.restoreTimeMs) > hlc.MaxValid-hlc.ConvertDuration(maxBackupAge) {
		return fmt.Errorf("%w: timestamp %d of the backup is within two years of the limit %d", ErrInvalidInput, r.source.Timestamp, hlc.MaxValid)
	}
	r.initialFields = map[string][]byte{restoreTimeField: strconv.AppendInt(nil, r.restoreTimeMs, 10), phaseField: []byte(phaseChecking)}
	return nil
}

// closeEmptyCluster succeeds if the items may be loaded. It leaves a cluster with other items open and unlocked.
func (r *restoreLock) closeEmptyCluster(ctx context.Context) error {
	refusal := fmt.Errorf("%w: the cluster was not empty when the restore closed it", ErrInvalidInput)
	for {
		items, err := r.readItems(ctx, []jubilee.KeyRead{{Key: r.progressKey, Fields: []string{startedField, restoreTimeField, phaseField}}})
		if err != nil {
			return err
		}
		if !items[0].Exists {
			return fmt.Errorf("%w: another restore is unfinished, or has just ended; %w", ErrInvalidInput, errRestoreRefused)
		}
		restoreTime, phase := items[0].Fields[restoreTimeField], items[0].Fields[phaseField]
		if restoreTime == nil { // Releases with backup format 2 stored neither field. Those with format 1 also closed no shard.
			r.restoreTimeMs = max(r.restoreTimeMs, 1)
			r.sameRestore = jubilee.RequireFieldEquals(r.progressKey, startedField, items[0].Fields[startedField])
			return r.cluster.supersedeSource(ctx, r.source, r.restoreTimeMs, r.options)
		}
		r.restoreTimeMs, r.sameRestore = parsePosition(restoreTime), jubilee.RequireFieldEquals(r.progressKey, restoreTimeField, restoreTime)
		unchanged := []jubilee.Condition{r.sameRestore, jubilee.RequireFieldEquals(r.progressKey, phaseField, phase)}
		switch string(phase) {
		case "":
			return nil
		case phaseRefused:
			return cmp.Or(r.unlockCluster(ctx, unchanged...), fmt.Errorf("%w; %w", refusal, errRestoreRefused))
		}
		if err = r.cluster.supersedeSource(ctx, r.source, r.restoreTimeMs, r.options); err == nil {
			err = r.cluster.checkEmpty(ctx, r.options)
		}
		result := jubilee.DeleteField(r.progressKey, phaseField)
		if errors.Is(err, ErrInvalidInput) {
			refusal, result = err, jubilee.SetField(r.progressKey, phaseField, []byte(phaseRefused))
		} else if err != nil {
			return err
		}
		if err := r.commitUnlessChanged(ctx, unchanged, result); err != nil {
			return err
		}
	}
}

// finishRestore opens the cluster if every shard of the backup is loaded, and otherwise returns the number of the others.
// Each run calls it after it has committed its own shards, so the last one sees them all.
func (r *restoreLock) finishRestore(ctx context.Context) (missingShardCount int, err error) {
	items, err := r.readItems(ctx, jubilee.SelectKeys(r.progressKey))
	if err != nil || !items[0].Exists { // Only the run that has opened the cluster deletes the item.
		return 0, err
	}
	fields, endTimeMs := items[0].Fields, max(r.restoreTimeMs, r.source.getUnlistedIDHorizonMs())
	for shard := range r.source.ShardCount {
		idHorizon, isFinished := fields[finishedFieldPrefix+strconv.Itoa(shard)]
		//mutation:S8.backupBound skip
		endTimeMs = max(endTimeMs, parsePosition(idHorizon))
		//mutation:S8.allShards false
		if !isFinished {
			missingShardCount++
		}
	}
	if missingShardCount > 0 {
		return missingShardCount, nil
	}
	if endTimeMs > r.restoreTimeMs {
		r.options.Logger.Warn("the backup may hold transaction IDs that are ahead of the cluster time; earlier IDs are refused, but those that Jubilee generates are valid",
			"first_valid_id_time", time.UnixMilli(endTimeMs).UTC())
		r.restoreTimeMs = endTimeMs
		if err := r.cluster.supersedeSource(ctx, r.source, endTimeMs, r.options); err != nil {
			return 0, err
		}
	}
	_, r.hasItemAtLockKey = fields[lockItemField]
	return 0, r.unlockCluster(ctx, r.sameRestore)
}

// unlockCluster opens the shards before it deletes the progress item, so that a resumption can repeat it.
func (r *restoreLock) unlockCluster(ctx context.Context, conditions ...jubilee.Condition) error {
	request := &message.SnapshotRequest{Action: message.SnapshotRequest_END_RESTORE, IdHorizonMs: r.restoreTimeMs}
	if _, err := r.cluster.callAllShards(ctx, r.options.Timeout, 0, request); err != nil {
		return err
	}
	return r.deleteProgress(ctx, conditions...)
}
