package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// snapshotPageBytes ends a page of a snapshot scan. Its last record may exceed it.
const snapshotPageBytes = 2 << 20

type snapshotScanPhase uint8

const (
	snapshotListing snapshotScanPhase = iota
	snapshotResolving
	snapshotReadingPreImages
	snapshotConfirming
)

// snapshotScan implements S5 for one page.
type snapshotScan struct {
	scanningRequest
	body    *message.SnapshotRequest
	phase   snapshotScanPhase
	rows    []snapshotRow
	hasMore bool
}

// snapshotRow is one key of a page. Its item comes from the scanned record, or else from the loaded
// key, or else from the pre-image.
type snapshotRow struct {
	key     string
	item    *record.Item
	loading *keyState
}

func (r *snapshotScan) releaseResources() { r.unpinKeys() }

func (r *snapshotScan) makeProgress() {
	a, snapshotTs := r.agent, r.body.SnapshotTs
	//mutation:S5.pinned false 1 of 2
	if !r.requirePinOfFeed(a.storedShard, r.body) || r.isScanning {
		return
	}
	if r.phase == snapshotListing {
		definition := a.feeds.FindFeed(r.body.FeedId)
		if definition == nil && r.body.FeedId != 0 {
			r.finishWithFailure(&message.Failure{Reason: message.Failure_FEED_NOT_FOUND})
			return
		}
		// From here on, each version that can commit at or below snapshotTs is in the store.
		//mutation:S5.clock skip init
		//mutation:S5.ceiling true
		if a.clock.Observe(snapshotTs); a.waitForCeiling(&r.task, snapshotTs) {
			start, end := record.GetDataKeyRange(definition.GetKeyPrefix())
			start = max(start, record.GetDataKey(r.body.StartAfter)+"\x00")
			r.scanStore(kv.ScanRequest{Start: min(start, end), End: end, Limit: int(r.body.Limit)}, r.addRows)
		}
		return
	}
	if r.phase == snapshotResolving && r.resolveRows() {
		r.phase = snapshotReadingPreImages
	}
	if r.phase == snapshotReadingPreImages {
		if first := slices.IndexFunc(r.rows, func(row snapshotRow) bool { return row.item == nil }); first >= 0 {
			start, last := record.GetPreImageKey(snapshotTs, r.rows[first].key), record.GetPreImageKey(snapshotTs, r.rows[len(r.rows)-1].key)
			r.scanStore(kv.ScanRequest{Start: start, End: last + "\x00", Limit: int(r.body.Limit)}, r.addPreImages)
			return
		}
		r.phase = snapshotConfirming
	}
	//mutation:S5.confirm true 2 of 2
	if r.phase == snapshotConfirming && a.waitForOwnershipCheck(&r.task) {
		r.finishWithReply(a.wrapSnapshotReply(r.buildReply()))
	}
}

// scanningRequest is a request that scans the store.
type scanningRequest struct {
	keyRequest
	isScanning bool
}

// scanStore reads one page. After an error the same phase runs again, unless the request has ended.
func (r *scanningRequest) scanStore(request kv.ScanRequest, consume func(kv.ScanResult)) {
	resume := func() {
		r.isScanning = false
		r.agent.wakeTask(&r.task)
	}
	r.isScanning = true
	r.agent.environment.Scan(request, func(page kv.ScanResult, err error) {
		if r.agent.acceptCompletion(err, resume) && !r.isEnded {
			consume(page)
			resume()
		}
	})
}

func (r *snapshotScan) addRows(page kv.ScanResult) {
	a, sizeBytes := r.agent, 0
	r.phase, r.hasMore, r.rows = snapshotResolving, page.HasMore, make([]snapshotRow, 0, len(page.Entries))
	for _, entry := range page.Entries {
		if sizeBytes >= snapshotPageBytes {
			r.hasMore = true
			return
		}
		var data record.Data
		if !a.decodeRecord(entry.Key, entry.Value, &data) {
			return
		}
		row := snapshotRow{key: entry.Key[len(record.DataKeyPrefix):]}
		switch sizeBytes += len(entry.Value); {
		//mutation:S5.preImage false
		case data.BaseTs > r.body.SnapshotTs:
		//mutation:S5.versions replace len(data.Versions)+len(data.ChunkRuns) => len(data.ChunkRuns)
		//mutation:S5.chunks replace len(data.Versions)+len(data.ChunkRuns) => len(data.Versions)
		case len(data.Versions)+len(data.ChunkRuns) > 0:
			row.loading = a.pinKey(row.key)
			r.pins = append(r.pins, keyPin{key: row.loading})
			for _, run := range data.ChunkRuns {
				sizeBytes += int(run.ChunkCount) * a.config.ChunkBytes
			}
		case data.Exists:
			row.item = &record.Item{Key: row.key, Version: data.BaseTs, Value: data.Value, Entries: data.Entries}
		default:
			row.item = &record.Item{}
		}
		r.rows = append(r.rows, row)
	}
}

// resolveRows takes the state of each loaded key once it is final, and reports whether none remains.
func (r *snapshotScan) resolveRows() bool {
	isResolved, snapshotTs := true, r.body.SnapshotTs
	for index := range r.rows {
		row := &r.rows[index]
		k := row.loading
		//mutation:S5.foldedMeanwhile false 2 of 3
		if k == nil || k.isLoaded && k.base.GetTs() > snapshotTs {
			row.loading = nil
			continue
		}
		var attempt *attemptState
		//mutation:S5.refresh false
		if blocker := r.agent.refreshKeyAt(k, snapshotTs); blocker != nil {
			attempt = blocker.attempt
		} else if k.isComplete() {
			row.item, row.loading = k.getItemAt(snapshotTs), nil
			continue
		}
		if isResolved {
			isResolved = false
			r.waitForKey(k, attempt)
			r.requestReserve()
		}
		r.agent.startLoad(k)
	}
	return isResolved
}

// addPreImages fills the rows that have no item. If the store ended its page early, so does the scan.
func (r *snapshotScan) addPreImages(page kv.ScanResult) {
	entries, hasProgress := page.Entries, false
	for index := range r.rows {
		row := &r.rows[index]
		if row.item != nil {
			continue
		}
		storeKey := record.GetPreImageKey(r.body.SnapshotTs, row.key)
		for len(entries) > 0 && entries[0].Key < storeKey {
			entries = entries[1:]
		}
		switch {
		case len(entries) > 0 && entries[0].Key == storeKey:
			r.agent.countPath(pathPreImageRead)
			row.item, hasProgress = new(record.Item), true
			if !r.agent.decodeRecord(storeKey, entries[0].Value, row.item) {
				return
			}
		case len(entries) == 0 && page.HasMore && hasProgress:
			r.rows, r.hasMore = r.rows[:index], true
			return
		default: // S5: never guess.
			r.finishWithFailure(&message.Failure{Reason: message.Failure_SNAPSHOT_TOO_OLD, Key: row.key, Detail: "a key has changed without a pre-image"})
			return
		}
	}
}

func (r *snapshotScan) buildReply() *message.SnapshotReply {
	reply := &message.SnapshotReply{Items: make([]*record.Item, 0, len(r.rows))}
	for _, row := range r.rows {
		if row.item.Version != 0 {
			reply.Items = append(reply.Items, row.item)
		}
		if r.hasMore {
			reply.NextStartAfter = row.key
		}
	}
	return reply
}
