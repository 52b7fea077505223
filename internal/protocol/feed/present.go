package feed

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

const (
	// lateProbeFactor, in units of ReaderConfig.PromptProbeTime, is the wait for a first reply from which any clock may have jumped.
	lateProbeFactor = 5
	// minJumpMargin covers the jump of a takeover (O1) or a snapshot (S1). A longer wait gets a larger margin, since it may have had several.
	minJumpMargin = 2 * time.Second
	// restartMarginFactor, in units of the wait, covers the successive takeovers of rolling restarts, up to maxRestartMargin.
	restartMarginFactor, maxRestartMargin = 4, 5 * time.Minute
	// minDeferredAge is the time from the call to the probes within which a commit may have completed. The probe's transit then counts too.
	minDeferredAge = 500 * time.Microsecond
)

// estimateCallClocks returns, by shard, a timestamp below the commits of that status shard that began after the call (F12).
// callAge is the time from the call to the first probes.
func estimateCallClocks(probes []probeResult, callAge, promptTime time.Duration) []hlc.Timestamp {
	lowestTs, firstDelay, mayHaveJumped, hasJumped := hlc.Infinity, probes[0].delay, false, false
	for _, probe := range probes {
		reply := probe.reply.GetFeedReply()
		lowestTs, firstDelay = min(lowestTs, subtractDuration(reply.GetClockTs(), probe.delay)), min(firstDelay, probe.delay)
		if jumpAgeMs := reply.GetJumpAgeMs(); jumpAgeMs != 0 {
			mayHaveJumped = mayHaveJumped || jumpAgeMs <= uint64(probe.delay.Milliseconds())+1
			//mutation:F12.jumpBeforeProbe false 2 of 2
			hasJumped = hasJumped || jumpAgeMs <= uint64(callAge.Milliseconds())
		}
	}
	margin := minJumpMargin + firstDelay/4
	//mutation:F12.restarts false
	if mayHaveJumped {
		margin += min(restartMarginFactor*firstDelay, maxRestartMargin)
	}
	//mutation:F12.jump false
	if hasJumped || firstDelay > promptTime && (mayHaveJumped || firstDelay > lateProbeFactor*promptTime) {
		lowestTs = subtractDuration(lowestTs, margin)
	}
	clocks := slices.Repeat([]hlc.Timestamp{lowestTs}, len(probes))
	for shard, probe := range probes {
		//mutation:F12.lateProbe true 1 of 2
		if probe.delay <= promptTime && !hasJumped {
			age := callAge
			//mutation:F12.deferredStart false
			if callAge >= minDeferredAge {
				age = probe.delay
			}
			//mutation:F12.callAge replace age => 0
			clocks[shard] = subtractDuration(probe.reply.GetFeedReply().GetClockTs(), age)
		}
	}
	return clocks
}

func subtractDuration(timestamp hlc.Timestamp, duration time.Duration) hlc.Timestamp {
	return timestamp - min(timestamp, hlc.ConvertDuration(duration))
}

// skipEarlierTransactions moves the position past the leading transactions that were committed before the call. It
// skips none after the first that it keeps, which might otherwise seem to be the latest write of its key.
func (r *Reader) skipEarlierTransactions() {
	for r.callClocks != nil && len(r.merged) > 0 {
		commitTs := r.merged[0].CommitTs
		if commitTs > r.callClocks[hlc.GetStatusShard(commitTs)%len(r.callClocks)] {
			r.callClocks = nil
		} else {
			r.takeTransaction()
		}
	}
}
