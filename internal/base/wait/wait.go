// Package wait blocks for a duration, a condition or a callback, until a context ends.
package wait

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// ForDuration returns nil after duration, or the cause of the end of ctx.
func ForDuration(ctx context.Context, duration time.Duration) error {
	if duration <= 0 { // Under testing/synctest, timers that are already due run concurrently, which can abort the race detector.
		return context.Cause(ctx)
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// ForSuccess calls attempt, with interval between two calls, until it returns nil or one of finalErrors.
// If ctx ends first, the error wraps ctx.Err and the last error of attempt.
func ForSuccess(ctx context.Context, interval time.Duration, attempt func() error, finalErrors ...error) error {
	var lastErr error
	for {
		err := attempt()
		if err == nil || slices.ContainsFunc(finalErrors, func(final error) bool { return errors.Is(err, final) }) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil { // An attempt that ctx interrupted explains nothing.
			lastErr = err
		}
		if ForDuration(ctx, interval) != nil {
			return fmt.Errorf("%w (%w)", lastErr, ctx.Err())
		}
	}
}

// ForCallback calls start, and returns the arguments of the one call of done, or ctx.Err if ctx ends
// first. done never blocks.
func ForCallback[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	var delivered, zero T
	completion := make(chan error, 1)
	start(func(result T, err error) {
		delivered = result
		completion <- err
	})
	select {
	case err := <-completion:
		return delivered, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}
