package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	holdPrefix = "hold_"
	// holdDuration is how long an interrupted restore can be resumed, in the time of the backup's marks.
	holdDuration        = 24 * time.Hour
	holdRenewalInterval = 10 * time.Minute
	holdReleaseTimeout  = 10 * time.Second
)

// hold is an empty object that keeps the retention from deleting a point that a reader uses (B8).
type hold struct {
	point
	// owner is the same for all runs of one restore, and runID differs.
	owner, runID string
	// renewalNumber is the latest point at the creation of the hold, from which holdDuration counts.
	renewalNumber int
}

func (h hold) getName() string {
	return fmt.Sprintf("%s%s_%s_%s_"+numberFormat, holdPrefix, h.point.getName(), h.owner, h.runID, h.renewalNumber)
}

func parseHold(name string) (h hold, isValid bool) {
	parts := strings.Split(strings.TrimPrefix(name, holdPrefix), "_")
	if len(parts) != 4 {
		return h, false
	}
	h.point, isValid = parsePoint(parts[0])
	h.owner, h.runID = parts[1], parts[2]
	h.renewalNumber, _ = parseNumberedName(parts[3], "")
	return h, isValid && h.getName() == name
}

func (a *archive) listHolds(ctx context.Context) (holds []hold, err error) {
	names, err := a.store.ListDirectory(ctx, "")
	for _, name := range names {
		if parsed, isValid := parseHold(name); isValid {
			holds = append(holds, parsed)
		}
	}
	return holds, err
}

// deleteHolds returns the holds that remain.
func (a *archive) deleteHolds(ctx context.Context, isDeleted func(hold) bool) ([]hold, error) {
	holds, err := a.listHolds(ctx)
	return slices.DeleteFunc(holds, func(h hold) bool {
		if err != nil || !isDeleted(h) {
			return false
		}
		err = a.store.DeleteObjects(ctx, h.getName())
		return true
	}), err
}

// pointHolder maintains the hold of one run. Its methods do nothing for a full backup.
type pointHolder struct {
	hold
	archive     *archive
	logger      *slog.Logger
	stopRenewal func()
}

// holdPoint keeps the retention from deleting d. The runs with one target share the holds. A reader that may not write
// to the backup continues without one.
func (d *Directory) holdPoint(ctx context.Context, target string, logger *slog.Logger) (*pointHolder, error) {
	if d.changes == nil {
		return &pointHolder{stopRenewal: func() {}}, nil
	}
	digest := sha256.Sum256([]byte(target))
	h := &pointHolder{hold: hold{point: d.changes.point, owner: fmt.Sprintf("%x", digest[:8]), runID: rand.Text()}, archive: d.changes.archive, logger: logger}
	h.renewHold(ctx)
	var renewal sync.WaitGroup
	renewalCtx, cancel := context.WithCancel(ctx)
	renewal.Go(func() {
		for wait.ForDuration(renewalCtx, holdRenewalInterval) == nil {
			h.renewHold(renewalCtx)
		}
	})
	h.stopRenewal = func() {
		cancel()
		renewal.Wait()
	}
	// The retention deletes a point before it lists the holds, so it respects this one if the point still exists.
	_, err := h.archive.store.GetSize(ctx, pointsDirectory+h.point.getName())
	//mutation:B8.heldPointExists false
	if err != nil {
		h.releaseRun(ctx)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w: the retention has just deleted the restore point %s", ErrInvalidInput, FormatTime(h.time))
		}
		return nil, err
	}
	return h, nil
}

func (h *pointHolder) renewHold(ctx context.Context) {
	latest, err := h.archive.findLatestPoint(ctx)
	if h.renewalNumber = max(latest.number, h.number); err == nil {
		err = createEmptyObject(ctx, h.archive.store, h.getName())
	}
	if err == nil {
		_, err = h.archive.deleteHolds(ctx, func(other hold) bool { return other.runID == h.runID && other.renewalNumber != h.renewalNumber })
	}
	if err != nil && ctx.Err() == nil {
		h.logger.Warn("the restore point cannot be protected from the retention; if it is near its end, stop the backup's process with shard 0 meanwhile", "error", err)
	}
}

// releaseRun deletes the hold of this run.
func (h *pointHolder) releaseRun(ctx context.Context) {
	h.releaseHolds(ctx, func(other hold) bool { return other.runID == h.runID })
}

// releaseAllRuns also deletes the holds of the other runs with this target and point.
func (h *pointHolder) releaseAllRuns(ctx context.Context) {
	h.releaseHolds(ctx, func(other hold) bool { return other.owner == h.owner && other.number == h.number })
}

func (h *pointHolder) releaseHolds(ctx context.Context, isReleased func(hold) bool) {
	if h.stopRenewal(); h.archive == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), holdReleaseTimeout)
	defer cancel()
	_, _ = h.archive.deleteHolds(ctx, isReleased) // After a failure the hold expires.
}
