package main

import (
	"context"
	"errors"

	"jubilee.example/jubilee"
)

func init() {
	registerCommand[watchCommand]("watch", "Print a snapshot of keys, and another after each change.")
}

type watchCommand struct {
	selectionFlags
	Count uint `placeholder:"N" help:"Exit after this many snapshots. The default is to run until a signal."`
}

func (c *watchCommand) Run(ctx context.Context, env *environment) error {
	return c.readInSession(ctx, env, func(firstReadContext context.Context, session *jubilee.Session) error {
		// Only this read fails at --timeout. A watch that has started waits for the cluster.
		if _, err := session.Read(firstReadContext, c.buildRequest()); err != nil {
			return err
		}
		return c.printSnapshots(ctx, env, session)
	})
}

func (c *watchCommand) printSnapshots(ctx context.Context, env *environment, session *jubilee.Session) error {
	var printedCount uint
	for snapshot, err := range session.WatchItems(ctx, c.buildRequest()) {
		switch {
		case errors.Is(err, context.Canceled):
			return nil
		case errors.Is(err, jubilee.ErrWatchInterrupted):
			env.Logger.Warn("the last snapshot may be stale", "error", err)
			continue
		case err != nil:
			return err
		}
		printedCount++
		if err := printSnapshot(env, session, snapshot); err != nil || printedCount == c.Count {
			return err
		}
	}
	return nil
}
