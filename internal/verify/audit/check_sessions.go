package main

import (
	"slices"
	"time"
)

// lostHistoryMessage is part of the error that "Sessions after a loss" in docs/recovery.md describes.
const lostHistoryMessage = "invalid session token: the cluster has lost a part of the session's history"

// lossAcceptance is the interval of one accept-loss command, with its retries.
type lossAcceptance struct {
	start, end sequence
	endTime    time.Time
}

// addLossAcceptance records a command that has just ended.
func (h *history) addLossAcceptance(start sequence) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lossAcceptances = append(h.lossAcceptances, lossAcceptance{start, h.getNextSequence(), time.Now()})
}

// checkSessionRefusals permits a refusal only after the start of an acceptance, for a call or a token from before the end of that acceptance.
func (k *checker) checkSessionRefusals(h *history) {
	startsByNumber := map[sequence]sequence{}
	for _, c := range h.calls {
		startsByNumber[c.Number] = c.Start
		if !c.IsSessionRefused {
			continue
		}
		sessionStart := c.Start
		for _, parent := range c.Parents {
			if start, isCall := startsByNumber[parent]; isCall {
				sessionStart = min(sessionStart, start)
			}
		}
		if !slices.ContainsFunc(h.lossAcceptances, func(a lossAcceptance) bool { return sessionStart < a.end && a.start < c.End }) {
			k.addViolation("invalid-reply", "%s", formatJSON(c))
		}
	}
}
