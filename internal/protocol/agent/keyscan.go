package agent

import (
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// keyScan implements S13 for one page. It reads only the store, so it loads no key and needs no ownership check.
type keyScan struct {
	scanningRequest
	body *message.KeyScanRequest
}

func newKeyScan(body *message.KeyScanRequest) *request {
	r := &keyScan{body: body}
	r.handler, r.hasWaited = r, true // Its latency is no sign of overload.
	return &r.request
}

func validateKeyScan(body *message.KeyScanRequest) error {
	if limit := body.GetLimit(); limit == 0 || limit > record.MaxRequestKeys {
		return fmt.Errorf("limit %d is outside 1 to MaxRequestKeys %d", limit, record.MaxRequestKeys)
	}
	return nil
}

func (r *keyScan) releaseResources() {}

func (r *keyScan) makeProgress() {
	if r.isScanning {
		return
	}
	start, end := record.GetDataKeyRange(r.body.KeyPrefix)
	//mutation:S13.prefix drop 1 of 2
	start = max(start, record.GetDataKey(r.body.StartAfter)+"\x00")
	r.scanStore(kv.ScanRequest{Start: min(start, end), End: end, Limit: int(r.body.Limit)}, r.finishWithPage)
}

func (r *keyScan) finishWithPage(page kv.ScanResult) {
	reply := &message.KeyScanReply{}
	for _, entry := range page.Entries {
		var data record.Data
		if !r.agent.decodeRecord(entry.Key, entry.Value, &data) {
			return
		}
		key := entry.Key[len(record.DataKeyPrefix):]
		switch {
		//mutation:S13.deletion true 2 of 2
		case data.Exists && !slices.ContainsFunc(data.Versions, hasDeletion):
			reply.Keys = append(reply.Keys, key)
		//mutation:S13.creation and data.Exists
		case len(data.Versions) > 0:
			reply.UncertainKeys = append(reply.UncertainKeys, key)
		}
		if page.HasMore {
			reply.NextStartAfter = key
		}
	}
	r.finishWithReply(&message.Message{Body: &message.Message_KeyScanReply{KeyScanReply: reply}})
}

func hasDeletion(stored *record.Version) bool {
	return slices.ContainsFunc(stored.Operations, func(operation *record.Operation) bool { return operation.Kind == record.Operation_DELETE })
}
