package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/feedadmin"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/protocol/feed"
)

func init() {
	commandFactories = append(commandFactories, func() kong.Option {
		return kong.DynamicCommand("feed", "Create, read, list and delete change feeds.", "", &feedCommands{})
	})
}

type feedCommands struct {
	Create feedCreateCommand `cmd:"" help:"Start to record the committed transactions under a key prefix. Repeating it is safe."`
	Read   feedReadCommand   `cmd:"" help:"Print the transactions of a feed in causal order, each with its cursor."`
	List   feedListCommand   `cmd:"" help:"Show the feeds and their sizes."`
	Delete feedDeleteCommand `cmd:"" help:"Delete a feed and its transactions."`
}

type feedAdminFlags struct {
	configFlag
	Timeout time.Duration `default:"1m" help:"Deadline of the command, which needs every shard."`
}

func (f *feedAdminFlags) runFeedAdmin(ctx context.Context, connect feedadmin.RouterFactory, action func(context.Context, *feedadmin.Client) error) error {
	if err := checkFlagMinimum("timeout", &f.Timeout, time.Millisecond); err != nil {
		return withExitCode(exitUsage, err)
	}
	config, err := f.loadConfig()
	if err != nil {
		return err
	}
	client, err := feedadmin.Open(config, connect)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	return classifyLibraryError(action(ctx, client))
}

type feedCreateCommand struct {
	feedAdminFlags
	Name          string        `arg:"" help:"Name of the feed."`
	Prefix        string        `help:"Record only the writes of keys that begin with this. The default is all keys."`
	Retention     time.Duration `default:"24h" help:"How long a transaction stays readable."`
	MaxShardBytes uint64        `default:"1073741824" help:"Size per shard above which the oldest transactions are deleted earlier."`
}

func (c *feedCreateCommand) Run(ctx context.Context, env *environment) error {
	return c.runFeedAdmin(ctx, (*router.Factory).NewAdminClient, func(ctx context.Context, client *feedadmin.Client) error {
		settings := feedadmin.Settings{Name: c.Name, KeyPrefix: c.Prefix, Retention: c.Retention, MaxShardBytes: c.MaxShardBytes}
		if err := client.CreateFeed(ctx, settings); err != nil {
			return err
		}
		return env.printResult(newFeedSettingsResult(settings), fmt.Sprintf("feed %s records the keys with prefix %q", c.Name, c.Prefix))
	})
}

type feedSettingsResult struct {
	Name             string  `json:"name"`
	Prefix           string  `json:"prefix"`
	RetentionSeconds float64 `json:"retention_seconds"`
	MaxShardBytes    uint64  `json:"max_shard_bytes"`
}

func newFeedSettingsResult(settings feedadmin.Settings) feedSettingsResult {
	return feedSettingsResult{settings.Name, settings.KeyPrefix, settings.Retention.Seconds(), settings.MaxShardBytes}
}

type feedDeleteCommand struct {
	feedAdminFlags
	Name string `arg:"" help:"Name of the feed."`
}

func (c *feedDeleteCommand) Run(ctx context.Context, env *environment) error {
	return c.runFeedAdmin(ctx, (*router.Factory).NewAdminClient, func(ctx context.Context, client *feedadmin.Client) error {
		if err := client.DeleteFeed(ctx, c.Name); err != nil {
			return err
		}
		return env.printResult(map[string]string{"name": c.Name}, "deleted feed "+c.Name)
	})
}

type feedListCommand struct {
	feedAdminFlags
	Name string `arg:"" optional:"" help:"Show only this feed, and fail if it does not exist."`
}

type feedStatusResult struct {
	feedSettingsResult
	RetainedBytes uint64 `json:"retained_bytes"`
	IsReadable    bool   `json:"is_readable"`
}

func (c *feedListCommand) Run(ctx context.Context, env *environment) error {
	return c.runFeedAdmin(ctx, (*router.Factory).NewClient, func(ctx context.Context, client *feedadmin.Client) error {
		feeds, err := client.ListFeeds(ctx)
		if err != nil {
			return err
		}
		var text strings.Builder
		results, table := []feedStatusResult{}, tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		fmt.Fprint(table, "NAME\tPREFIX\tRETENTION\tMAX SHARD BYTES\tRETAINED BYTES\tSTATE")
		for _, status := range feeds {
			if c.Name != "" && status.Name != c.Name {
				continue
			}
			state := "readable"
			if !status.IsReadable {
				state = "incomplete: repeat `feed create` or `feed delete`"
			}
			results = append(results, feedStatusResult{newFeedSettingsResult(status.Settings), status.RetainedBytes, status.IsReadable})
			fmt.Fprintf(table, "\n%s\t%q\t%s\t%d\t%d\t%s", status.Name, status.KeyPrefix, status.Retention, status.MaxShardBytes, status.RetainedBytes, state)
		}
		if c.Name != "" && len(results) == 0 {
			return fmt.Errorf("list feed %q: %w", c.Name, feed.ErrNotFound)
		}
		return errors.Join(table.Flush(), env.printResult(map[string]any{"feeds": results}, text.String()))
	})
}

type feedReadCommand struct {
	configFlag
	credentialFlag
	Name      string        `arg:"" help:"Name of the feed."`
	Cursor    *string       `aliases:"after" placeholder:"CURSOR" help:"Continue after the line that had this cursor."`
	Start     string        `default:"oldest" enum:"oldest,snapshot,present" help:"Without --cursor, start at the oldest retained transaction, with a snapshot of all items, or at the present."`
	Follow    bool          `help:"Wait for new transactions until a signal, instead of ending at the present."`
	Partition string        `default:"0/1" placeholder:"INDEX/COUNT" help:"Read only the keys of one of COUNT consumers, from 0."`
	Timeout   time.Duration `default:"10s" help:"How long the feed may wait for a shard. The command then fails, or warns if it has --follow."`
}

func (c *feedReadCommand) buildRequest() (request jubilee.ScanChangesRequest, err error) {
	starts := map[string]jubilee.FeedStart{"oldest": jubilee.StartAtOldest, "snapshot": jubilee.StartAtSnapshot, "present": jubilee.StartAtPresent}
	request = jubilee.ScanChangesRequest{Feed: c.Name, After: jubilee.Cursor(getFlagValue(c.Cursor, "")), Start: starts[c.Start], Follow: c.Follow}
	if request.PartitionIndex, request.PartitionCount, err = parsePosition(c.Partition, c.Cursor); err != nil {
		return request, err
	}
	return request, checkFlagMinimum("timeout", &c.Timeout, time.Millisecond)
}

func (c *feedReadCommand) Run(ctx context.Context, env *environment) error {
	request, err := c.buildRequest()
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	client, err := jubilee.Open(c.Config, jubilee.Options{DefaultTimeout: c.Timeout, CredentialName: c.Credential})
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer client.Close()
	output, buffered := bufio.NewWriter(env.Stdout), *env
	buffered.Stdout = output
	for batch, err := range client.ScanChanges(ctx, request) {
		switch {
		case c.Follow && errors.Is(err, context.Canceled):
			return nil
		case c.Follow && errors.Is(err, jubilee.ErrFeedDelayed):
			env.Logger.Warn("waiting for the feed", "error", err)
			continue
		case err != nil:
			return classifyLibraryError(err)
		}
		if err := errors.Join(printChangeBatch(&buffered, batch), output.Flush()); err != nil {
			return err
		}
	}
	return nil
}

type transactionResult struct {
	Cursor        jubilee.Cursor        `json:"cursor"`
	TransactionID jubilee.TransactionID `json:"transaction_id"`
	Version       string                `json:"version"`
	Writes        []changeResult        `json:"writes"`
	// IsPartial means that the next line belongs to the same atomic unit.
	IsPartial bool `json:"is_partial"`
}

type changeResult struct {
	Kind  string `json:"kind"`
	Key   string `json:"key"`
	Name  string `json:"name,omitempty"`
	Value []byte `json:"value,omitzero"`
	Delta string `json:"delta,omitempty"`
}

// snapshotPageResult is one line of a snapshot.
type snapshotPageResult struct {
	Cursor             jubilee.Cursor `json:"cursor"`
	Items              []itemResult   `json:"items"`
	IsSnapshotComplete bool           `json:"is_snapshot_complete"`
}

func printChangeBatch(env *environment, batch jubilee.ChangeBatch) error {
	if len(batch.Items) > 0 || batch.IsSnapshotComplete {
		return printSnapshotPage(env, batch)
	}
	for index, transaction := range batch.Transactions {
		result := transactionResult{Cursor: transaction.Cursor, TransactionID: transaction.ID, Version: transaction.Version.String()}
		result.IsPartial = batch.IsPartial || index < len(batch.Transactions)-1
		for _, change := range transaction.Changes {
			result.Writes = append(result.Writes, newChangeResult(change))
		}
		text := ""
		if !env.JSON {
			if text = formatTransaction(transaction); result.IsPartial {
				text += " (unit continues)"
			}
		}
		if err := env.printResult(result, text); err != nil {
			return err
		}
	}
	return nil
}

func printSnapshotPage(env *environment, batch jubilee.ChangeBatch) error {
	result := snapshotPageResult{Cursor: batch.Cursor, Items: []itemResult{}, IsSnapshotComplete: batch.IsSnapshotComplete}
	var lines []string
	for _, item := range batch.Items {
		result.Items, lines = append(result.Items, newItemResult(item)), append(lines, formatItem(item)...)
	}
	summary := "snapshot continues"
	if batch.IsSnapshotComplete {
		summary = "snapshot is complete"
	}
	return env.printResult(result, strings.Join(append(lines, fmt.Sprint(batch.Cursor, " ", summary)), "\n"))
}

func newChangeResult(change jubilee.Change) changeResult {
	result := changeResult{Kind: change.Kind.String(), Key: change.Key, Name: change.Name}
	switch change.Kind {
	case jubilee.ChangePut, jubilee.ChangeSetField:
		result.Value = append([]byte{}, change.Value...)
	case jubilee.ChangeAddCounter:
		result.Delta = strconv.FormatInt(change.Delta, 10)
	case jubilee.ChangeDelete, jubilee.ChangeDeleteField:
	}
	return result
}

// formatTransaction quotes all stored text, so that the result is one line without control characters.
func formatTransaction(transaction jubilee.CommittedTransaction) string {
	var writes []string
	for _, change := range transaction.Changes {
		result := newChangeResult(change)
		text := fmt.Sprintf("%s %q", result.Kind, result.Key)
		if result.Name != "" {
			text += fmt.Sprintf(" %q", result.Name)
		}
		if result.Value != nil {
			text += fmt.Sprintf(" = %q", result.Value)
		}
		writes = append(writes, strings.TrimSpace(text+" "+result.Delta))
	}
	return fmt.Sprintf("%s transaction %s: %s", transaction.Cursor, transaction.ID, strings.Join(writes, ", "))
}
