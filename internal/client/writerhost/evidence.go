package writerhost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// evidenceTimeout bounds the wait for the shards of a session's tokens, and likewise that for their placement table.
	evidenceTimeout = time.Second
	// deferredEvidenceTimeout replaces it for a shard that has not answered before, unless the operation uses that shard.
	// It applies only to an operation that had to fetch the placement table; the others do not wait.
	deferredEvidenceTimeout = 50 * time.Millisecond
	// minEvidenceDelay is the first delay between two checks of a requirement. It doubles up to maxEvidenceDelay.
	minEvidenceDelay = time.Millisecond
	maxEvidenceDelay = 64 * time.Millisecond
)

var errOlderThanToken = errors.New("the nodes that answer are older than the session token")

// FormatToken returns the token of session.
func (h *Host) FormatToken(session *writer.Session) string {
	timestamp, unknownIDs := session.ExportHistory()
	text := h.formatEvidence(session, timestamp, token.GetEvidenceElementLimit(len(unknownIDs)))
	return h.cluster.Tokens.AppendUnknownCommits(text, unknownIDs)
}

// formatEvidence returns a token of at most maxCount elements. Each unverified position that its first element lacks is in a further one, as is that of the last shard.
// Unverified evidence does not outlast a rotation of the key that signed it.
func (h *Host) formatEvidence(session *writer.Session, timestamp uint64, maxCount int) string {
	codec := h.cluster.Tokens
	last := token.SignedEvidence{Key: codec.GetCurrentKey()}
	if client, isClient := h.router.(*router.Client); isClient {
		last.Evidence = client.GetEvidence(session.Evidence.GetLastShard())
		//mutation:history.export skip
		h.requireLastPosition(client, session)
	}
	requirements := slices.DeleteFunc(slices.Clone(session.Evidence.GetRequirements()), func(r writer.Requirement) bool { return r.ClusterID != codec.GetClusterID() })
	if len(requirements) == 0 {
		return codec.FormatWithEvidence(timestamp, last)
	}
	isRefused := slices.ContainsFunc(requirements, func(r writer.Requirement) bool { return r.IsRefused })
	isExpiring := func(r writer.Requirement) bool { return !isRefused && r.Key.DiffersFrom(last.Key) }
	positions := slices.DeleteFunc(slices.Clone(requirements), func(r writer.Requirement) bool { return r.Term == 0 })
	if len(positions) >= maxCount && !slices.ContainsFunc(positions, func(r writer.Requirement) bool { return !isExpiring(r) }) {
		for _, required := range requirements {
			last.TableVersion = max(last.TableVersion, required.TableVersion)
		}
		return h.formatExpiringElements(timestamp, last.TableVersion, positions[:maxCount])
	}
	first := h.formatFirstElement(timestamp, last, slices.DeleteFunc(slices.Clone(requirements), isExpiring))
	_, included, err := codec.ParseWithEvidence(nil, first)
	if err != nil { // Its key is retired.
		return first
	}
	if !isRefused { // Otherwise last is a position of the older cluster.
		requirements = append(requirements, writer.Requirement{SignedEvidence: last})
	}
	requirements = slices.DeleteFunc(requirements, func(r writer.Requirement) bool {
		isIncluded := slices.ContainsFunc(included, func(e token.SignedEvidence) bool { return e.Shard == r.Shard && e.Position == r.Position })
		return !isExpiring(r) && (isIncluded || r.Term == 0)
	})
	return strings.Join(h.appendElements([]string{first}, maxCount, timestamp, included[0].Key, requirements, isExpiring), token.ElementSeparator)
}

// appendElements gives each of pending its own element, or two of them one while they would exceed maxCount.
func (h *Host) appendElements(elements []string, maxCount int, timestamp uint64, key token.Key, pending []writer.Requirement, isExpiring func(writer.Requirement) bool) []string {
	for codec := h.cluster.Tokens; len(pending) > 0 && len(elements) < maxCount; pending = pending[1:] {
		evidence := token.SignedEvidence{Evidence: pending[0].Evidence, Key: key}
		switch {
		case isExpiring(pending[0]):
			elements = append(elements, codec.FormatWithExpiringEvidence(timestamp, pending[0].SignedEvidence))
		case len(elements)+len(pending) > maxCount && !isExpiring(pending[1]) && token.CanFormatPair(evidence.Evidence, pending[1].Evidence):
			elements, pending = append(elements, codec.FormatWithEvidencePair(timestamp, evidence, pending[1].Evidence)), pending[1:]
		default:
			elements = append(elements, codec.FormatWithEvidence(timestamp, evidence))
		}
	}
	return elements
}

// formatExpiringElements returns a token that has no room for a result of formatFirstElement, which would have no unverified position.
func (h *Host) formatExpiringElements(timestamp, tableVersion uint64, requirements []writer.Requirement) string {
	var elements []string
	for _, required := range requirements {
		required.TableVersion = tableVersion
		elements = append(elements, h.cluster.Tokens.FormatWithExpiringEvidence(timestamp, required.SignedEvidence))
	}
	return strings.Join(elements, token.ElementSeparator)
}

// formatFirstElement returns a token with up to two positions. Unverified ones have priority over evidence, that of the last shard.
// A deferred position accompanies it.
// Refused evidence keeps the key that signed it, so that a rotation of that key invalidates it.
func (h *Host) formatFirstElement(timestamp uint64, evidence token.SignedEvidence, requirements []writer.Requirement) string {
	var deferred token.SignedEvidence
	isRefused := false
	for _, required := range requirements {
		evidence.TableVersion = max(evidence.TableVersion, required.TableVersion)
		if required.IsRefused {
			evidence.Key, isRefused = required.Key, true
		}
		if required.IsDeferred {
			if required.Evidence, deferred.Evidence = deferred.Evidence, required.Evidence; evidence.Term != 0 {
				continue // The previous deferred position is included only if there is no other.
			}
		}
		if required.Term != 0 && (required.IsRefused || !isRefused) {
			evidence.Shard, evidence.Position, evidence.IsDeferred = required.Shard, required.Position, required.IsDeferred
		}
	}
	if deferred.Term == 0 {
		return h.cluster.Tokens.FormatWithEvidence(timestamp, evidence)
	}
	deferred.TableVersion, deferred.Key = evidence.TableVersion, evidence.Key
	if evidence.Term == 0 || evidence.Shard == deferred.Shard {
		return h.cluster.Tokens.FormatWithEvidence(timestamp, deferred)
	}
	return h.cluster.Tokens.FormatWithEvidencePair(timestamp, deferred, evidence.Evidence)
}

// MergeToken adds the comma-separated tokens in text to session, unless one is invalid, and returns their timestamp. Their evidence restricts
// only that session: a token from before a deliberate return to old disks must not stop the others.
func (h *Host) MergeToken(session *writer.Session, text string) (uint64, error) {
	var buffer [1]token.SignedEvidence
	merged, err := h.cluster.Tokens.ParseHistory(buffer[:0], text)
	if err != nil {
		return 0, err
	}
	client, isClient := h.router.(*router.Client)
	if isClient {
		if err := h.findLostEvidence(client, merged.Evidence); err != nil {
			return 0, err
		}
	}
	for _, evidence := range merged.Evidence {
		switch {
		case !isClient || int(evidence.Shard) >= h.cluster.ShardCount: // A restore has changed the shard count.
		case !client.HasVerified(evidence.Evidence):
			session.Evidence.AddRequirement(writer.Requirement{SignedEvidence: evidence, ClusterID: h.cluster.Tokens.GetClusterID()})
		case evidence.Term != 0:
			h.setLastPosition(client, session, evidence.Evidence)
		}
	}
	session.RaiseToken(merged.Timestamp)
	session.MergeUnknownIDs(merged.UnknownIDs)
	return merged.Timestamp, nil
}

// verifyEvidence returns an error if the cluster is older than a token that the session of operation has merged, or has lost a part of its history.
func (c *Call) verifyEvidence(ctx context.Context, operation writer.Operation) error {
	return c.verifySession(ctx, writer.GetSession(operation), func() []int { return writer.GetQueriedShards(operation, c.stripe.host.cluster.ShardCount) })
}

// verifyRequirements compares the requirements of session with the cluster, for an operation that uses shards.
func (c *Call) verifyRequirements(ctx context.Context, client *router.Client, session *writer.Session, shards []int) error {
	var deadline time.Duration
	for _, required := range session.Evidence.GetRequirements() {
		shard := int(required.Shard)
		usedIndex := slices.Index(shards, shard)
		if required.ClusterID != c.stripe.host.cluster.Tokens.GetClusterID() {
			continue
		}
		isOptional := required.IsDeferred && usedIndex < 0
		if isOptional && client.VerifyTable(required.Evidence) == nil { // The operation must not wait, since its transaction may hold locks.
			if err := client.VerifyPosition(required.Evidence); errors.Is(err, router.ErrHistoryLost) {
				return recordRefusal(session, required, newLostHistoryError(err))
			} else if err == nil && session.Evidence.GetLastShard() >= 0 {
				session.Evidence.RemoveRequirement(required)
			}
			continue
		}
		// The operation would wait for this shard anyway. So the timeouts below do not expire while a copy of the cluster is starting.
		if usedIndex >= 0 || deadline == 0 && len(shards) > 0 {
			if err := c.probeShard(ctx, shards[max(usedIndex, 0)], c.deadline); err != nil {
				return err
			}
			deadline = 0
		}
		if err := c.waitForTable(ctx, client, required.Evidence); err != nil {
			return recordRefusal(session, required, err)
		}
		if now := c.stripe.GetElapsed(); deadline == 0 {
			deadline = now + min(evidenceTimeout, (c.deadline-now)/4)
		}
		positionDeadline := deadline
		if isOptional {
			positionDeadline = min(deadline, c.stripe.GetElapsed()+deferredEvidenceTimeout)
		}
		isVerified, err := c.waitForPosition(ctx, client, required.Evidence, positionDeadline, usedIndex >= 0)
		switch {
		case err != nil:
			return recordRefusal(session, required, err)
		case !isVerified: // An unreachable shard must not stop the calls on others.
			session.Evidence.DeferRequirement(required)
		default:
			if required.Term != 0 {
				c.stripe.host.setLastPosition(client, session, required.Evidence)
			}
			session.Evidence.RemoveRequirement(required)
		}
		c.readyAt = c.stripe.GetElapsed()
	}
	return nil
}

// recordRefusal returns err, the result of verifying required.
func recordRefusal(session *writer.Session, required writer.Requirement, err error) error {
	if errors.Is(err, errOlderThanToken) || errors.Is(err, router.ErrHistoryLost) {
		required.IsRefused, required.IsDeferred = true, false
		session.Evidence.AddRequirement(required)
	}
	return err
}

func (c *Call) probeShard(ctx context.Context, shard int, deadline time.Duration) error {
	probe, call := &writer.ShardProbe{Shard: shard}, Call{stripe: c.stripe, deadline: deadline, readyAt: c.stripe.GetElapsed()}
	call.Run(ctx, probe)
	return probe.Err
}

func (c *Call) waitForTable(ctx context.Context, client *router.Client, evidence continuity.Evidence) error {
	deadline := min(c.stripe.GetElapsed()+evidenceTimeout, c.deadline)
	for delay := minEvidenceDelay; ; delay = min(2*delay, maxEvidenceDelay) {
		err := client.VerifyTable(evidence)
		if err == nil {
			return nil
		}
		if c.stripe.GetElapsed()+delay >= deadline || wait.ForDuration(ctx, delay) != nil {
			return errors.Join(newEvidenceError(evidence, err), ctx.Err())
		}
	}
}

// waitForPosition returns neither true nor an error if the shard does not answer before deadline. It repeats
// a failed check until then, since a leader that is being replaced may have answered. hasReply means that it has just answered.
func (c *Call) waitForPosition(ctx context.Context, client *router.Client, evidence continuity.Evidence, deadline time.Duration, hasReply bool) (isVerified bool, refusal error) {
	for delay := minEvidenceDelay; ; delay, hasReply = min(2*delay, maxEvidenceDelay), true {
		err := client.VerifyPosition(evidence)
		if err == nil {
			return true, nil
		}
		if errors.Is(err, router.ErrHistoryLost) {
			return false, newLostHistoryError(err)
		}
		if refusal = nil; hasReply && !errors.Is(err, router.ErrLookupPending) {
			refusal = newEvidenceError(evidence, err)
		}
		if hasReply && wait.ForDuration(ctx, delay) != nil || c.probeShard(ctx, int(evidence.Shard), deadline) != nil {
			return false, errors.Join(refusal, ctx.Err())
		}
	}
}

func newEvidenceError(evidence continuity.Evidence, cause error) error {
	return fmt.Errorf("%w: %w: %w; if the cluster was returned to an old state on purpose, "+
		"start a new session, or rotate the session token key", &writer.ShardError{Shard: int(evidence.Shard)}, errOlderThanToken, cause)
}
