package simulation

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/kv"
)

// storeFaults holds the probabilities with which the store uses the freedom of the kv contract.
type storeFaults struct {
	// splitBatchRate: the operations of a batch take effect at different times.
	splitBatchRate float64
	// slowStoreRate: a request, one of its operations or its result is delayed by up to maxDelay.
	slowStoreRate float64
	// storeErrorRate: a request fails. Each of its CASes applies in time, late or never.
	storeErrorRate float64
	// duplicateCASRate: a CAS executes twice, and the second copy supplies the result.
	duplicateCASRate float64
	// lateCreateRate: a copy of a CAS that expects version 0 is retained until the key is absent again.
	lateCreateRate float64
	// staleReadRate: a GetRelaxed returns an old state.
	staleReadRate float64
	maxDelay      time.Duration
}

// storedState is the state of a key from the time sequence on.
type storedState struct {
	sequence uint64
	value    []byte
	version  kv.Version
}

// storedKey holds every state that a key has had. The first is "absent".
type storedKey struct {
	key    string
	shard  int
	states []storedState
	// lateCreates holds copies of creating CASes that the network has not yet delivered.
	lateCreates []kv.Operation
}

func (k *storedKey) getCurrent() *storedState { return &k.states[len(k.states)-1] }

type storeShard struct {
	keys map[string]*storedKey
	// sortedKeys holds the values of keys in ascending order.
	sortedKeys []*storedKey
	// isDown makes every request fail.
	isDown bool
}

// store is the simulated sharded key-value store.
type store struct {
	*scheduler
	faults     *storeFaults
	shards     []storeShard
	writeCount uint64
	// observeWrite runs after a CAS has applied. value is nil after a deletion.
	observeWrite func(key *storedKey, value []byte)
}

func newStore(s *scheduler, shardCount int, faults *storeFaults) *store {
	created := &store{scheduler: s, faults: faults, shards: make([]storeShard, shardCount)}
	for index := range created.shards {
		created.shards[index].keys = map[string]*storedKey{}
	}
	return created
}

func (s *storeShard) findIndex(key string) int {
	index, _ := slices.BinarySearchFunc(s.sortedKeys, key, func(k *storedKey, target string) int {
		return cmp.Compare(k.key, target)
	})
	return index
}

func (s *store) getKey(shard int, key string) *storedKey {
	target := &s.shards[shard]
	found := target.keys[key]
	if found == nil {
		found = &storedKey{key: key, shard: shard, states: make([]storedState, 1, 4)}
		target.keys[key] = found
		target.sortedKeys = slices.Insert(target.sortedKeys, target.findIndex(key), found)
	}
	return found
}

// getValue returns the current value of key, or nil.
func (s *store) getValue(shard int, key string) []byte {
	if found := s.shards[shard].keys[key]; found != nil {
		return found.getCurrent().value
	}
	return nil
}

func (s *store) applyCAS(key *storedKey, operation kv.Operation) kv.Result {
	if key.getCurrent().version != operation.ExpectedVersion {
		return kv.Result{Mismatch: true}
	}
	next := storedState{sequence: s.nextSequence()}
	if operation.Kind == kv.CompareAndSwap {
		s.writeCount++
		next.value, next.version = operation.Value, kv.Version((s.writeCount^5)+1) // Versions are not ordered.
	}
	key.states = append(key.states, next)
	if s.observeWrite != nil {
		s.observeWrite(key, next.value)
	}
	if next.version == 0 {
		s.releaseLateCreate(key, 0.6)
	}
	return kv.Result{Version: next.version}
}

// releaseLateCreate delivers, with the given probability, one retained CAS of an absent key. The
// same CAS may be delivered again later.
func (s *store) releaseLateCreate(key *storedKey, probability float64) {
	if len(key.lateCreates) == 0 || !s.drawFault(probability) {
		return
	}
	index := s.random.IntN(len(key.lateCreates))
	s.scheduleLateCAS(key, key.lateCreates[index], s.drawDuration(0, chooseMilliseconds(s.scheduler, 1, 4, 20)))
	if s.drawChance(0.7) {
		key.lateCreates = slices.Delete(key.lateCreates, index, index+1)
	}
}

// releaseAllLateCreates delivers one retained CAS of every key, and returns their number.
func (s *store) releaseAllLateCreates() (count int) {
	for index := range s.shards {
		for _, key := range s.shards[index].sortedKeys {
			if len(key.lateCreates) > 0 {
				s.applyLateCAS(key, choose(s.scheduler, key.lateCreates...))
				key.lateCreates = nil
				count++
			}
		}
	}
	return count
}

func (s *store) scheduleLateCAS(key *storedKey, operation kv.Operation, delay time.Duration) {
	s.schedule(delay, func() { s.applyLateCAS(key, operation) })
}

func (s *store) applyLateCAS(key *storedKey, operation kv.Operation) {
	wasDeleted := len(key.states) > 1 && key.getCurrent().version == 0
	switch {
	case s.applyCAS(key, operation).Mismatch:
	case wasDeleted:
		s.logEvent("store: the previous write is a late CAS that recreated its key")
		s.countPath("store: late CAS recreated a deleted key")
	default:
		s.countPath("store: CAS of a failed batch applied")
	}
}

// readRelaxed returns a state of key that was current at or after minSequence, and the earliest
// time at which the read can be taken to have happened.
func (s *store) readRelaxed(key *storedKey, minSequence uint64) (*storedState, uint64) {
	newest := len(key.states) - 1
	index := newest
	if s.drawFault(s.faults.staleReadRate) {
		for index > 0 && key.states[index].sequence > minSequence {
			index--
		}
		if s.drawChance(0.3) {
			index += s.random.IntN(newest - index + 1)
		}
	}
	if index != newest {
		s.countPath("store: GetRelaxed returned an old state")
	}
	return &key.states[index], max(minSequence, key.states[index].sequence)
}

func (s *store) drawStoreLatency() time.Duration {
	if s.drawFault(s.faults.slowStoreRate) {
		return s.drawLongDelay(s.faults.maxDelay)
	}
	return s.drawLatency()
}
