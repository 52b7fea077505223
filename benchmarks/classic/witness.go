package classic

import (
	"sync"
	"sync/atomic"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
)

// witness gives the checker a serial order. The protocol never reads it.
//
// A transaction gets its number when this process first learns that its status is committed. At that
// instant it still locks all its keys, nobody has used its writes, and every read that found it
// undecided is in the past. The instant is therefore its linearization point.
//
// It keeps one entry per commit, so its size is bounded by the length of the run.
type witness struct {
	lastVersion atomic.Uint64
	stripes     [256]struct {
		sync.Mutex
		versions map[uuid.UUID]jubilee.Version
	}
}

// observeCommit returns the version of a committed transaction. Call it before acting on the commit.
func (w *witness) observeCommit(id uuid.UUID) jubilee.Version {
	stripe := &w.stripes[id[0]]
	stripe.Lock()
	defer stripe.Unlock()
	if stripe.versions == nil {
		stripe.versions = map[uuid.UUID]jubilee.Version{}
	}
	if stripe.versions[id] == 0 {
		stripe.versions[id] = jubilee.Version(w.lastVersion.Add(1))
	}
	return stripe.versions[id]
}
