package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee"
)

// Under load, messages keep the logical clocks of all shards close together, and commits are in causal
// order even if tokens are ignored. The clocks differ on an idle cluster after a change of leaders.
// An idle trial runs there, with new library clients that have seen no clock.
const (
	idleTrialCount = 12
	// idleRoundPeriod is the part of --duration that adds one restart with its trials.
	idleRoundPeriod = 15 * time.Second
)

// interleavedReader reads the first key, calls runBetweenReads once, and reads the second key, all in
// one read-only closure.
type interleavedReader struct {
	libraryEndpoint
	runBetweenReads func()
}

func (e interleavedReader) sendRequest(ctx context.Context, method string, body request) reply {
	runOnce := sync.OnceFunc(e.runBetweenReads)
	return e.runInSession(method, body, func(session *jubilee.Session, output *reply) error {
		_, err := session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
			first, err := readSequentially(ctx, snapshot, body.Keys[:1])
			if err != nil {
				return err
			}
			runOnce()
			second, err := readSequentially(ctx, snapshot, body.Keys[1:])
			output.Items = slices.Concat(first, second)
			return err
		})
		return err
	})
}

// commitWithNewLibrary adds a transaction to the set at key, and sends nothing to another shard.
func (c *client) commitWithNewLibrary(ctx context.Context, configPath, key string, onCommit func(libraryEndpoint, *call, reply)) error {
	library, err := jubilee.Open(configPath, jubilee.Options{})
	if err != nil {
		return err
	}
	defer library.Close()
	if id, err := c.libraries[0].client.NewTransactionID(ctx, key); err == nil {
		recorded, output := c.recordCommit(ctx, libraryEndpoint{library}, callTimeout, c.addSetWrites(c.newSubmissionWithID(id.String()), []string{key}))
		if output.result == resultCommitted && onCommit != nil {
			onCommit(libraryEndpoint{library}, recorded, output)
		}
	}
	return nil
}

// runIdleTrial commits to one set and then to another, between a closure's reads of these sets. Only a
// token orders the two commits, or only real time. In a third of the trials, the second read is of a third
// set instead, which a closure writes that has started before the commits and has read the second set.
func (c *client) runIdleTrial(ctx context.Context, configPath string) error {
	library, err := jubilee.Open(configPath, jubilee.Options{})
	if err != nil {
		return err
	}
	defer library.Close()
	keys := c.selectIdleKeys()
	c.session = session{}
	commitBoth := sync.OnceFunc(func() {
		err = c.commitWithNewLibrary(ctx, configPath, keys[0].Key, func(writer libraryEndpoint, first *call, output reply) {
			switch c.random.IntN(6) {
			case 0:
				c.adoptToken(first, output)
			case 1:
				c.sendInSession(ctx, writer, methodSettle, request{TransactionID: first.ID})
			case 2:
				c.readSets(ctx, writer, keys[:1])
			}
		})
		err = errors.Join(err, c.commitWithNewLibrary(ctx, configPath, keys[1].Key, nil))
	})
	reader, selectors := interleavedReader{libraryEndpoint{library}, commitBoth}, keys[:2]
	if c.drawPercent(33) {
		dependent := c.addSetWrites(c.newSubmission(ctx, keys[2].Key), []string{keys[2].Key})
		dependent.body.Keys, selectors = keys[1:2], []keySelector{keys[0], keys[2]}
		reader.runBetweenReads = func() {
			c.recordCommit(ctx, closureEndpoint{libraryEndpoint{library}, func(items []item) []write {
				recorded := c.history.addCall(&call{Start: dependent.transaction.Number, Method: methodClosureRun, Result: resultRead})
				observeSets(recorded, items)
				dependent.transaction.Reads = recorded.Sets
				commitBoth() // The first run therefore conflicts, and the next one reads the second commit.
				return dependent.body.Writes
			}}, callTimeout, dependent)
		}
	}
	recorded, output := c.recordCall(ctx, reader, callTimeout, methodRead, request{Keys: selectors}, nil)
	observeSets(recorded, output.Items)
	return err
}

// selectIdleKeys returns three different sets without a register.
func (c *client) selectIdleKeys() []keySelector {
	family := selectElement(c.random, c.setFamilies)
	keys := family.getKeys(family.getGeneration())
	return selectSets(keys[1:setsPerGeneration], nil)
}

// commitWithoutTokens commits to one set after another until stopContext ends. Only real time orders these commits.
func (c *client) commitWithoutTokens(stopContext context.Context, configPath string) (err error) {
	c.session = session{}
	for stopContext.Err() == nil && err == nil {
		err = c.commitWithNewLibrary(stopContext, configPath, c.selectIdleKeys()[0].Key, nil)
	}
	return err
}
