package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"jubilee.example/jubilee"
)

func init() {
	registerCommand[scanCommand]("scan", "List the keys with a prefix. The list is no snapshot.")
}

type scanCommand struct {
	configFlag
	credentialFlag
	Prefix    string        `help:"List only the keys that begin with this. The default is all keys."`
	Cursor    *string       `aliases:"after" placeholder:"CURSOR" help:"Continue after the page that had this cursor."`
	Partition string        `default:"0/1" placeholder:"INDEX/COUNT" help:"List only the keys of one of COUNT workers, from 0."`
	Timeout   time.Duration `default:"10s" help:"Deadline of each page."`
}

type keyPageResult struct {
	Keys   []string       `json:"keys"`
	Cursor jubilee.Cursor `json:"cursor"`
	IsLast bool           `json:"is_last"`
}

// parsePosition checks the flags --partition and --cursor.
func parsePosition(partition string, cursor *string) (index, count int, err error) {
	indexText, countText, _ := strings.Cut(partition, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	switch {
	case indexErr != nil || countErr != nil || count < 1:
		return 0, 0, fmt.Errorf("--partition %q is not INDEX/COUNT, such as 0/4", partition)
	case cursor != nil && *cursor == "": // A script has probably lost its cursor, and would repeat everything.
		return 0, 0, errors.New("--cursor is empty; omit it to start without one")
	}
	return index, count, nil
}

func (c *scanCommand) Run(ctx context.Context, env *environment) error {
	index, count, err := parsePosition(c.Partition, c.Cursor)
	if err := errors.Join(err, checkFlagMinimum("timeout", &c.Timeout, time.Millisecond)); err != nil {
		return withExitCode(exitUsage, err)
	}
	client, err := jubilee.Open(c.Config, jubilee.Options{DefaultTimeout: c.Timeout, CredentialName: c.Credential})
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer client.Close()
	var cursor jubilee.Cursor
	request := jubilee.ScanKeysRequest{Prefix: c.Prefix, After: jubilee.Cursor(getFlagValue(c.Cursor, "")), PartitionIndex: index, PartitionCount: count}
	for page, err := range client.ScanKeys(ctx, request) {
		if err != nil && cursor != "" {
			err = fmt.Errorf("%w; continue with --cursor %s", err, cursor)
		}
		if err != nil {
			return classifyLibraryError(err)
		}
		if err := printKeyPage(env, page); err != nil {
			return err
		}
		cursor = page.Cursor
	}
	return nil
}

// printKeyPage prints a key as it is, unless that could mislead a script or a terminal. It is then quoted.
func printKeyPage(env *environment, page jubilee.KeyPage) error {
	if len(page.Keys) == 0 && !env.JSON {
		return nil
	}
	lines := make([]string, len(page.Keys))
	for index, key := range page.Keys {
		if lines[index] = strconv.Quote(key); lines[index] == `"`+key+`"` {
			lines[index] = key
		}
	}
	return env.printResult(keyPageResult{append([]string{}, page.Keys...), page.Cursor, page.IsLast}, strings.Join(lines, "\n"))
}
