// Command boardload measures how long a large board takes to open in one authorized snapshot, idle and while its
// cards are edited, added and deleted. It checks every snapshot, and exits with status 1 if a call fails.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

const accessListKey, indexKey, cardPrefix, user = "acl/7", "cards/7", "card/7/", "ana"

var (
	binaryPath = flag.String("binary", "./jubilee", "path of the jubilee executable")
	shardCount = flag.Int("shards", 15, "number of shards")
	cardCount  = flag.Int("cards", 5000, "number of cards")
	valueBytes = flag.Int("value-bytes", 600, "size of a card, at least 8")
	writeRate  = flag.Int("write-rate", 150, "commits per second in the second phase")
	duration   = flag.Duration("duration", 5*time.Second, "length of each phase")
	interval   = flag.Duration("interval", 0, "delay between two opens")
	editsOnly  = flag.Bool("edits-only", false, "write only existing cards, and never the index")
	method     = flag.String("method", "read", "read, or closure for two dependent reads in RunReadOnly")
)

var accessCheck = []jubilee.Condition{jubilee.RequireFieldExists(accessListKey, user)}

func main() {
	flag.Parse()
	if err := runPhases(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runPhases(ctx context.Context) error {
	cluster, err := localcluster.Start(ctx, localcluster.Options{BinaryPath: *binaryPath, ShardCount: *shardCount})
	if err != nil {
		return err
	}
	defer cluster.Close()
	reader, readerErr := jubilee.Open(cluster.ConfigPath, jubilee.Options{})
	writer, writerErr := jubilee.Open(cluster.ConfigPath, jubilee.Options{})
	if err := errors.Join(readerErr, writerErr); err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	if err := createBoard(ctx, writer); err != nil {
		return err
	}
	if err := measureOpens(ctx, reader, "warmup"); err != nil {
		return err
	}
	if err := measureOpens(ctx, reader, "idle"); err != nil {
		return err
	}
	writeErr := make(chan error)
	go func() { writeErr <- writeCards(ctx, writer) }()
	return errors.Join(measureOpens(ctx, reader, "busy"), <-writeErr)
}

// buildCardWrites gives the card and its index field the same random revision, which shows a torn snapshot.
func buildCardWrites(number int) []jubilee.Write {
	name, value := fmt.Sprintf("%08d", number), make([]byte, *valueBytes)
	if !*editsOnly {
		binary.BigEndian.PutUint64(value, rand.Uint64())
	}
	return []jubilee.Write{jubilee.PutValue(cardPrefix+name, value), jubilee.SetField(indexKey, name, value[:8])}
}

func createBoard(ctx context.Context, client *jubilee.Client) error {
	writes := []jubilee.Write{jubilee.SetField(accessListKey, user, nil)}
	for number := range *cardCount {
		writes = append(writes, buildCardWrites(number)...)
	}
	for batch := range slices.Chunk(writes, 500) {
		if _, err := client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: batch}); err != nil {
			return err
		}
	}
	return nil
}

// writeCards commits at a fixed rate. Every third commit replaces the oldest card by a new one, and the others edit a card.
func writeCards(ctx context.Context, client *jubilee.Client) error {
	commitCount := int(duration.Seconds() * float64(*writeRate))
	latencies, errs := make([]time.Duration, commitCount), make([]error, commitCount)
	var commits sync.WaitGroup
	for index, startedAt := 0, time.Now(); index < commitCount; index++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(index) * time.Second / time.Duration(*writeRate))))
		oldestNumber := index / 3
		writes := buildCardWrites(oldestNumber + *cardCount/4 + rand.IntN(*cardCount/2))
		if name := fmt.Sprintf("%08d", oldestNumber); *editsOnly {
			writes = writes[:1]
		} else if index%3 == 0 {
			writes = append(buildCardWrites(oldestNumber+*cardCount), jubilee.DeleteKey(cardPrefix+name), jubilee.DeleteField(indexKey, name))
		}
		commits.Go(func() {
			sentAt := time.Now()
			_, errs[index] = client.NewSession().Commit(ctx, jubilee.CommitRequest{Conditions: accessCheck, Writes: writes})
			latencies[index] = time.Since(sentAt)
		})
	}
	commits.Wait()
	fmt.Printf("commits %s\n", formatLatencies(latencies))
	return errors.Join(errs...)
}

func openBoard(ctx context.Context, session *jubilee.Session) (index jubilee.Item, roundCount int, err error) {
	if *method == "read" {
		keys := []jubilee.KeyRead{{Key: indexKey, ReferencedKeyPrefix: cardPrefix}}
		result, err := session.Read(ctx, jubilee.ReadRequest{Conditions: accessCheck, Keys: keys})
		if err != nil {
			return index, 0, err
		}
		return result.Items[0], result.RoundCount, nil
	}
	result, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		items, err := snapshot.GetItems(ctx, jubilee.SelectKeys(indexKey, accessListKey)...)
		if err != nil {
			return err
		}
		index = items[0]
		keys := make([]string, 0, len(index.Fields))
		for name := range index.Fields {
			keys = append(keys, cardPrefix+name)
		}
		index.ReferencedItems, err = snapshot.GetItems(ctx, jubilee.SelectKeys(keys...)...)
		return err
	})
	return index, result.RoundCount, err
}

func checkBoard(index jubilee.Item) error {
	if len(index.Fields) != *cardCount || len(index.ReferencedItems) != *cardCount {
		return fmt.Errorf("snapshot has %d fields and %d cards, expected %d", len(index.Fields), len(index.ReferencedItems), *cardCount)
	}
	for _, card := range index.ReferencedItems {
		if revision := index.Fields[card.Key[len(cardPrefix):]]; !card.Exists || string(card.Value[:8]) != string(revision) {
			return fmt.Errorf("card %s does not have the revision %x of the index", card.Key, revision)
		}
	}
	return nil
}

func measureOpens(ctx context.Context, client *jubilee.Client, phase string) error {
	var latencies []time.Duration
	roundCounts := map[int]int{}
	for endsAt := time.Now().Add(*duration); time.Now().Before(endsAt); time.Sleep(*interval) {
		startedAt := time.Now()
		index, roundCount, err := openBoard(ctx, client.NewSession())
		latencies = append(latencies, time.Since(startedAt))
		if err == nil {
			err = checkBoard(index)
		}
		if err != nil {
			return fmt.Errorf("%s open %d: %w", phase, len(latencies), err)
		}
		roundCounts[roundCount]++
	}
	fmt.Printf("%s opens %s, by rounds %v\n", phase, formatLatencies(latencies), roundCounts)
	return nil
}

func formatLatencies(latencies []time.Duration) string {
	if len(latencies) == 0 {
		return "0"
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 { return latencies[(len(latencies)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%d: p50 %.1f ms, p90 %.1f, max %.1f", len(latencies), getPercentile(50), getPercentile(90), getPercentile(100))
}
