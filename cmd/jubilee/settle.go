package main

import (
	"context"
	"fmt"

	"jubilee.example/jubilee"
)

func init() {
	registerCommand[settleCommand]("settle", "Print the outcome of a transaction ID, first aborting it if it is undecided.")
}

type settleCommand struct {
	sessionFlags
	TransactionID string `arg:"" name:"transaction-id" help:"UUIDv7 of the transaction."`
	NoAbort       bool   `xor:"action" help:"Leave an undecided transaction undecided."`
	Waive         bool   `xor:"action" help:"Only remove the ID from the session, so that later commits proceed without its outcome."`
}

type settleResult struct {
	TransactionID jubilee.TransactionID `json:"transaction_id"`
	Outcome       string                `json:"outcome"`
	Version       string                `json:"version,omitempty"`
	SessionToken  jubilee.Token         `json:"session_token"`
}

func (c *settleCommand) Run(ctx context.Context, env *environment) error {
	id, err := jubilee.ParseTransactionID(c.TransactionID)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	return c.runInSession(ctx, env, func(ctx context.Context, session *jubilee.Session) error {
		if c.Waive {
			session.WaiveUnknownCommit(id)
			return env.printResult(settleResult{TransactionID: id, Outcome: "waived", SessionToken: session.GetToken()}, "waived")
		}
		queryOutcome := session.Settle
		if c.NoAbort {
			queryOutcome = session.GetOutcome
		}
		outcome, err := queryOutcome(ctx, id)
		if err != nil {
			return withExitCode(exitOutcomeUnknown, fmt.Errorf("settle transaction %s: %w", id, err))
		}
		result := settleResult{TransactionID: id, Outcome: outcome.Outcome.String(), SessionToken: session.GetToken()}
		if outcome.Version != 0 {
			result.Version = outcome.Version.String()
		}
		if err := env.printResult(result, result.Outcome); err != nil {
			return newOutputError(id, outcome.Outcome, err)
		}
		if outcome.Outcome == jubilee.OutcomeExpired || outcome.Outcome == jubilee.OutcomeUndecided {
			return withExitCode(exitOutcomeUnknown, fmt.Errorf("transaction %s is %s, so its outcome is unknown", id, outcome.Outcome))
		}
		return nil
	})
}
