package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/cluster/access"
)

const (
	// An unknown service token may be newer than the table. Its call waits up to tableTimeout for a newer one.
	tableTimeout, tablePollInterval = time.Second, 10 * time.Millisecond
	// revocationPollInterval lets several requests for the table fail within the 2 s in which a revocation ends a watch.
	revocationPollInterval = 200 * time.Millisecond
	// maxTableWaiters keeps invalid tokens from taking the capacity of other calls.
	maxTableWaiters = 256
)

var errUnconfirmedTable = errors.New("the service token cannot be checked, because no storage node has confirmed the list of credentials")

// serviceTokens maps API tokens to the credentials of the placement table. The nodes enforce their rights (A2).
type serviceTokens struct {
	handle  *writerhost.Handle
	waiters *semaphore.Weighted
	// lifetimes maps the ID of each credential with a watch to its *lifetime.
	lifetimes sync.Map
}

type lifetime struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func newServiceTokens(handle *writerhost.Handle) *serviceTokens {
	return &serviceTokens{handle: handle, waiters: semaphore.NewWeighted(maxTableWaiters)}
}

// getLifetime returns a context that pollRevocations cancels once a confirmed table lacks the credential id.
func (t *serviceTokens) getLifetime(id uint64) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	stored, _ := t.lifetimes.LoadOrStore(id, &lifetime{ctx, cancel})
	return stored.(*lifetime).ctx
}

// findCredential returns 0 if the current table does not have token.
func (t *serviceTokens) findCredential(token string) uint64 {
	if !access.IsServiceToken(token) {
		return 0
	}
	return access.FindToken(t.handle.GetHost().GetTable(), token)
}

// isReadOnly reports whether ctx has a credential that may write no key.
func (t *serviceTokens) isReadOnly(ctx context.Context) bool {
	id := writerhost.GetCredentialID(ctx)
	return id != 0 && !access.HasWriteRights(t.handle.GetHost().GetTable(), id)
}

// waitForCredential is findCredential, but asks for a newer table if it does not find a service token.
// It fails if no node has confirmed the table meanwhile, since token may then be valid.
func (t *serviceTokens) waitForCredential(token string) (id uint64, err error) {
	if id = t.findCredential(token); id != 0 || !access.IsServiceToken(token) {
		return id, nil
	}
	if t.waiters.TryAcquire(1) {
		defer t.waiters.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), tableTimeout)
		defer cancel()
		for id == 0 && ctx.Err() == nil {
			t.handle.GetHost().RequestTable()
			_ = wait.ForDuration(ctx, tablePollInterval) // The loop checks ctx.
			id = t.findCredential(token)
		}
	}
	if id != 0 {
		return id, nil
	}
	table, isConfirmed := t.handle.GetHost().GetConfirmedTable(time.Now().Add(-tableTimeout))
	if !isConfirmed {
		return 0, errUnconfirmedTable
	}
	return access.FindToken(table, token), nil
}

func (t *serviceTokens) watchRevocations(ctx context.Context) {
	for wait.ForDuration(ctx, revocationPollInterval) == nil {
		t.pollRevocations()
	}
}

// pollRevocations ends the lifetimes of revoked credentials, and requests a newer table if another could be revoked.
func (t *serviceTokens) pollRevocations() {
	host := t.handle.GetHost()
	table, isConfirmed := host.GetConfirmedTable(time.Time{})
	hasLifetime := false
	for id, stored := range t.lifetimes.Range {
		if hasLifetime = true; isConfirmed && !access.HasCredential(table, id.(uint64)) {
			t.lifetimes.Delete(id)
			stored.(*lifetime).cancel()
		}
	}
	if hasLifetime || len(host.GetTable().GetCredentials()) > 0 {
		host.RequestTable()
	}
}
