package storage

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/kv"
)

var errNodeDown = fmt.Errorf("%w: the node is down", kv.ErrUnavailable)

// machine is one node's disk and its current process. As a kv.Store it is a client's view of the node.
type machine struct {
	id   NodeID
	disk *faultfs.Disk
	// memory is the file system of the runtime directory.
	memory *vfs.MemFS
	// diskHook, if set, runs before each disk operation, and may block or fail it.
	diskHook atomic.Pointer[func(errorfs.Op) error]
	// process is nil while the node is down.
	process atomic.Pointer[process]
	// isCorruptionExpected is set by a test that damages files, and isCorruptionReported by the node.
	isCorruptionExpected, isCorruptionReported atomic.Bool
}

func (m *machine) getFS() vfs.FS {
	return errorfs.Wrap(m.disk.GetFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := m.diskHook.Load(); hook != nil {
			return (*hook)(operation)
		}
		return nil
	}))
}

// detachMemory keeps a crashed node, which runs until it is closed, from recording syncs of its detached disk.
func (m *machine) detachMemory() {
	m.memory = m.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// newLogger fails the test if the node reports corruption that the test did not cause. The rebuild
// that follows would otherwise hide a crash or an I/O error that was mistaken for corruption.
func (m *machine) newLogger(t testing.TB) *slog.Logger {
	observe := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Equal(slog.Bool("is_corrupt", true)) {
			m.isCorruptionReported.Store(true)
			if !m.isCorruptionExpected.Load() {
				t.Errorf("node %d reports corruption although no file was damaged", m.id)
			}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: observe})).With("node_id", m.id)
}

// process is one run of a node. It implements Network.
type process struct {
	id      NodeID
	network *network
	node    *Node
	// isDead suppresses the messages and results of a crashed node, which runs until it is closed.
	isDead atomic.Bool
	// isPlacementCurrent is set once the process has been given the latest table, or if no shard has been reassigned.
	isPlacementCurrent atomic.Bool
	// pauseMutex is held exclusively during a pause. The node's Raft loop then blocks in its next
	// Send, so that it receives no ticks and keeps its role.
	pauseMutex sync.RWMutex
}

func (p *process) Send(to NodeID, data []byte) {
	p.pauseMutex.RLock()
	defer p.pauseMutex.RUnlock()
	if !p.isDead.Load() {
		p.network.sendMessage(link{p.id, to}, data)
	}
}

// callNode runs start on the current process, and fails the call if that process dies before its result.
func callNode[T any](m *machine, done func(T, error), start func(*Node, func(T, error))) {
	var zero T
	current := m.process.Load()
	if current == nil {
		done(zero, errNodeDown)
		return
	}
	start(current.node, func(result T, err error) {
		if current.isDead.Load() {
			result, err = zero, errNodeDown
		}
		done(result, err)
	})
}

func (m *machine) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	callNode(m, done, func(node *Node, done func([]kv.Result, error)) { node.Submit(shard, batch, done) })
}

func (m *machine) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	callNode(m, done, func(node *Node, done func(kv.ScanResult, error)) { node.Scan(shard, request, done) })
}

// getStatus returns the zero status while the node is down.
func (m *machine) getStatus() Status {
	if current := m.process.Load(); current != nil {
		return current.node.GetStatus()
	}
	return Status{}
}

func (m *machine) getShardStatus(shard int) ShardStatus {
	for _, status := range m.getStatus().Shards {
		if status.Shard == shard {
			return status
		}
	}
	return ShardStatus{}
}

// isVoting reports whether the node is up and all its replicas have finished their recovery.
func (m *machine) isVoting() bool {
	shards := m.getStatus().Shards
	for _, status := range shards {
		if status.Role != RoleFollower && status.Role != RoleLeader {
			return false
		}
	}
	return len(shards) > 0
}

// outcome is the completion of a batch with one operation.
type outcome struct {
	kv.Result
	err error
}

// startOperation submits operation to shard 0.
func (m *machine) startOperation(operation kv.Operation) <-chan outcome {
	completion := make(chan outcome, 1)
	m.Submit(0, kv.Batch{Operations: []kv.Operation{operation}}, func(results []kv.Result, err error) {
		if err != nil {
			completion <- outcome{err: err}
		} else {
			completion <- outcome{Result: results[0]}
		}
	})
	return completion
}
