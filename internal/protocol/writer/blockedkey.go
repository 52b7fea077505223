package writer

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// blockedKey is the key of a commit that waits for another shard. Until it is free, each attempt is a probe: a Prepare
// of that key alone, which is retracted whatever its reply. A Read cannot replace it, since G9 admits some writes of a key that no read passes.
type blockedKey struct {
	// keys has one element.
	keys  []*message.KeyPrepare
	shard int
	// hasOutcome means that the status shard has reported the ID as undecided.
	hasOutcome bool
}

// retryBlockedAttempt gives up an attempt whose request r has failed as BLOCKED. An agent reports that at once,
// so fast retries would overload a slow cluster permanently.
func (c *Commit) retryBlockedAttempt(r *request, failure *message.Failure) {
	const firstDoublingCount = 2
	w, keys := c.writer, r.message.GetPrepare().GetKeys()
	w.countPath("blocked attempt retried")
	c.resolveAttempt(0)
	c.enterPhase(phaseBackingOff)
	backoff := doubleDuration(w.config.MinTimeout, firstDoublingCount+c.blockedCount, w.config.MaxTimeout)
	c.blockedCount++
	c.failure, c.pollUntil = nil, 0
	c.sleepUntil(w.now + backoff/2 + w.drawDuration(backoff/2))

	index := slices.IndexFunc(keys, func(key *message.KeyPrepare) bool { return key.Key == failure.Key })
	if index < 0 || !r.isBlockedByShard(failure) {
		return
	}
	if c.phase = phaseProbingKey; c.blockedKey == nil {
		c.blockedKey = &blockedKey{keys: keys[index : index+1], shard: r.getShard()}
	}
	if !c.isGenerated && !c.blockedKey.hasOutcome { // A retry of a committed ID needs only the status shard.
		c.sendStatusQuery(record.GetFinalAttempt(c.id), false, statusIndex)
	}
	c.setBlocked(true)
}

// probeBlockedKey sends the only request of the current attempt.
func (c *Commit) probeBlockedKey() {
	c.writer.countPath("blocked key probed")
	c.phase = phaseProbingKey
	r := &request{index: probeIndex}
	r.byteCount = c.blockedKey.keys[0].SizeVT()
	r.message.Body = &message.Message_Prepare{Prepare: &message.PrepareRequest{
		Attempt: c.attempt, Keys: c.blockedKey.keys, StartTimeUs: c.startTimeUs, IsClosure: c.transaction != nil,
	}}
	c.sendRequest(r, c.blockedKey.shard)
}

func (c *Commit) handleKeyProbeFailure(r *request, failure *message.Failure) {
	switch {
	case r.index != probeIndex:
	case r.isBlockedByShard(failure):
		c.retryBlockedAttempt(r, failure)
	default:
		c.finishKeyProbe()
	}
}

// finishKeyProbe continues with a whole attempt.
func (c *Commit) finishKeyProbe() {
	c.resolveAttempt(0)
	c.endBlockage()
	c.blockedKey = nil
	c.startAttempt()
}

// getPreparedShards returns the shards to which the current attempt has sent a Prepare.
func (c *Commit) getPreparedShards() []int {
	if c.phase == phaseProbingKey {
		return []int{c.blockedKey.shard}
	}
	return c.plan.shards
}
