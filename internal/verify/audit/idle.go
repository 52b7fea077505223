package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee"
)

// Under load, messages keep the logical clocks of all shards close together, and commits are in causal
// order even if tokens are ignored. The clocks differ on an idle cluster after a change of leaders.
// An idle trial runs there, with new library clients that have seen no clock.
const (
	idleTrialCount = 6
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

// runIdleTrial commits to one set, and then to another with only a token to order the two, between
// a closure's reads of these sets.
func (c *client) runIdleTrial(ctx context.Context, configPath string) error {
	var libraries [3]libraryEndpoint
	for index := range libraries {
		library, err := jubilee.Open(configPath, jubilee.Options{})
		if err != nil {
			return err
		}
		defer library.Close()
		libraries[index] = libraryEndpoint{library}
	}
	keys := c.selectIdleKeys()
	commitToSet := func(library libraryEndpoint, key string) (*call, reply) {
		id, err := c.libraries[0].client.NewTransactionID(ctx, key)
		if err != nil {
			return &call{}, reply{}
		}
		return c.recordCommit(ctx, library, callTimeout, c.addSetWrites(c.newSubmissionWithID(id.String()), []string{key}))
	}
	c.session = session{}
	reader := interleavedReader{libraries[0], func() {
		first, output := commitToSet(libraries[1], keys[0].Key)
		if output.result != resultCommitted {
			return
		}
		switch c.random.IntN(3) {
		case 0:
			c.adoptToken(first, output)
		case 1:
			c.sendInSession(ctx, libraries[1], methodSettle, request{TransactionID: first.ID})
		case 2:
			c.readSets(ctx, libraries[1], keys[:1])
		}
		commitToSet(libraries[2], keys[1].Key)
	}}
	recorded, output := c.recordCall(ctx, reader, callTimeout, methodRead, request{Keys: keys}, nil)
	observeSets(recorded, output.Items)
	return nil
}

// selectIdleKeys returns two different sets without a register.
func (c *client) selectIdleKeys() []keySelector {
	family := selectElement(c.random, c.setFamilies)
	keys := family.getKeys(family.getGeneration())
	return selectSets(keys[1:3], nil)
}
