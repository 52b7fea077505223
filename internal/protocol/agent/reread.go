package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// recordRereader reads a data record again before each CAS, if its item has omitted a part of it (L4). It reads the next
// batch only after the last CAS of the previous one, so few such records are in memory.
type recordRereader struct {
	store  *storeQueue
	writer rereadObserver

	queuedKeys   []*keyState
	readingCount int
	// lastKey, unless it is nil, has completed that CAS when its completedWrites reaches lastWrite.
	lastKey   *keyState
	lastWrite uint64
}

// rereadObserver is what recordRereader needs from the Agent.
type rereadObserver interface {
	reloadKey(k *keyState)
	writeKey(k *keyState, stored *record.Data)
}

// lacksRecordContent reports whether the item of k has omitted a part of its data record.
func (k *keyState) lacksRecordContent() bool {
	state := k.base.GetItem()
	//mutation:L4.inlineEntries false 3 of 3
	return state.LacksValue() || k.chunks == nil && state.LacksEntries()
}

// queueKey takes over the requested write of k, which has no CAS in flight. No other CAS of k starts meanwhile.
func (r *recordRereader) queueKey(k *keyState) {
	k.isRereading = true
	r.queuedKeys = append(r.queuedKeys, k)
}

func (r *recordRereader) startReads() {
	if r.readingCount > 0 || r.lastKey != nil && r.lastKey.completedWrites < r.lastWrite {
		return
	}
	r.lastKey = nil
	for sizeBytes := 0; r.readingCount < len(r.queuedKeys) && sizeBytes < targetBatchBytes; r.readingCount++ {
		k := r.queuedKeys[r.readingCount]
		sizeBytes += k.getBaseBytes() + k.versionBytes
		r.store.readRecord(k.storeKey, func(result kv.Result) { r.handleRecord(k, result) })
	}
	r.queuedKeys = slices.Delete(r.queuedKeys, 0, r.readingCount)
}

// getBaseBytes estimates the size of the data record of k without its versions.
func (k *keyState) getBaseBytes() int {
	state := k.base.GetItem()
	if k.chunks != nil {
		return state.GetValueBytes()
	}
	return state.GetValueBytes() + sumEncodedBytes(state)
}

func (r *recordRereader) handleRecord(k *keyState, result kv.Result) {
	r.readingCount--
	k.isRereading = false
	var stored record.Data
	if result.Version != k.storeVersion { // The CAS would fail.
		r.writer.reloadKey(k)
	} else if r.store.decodeRecord(k.storeKey, result.Value, &stored) {
		r.store.countPath(pathRecordReread)
		r.writer.writeKey(k, &stored)
		r.lastKey, r.lastWrite = k, k.startedWrites
	}
}

// extendTimeouts gives the request and its attempt the time to rewrite many large records. A retry would rewrite all of them again (L5).
func (r *prepareRequest) extendTimeouts() {
	// minExtendedBytes is more than one record has, and rewriteTimePerByte corresponds to 4 MB/s.
	const minExtendedBytes, rewriteTimePerByte = record.MaxItemBytes, 250 * time.Nanosecond
	sizeBytes := 0
	for index := 0; index < len(r.keys) && len(r.keys) > 1; index++ {
		if key := &r.keys[index]; len(key.write.Operations) > 0 {
			sizeBytes += key.key.getBaseBytes()
		}
	}
	//mutation:L5.rewriteTime false
	if sizeBytes > minExtendedBytes {
		r.extendTimeoutsBy(time.Duration(sizeBytes) * rewriteTimePerByte)
	}
}

// extendTimeoutsBy lengthens the timeout of the request, and the orphan timeout and the commit window of its attempt.
func (r *prepareRequest) extendTimeoutsBy(extension time.Duration) {
	const maxExtension = 30 * time.Second
	extension = min(extension, maxExtension)
	r.rewriteDeadline, r.attempt.timeoutExtension = max(r.rewriteDeadline, r.agent.now+extension), max(r.attempt.timeoutExtension, extension)
}
