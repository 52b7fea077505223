package lease

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
)

const (
	saveInterval = time.Second
	// syncTimeout bounds the wait of a batch for the local disk. Later batches do not wait until that sync ends.
	syncTimeout = time.Second
)

// savedState is one JSON line of a StateFile. Its shards replace those of the earlier lines.
type savedState struct {
	ClusterID string
	Positions map[int]savedShard // By shard.
}

// savedShard is a floor, with the highest HistoryID that the node knew, and the count of each of its batchCounters.
type savedShard struct {
	position
	BatchCounts []uint64 `json:",omitempty"`
	// ObservedAtMs is the Unix time of the node's last verified or counted result. Only a mark with a higher HistoryID accepts its loss.
	ObservedAtMs uint64 `json:",omitempty"`
}

// StateFile keeps the positions that an agent node has observed across its restarts. Any earlier
// content is a valid floor too, so a stale or missing file raises no false alarm.
type StateFile struct {
	guard  *GuardedStore
	nodeID topology.NodeID
	path   string

	// fileMutex serializes the writes. isAppendable means that the file ends with a complete line of this process.
	fileMutex               sync.Mutex
	isAppendable, hasFailed bool

	// queueMutex protects the shards and the callbacks of the next sync.
	queueMutex           sync.Mutex
	queuedShards         map[int]bool
	queuedCallbacks      []func()
	isSyncing, isStalled bool
}

// LoadStateFile gives guard, which must not be in use yet, the floors that the node self has saved in directory.
func LoadStateFile(guard *GuardedStore, directory string, self topology.NodeID) *StateFile {
	f := &StateFile{guard: guard, nodeID: self, path: filepath.Join(directory, fmt.Sprintf("agent-%d.leases", self)), queuedShards: map[int]bool{}}
	guard.stateFile = f
	content, err := os.ReadFile(f.path)
	for line := range bytes.Lines(content) {
		var saved savedState
		if err = json.Unmarshal(line, &saved); err != nil || saved.ClusterID != guard.cluster.ClusterID {
			break
		}
		for shard, state := range saved.Positions {
			if shard >= 0 && shard < len(guard.histories) && len(state.BatchCounts) <= batchCounterCount {
				guard.histories[shard].saved = state
			}
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		guard.logger.Warn("ignoring unreadable lease positions", "path", f.path, "error", err)
	}
	return f
}

// Run rewrites the file periodically, and when ctx ends. A failing disk does not stop the service.
func (f *StateFile) Run(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.ForDuration(ctx, saveInterval) == nil
		f.saveShards(nil)
	}
}

// syncShard calls done once the current state of shard is durable, or the disk has failed or stalled. It does not block.
func (f *StateFile) syncShard(shard int, done func()) {
	f.queueMutex.Lock()
	if f.isStalled {
		f.queueMutex.Unlock()
		done()
		return
	}
	f.queuedShards[shard], f.queuedCallbacks = true, append(f.queuedCallbacks, done)
	if !f.isSyncing {
		f.isSyncing = true
		go f.runSyncs()
	}
	f.queueMutex.Unlock()
}

// runSyncs appends one line for all queued shards, until none is queued.
func (f *StateFile) runSyncs() {
	for {
		shards, callbacks := f.takeQueue(false)
		if len(callbacks) == 0 {
			return
		}
		completion := make(chan struct{})
		go func() {
			f.saveShards(shards)
			close(completion)
		}()
		select {
		case <-completion:
		case <-time.After(syncTimeout):
			f.guard.logger.Warn("writes do not wait for the stalled state file", "path", f.path, "timeout", syncTimeout)
			_, laterCallbacks := f.takeQueue(true)
			callbacks = append(callbacks, laterCallbacks...)
		}
		for _, done := range callbacks {
			done()
		}
		<-completion
	}
}

func (f *StateFile) takeQueue(isStalled bool) (shards map[int]bool, callbacks []func()) {
	f.queueMutex.Lock()
	defer f.queueMutex.Unlock()
	shards, callbacks = f.queuedShards, f.queuedCallbacks
	f.queuedShards, f.queuedCallbacks = map[int]bool{}, nil
	f.isSyncing, f.isStalled = isStalled || len(callbacks) > 0, isStalled
	return shards, callbacks
}

// saveShards appends the state of shards. It rewrites the file with all shards if that is nil, or the file is not appendable.
func (f *StateFile) saveShards(shards map[int]bool) {
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	saved, writeFile := savedState{ClusterID: f.guard.cluster.ClusterID, Positions: map[int]savedShard{}}, appendDurably
	if shards != nil && f.isAppendable {
		for shard := range shards {
			saved.Positions[shard] = f.guard.getStateToSave(shard)
		}
	} else {
		writeFile = replaceDurably
		for shard := range f.guard.histories {
			if state := f.guard.getStateToSave(shard); state.position != (position{}) {
				saved.Positions[shard] = state
			}
		}
	}
	content, _ := json.Marshal(saved) // Strings and integers cannot fail.
	err := writeFile(f.path, append(content, '\n'))
	if err != nil && !f.hasFailed {
		f.guard.logger.Warn("this node cannot detect a loss of writes across its restart; set a writable state directory", "error", err)
	}
	f.isAppendable, f.hasFailed = err == nil, err != nil
}

func replaceDurably(path string, content []byte) error {
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), atomicfile.Write(path, content))
}

func appendDurably(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
