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
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
)

const (
	saveInterval = time.Second
	// syncTimeout bounds the wait of a batch for the local disk. It and later batches then fail.
	syncTimeout = requestTimeout
	// A commit waits for several syncs in sequence, so it times out at a latency far below syncTimeout. The disk is slow
	// for slowDiskDuration after a sync timeout, or minSlowWrites consecutive writes with more than slowSyncLatency per sync.
	slowSyncLatency  = 250 * time.Millisecond
	minSlowWrites    = 3
	slowDiskDuration = 10 * time.Second
	// fastDiskDuration exceeds the time between two periodic writes to a fast disk.
	fastDiskDuration = 2 * saveInterval
)

// errStateFile suspends the service of a node, so that other candidates acquire its leases.
var errStateFile = errors.New("this agent node serves no shard until it can sync its state file")

var errSyncTimeout = fmt.Errorf("%w: a sync takes more than %v", errStateFile, syncTimeout)

// savedState is one JSON line of a StateFile. Its shards replace those of the earlier lines.
type savedState struct {
	ClusterID string
	Positions map[int]savedShard // By shard.
	// IsHalted is set from a halt until its acceptance.
	IsHalted bool `json:",omitempty"`
}

// savedShard is a floor, with the highest HistoryID that the node knew, and the count of each of its batchCounters.
type savedShard struct {
	position
	BatchCounts []uint64 `json:",omitempty"`
	// PeerCounts holds the counts of the other candidates.
	PeerCounts countsByID `json:",omitempty"`
	// IsMarked is how release 0.4.0 saves a halt after an orderly shutdown.
	IsMarked bool `json:",omitempty"`
}

// StateFile keeps the positions that an agent node has observed across its restarts. Any earlier
// content is a valid floor too, so a stale or missing file raises no false alarm.
type StateFile struct {
	guard  *GuardedStore
	nodeID topology.NodeID
	path   string
	// failure is nil, or matches errStateFile.
	failure atomic.Pointer[error]
	// slowAt is the last time at which the disk was found to be slow, or nil.
	slowAt atomic.Pointer[time.Time]
	// fastAt is the end of the last write, or nil if that was slow.
	fastAt atomic.Pointer[time.Time]
	// lastSyncLatency is a time.Duration.
	lastSyncLatency atomic.Int64

	// fileMutex serializes the writes. isAppendable means that the file ends with a complete line of this process.
	fileMutex              sync.Mutex
	isAppendable, isClosed bool
	slowWriteCount         int

	// queueMutex protects the shards and the callbacks of the next sync.
	queueMutex           sync.Mutex
	queuedShards         map[int]bool
	queuedCallbacks      []func(error)
	isSyncing, isStalled bool
}

// LoadStateFile gives guard, which must not be in use yet, the state that the node self has saved in directory.
// It reads the store until ctx ends. The node must not serve unless SaveState then succeeds.
func LoadStateFile(ctx context.Context, guard *GuardedStore, directory string, self topology.NodeID) (*StateFile, error) {
	f := &StateFile{guard: guard, nodeID: self, path: filepath.Join(directory, fmt.Sprintf("agent-%d.leases", self)), queuedShards: map[int]bool{}}
	var saved savedState
	content, err := os.ReadFile(f.path)
	if err == nil {
		saved, err = decodeState(content, guard.cluster)
	}
	//mutation:lease.refuseUnreadableFile replace err != nil && !errors.Is(err, fs.ErrNotExist) => errors.Is(err, fs.ErrInvalid)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the state file %s, without which this node cannot detect a loss of writes: %w", f.path, err)
	}
	guard.restoreState(ctx, saved)
	guard.stateFile = f
	return f, nil
}

// decodeState merges the lines of a StateFile. A crash can damage only an appended last line, on which no result depends.
func decodeState(content []byte, cluster *topology.Config) (savedState, error) {
	merged := savedState{Positions: map[int]savedShard{}}
	lines := bytes.Split(bytes.TrimSuffix(content, []byte("\n")), []byte("\n"))
	for index, line := range lines {
		var saved savedState
		err := json.Unmarshal(line, &saved)
		switch {
		case err != nil && index > 0 && index == len(lines)-1:
			return merged, nil
		case err != nil:
			return merged, fmt.Errorf("line %d: %w", index+1, err)
		case saved.ClusterID != cluster.ClusterID:
			return merged, fmt.Errorf("it belongs to cluster %q, not to %s", saved.ClusterID, cluster.ClusterID)
		}
		merged.IsHalted = merged.IsHalted || saved.IsHalted
		for shard, state := range saved.Positions {
			if shard < 0 || shard >= cluster.ShardCount || len(state.BatchCounts) > batchCounterCount {
				return merged, fmt.Errorf("line %d: invalid shard %d with %d batch counts", index+1, shard, len(state.BatchCounts))
			}
			merged.Positions[shard] = state
		}
	}
	return merged, nil
}

// SaveState rewrites the file. A slow sync is no error, but suspends the service like any other. f may be nil.
func (f *StateFile) SaveState() error {
	if f == nil {
		return nil
	}
	if err := f.saveShards(nil); !errors.Is(err, errSyncTimeout) {
		return err
	}
	return nil
}

// resetAndClose leaves only acceptanceNumber in the file. Later writes fail, since the file then belongs to
// the node's next GuardedStore. f may be nil.
func (f *StateFile) resetAndClose(acceptanceNumber uint64) error {
	if f == nil {
		return nil
	}
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	positions := map[int]savedShard{numberShard: {position: position{HistoryID: getFirstHistoryID(acceptanceNumber)}}}
	err := replaceDurably(f.path, savedState{ClusterID: f.guard.cluster.ClusterID, Positions: positions}.encodeLine())
	f.isAppendable, f.isClosed = false, err == nil
	return err
}

func (s savedState) encodeLine() []byte {
	content, _ := json.Marshal(s) // Strings and integers cannot fail.
	return append(content, '\n')
}

// Run rewrites the file periodically, and when ctx ends.
func (f *StateFile) Run(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wait.ForDuration(ctx, saveInterval) == nil
		_ = f.saveShards(nil) // getFailure reports the error.
	}
}

// getFailure returns nil if the node may serve. f may be nil.
func (f *StateFile) getFailure() error {
	if f == nil {
		return nil
	}
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// isDiskSlow reports whether other candidates should serve the node's shards. f may be nil.
func (f *StateFile) isDiskSlow() bool {
	if f == nil {
		return false
	}
	slowAt := f.slowAt.Load()
	return slowAt != nil && time.Since(*slowAt) < slowDiskDuration
}

// isDiskFast needs a recent fast write, since an idle node takes several seconds to find its disk slow. f may be nil.
func (f *StateFile) isDiskFast() bool {
	if f == nil {
		return true
	}
	fastAt := f.fastAt.Load()
	return fastAt != nil && time.Since(*fastAt) < fastDiskDuration && !f.isDiskSlow() && f.getFailure() == nil
}

func (f *StateFile) markDiskSlow() {
	now := time.Now()
	f.slowAt.Store(&now)
}

// recordSyncLatency requires fileMutex.
func (f *StateFile) recordSyncLatency(latency time.Duration) {
	f.lastSyncLatency.Store(int64(latency))
	if latency <= slowSyncLatency {
		now := time.Now()
		f.fastAt.Store(&now)
		f.slowWriteCount = 0
		return
	}
	f.fastAt.Store(nil)
	if f.slowWriteCount++; f.slowWriteCount >= minSlowWrites {
		f.markDiskSlow()
	}
}

// syncShard calls done once the current state of shard is durable, or with errStateFile. It does not block.
func (f *StateFile) syncShard(shard int, done func(error)) {
	f.queueMutex.Lock()
	if f.isStalled {
		f.queueMutex.Unlock()
		done(errSyncTimeout)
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
		completion, err, saveErr := make(chan struct{}), errSyncTimeout, error(nil)
		go func() {
			saveErr = f.saveShards(shards)
			close(completion)
		}()
		select {
		case <-completion:
			err = saveErr
		case <-time.After(syncTimeout):
			f.markDiskSlow()
			f.failure.Store(&errSyncTimeout)
			_, laterCallbacks := f.takeQueue(true)
			callbacks = append(callbacks, laterCallbacks...)
		}
		for _, done := range callbacks {
			done(err)
		}
		<-completion
	}
}

func (f *StateFile) takeQueue(isStalled bool) (shards map[int]bool, callbacks []func(error)) {
	f.queueMutex.Lock()
	defer f.queueMutex.Unlock()
	shards, callbacks = f.queuedShards, f.queuedCallbacks
	f.queuedShards, f.queuedCallbacks = map[int]bool{}, nil
	f.isSyncing, f.isStalled = isStalled || len(callbacks) > 0, isStalled
	return shards, callbacks
}

// saveShards appends the state of shards. It rewrites the file with all shards if that is nil, or the file is not appendable.
func (f *StateFile) saveShards(shards map[int]bool) error {
	f.fileMutex.Lock()
	defer f.fileMutex.Unlock()
	//mutation:lease.closeResetFile false
	if f.isClosed {
		return errLossAccepted
	}
	startTime := time.Now()
	err := f.writeShards(shards)
	if err != nil && f.isAppendable { // The file may have been deleted.
		f.isAppendable = false
		err = f.writeShards(nil)
	}
	f.isAppendable = err == nil
	var failure error
	if err != nil {
		//mutation:lease.refuseUnwritableFile replace fmt.Errorf("%w: %w", errStateFile, err) => nil
		failure = fmt.Errorf("%w: %w", errStateFile, err)
	} else if time.Since(startTime) > syncTimeout {
		failure = errSyncTimeout
	}
	f.failure.Store(&failure)
	return failure
}

func (f *StateFile) writeShards(shards map[int]bool) error {
	saved, writeFile := savedState{ClusterID: f.guard.cluster.ClusterID, Positions: map[int]savedShard{}}, appendDurably
	syncCount := 1
	if shards != nil && f.isAppendable {
		for shard := range shards {
			saved.Positions[shard] = f.guard.getStateToSave(shard)
		}
	} else {
		writeFile, syncCount = replaceDurably, 2 // The file and its directory.
		for shard := range f.guard.histories {
			if state := f.guard.getStateToSave(shard); state.Term > 0 || shard == numberShard {
				saved.Positions[shard] = state
			}
		}
	}
	//mutation:lease.saveHalt false
	saved.IsHalted = f.guard.IsHalted()
	content := saved.encodeLine()
	startTime := time.Now()
	err := writeFile(f.path, content)
	f.recordSyncLatency(time.Since(startTime) / time.Duration(syncCount))
	return err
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
