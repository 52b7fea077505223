package node

import (
	"context"
	"errors"
)

// Purge implements admin.Purger.
func (n *Node) Purge(ctx context.Context) error {
	store := n.store.Load()
	if store == nil {
		return errors.New("an agent node has no data directory to purge")
	}
	return store.Purge(ctx)
}
