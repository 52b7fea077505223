package lease

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
)

const saveInterval = time.Second

// savedState is the JSON content of a StateFile.
type savedState struct {
	ClusterID string
	Positions map[int]position // By shard.
}

// StateFile keeps the positions that an agent node has observed across its restarts. Any earlier
// content is a valid floor too, so a stale or missing file raises no false alarm.
type StateFile struct {
	guard *GuardedStore
	path  string
}

// LoadStateFile gives guard, which must not be in use yet, the floors that the node self has saved in directory.
func LoadStateFile(guard *GuardedStore, directory string, self topology.NodeID) *StateFile {
	f := &StateFile{guard: guard, path: filepath.Join(directory, fmt.Sprintf("agent-%d.leases", self))}
	var saved savedState
	content, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(content, &saved)
	}
	if err == nil && saved.ClusterID == guard.cluster.ClusterID {
		for shard := range guard.histories {
			guard.histories[shard].saved = saved.Positions[shard]
		}
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		guard.logger.Warn("ignoring the saved lease positions", "path", f.path, "error", err)
	}
	return f
}

// Run saves the positions periodically, and when ctx ends. A failing disk does not affect the service.
func (f *StateFile) Run(ctx context.Context) {
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = wait.ForDuration(ctx, saveInterval) == nil
		err := f.savePositions()
		if err != nil && !hasFailed {
			f.guard.logger.Warn("this node cannot detect a loss of writes across its restart; set a writable state directory", "error", err)
		}
		hasFailed = err != nil
	}
}

// savePositions saves none once the node has reported a divergence, so that a restart of all agents accepts it.
func (f *StateFile) savePositions() error {
	saved := savedState{ClusterID: f.guard.cluster.ClusterID, Positions: map[int]position{}}
	for shard := range f.guard.histories {
		if floor := f.guard.getPositionToSave(shard); floor.Term > 0 && f.guard.getHaltCause() == nil {
			saved.Positions[shard] = floor
		}
	}
	content, _ := json.Marshal(saved) // Strings and integers cannot fail.
	return errors.Join(os.MkdirAll(filepath.Dir(f.path), 0o700), atomicfile.Write(f.path, content))
}
