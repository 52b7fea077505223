package main

import (
	"context"
	"errors"
	"fmt"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/coordinator"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

func init() {
	registerCommand[putCommand]("put", "Replace one item by a value, or set one of its fields.")
	registerCommand[deleteCommand]("delete", "Delete keys atomically, or fields of each.")
	registerCommand[commitCommand]("commit", "Commit a transaction given as the JSON of the API's Commit request.")
}

type commitResult struct {
	TransactionID jubilee.TransactionID `json:"transaction_id"`
	Version       string                `json:"version"`
	SessionToken  jubilee.Token         `json:"session_token"`
}

func (f *sessionFlags) commitAndPrint(ctx context.Context, env *environment, session *jubilee.Session, request jubilee.CommitRequest) error {
	recordID := func(id record.ID) { f.store.running.recordID(f.store.directory, id.UUID()) }
	if request.ID != (jubilee.TransactionID{}) {
		recordID(record.ConvertUUID(request.ID))
	}
	committed, err := session.Commit(writerhost.WithIDObserver(ctx, recordID), request)
	if unknown, isUnknown := errors.AsType[*jubilee.OutcomeUnknownError](err); isUnknown {
		if err := f.store.getPredecessorStore().savePredecessors(unknown.ID, session.GetUnknownCommits()); err != nil {
			env.Logger.Warn("predecessor files unavailable: the error of a retry may omit aborted transactions", "error", err)
		}
	}
	if errors.Is(err, jubilee.ErrNotCommitted) && request.ID != (jubilee.TransactionID{}) {
		return f.store.getPredecessorStore().addAbortedPredecessors(ctx, session, request.ID, err)
	}
	if err != nil {
		return err
	}
	result := commitResult{TransactionID: committed.ID, Version: committed.Version.String(), SessionToken: session.GetToken()}
	if err := env.printResult(result, fmt.Sprintf("committed transaction %s at version %s", committed.ID, committed.Version)); err != nil {
		return newOutputError(committed.ID, jubilee.OutcomeCommitted, err)
	}
	return nil
}

// newOutputError reports an outcome that could not be printed. exitFailure would state that id is not committed.
func newOutputError(id jubilee.TransactionID, outcome jubilee.Outcome, cause error) error {
	return withExitCode(exitOutcomeUnknown, fmt.Errorf("transaction %s is %s, but the result could not be written: %w", id, outcome, cause))
}

// writeFlags are the flags that put and delete share.
type writeFlags struct {
	sessionFlags
	TransactionID *string `name:"transaction-id" placeholder:"UUID" help:"UUIDv7 that makes a repetition of this command commit at most once."`
}

func (f *writeFlags) commitWrites(ctx context.Context, env *environment, writes ...jubilee.Write) (err error) {
	request := jubilee.CommitRequest{Writes: writes}
	if f.TransactionID != nil {
		if request.ID, err = jubilee.ParseTransactionID(*f.TransactionID); err != nil {
			return withExitCode(exitUsage, fmt.Errorf("--transaction-id: %w", err))
		}
	}
	return f.runInSession(ctx, env, func(ctx context.Context, session *jubilee.Session) error {
		return f.commitAndPrint(ctx, env, session, request)
	})
}

type putCommand struct {
	writeFlags
	Field     *string `placeholder:"NAME" help:"Write only this field."`
	Key       string  `arg:"" help:"Key to write."`
	Value     *string `arg:"" optional:"" help:"Value as text."`
	ValueFile string  `placeholder:"FILE" help:"Read the value from a file, or from standard input with -."`
}

func (c *putCommand) Run(ctx context.Context, env *environment) (err error) {
	var value []byte
	switch {
	case (c.Value == nil) == (c.ValueFile == ""):
		return withExitCode(exitUsage, errors.New("put takes either <value> or --value-file"))
	case c.Value != nil:
		value = []byte(*c.Value)
	default:
		if value, err = c.readInput(ctx, env, c.ValueFile, record.MaxValueBytes); err != nil {
			return err
		}
	}
	if c.Field != nil {
		return c.commitWrites(ctx, env, jubilee.SetField(c.Key, *c.Field, value))
	}
	return c.commitWrites(ctx, env, jubilee.PutValue(c.Key, value))
}

type deleteCommand struct {
	writeFlags
	Fields []string `name:"field" sep:"none" placeholder:"NAME" help:"Delete only this field of each key. Repeatable."`
	Keys   []string `arg:"" name:"key" sep:"none" help:"Keys to delete."`
}

func (c *deleteCommand) Run(ctx context.Context, env *environment) error {
	var writes []jubilee.Write
	for _, key := range c.Keys {
		if len(c.Fields) == 0 {
			writes = append(writes, jubilee.DeleteKey(key))
		}
		for _, field := range c.Fields {
			writes = append(writes, jubilee.DeleteField(key, field))
		}
	}
	return c.commitWrites(ctx, env, writes...)
}

type commitCommand struct {
	sessionFlags
	File       string `arg:"" default:"-" help:"File with the request. The default is standard input."`
	GenerateID bool   `name:"generate-id" help:"Generate the transactionId if the request has none. Each run then commits again."`
}

func (c *commitCommand) Run(ctx context.Context, env *environment) error {
	content, err := c.readInput(ctx, env, c.File, coordinator.MaxBodyBytes)
	if err != nil {
		return err
	}
	message := &jubileev1.CommitRequest{}
	if err := apiwire.DecodeJSON(content, message); err != nil {
		return withExitCode(exitUsage, fmt.Errorf("parse commit request: %w", err))
	}
	return c.runInSession(ctx, env, func(ctx context.Context, session *jubilee.Session) error {
		isGenerated := message.GetTransactionId() == "" && c.GenerateID
		if isGenerated {
			message.TransactionId = record.NewID(0, 0, 0).String() // The API's request needs an ID.
		}
		request, err := coordinator.ConvertCommitRequest(message)
		if err != nil {
			return err
		}
		if isGenerated {
			request.ID = jubilee.TransactionID{} // The library puts the status record on the shard of a written key.
		}
		if err := session.MergeToken(jubilee.Token(message.GetSessionToken())); err != nil {
			return fmt.Errorf("sessionToken: %w", err)
		}
		return c.commitAndPrint(ctx, env, session, request)
	})
}
