package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/cluster/access"
)

const (
	// An unknown service token may be newer than the table. Its call waits up to tableTimeout for a newer one.
	tableTimeout, tablePollInterval = time.Second, 10 * time.Millisecond
	// maxTableWaiters keeps invalid tokens from taking the capacity of other calls.
	maxTableWaiters = 256
)

// serviceTokens maps API tokens to the credentials of the placement table. The nodes enforce their rights (A2).
type serviceTokens struct {
	handle  *writerhost.Handle
	waiters *semaphore.Weighted
}

func newServiceTokens(handle *writerhost.Handle) serviceTokens {
	return serviceTokens{handle, semaphore.NewWeighted(maxTableWaiters)}
}

// findCredential returns 0 if the current table does not have token.
func (t serviceTokens) findCredential(token string) uint64 {
	if !access.IsServiceToken(token) {
		return 0
	}
	return access.FindToken(t.handle.GetHost().GetTable(), token)
}

// waitForCredential is findCredential, but asks for a newer table if it does not find a service token.
func (t serviceTokens) waitForCredential(token string) (id uint64) {
	if id = t.findCredential(token); id != 0 || !access.IsServiceToken(token) || !t.waiters.TryAcquire(1) {
		return id
	}
	defer t.waiters.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), tableTimeout)
	defer cancel()
	for id == 0 && ctx.Err() == nil {
		t.handle.GetHost().RequestTable()
		_ = wait.ForDuration(ctx, tablePollInterval) // The loop checks ctx.
		id = t.findCredential(token)
	}
	return id
}

// pollRevocations requests a newer table if a token could be revoked.
func (t serviceTokens) pollRevocations() {
	if host := t.handle.GetHost(); len(host.GetTable().GetCredentials()) > 0 {
		host.RequestTable()
	}
}
