package writerhost

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// drainPollInterval is the time between two checks of whether a replaced Host still has calls.
const drainPollInterval = time.Second

// ErrCredentialsPinned is the error of a replacement that PinCredentials excludes.
var ErrCredentialsPinned = errors.New("the client is pinned to its credentials")

// Handle is the representation of jubilee.Client. It refers to the Host of the current configuration.
// Its methods are safe for concurrent use.
type Handle struct {
	current atomic.Pointer[Host]
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// closed ends after ctx, once the operations in progress have failed with ErrClosed.
	closed     context.Context
	markClosed context.CancelFunc

	replacementMutex     sync.Mutex
	areCredentialsPinned bool
}

// NewHandle returns a Handle of a new Host.
func NewHandle(cluster Cluster, options Options) (*Handle, error) {
	host, err := New(cluster, options)
	if err != nil {
		return nil, err
	}
	h := &Handle{}
	h.current.Store(host)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.closed, h.markClosed = context.WithCancel(context.Background())
	return h, nil
}

// AttachClose returns a context that Close also cancels, with the cause ErrClosed. The caller must call release.
func (h *Handle) AttachClose(ctx context.Context) (attached context.Context, release func()) {
	attached, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(h.closed, func() { cancel(ErrClosed) })
	return attached, func() {
		stop()
		cancel(nil)
	}
}

// GetHost returns the Host for a new call.
func (h *Handle) GetHost() *Host { return h.current.Load() }

// StartWatcher runs watch until Close. Each call of replace directs new calls to cluster. Those in
// progress end on their previous Host.
func (h *Handle) StartWatcher(watch func(ctx context.Context, replace func(cluster Cluster) error)) {
	h.workers.Go(func() { watch(h.ctx, h.replaceHost) })
}

// PinCredentials refuses each later replacement with another Cluster.CredentialsID, and returns the current one.
func (h *Handle) PinCredentials() string {
	h.replacementMutex.Lock()
	defer h.replacementMutex.Unlock()
	h.areCredentialsPinned = true
	return h.GetHost().cluster.CredentialsID
}

func (h *Handle) replaceHost(cluster Cluster) error {
	h.replacementMutex.Lock()
	defer h.replacementMutex.Unlock()
	previous := h.GetHost()
	if h.areCredentialsPinned && cluster.CredentialsID != previous.cluster.CredentialsID {
		return ErrCredentialsPinned
	}
	next, err := New(cluster, previous.options)
	if err != nil {
		return err
	}
	h.current.Store(next)
	if cluster.Tokens.GetClusterID() != previous.cluster.Tokens.GetClusterID() {
		previous.abandonCluster()
	}
	h.workers.Go(func() {
		defer previous.Close()
		for wait.ForDuration(h.ctx, drainPollInterval) == nil {
			if previous.inFlightCount.Load() == 0 {
				return
			}
		}
	})
	return nil
}

// Close closes every Host.
func (h *Handle) Close() error {
	defer h.markClosed()
	h.cancel()
	h.workers.Wait()
	return h.GetHost().Close()
}
