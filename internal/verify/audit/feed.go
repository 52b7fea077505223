package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/wait"
)

// The feed workload. One feed has all keys. Its consumers reconnect often, through either interface, and continue
// from the cursor of any transaction. Each replays its transactions on a copy of the data.
const (
	feedName = "audit"
	// feedPartitionCount consumers divide the keys. One more reads all of them.
	feedPartitionCount = 2
	maxConnectionTime  = 3 * time.Second
)

type feedAudit struct {
	cluster *cluster
	client  *jubilee.Client
	http    *httpEndpoint
	// consumers starts with the one that reads all transactions from the creation of the feed.
	consumers []*feedConsumer
	// createdAt is the time at which the feed was ready.
	createdAt sequence
	stop      func()
	// isComplete reports that the consumers have reached the end.
	isComplete bool
	history    *history
	// presentScans belongs to the goroutine of scanFromPresent until stop returns.
	presentScans []presentScan
}

// feedConsumer is one sequential consumer.
type feedConsumer struct {
	*feedAudit
	random  *rand.Rand
	request jubilee.ScanChangesRequest
	// isInSnapshot is set while a snapshot is being read.
	isInSnapshot, hasExpired bool
	items                    map[string]*replayedItem
	delivered                []deliveredTransaction
	violations               []violation
	// deliveries has the versions of the items and transactions. unitCount counts the complete atomic units.
	deliveries map[string]delivery
	unitCount  int
}

// startFeedAudit creates the feed, and starts its consumers. Those of the partitions start with a snapshot, after delay.
func startFeedAudit(ctx context.Context, cluster *cluster, load *traffic, delay time.Duration) (*feedAudit, error) {
	if _, err := cluster.runCommand(ctx, "feed", "create", feedName, "--max-shard-bytes", fmt.Sprint(1<<40)); err != nil {
		return nil, err
	}
	client, err := jubilee.Open(cluster.configPath, jubilee.Options{})
	if err != nil {
		return nil, err
	}
	a := &feedAudit{cluster: cluster, client: client, history: load.history, createdAt: load.history.getNextSequence()}
	a.http = &httpEndpoint{client: &http.Client{Transport: load.transport}, url: cluster.coordinatorURLs[0], cluster: cluster}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for index := range 1 + feedPartitionCount {
		c := &feedConsumer{feedAudit: a, random: rand.New(rand.NewPCG(load.seed, ^uint64(index)))}
		c.request = jubilee.ScanChangesRequest{Feed: feedName, Follow: true}
		if index > 0 {
			c.request.Start, c.request.PartitionIndex, c.request.PartitionCount = jubilee.StartAtSnapshot, index-1, feedPartitionCount
		}
		c.resetState()
		a.consumers = append(a.consumers, c)
		group.Go(func() {
			for _ = wait.ForDuration(ctx, delay*time.Duration(index)); wait.ForDuration(ctx, 10*time.Millisecond) == nil; {
				connection, disconnect := context.WithTimeout(ctx, time.Duration(c.random.Int64N(int64(maxConnectionTime))))
				_ = c.readOnce(connection) // It has recorded an error that is a violation.
				disconnect()
			}
		})
	}
	group.Go(func() {
		for wait.ForDuration(ctx, presentScanInterval) == nil {
			a.scanFromPresent(ctx)
		}
	})
	a.stop = sync.OnceFunc(func() {
		cancel()
		group.Wait()
	})
	return a, nil
}

func (c *feedConsumer) resetState() {
	c.request.After, c.items, c.delivered = "", map[string]*replayedItem{}, nil
	c.deliveries = map[string]delivery{}
	c.isInSnapshot = c.request.Start == jubilee.StartAtSnapshot
}

// readOnce makes one call, and starts again if its cursor has expired.
func (c *feedConsumer) readOnce(ctx context.Context) (err error) {
	if c.isInSnapshot || c.random.IntN(2) == 0 {
		err = c.readThroughLibrary(ctx)
	} else {
		err = c.readThroughHTTP(ctx)
	}
	switch {
	case errors.Is(err, jubilee.ErrCursorExpired):
		if !c.isInSnapshot && !c.cluster.hasAcceptedLoss.Load() {
			c.addViolation("feed-expiry", "a cursor has expired without an accepted loss: %v", err)
		}
		c.hasExpired = true
		c.resetState()
	case errors.Is(err, jubilee.ErrFeedNotFound), errors.Is(err, jubilee.ErrInvalidArgument):
		c.addViolation("feed-error", "%v", err)
	}
	return err
}

var errStoppedEarly = errors.New("the consumer has stopped within a batch")

func (c *feedConsumer) readThroughLibrary(ctx context.Context) error {
	for batch, err := range c.client.ScanChanges(ctx, c.request) {
		if err == nil {
			err = c.applyBatch(batch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *feedConsumer) applyBatch(batch jubilee.ChangeBatch) error {
	for _, item := range batch.Items {
		if c.items[item.Key] != nil {
			c.addViolation("feed-repetition", "the snapshot has key %s twice", item.Key)
		}
		c.items[item.Key] = newReplayedItem(item)
		c.recordDelivery(item.Version)
	}
	c.isInSnapshot = c.isInSnapshot && !batch.IsSnapshotComplete
	for _, transaction := range batch.Transactions {
		c.applyTransaction(transaction)
		c.recordDelivery(transaction.Version)
		if c.request.After = transaction.Cursor; c.request.Follow && c.random.IntN(2000) == 0 {
			return errStoppedEarly
		}
	}
	if c.request.After = batch.Cursor; !batch.IsPartial {
		c.unitCount++
	}
	return nil
}

// changeLine is one response of ScanChanges, or with Code the error that precedes the first one.
type changeLine struct {
	Batch *struct {
		Cursor       jubilee.Cursor
		IsPartial    bool
		Transactions []struct {
			TransactionID uuid.UUID
			Version       string
			Cursor        jubilee.Cursor
			Writes        []feedWrite
		}
	}
	Error         *struct{ Code, Message string }
	Code, Message string
	IsComplete    bool
}

type feedWrite struct {
	Key                                            string
	Put, Delete, SetField, DeleteField, AddCounter *struct {
		Field, Counter string
		Value          []byte
		Delta          int64 `json:",string"`
	}
}

func (w feedWrite) convertToChange() jubilee.Change {
	switch {
	case w.Put != nil:
		return jubilee.Change{Kind: jubilee.ChangePut, Key: w.Key, Value: w.Put.Value}
	case w.SetField != nil:
		return jubilee.Change{Kind: jubilee.ChangeSetField, Key: w.Key, Name: w.SetField.Field, Value: w.SetField.Value}
	case w.DeleteField != nil:
		return jubilee.Change{Kind: jubilee.ChangeDeleteField, Key: w.Key, Name: w.DeleteField.Field}
	case w.AddCounter != nil:
		return jubilee.Change{Kind: jubilee.ChangeAddCounter, Key: w.Key, Name: w.AddCounter.Counter, Delta: w.AddCounter.Delta}
	}
	return jubilee.Change{Kind: jubilee.ChangeDelete, Key: w.Key}
}

var feedErrorsByCode = map[string]error{
	"out_of_range": jubilee.ErrCursorExpired, "not_found": jubilee.ErrFeedNotFound, "invalid_argument": jubilee.ErrInvalidArgument,
}

func (c *feedConsumer) readThroughHTTP(ctx context.Context) error {
	response, failure := c.http.postRequest(ctx, "ScanChanges", request{
		Feed: feedName, Cursor: string(c.request.After), Follow: c.request.Follow,
		PartitionIndex: c.request.PartitionIndex, PartitionCount: c.request.PartitionCount,
	})
	if response == nil {
		return errors.New(failure.Message)
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var line changeLine
		if err := decoder.Decode(&line); err != nil || line.IsComplete {
			return err
		}
		if line.Error != nil {
			line.Code, line.Message = line.Error.Code, line.Error.Message
		}
		if line.Code != "" {
			return errors.Join(feedErrorsByCode[line.Code], errors.New(line.Message))
		}
		if line.Batch == nil {
			continue
		}
		batch := jubilee.ChangeBatch{Cursor: line.Batch.Cursor, IsPartial: line.Batch.IsPartial}
		for _, t := range line.Batch.Transactions {
			version, _ := jubilee.ParseVersion(t.Version) // The checks report a wrong version.
			batch.Transactions = append(batch.Transactions, jubilee.CommittedTransaction{
				ID: t.TransactionID, Version: version, Cursor: t.Cursor, Changes: convertSlice(t.Writes, feedWrite.convertToChange),
			})
		}
		if err := c.applyBatch(batch); err != nil {
			return err
		}
	}
}

// finishConsumers runs after the last write. It reads the rest of the feed, and compares each copy with the data.
func (a *feedAudit) finishConsumers(ctx context.Context) error {
	a.stop()
	for _, c := range a.consumers {
		c.request.Follow = false
		if err := waitUntil(ctx, c.readOnce); err != nil {
			return fmt.Errorf("read the rest of the feed: %w", err)
		}
	}
	if whole := a.consumers[0]; a.cluster.hasAcceptedLoss.Load() && !whole.hasExpired {
		whole.addViolation("feed-expiry", "a cursor from before an accepted loss has not expired")
	}
	a.isComplete = true
	return a.compareCopies(ctx)
}

func (a *feedAudit) closeClient() {
	a.stop()
	a.client.Close()
}
