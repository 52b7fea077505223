package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

const (
	// FeedName is the feed that all continuous backups of a cluster share.
	FeedName = feedlog.BackupFeedName
	// MaxPointAge is the age that the latest restore point of a healthy backup does not exceed.
	MaxPointAge = feedlog.BackupPurgeDelay
)

// maxIdleDuration bounds the time for which a task trusts its position without progress. Another process may have
// advanced meanwhile, and deleted what the task waits for.
const maxIdleDuration = 5 * time.Minute

// ContinuousOptions configures a ContinuousBackup. The rate limit applies only to bases. Only the process with shard 0
// uses the fields besides SnapshotOptions.
type ContinuousOptions struct {
	SnapshotOptions
	// CreateFeed creates the feed FeedName for a new backup, unless it exists.
	CreateFeed func(context.Context) error
	// PointInterval and BaseInterval are the times between two restore points, and between the starts of two bases.
	PointInterval, BaseInterval time.Duration
	// Retention is how long before the latest restore point the others are kept.
	Retention time.Duration
}

// ContinuousBackup is one process of a continuous backup (rules B1 to B10 of docs/internals/protocol/continuous-backup.md).
// Its tasks communicate only through the store, so any process may stop or run twice at any time.
type ContinuousBackup struct {
	*archive
	cluster  *Cluster
	shards   ShardRange
	options  ContinuousOptions
	pointAge *pointAge
}

// OpenContinuousBackup starts or continues the backup at location. A process without shard 0 waits until it is started.
func (c *Cluster) OpenContinuousBackup(
	ctx context.Context, location string, shards ShardRange, options ContinuousOptions,
) (*ContinuousBackup, error) {
	if err := shards.checkBounds(c.shardCount); err != nil {
		return nil, err
	}
	store, err := openStore(ctx, location)
	if err != nil {
		return nil, err
	}
	b := &ContinuousBackup{cluster: c, shards: shards, options: options, pointAge: newPointAge()}
	if err := b.waitForArchive(ctx, store); err != nil {
		return nil, err
	}
	b.store = guardedStore{store, manifestGuard{store, b.continuousManifest, options.Logger}.checkManifest}
	if b.ClusterID != c.id || b.ShardCount != c.shardCount {
		return nil, fmt.Errorf("%w: %s is of cluster %s with %d shards, not of cluster %s with %d",
			ErrInvalidInput, location, b.ClusterID, b.ShardCount, c.id, c.shardCount)
	}
	return b, nil
}

// IsLeader reports whether this process creates the marks and the restore points.
func (b *ContinuousBackup) IsLeader() bool { return b.shards.First == 0 }

// GetPointAge returns the time from which on the latest restore point may lack commits. Only the leader knows it.
func (b *ContinuousBackup) GetPointAge() time.Duration { return b.pointAge.getAge() }

func (b *ContinuousBackup) waitForPoll(ctx context.Context) error {
	return wait.ForDuration(ctx, min(b.options.PointInterval/10, time.Second))
}

// waitForArchive sets b.archive. It outlasts an outage of the storage, and a concurrent start.
func (b *ContinuousBackup) waitForArchive(ctx context.Context, store objectstore.Store) error {
	for {
		err := b.waitForManifest(ctx, store)
		if err == nil {
			b.archive, err = openArchive(ctx, store)
		}
		isOutage := errors.Is(err, objectstore.ErrRequestFailed) && !errors.Is(err, objectstore.ErrRequestRefused)
		if !isOutage && !errors.Is(err, objectstore.ErrLocked) {
			return err
		}
		if err := b.waitForRetry(ctx, "open the backup", err); err != nil {
			return err
		}
	}
}

func (b *ContinuousBackup) waitForRetry(ctx context.Context, stepName string, err error) error {
	if err != nil && ctx.Err() == nil {
		b.options.Logger.Warn("a step of the backup failed, and will be repeated", "step", stepName, "error", err)
	}
	return wait.ForDuration(ctx, b.options.PointInterval/5)
}

func (b *ContinuousBackup) waitForManifest(ctx context.Context, store objectstore.Store) error {
	for pollCount := 0; ; pollCount++ {
		names, err := listForeignNames(ctx, store, continuousManifestName)
		switch {
		case err != nil || isContinuousBackup(names):
			return err
		case len(names) > 0:
			return fmt.Errorf("%w: directory %s is not empty, and has no %s", ErrInvalidInput, store.GetLocation(""), continuousManifestName)
		case b.IsLeader():
			return b.createManifest(ctx, store)
		case pollCount == 0:
			b.options.Logger.Info("waiting until the process with shard 0 has started the backup")
		}
		if err := b.waitForPoll(ctx); err != nil {
			return err
		}
	}
}

// createManifest is the only step that creates a feed. So the backup never continues with a cluster that was created again (B3).
func (b *ContinuousBackup) createManifest(ctx context.Context, store objectstore.Store) error {
	if err := objectstore.CheckListing(ctx, store); err != nil {
		return markInvalidInput(err)
	}
	return ignoreExisting(store.CreateObject(ctx, continuousManifestName, func(output io.Writer) error {
		if err := b.options.CreateFeed(ctx); err != nil && !errors.Is(err, feed.ErrExists) {
			return err
		}
		reply, err := b.cluster.callShard(ctx, b.options.Timeout, feed.CatalogShard, &message.SnapshotRequest{})
		if err != nil {
			return err
		}
		definition := reply.FeedCatalog.FindFeed(FeedName)
		//mutation:B2.allKeys false 2 of 2
		if definition.GetStartTs() == 0 || definition.KeyPrefix != "" {
			return fmt.Errorf("%w: feed %q has the prefix %q or is incomplete, but a backup needs a feed of all keys; delete it with `jubilee feed delete`",
				ErrInvalidInput, FeedName, definition.GetKeyPrefix())
		}
		return json.NewEncoder(output).Encode(continuousManifest{
			FormatVersion: ContinuousFormatVersion, ClusterID: b.cluster.id, ShardCount: b.cluster.shardCount,
			BackupID: rand.Text(), FeedID: definition.Id,
		})
	}))
}

// Run returns when ctx ends, or after an error that matches ErrInvalidInput. It logs and outlasts all others.
func (b *ContinuousBackup) Run(ctx context.Context) error {
	tasks := map[string]func(context.Context) error{"copy the changes": b.copyIntervals, "copy a base": b.copyBases}
	if b.IsLeader() {
		tasks["create a restore point"] = (&publisher{ContinuousBackup: b}).runLoop
		tasks["apply the retention"] = b.applyRetention
	}
	group, ctx := errgroup.WithContext(ctx)
	for name, task := range tasks {
		group.Go(func() error {
			for {
				err := task(ctx)
				if errors.Is(err, ErrInvalidInput) {
					return fmt.Errorf("%s: %w", name, err)
				}
				if err := b.waitForRetry(ctx, name, err); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// copyIntervals stores a log or a gap of the own shards for each interval after the latest point.
func (b *ContinuousBackup) copyIntervals(ctx context.Context) error {
	latest, err := b.findLatestPoint(ctx)
	var previous *mark
	if err == nil && latest.number > 0 {
		previous, err = b.readMarkUnlessLost(ctx, latest.number)
	}
	for number, progressTime := latest.number+1, time.Now(); err == nil && time.Since(progressTime) < maxIdleDuration; {
		var current *mark
		if current, err = b.readMark(ctx, number, nil); errors.Is(err, fs.ErrNotExist) {
			err = b.waitForPoll(ctx)
		} else if errors.Is(err, ErrInvalidInput) {
			b.options.Logger.Error("a mark is damaged, so the next restore point needs a new base", "interval", number, "error", err)
			err = createEmptyObject(ctx, b.store, getIntervalDirectory(number)+logName{b.shards, true}.formatName())
			previous, number = nil, number+1
		} else if err == nil {
			err = b.copyInterval(ctx, previous, current)
			previous, number, progressTime = current, number+1, time.Now()
		}
	}
	return err
}

// copyInterval divides a long interval, as follows an outage, into several logs. That bounds their size, and what an
// interruption loses. previous is nil in the first interval, and after a lost mark.
func (b *ContinuousBackup) copyInterval(ctx context.Context, previous, current *mark) error {
	covered, err := b.readCoverage(ctx, current.number)
	if err != nil {
		return err
	}
	shardsPerLog := b.ShardCount
	if previous != nil && hlc.SubtractTimestamps(current.Timestamp, previous.Timestamp) > MaxPointAge {
		shardsPerLog = longLogShardCount
	}
	for shards := range slices.Chunk(b.shards.listShards(), shardsPerLog) {
		part := ShardRange{shards[0], shards[len(shards)-1]}
		if covered[part.First:part.Last+1].findMissingShard() < 0 {
			continue
		}
		if err := b.storeLogOrGap(ctx, part, previous, current); err != nil {
			return err
		}
	}
	return nil
}

// storeLogOrGap implements B2 and B3.
func (b *ContinuousBackup) storeLogOrGap(ctx context.Context, shards ShardRange, previous, current *mark) (err error) {
	directory := getIntervalDirectory(current.number)
	if previous != nil && previous.Timestamp < current.Timestamp {
		w := &logWriter{
			logHeader: logHeader{previous.Timestamp, current.Timestamp}, archive: b.archive, options: b.options.Options,
			name: directory + logName{ShardRange: shards}.formatName(),
		}
		//mutation:B3.logHistory replace previous.HistoryIDs => current.HistoryIDs
		w.cluster = b.cluster.requireHistories(previous.HistoryIDs)
		if w.previousIndexes, err = b.readLogIndexes(ctx, previous.number, shards); err == nil {
			err = w.writeFile(ctx, shards)
		} else if errors.Is(err, ErrInvalidInput) {
			err = fmt.Errorf("%w: %s", errGap, err.Error())
		}
		if !errors.Is(err, errGap) && !errors.Is(err, errHistoryChanged) {
			return ignoreExisting(err)
		}
		b.options.Logger.Warn("the next restore point needs a new base", "interval", current.number, "error", err)
	}
	return createEmptyObject(ctx, b.store, directory+logName{shards, true}.formatName())
}

// copyBases copies the own shards of the latest base, until that has an outcome.
func (b *ContinuousBackup) copyBases(ctx context.Context) error {
	for copiedNumber := 0; ; {
		number, hasOutcome, err := b.findLatestBase(ctx)
		if err == nil && number > copiedNumber && !hasOutcome {
			copiedNumber, err = number, b.copyBase(ctx, number)
		}
		if err == nil {
			err = b.waitForPoll(ctx)
		}
		if err != nil {
			return err
		}
	}
}

func (b *ContinuousBackup) copyBase(ctx context.Context, number int) error {
	m, err := b.readMarkUnlessLost(ctx, number)
	if m == nil {
		return err
	}
	files := b.getBaseFiles(m)
	missingShards, err := files.listMissingShards(ctx, b.shards.listShards())
	if err != nil {
		return err
	}
	//mutation:B3.baseHistory replace m.HistoryIDs => nil
	reader := b.cluster.requireHistories(m.HistoryIDs).newSnapshotReader("base", b.options.SnapshotOptions)
	defer reader.meter.finishRun()
	reader.snapshot, reader.isBase = m.Snapshot, true
	reader.isCopied = func(shard int) bool { return files.hasShardFile(ctx, shard) }
	return reader.copyShards(ctx, missingShards, func(ctx context.Context, shard int) error {
		_, err := files.writeShardFile(ctx, &reader, shard)
		return err
	})
}
