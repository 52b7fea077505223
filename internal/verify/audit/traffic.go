package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
)

const (
	minClientCount = 8
	callTimeout    = 3 * time.Second
	// maxAbandonTime is about the duration of one commit.
	maxAbandonTime = 8 * time.Millisecond
)

// traffic is the state that all clients share.
type traffic struct {
	seed        uint64
	bulkPercent int
	history     *history
	endpoints   []endpoint
	libraries   []libraryEndpoint
	transport   *http.Transport
	// sharedSession is the newest session of any client, for others to merge.
	sharedSession atomic.Pointer[session]
	// sharedCommit is the newest commit that a client is about to send.
	sharedCommit atomic.Pointer[submission]
	setFamilies  []*setFamily
	boardGuests  [boardCount]atomic.Int32
	// skewKeys has the sets of the skew trials as its keys.
	skewKeys sync.Map
	// pauseMutex is held shared during each step of a client.
	pauseMutex sync.RWMutex
	// mayBeUnfinalized means that the caller has started the cluster, and may upgrade it during the traffic.
	mayBeUnfinalized bool
}

// session is a token and the calls whose history it holds.
type session struct {
	token   string
	parents []sequence
}

type submission struct {
	transaction *transaction
	body        request
}

// client is one sequential user.
type client struct {
	*traffic
	random  *rand.Rand
	session session
	// timeout is short for half of the clients, so that traffic continues during a fault.
	timeout time.Duration
	// oldCommits is a sample of the client's commits, to repeat after they may have expired.
	oldCommits []submission
}

func newTraffic(ctx context.Context, cluster *cluster, flags options) (*traffic, error) {
	t := &traffic{seed: flags.Seed, bulkPercent: flags.BulkPercent, history: &history{lacksFinalReads: true}, setFamilies: newSetFamilies()}
	t.transport = &http.Transport{MaxIdleConnsPerHost: 256, DialTLSContext: cluster.dialCoordinator}
	t.mayBeUnfinalized = flags.Config != ""
	t.sharedSession.Store(&session{})
	if err := t.openEndpoints(cluster); err != nil {
		return nil, err
	}
	if err := waitUntil(ctx, t.newClient(-1).createAccounts); err != nil {
		t.closeEndpoints()
		return nil, err
	}
	return t, nil
}

func (t *traffic) openEndpoints(cluster *cluster) error {
	t.libraries, t.endpoints = nil, nil
	for _, url := range cluster.coordinatorURLs {
		library, err := jubilee.Open(cluster.configPath, jubilee.Options{})
		if err != nil {
			t.closeEndpoints()
			return err
		}
		t.libraries = append(t.libraries, libraryEndpoint{library})
		t.endpoints = append(t.endpoints, libraryEndpoint{library},
			&httpEndpoint{client: &http.Client{Transport: t.transport}, url: url, cluster: cluster})
	}
	return nil
}

// dialCoordinator trusts the current ca.crt, which a rotation replaces.
func (c *cluster) dialCoordinator(ctx context.Context, network, address string) (net.Conn, error) {
	authorities, err := c.readCredential("ca.crt")
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}}
	dialer.Config.RootCAs.AppendCertsFromPEM(authorities)
	return dialer.DialContext(ctx, network, address)
}

func (t *traffic) closeEndpoints() {
	t.transport.CloseIdleConnections()
	for _, library := range t.libraries {
		library.client.Close()
	}
}

func (t *traffic) newClient(index int) *client {
	random := rand.New(rand.NewPCG(t.seed, uint64(index+2)))
	return &client{traffic: t, random: random, timeout: selectElement(random, []time.Duration{callTimeout, callTimeout / 15})}
}

func (t *traffic) runClient(ctx context.Context, index int) {
	c := t.newClient(index)
	for ctx.Err() == nil {
		t.runStep(func() {
			switch {
			case index < boardCount:
				c.manageBoard(ctx, index)
			case index%8 == 2:
				c.readBoard(ctx)
			case index%8 == 3 || index%16 == 9:
				c.runBankStep(ctx)
			default:
				c.runSetStep(ctx)
			}
		})
		time.Sleep(time.Duration(c.random.IntN(4)) * time.Millisecond)
	}
}

// runStep runs step while the traffic is not paused.
func (t *traffic) runStep(step func()) {
	t.pauseMutex.RLock()
	defer t.pauseMutex.RUnlock()
	step()
}

func (c *client) drawPercent(percent int) bool { return c.random.IntN(100) < percent }

func (c *client) selectEndpoint() endpoint { return selectElement(c.random, c.endpoints) }

func (c *client) newReadOnlyEndpoint() endpoint {
	return closureEndpoint{libraryEndpoint: selectElement(c.random, c.libraries)}
}

// selectTimeout sometimes returns a timeout that abandons a call between two of its messages.
func (c *client) selectTimeout() time.Duration {
	if c.drawPercent(8) {
		return time.Duration(c.random.Int64N(int64(maxAbandonTime)))
	}
	return c.timeout
}

// changeSession sometimes discards the client's token, or merges another client's.
func (c *client) changeSession() {
	own := c.session
	other := c.sharedSession.Swap(&own)
	switch {
	case c.drawPercent(10) || len(own.parents) > 8:
		c.session = session{}
	case c.drawPercent(30) && own.token != "" && other.token != "":
		c.session = session{own.token + "," + other.token, slices.Concat(own.parents, other.parents)}
	}
}

func (c *client) newSubmission(ctx context.Context, homeKey string) submission {
	id, err := selectElement(c.random, c.libraries).client.NewTransactionID(ctx, homeKey)
	if err != nil || c.drawPercent(70) {
		id = newTransactionID()
	}
	return c.newSubmissionWithID(id.String())
}

// newTransactionID returns a UUIDv7 of the current time. uuid.NewV7 never goes back, not even to the time of a synctest.
func newTransactionID() uuid.UUID {
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|7<<12|rand.Uint64N(1<<12))
	return id
}

func (c *client) newSubmissionWithID(id string) submission {
	return submission{c.history.addTransaction(id, c.session.parents), request{TransactionID: id, SessionToken: c.session.token}}
}

// recordCall sends one request. parents are the calls whose tokens body carries.
func (t *traffic) recordCall(ctx context.Context, target endpoint, timeout time.Duration, method string, body request, parents []sequence) (*call, reply) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := t.history.getNextSequence()
	return t.recordReply(start, target, method, body, parents, target.sendRequest(ctx, method, body))
}

func (t *traffic) recordReply(start sequence, target endpoint, method string, body request, parents []sequence, output reply) (*call, reply) {
	if output.result == resultRead && !slices.EqualFunc(body.Keys, output.Items, func(s keySelector, i item) bool { return s.Key == i.Key }) {
		output = reply{result: resultInvalid, Message: "the items differ from the requested keys"}
	}
	isSessionRefused := output.result == resultInvalid && strings.Contains(output.Message, lostHistoryMessage)
	if isSessionRefused { // An earlier submission of the transaction may still commit.
		output.result = resultUnknown
	}
	return t.history.addCall(&call{
		Start: start, Method: method, Endpoint: strings.TrimLeft(fmt.Sprintf("%T", target), "*"), Parents: parents,
		ID: body.TransactionID, Result: output.result, IsRefused: output.isRefused, Message: output.Message, Version: output.Version,
		IsSessionRefused: isSessionRefused,
	}), output
}

func (t *traffic) recordCommit(ctx context.Context, target endpoint, timeout time.Duration, s submission) (*call, reply) {
	recorded, output := t.recordCall(ctx, target, timeout, methodCommit, s.body, s.transaction.Parents)
	recorded.Transaction = s.transaction.Number
	return recorded, output
}

// adoptToken continues the client's session from a successful call, replaces a refused one, and passes its arguments on.
func (c *client) adoptToken(recorded *call, output reply) (*call, reply) {
	if output.result == resultRead || output.result == resultCommitted {
		c.session = session{output.SessionToken, []sequence{recorded.Number}}
	} else if recorded.IsSessionRefused {
		c.session = session{}
	}
	return recorded, output
}

func (c *client) sendInSession(ctx context.Context, target endpoint, method string, body request) (*call, reply) {
	body.SessionToken = c.session.token
	return c.adoptToken(c.recordCall(ctx, target, c.timeout, method, body, c.session.parents))
}

// submitCommit repeats or settles most commits whose outcome is unknown, and abandons the others.
func (c *client) submitCommit(ctx context.Context, s submission) result {
	_, output := c.adoptToken(c.recordCommit(ctx, c.selectEndpoint(), c.selectTimeout(), s))
	for output.result == resultUnknown && ctx.Err() == nil && c.drawPercent(70) {
		if c.drawPercent(50) {
			_, output = c.adoptToken(c.recordCommit(ctx, c.selectEndpoint(), c.timeout, s))
		} else {
			_, output = c.sendInSession(ctx, c.selectEndpoint(), methodSettle, request{TransactionID: s.transaction.ID})
		}
	}
	return output.result
}

// runReadModifyWrite reads keys and commits the writes of getWrites if the reads still hold, with a
// closure or with conditions. getWrites also records its items in the call that read them.
func (c *client) runReadModifyWrite(ctx context.Context, s submission, keys []keySelector, getWrites func(*call, []item) []write) {
	if c.drawPercent(50) {
		s.body.Keys = keys
		start := c.history.getNextSequence()
		target := closureEndpoint{selectElement(c.random, c.libraries), func(items []item) []write {
			recorded := c.history.addCall(&call{Start: start, Method: methodClosureRun, Parents: s.transaction.Parents, Result: resultRead})
			if c.drawPercent(30) { // Other commits then fall between the reads and the commit.
				time.Sleep(5 * maxAbandonTime)
			}
			return getWrites(recorded, items)
		}}
		c.adoptToken(c.recordCommit(ctx, target, c.selectTimeout(), s))
		return
	}
	reserveFor := selectElement(c.random, []string{"", s.transaction.ID})
	recorded, output := c.sendInSession(ctx, c.selectEndpoint(), methodRead, request{Keys: keys, ReserveFor: reserveFor})
	if output.result != resultRead {
		return
	}
	for index, read := range output.Items {
		if names := keys[index].Fields; names != nil {
			s.body.Conditions = append(s.body.Conditions, condition{Key: read.Key, FieldEquals: &field{Field: names[0], Value: read.Fields[names[0]]}})
		} else {
			s.body.Conditions = append(s.body.Conditions, condition{Key: read.Key, VersionEquals: &read.Version})
		}
	}
	// The commit carries the token from before the read: its conditions alone must order it.
	if s.body.Writes = getWrites(recorded, output.Items); len(s.body.Writes) > 0 {
		c.submitCommit(ctx, s)
	}
}

// readFinalState settles every ID that has no known outcome, and then reads every set without a token.
func (t *traffic) readFinalState(ctx context.Context) error {
	isDecided := map[string]bool{}
	for _, c := range t.history.calls {
		if c.ID != "" {
			isDecided[c.ID] = isDecided[c.ID] || c.Result != resultUnknown && c.Result != resultUndecided
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	sendUntilAnswered := func(method string, body request) {
		group.Go(func() error {
			return waitUntil(ctx, func(ctx context.Context) error {
				recorded, output := t.recordCall(ctx, t.libraries[0], callTimeout, method, body, nil)
				if output.result == resultUnknown {
					return fmt.Errorf("final %s: %s", method, output.Message)
				}
				observeSets(recorded, output.Items)
				return nil
			})
		})
	}
	for id, hasOutcome := range isDecided {
		if !hasOutcome {
			sendUntilAnswered(methodSettle, request{TransactionID: id})
		}
	}
	for _, family := range t.setFamilies {
		for generation := range family.getGeneration() + 1 {
			sendUntilAnswered(methodRead, request{Keys: selectSets(family.getKeys(generation), nil)})
		}
	}
	for key := range t.skewKeys.Range {
		sendUntilAnswered(methodRead, request{Keys: []keySelector{{Key: fmt.Sprint(key)}}})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	t.history.lacksFinalReads = false
	return t.checkProgress()
}

// waitForProgress waits until checkProgress passes. Only runStep may add calls to the history meanwhile.
func (t *traffic) waitForProgress(ctx context.Context) error {
	return waitUntil(ctx, func(context.Context) error {
		t.pauseMutex.Lock()
		defer t.pauseMutex.Unlock()
		return t.checkProgress()
	})
}

// checkProgress refuses a history in which a workload observed nothing, since it could not fail.
func (t *traffic) checkProgress() error {
	var hasSet, hasAccount, hasBoard, hasWatch bool
	hasCommit := map[string]bool{}
	for _, c := range t.history.calls {
		if c.Method == methodCommit {
			hasCommit[c.Endpoint] = hasCommit[c.Endpoint] || c.Result == resultCommitted
		}
		hasSet = hasSet || c.Method != methodWatch && len(c.Sets) > 0 && len(c.Sets[0].Members) > 0
		hasAccount = hasAccount || len(c.Accounts) > 0
		hasBoard = hasBoard || c.Board != nil && c.Method != methodWatch
		hasWatch = hasWatch || c.Method == methodWatch && c.Result == resultRead
	}
	if !hasSet || !hasAccount || !hasBoard || !hasWatch {
		return fmt.Errorf("a workload completed no read: sets %t, accounts %t, boards %t, watches %t",
			hasSet, hasAccount, hasBoard, hasWatch)
	}
	for name, hasSucceeded := range hasCommit {
		if !hasSucceeded {
			return fmt.Errorf("no commit through %s succeeded", name)
		}
	}
	return nil
}
