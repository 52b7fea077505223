package writerhost

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

type credentialKey struct{}

// AttachCredential returns a context whose calls have only the rights of the credential id (A2).
func AttachCredential(ctx context.Context, id uint64) context.Context {
	return context.WithValue(ctx, credentialKey{}, id)
}

// GetCredentialID returns the id of AttachCredential, or 0.
func GetCredentialID(ctx context.Context) uint64 {
	id, _ := ctx.Value(credentialKey{}).(uint64)
	return id
}

// GetTable returns the latest placement table, which has the credentials. It is nil for a cluster within this process.
func (h *Host) GetTable() *topologypb.Table {
	if client, isClient := h.router.(*router.Client); isClient {
		return client.GetPlacement().GetTable()
	}
	return nil
}

// GetConfirmedTable is GetTable, if a node has confirmed that table since minTime. Another table may lack a valid credential.
func (h *Host) GetConfirmedTable(minTime time.Time) (table *topologypb.Table, isConfirmed bool) {
	client, isClient := h.router.(*router.Client)
	if !isClient {
		return nil, true
	}
	if current := client.GetConfirmedPlacement(minTime); current != nil {
		return current.GetTable(), true
	}
	return nil, false
}

// RequestTable asks a node for a newer table soon. It does not block.
func (h *Host) RequestTable() {
	if client, isClient := h.router.(*router.Client); isClient {
		client.RequestPlacement()
	}
}
