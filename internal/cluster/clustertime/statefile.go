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
	// stateFormat has the boot ID, and the cluster time minus the host's uptime in milliseconds.
	stateFormat = "boot %s offset_ms %d\n"
	// maxUnsavedDriftMs is how far the saved offset may differ from the present one.
	maxUnsavedDriftMs = 250
)

// StateFile passes the extrapolated time to the node's next process. It is void after a reboot, since only the
// system clock measures that interval.
type StateFile struct {
	estimator   *Estimator
	path        string
	bootID      string
	getUptimeMs func() int64
	offsetMs    int64 // That of the file, or 0.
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

// Load raises the estimator's extrapolated time to that of a valid file.
func (f *StateFile) Load() {
	var bootID string
	var offsetMs int64
	content, _ := os.ReadFile(f.path) // A missing file fails to parse.
	_, err := fmt.Sscanf(string(content), stateFormat, &bootID, &offsetMs)
	//mutation:S14.reboot replace f.bootID => bootID
	if err == nil && bootID == f.bootID {
		f.offsetMs = offsetMs
		e := f.estimator
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.lastOffsetMs.Store(max(e.lastOffsetMs.Load(), offsetMs+f.getUptimeMs()-e.clock.GetElapsedMs()))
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
	offsetMs := f.estimator.GetExtrapolatedTimeMs() - f.getUptimeMs()
	if max(offsetMs-f.offsetMs, f.offsetMs-offsetMs) <= maxUnsavedDriftMs {
		return nil
	}
	err := atomicfile.Write(f.path, fmt.Appendf(nil, stateFormat, f.bootID, offsetMs))
	if err == nil {
		f.offsetMs = offsetMs
	}
	return err
}
