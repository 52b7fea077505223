// Package authorizer checks each request that reaches a node against its credential, and measures the load of each credential.
package authorizer

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/message"
)

// revokedName stands for all credentials that the table does not have.
const revokedName = "(revoked)"

// Config configures an Authorizer. Every field is required.
type Config struct {
	// HasComparedTable reports whether the node would have heard of each revocation that is confirmed for shard, and has its table.
	HasComparedTable func(shard uint32) bool
	// HasLatestTable reports whether it has compared its table with others since its start, knows of no newer one, and is not cut off.
	HasLatestTable func() bool
	// GetOtherLeader returns 0 unless the node knows that another one leads shard.
	GetOtherLeader func(shard uint32) (nodeID uint32)
	Logger         *slog.Logger
}

// Authorizer is safe for concurrent use, except that the calls of SetCredentials must be serialized.
type Authorizer struct {
	config                       Config
	defaultCaller, revokedCaller *caller
	callersByID                  atomic.Pointer[map[uint64]*caller]
	hotKeys                      hotKeySampler
}

// caller is one credential with its load.
type caller struct {
	credential *topologypb.Credential
	loadMeter
	// loggedCount counts the denials of the current window.
	loggedCount atomic.Int64
}

// New returns an Authorizer for the credentials of the node's first table.
func New(config Config, credentials []*topologypb.Credential) *Authorizer {
	a := &Authorizer{
		config:        config,
		defaultCaller: &caller{credential: &topologypb.Credential{Name: access.DefaultName}},
		revokedCaller: &caller{credential: &topologypb.Credential{Name: revokedName}},
	}
	a.callersByID.Store(&map[uint64]*caller{})
	a.SetCredentials(credentials)
	return a
}

// SetCredentials applies those of a new table. A credential never changes under its ID.
func (a *Authorizer) SetCredentials(credentials []*topologypb.Credential) {
	previous, next := *a.callersByID.Load(), map[uint64]*caller{}
	for _, credential := range credentials {
		if next[credential.Id] = previous[credential.Id]; next[credential.Id] == nil {
			next[credential.Id] = &caller{credential: credential}
		}
	}
	a.callersByID.Store(&next)
}

// AuthorizeRequest reports whether request may reach its agent. If not, it may return a reply. The receiver of a request
// must first set CredentialId to that of the origin's certificate, if that has one (A2).
func (a *Authorizer) AuthorizeRequest(request *message.Message) (isPermitted bool, refusal *message.Message) {
	if request.CredentialId == 0 {
		a.recordRequest(a.defaultCaller, request)
		return true, nil
	}
	sender := (*a.callersByID.Load())[request.CredentialId]
	switch {
	//mutation:A4.restart false
	case !a.config.HasComparedTable(request.Shard):
		return false, a.newRedirection(request)
	//mutation:A4.newCredential false 2 of 2
	case sender == nil && !a.config.HasLatestTable():
		return false, a.newRedirection(request)
	case sender == nil:
		a.recordDenial(a.revokedCaller, request, access.Denial{Action: "send any request"})
		//mutation:A4.revoked replace false => true
		return false, newRefusal(request, "", fmt.Sprintf("credential %016x is revoked", request.CredentialId))
	}
	if denial := access.CheckRequest(sender.credential, request); denial.Action != "" {
		a.recordDenial(sender, request, denial)
		detail := fmt.Sprintf("credential %s may not %s", sender.credential.Name, denial.Action)
		return false, newRefusal(request, denial.Key, detail)
	}
	if watch := request.GetWatch(); watch != nil {
		if denial := access.RemoveDeniedRegistrations(sender.credential, watch); denial.Action != "" {
			a.recordDenial(sender, request, denial)
		}
	}
	a.recordRequest(sender, request)
	return true, nil
}

// newRedirection returns nil if no other node is known to lead the shard of request.
func (a *Authorizer) newRedirection(request *message.Message) *message.Message {
	leader := a.config.GetOtherLeader(request.Shard)
	if leader == 0 {
		return nil
	}
	return newReply(request, &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: leader})
}

func newRefusal(request *message.Message, key, detail string) *message.Message {
	return newReply(request, &message.Failure{Reason: message.Failure_PERMISSION_DENIED, Key: key, Detail: detail})
}

// newReply returns nil for a notification.
func newReply(request *message.Message, failure *message.Failure) *message.Message {
	if !message.ExpectsReply(request) {
		return nil
	}
	return &message.Message{Shard: request.Shard, RequestId: request.RequestId, Body: &message.Message_Failure{Failure: failure}}
}

// maxLoggedDenials bounds the records of one credential in one window. closeWindow logs the number of the others.
const maxLoggedDenials = 20

func (a *Authorizer) recordDenial(sender *caller, request *message.Message, denial access.Denial) {
	sender.totals[deniedRequests].Add(1)
	if sender.loggedCount.Add(1) <= maxLoggedDenials {
		a.config.Logger.Warn("permission denied", "credential", sender.credential.Name, "credential_id", fmt.Sprintf("%016x", request.CredentialId),
			"action", denial.Action, "key", fmt.Sprintf("%.1024s", denial.Key), "shard_id", request.Shard)
	}
}
