package writerhost

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// This file keeps a session out of a history that lacks its last position. docs/internals/rollback-detection.md has the argument.

// requireLastPosition turns the last position of session into a requirement, if a later history may lack it.
func (h *Host) requireLastPosition(client *router.Client, session *writer.Session) {
	if client.GetHistoryID() == 0 {
		return
	}
	last := session.Evidence.GetLastPosition()
	if last.Term == 0 || client.IsCurrentHistory(last) || client.VerifyPosition(last) == nil {
		return
	}
	session.Evidence.AddRequirement(writer.Requirement{SignedEvidence: token.SignedEvidence{Evidence: last}, ClusterID: h.cluster.Tokens.GetClusterID()})
	session.Evidence.ClearLastPosition(last)
}

// setLastPosition keeps the previous position as a requirement if verified may be of a history that lacks it.
func (h *Host) setLastPosition(client *router.Client, session *writer.Session, verified continuity.Evidence) {
	//mutation:history.merge skip
	h.requireLastPosition(client, session)
	session.Evidence.SetLastPosition(verified.Shard, verified.Position)
}

// findLostEvidence returns an error if the replies so far prove that the cluster has lost one of the positions.
func (h *Host) findLostEvidence(client *router.Client, positions []token.SignedEvidence) error {
	for _, evidence := range positions {
		if int(evidence.Shard) >= h.cluster.ShardCount || client.IsCurrentHistory(evidence.Evidence) {
			continue
		}
		if err := client.VerifyPosition(evidence.Evidence); errors.Is(err, router.ErrHistoryLost) {
			return newLostTokenError(err)
		}
	}
	return nil
}

// verifySession lets the histories that the client knows execute the requests of session, unless it returns an error. session may be nil.
func (c *Call) verifySession(ctx context.Context, session *writer.Session, listShards func() []int) error {
	client, isClient := c.stripe.host.router.(*router.Client)
	if !isClient || session == nil {
		return nil
	}
	for {
		historyID := client.GetHistoryID()
		//mutation:history.call skip
		c.stripe.host.requireLastPosition(client, session)
		if len(session.Evidence.GetRequirements()) > 0 {
			if err := c.verifyRequirements(ctx, client, session, listShards()); err != nil {
				return err
			}
		} else if session.Evidence.GetLastShard() < 0 && !session.Evidence.HasHistoryLimit() {
			return nil // It has nothing that a history could lack, and no limit to raise.
		}
		if client.GetHistoryID() == historyID {
			//mutation:history.limit skip
			session.Evidence.PermitHistories(historyID)
			return nil
		}
	}
}

// verifyLaterHistory handles the refusal of a request of operation, which is in progress, by a history that its session has not verified.
func (c *Call) verifyLaterHistory(ctx context.Context, operation writer.Operation) {
	if err := c.verifySession(ctx, writer.GetSession(operation), func() []int { return nil }); err != nil {
		c.stripe.cancelOperation(operation, err)
	}
}

func newLostTokenError(cause error) error {
	return fmt.Errorf("%w: %w; repeat recent changes of access lists, and start a new session", token.ErrInvalid, cause)
}

func newLostHistoryError(cause error) error {
	return fmt.Errorf("%w: %w", writer.ErrInvalidArgument, newLostTokenError(cause))
}
