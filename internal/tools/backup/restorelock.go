package backup

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// The progress item of a restore has its time, and has a phase until the closed cluster has been found empty.
const (
	restoreTimeField = "time_ms"
	phaseField       = "phase"
	phaseChecking    = "checking"
	phaseRefused     = "refused"
)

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
	// idHorizonMs is the bound of the backup (S9).
	idHorizonMs int64
}

// prepareLock sets the fields of the new progress item. Its check keeps a mistaken command from closing a cluster in use.
func (r *restoreLock) prepareLock(ctx context.Context) (err error) {
	if err := r.cluster.checkEmpty(ctx, r.options); err != nil {
		return err
	}
	if r.restoreTimeMs, err = r.cluster.chooseRestoreTime(ctx, r.idHorizonMs, r.options); err != nil {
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
		items, err := r.readItems(ctx, []jubilee.KeyRead{{Key: r.progressKey, Fields: []string{restoreTimeField, phaseField}}})
		if err != nil {
			return err
		}
		if !items[0].Exists {
			return fmt.Errorf("%w: another restore is unfinished, or has just ended; %w", ErrInvalidInput, errRestoreRefused)
		}
		restoreTime, phase := items[0].Fields[restoreTimeField], items[0].Fields[phaseField]
		if restoreTime != nil { // Releases with backup format 2 stored neither field, and closed the shards first.
			r.restoreTimeMs = parsePosition(restoreTime)
		} else if err := r.expireBackupIDs(ctx); err != nil {
			return err
		}
		unchanged := []jubilee.Condition{jubilee.RequireFieldEquals(r.progressKey, restoreTimeField, restoreTime), jubilee.RequireFieldEquals(r.progressKey, phaseField, phase)}
		switch string(phase) {
		case "":
			return nil
		case phaseRefused:
			return r.releaseCluster(ctx, unchanged, refusal)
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

// expireBackupIDs completes S7 for a restore that a release with backup format 1 began. That expired only the IDs before its start.
func (r *restoreLock) expireBackupIDs(ctx context.Context) error {
	_, err := r.cluster.callAllShards(ctx, r.options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_PROBE, IdHorizonMs: r.idHorizonMs})
	return err
}

func (r *restoreLock) releaseCluster(ctx context.Context, conditions []jubilee.Condition, refusal error) error {
	if err := r.openShards(ctx); err != nil {
		return err
	}
	if err := r.deleteProgress(ctx, conditions...); err != nil {
		return err
	}
	return fmt.Errorf("%w; %w", refusal, errRestoreRefused)
}

func (r *restoreLock) openShards(ctx context.Context) error {
	_, err := r.cluster.callAllShards(ctx, r.options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_END_RESTORE, IdHorizonMs: r.restoreTimeMs})
	return err
}
