package clustertime

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/base/atomicfile"
)

const (
	// stateFormat has the boot ID, the extrapolated time minus the host's uptime, and an upper bound of that time, in milliseconds.
	stateFormat = "boot %s offset_ms %d max_time_ms %d\n"
	// saveIntervalMs is the time between renewals of that bound, and maxSaveLatencyMs is how long it outlasts each interval.
	saveIntervalMs, maxSaveLatencyMs = 10_000, 5_000
	// maxUnsavedDriftMs is how far the saved offset may differ from the present one.
	maxUnsavedDriftMs = 250
)

// StateFile passes the extrapolated time to the node's next process. After a reboot it gives only the time at which
// the node stopped, since only the system clock measures the interval since.
type StateFile struct {
	estimator   *Estimator
	path        string
	bootID      string
	getUptimeMs func() int64
	offsetMs    int64 // That of the file, or 0.
	savedAtMs   int64 // The extrapolated time at this process's last save, or 0.
}

// NewStateFile returns the StateFile of estimator at path.
func NewStateFile(estimator *Estimator, path string) *StateFile {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // No file matches an empty ID.
	return &StateFile{estimator: estimator, path: path, bootID: strings.TrimSpace(string(bootID)), getUptimeMs: func() int64 {
		var uptime unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // Linux has this clock.
		return time.Duration(uptime.Nano()).Milliseconds()
	}}
}

// Load raises the estimator's extrapolated time to that of a valid file. After a reboot, it does so at the next cluster time.
func (f *StateFile) Load() {
	var bootID string
	var offsetMs, maxTimeMs int64
	content, _ := os.ReadFile(f.path) // A missing file fails to parse.
	if _, err := fmt.Sscanf(string(content), stateFormat, &bootID, &offsetMs, &maxTimeMs); err != nil {
		return
	}
	e := f.estimator
	defer e.Update() // A single node already has a cluster time.
	e.mutex.Lock()
	defer e.mutex.Unlock()
	//mutation:S14.reboot replace f.bootID => bootID
	if bootID == f.bootID {
		e.lastOffsetMs.Store(max(e.lastOffsetMs.Load(), offsetMs+f.getUptimeMs()-e.clock.GetElapsedMs()))
	} else {
		e.savedOffsetMs = maxTimeMs - e.clock.GetElapsedMs()
	}
}

// SaveChanges keeps the file current until ctx ends.
func (f *StateFile) SaveChanges(ctx context.Context, logger *slog.Logger) {
	for hasFailed := false; ; {
		select {
		case <-f.estimator.updates:
		case <-ctx.Done():
			return
		}
		err := f.saveOffset()
		if err != nil && !hasFailed {
			logger.Warn("the cluster time was not saved; after a restart without peers, accept-loss will need --trust-local-clock", "error", err)
		}
		hasFailed = err != nil
	}
}

func (f *StateFile) saveOffset() error {
	timeMs := f.estimator.GetExtrapolatedTimeMs()
	offsetMs := timeMs - f.getUptimeMs()
	if max(offsetMs-f.offsetMs, f.offsetMs-offsetMs) <= maxUnsavedDriftMs && timeMs < f.savedAtMs+saveIntervalMs {
		return nil
	}
	err := atomicfile.Write(f.path, fmt.Appendf(nil, stateFormat, f.bootID, offsetMs, timeMs+saveIntervalMs+maxSaveLatencyMs))
	if err == nil {
		f.offsetMs, f.savedAtMs = offsetMs, timeMs
	}
	return err
}
