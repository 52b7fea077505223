package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

const (
	// rateUnitBytes is the size that counts as one item in Options.Rate.
	rateUnitBytes = 1 << 10
	// limitedBatchSize caps a page or batch while Options.Rate applies, since other requests queue behind it.
	limitedBatchSize = 128
	progressInterval = 2 * time.Second
)

// ErrInvalidInput matches the errors that no retry cures: a malformed file, or a path or cluster in
// the wrong state.
var ErrInvalidInput = errors.New("invalid input")

// ErrInterrupted matches an error after which Options.Resume can continue the run.
var ErrInterrupted = errors.New("incomplete")

// markInterrupted makes a non-nil err match ErrInterrupted, unless the output is gone.
func markInterrupted(err error) error {
	if err == nil || errors.Is(err, objectstore.ErrReplaced) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInterrupted, err)
}

// Options holds what all four operations share. Concurrency, BatchSize and Timeout must be positive.
type Options struct {
	// Resume continues an interrupted operation, and fails if there is none.
	Resume bool
	// Rate limits the items per second, where each KiB of larger items counts as one. 0 means no limit.
	Rate int
	// IsClusterIdle, if set, suspends Rate while it returns true.
	IsClusterIdle func() bool
	// Concurrency is the number of pages or batches in progress, and BatchSize their largest number of items.
	Concurrency, BatchSize int
	// Timeout is the longest wait for one shard or one batch.
	Timeout time.Duration
	// CredentialName is the credential of the client of an import, or empty for the client certificate.
	CredentialName string
	// PrepareTarget, if set, runs once a restore has checked its source, and before its first request to the cluster.
	PrepareTarget func(context.Context) error
	// Logger receives the progress.
	Logger *slog.Logger
}

// Result counts the items that one run has handled.
type Result struct {
	ItemCount int64 `json:"item_count"`
	ByteCount int64 `json:"byte_count"`
	// UnchangedCount and SkippedCount are the items that were not written because their key existed,
	// with the same content and with different content.
	UnchangedCount int64   `json:"unchanged_count"`
	SkippedCount   int64   `json:"skipped_count"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
}

// meter throttles a run and reports its progress. It is safe for concurrent use.
type meter struct {
	options                      Options
	limiter                      *rate.Limiter
	startTime                    time.Time
	itemCount, byteCount         atomic.Int64
	unchangedCount, skippedCount atomic.Int64
	// completedSteps of totalSteps are done. A step is a shard, or a byte or an item of the input.
	// totalSteps is 0 while it is unknown.
	completedSteps, totalSteps atomic.Int64
	stopLogging                func()
}

func startMeter(operation string, options Options) *meter {
	m := &meter{options: options, limiter: rate.NewLimiter(rate.Limit(options.Rate), min(options.BatchSize, limitedBatchSize)), startTime: time.Now()}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for wait.ForDuration(ctx, progressInterval) == nil {
			attributes := []any{"operation", operation, "item_count", m.itemCount.Load(), "byte_count", m.byteCount.Load()}
			if totalSteps := m.totalSteps.Load(); totalSteps > 0 {
				attributes = append(attributes, "percent", min(100*m.completedSteps.Load()/totalSteps, 99))
			}
			options.Logger.Info("progress", append(attributes, "is_rate_limited", m.isRateLimited())...)
		}
	})
	m.stopLogging = func() {
		cancel()
		group.Wait()
	}
	return m
}

func (m *meter) isRateLimited() bool {
	return m.options.Rate > 0 && (m.options.IsClusterIdle == nil || !m.options.IsClusterIdle())
}

// getBatchSize returns the largest number of items for the next page or batch.
func (m *meter) getBatchSize() int {
	if m.isRateLimited() {
		return m.limiter.Burst()
	}
	return m.options.BatchSize
}

// waitForRate blocks until Options.Rate permits itemCount items of byteCount bytes.
func (m *meter) waitForRate(ctx context.Context, itemCount, byteCount int) error {
	for units := countRateUnits(itemCount, byteCount); units > 0 && m.isRateLimited(); units -= m.limiter.Burst() {
		if err := m.limiter.WaitN(ctx, min(units, m.limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}

// reserveRate is waitForRate without the wait, which it adds to that of later calls.
func (m *meter) reserveRate(itemCount, byteCount int) {
	for units := countRateUnits(itemCount, byteCount); units > 0 && m.isRateLimited(); units -= m.limiter.Burst() {
		m.limiter.ReserveN(time.Now(), min(units, m.limiter.Burst()))
	}
}

func countRateUnits(itemCount, byteCount int) int { return max(itemCount, byteCount/rateUnitBytes) }

func (m *meter) countItems(itemCount, byteCount int) {
	m.itemCount.Add(int64(itemCount))
	m.byteCount.Add(int64(byteCount))
}

// finishRun ends the progress reports.
func (m *meter) finishRun() Result {
	m.stopLogging()
	return Result{
		ItemCount: m.itemCount.Load(), ByteCount: m.byteCount.Load(), UnchangedCount: m.unchangedCount.Load(),
		SkippedCount: m.skippedCount.Load(), ElapsedSeconds: time.Since(m.startTime).Seconds(),
	}
}
