package agent

import (
	"errors"
	"fmt"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// itemRestore stores items of a backup on a closed shard, without a transaction (S12). Each round gives every key a
// record, passes an ownership check, and then replaces those records. It repeats until every key has a stored item.
type itemRestore struct {
	request
	body *message.SnapshotRequest
	keys []*keyState
	// checkedVersions has the store version of each key at the start of the round's check, or is nil before that.
	checkedVersions []kv.Version
	// versionTs becomes the version of the items of the round.
	versionTs hlc.Timestamp
}

func (r *itemRestore) releaseResources() {
	for _, k := range r.keys {
		k.pinCount--
		k.restoreCount--
	}
}

func (r *itemRestore) makeProgress() {
	a := r.agent
	if err := r.checkShard(); err != nil {
		r.finishWithFailure(&message.Failure{Reason: message.Failure_INVALID, Detail: err.Error()})
		return
	}
	if r.keys == nil {
		r.pinKeys()
	}
	for r.checkedVersions != nil || r.waitForRecords() && r.startCheck() {
		//mutation:S12.check false 1 of 2
		//mutation:S12.ceiling false 2 of 2
		if !a.waitForOwnershipCheck(&r.task) || !a.waitForCeiling(&r.task, r.versionTs) {
			return
		}
		r.writeItems()
	}
}

// checkShard accepts a request without items on an open shard too, so that a restore can test the shard before it closes it.
func (r *itemRestore) checkShard() error {
	shard := r.agent.proposedShard
	//mutation:S12.feeds false
	if len(r.agent.feeds.GetProposedCatalog().GetFeeds()) > 0 {
		return errors.New("the cluster has a feed, which would miss the restored items; run `jubilee feed delete` first")
	}
	if len(r.body.Items) == 0 && shard.HasWriteAfterLoss {
		return errors.New("the cluster has received writes since `node bootstrap` or `accept-loss`, and a restore would undo their deletions; " +
			"restore into a new cluster, or erase all data directories and run `jubilee restore --discard-writes`")
	}
	//mutation:S12.closed false 2 of 3
	//mutation:S12.sameRestore false 3 of 3
	if len(r.body.Items) > 0 && (!shard.IsRestoring || shard.RestoreTimeMs != r.body.IdHorizonMs) {
		return fmt.Errorf("the restore of time %d ms does not have it closed", r.body.IdHorizonMs)
	}
	return nil
}

func (r *itemRestore) pinKeys() {
	r.keys = make([]*keyState, len(r.body.Items))
	for index, restored := range r.body.Items {
		k := r.agent.pinKey(restored.Key)
		r.keys[index] = k
		k.restoreCount++
		r.agent.startLoad(k)
	}
}

// isSettled reports whether k equals its stored record, and no transaction has a version or a guard on it.
func (k *keyState) isSettled() bool {
	//mutation:S12.guards true 2 of 2
	return !k.hasWork() && len(k.guards) == 0
}

// waitForRecords reports whether every key is settled and has a record. It creates the missing ones without an item,
// because a delayed copy of a CAS that creates a record can apply after the key has been deleted.
func (r *itemRestore) waitForRecords() bool {
	a, isReady := r.agent, true
	for _, k := range r.keys {
		//mutation:S12.blankFirst false 2 of 2
		if k.isSettled() && k.storeVersion == 0 {
			a.requestWrite(k)
		}
		if isReady && !k.isSettled() {
			isReady = false
			k.addWaiter(&r.task)
			if len(k.guards) > 0 {
				a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval)
			}
		}
	}
	return isReady
}

// startCheck begins the second part of a round. If every key has its item, it ends the request and reports false.
func (r *itemRestore) startCheck() bool {
	a, isComplete := r.agent, true
	r.checkedVersions = make([]kv.Version, len(r.keys))
	for index, k := range r.keys {
		r.checkedVersions[index], isComplete = k.storeVersion, isComplete && k.base.GetItem() != nil
		//mutation:S12.validUntil skip
		a.clock.Observe(k.validUntilTs) // R3
	}
	if isComplete {
		r.finishWithReply(a.wrapSnapshotReply(&message.SnapshotReply{}))
		return false
	}
	r.versionTs, r.isChecking, r.isPassed = a.clock.TickForShard(a.config.Shard), false, false
	return true
}

func (r *itemRestore) writeItems() {
	for index, k := range r.keys {
		//mutation:S12.sameRecord true 2 of 3
		//mutation:S12.keepItem true 3 of 3
		if k.isSettled() && k.storeVersion == r.checkedVersions[index] && k.base.GetItem() == nil {
			state := item.New(r.body.Items[index].Value)
			for _, entry := range r.body.Items[index].Entries {
				state.SetEntry(entry)
			}
			k.base = item.NewBase(state, r.versionTs, 0)
			r.agent.watches.invalidateKey(k, &wholeFootprint)
			r.agent.requestWrite(k)
		}
	}
	r.checkedVersions = nil
}

func (v *requestValidator) validateRestoredItems(items []*record.Item) error {
	if len(items) > record.MaxRequestKeys {
		return fmt.Errorf("item count %d exceeds MaxRequestKeys %d", len(items), record.MaxRequestKeys)
	}
	for index, restored := range items {
		if err := v.validateKey(restored.GetKey()); err != nil {
			return err
		}
		if index > 0 && restored.Key <= items[index-1].Key {
			return fmt.Errorf("key %q does not follow key %q", restored.Key, items[index-1].Key)
		}
		sizeBytes, nameBytes, valueBytes := len(restored.Value), 0, len(restored.Value)
		for _, entry := range restored.Entries {
			sizeBytes += item.GetEntryBytes(entry)
			nameBytes, valueBytes = max(nameBytes, len(entry.GetName())), max(valueBytes, len(entry.GetField()))
		}
		if sizeBytes > record.MaxItemBytes || len(restored.Entries) > record.MaxItemEntries ||
			nameBytes > record.MaxNameBytes || valueBytes > record.MaxValueBytes {
			return fmt.Errorf("item %q exceeds a limit: it has %d bytes, %d entries, a name of %d bytes and a value of %d bytes",
				restored.Key, sizeBytes, len(restored.Entries), nameBytes, valueBytes)
		}
	}
	return nil
}
