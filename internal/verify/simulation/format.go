package simulation

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// formatTimestamp returns the microseconds and the low bits of a timestamp.
func formatTimestamp(timestamp uint64) string {
	return fmt.Sprintf("%d:%d", timestamp/hlc.MaxShardCount, timestamp%hlc.MaxShardCount)
}

// formatID returns the time in id, relative to the start of the simulation, and its low bits.
func formatID(id record.ID) string {
	return fmt.Sprintf("T%d/%04x", id.GetTimeMs()-startTimeMs, id.Low&0xffff)
}

func formatAttempt(attempt record.Attempt) string {
	if attempt.Number == record.FinalAttemptNumber {
		return formatID(attempt.ID) + "#final"
	}
	return fmt.Sprintf("%s#%d.%02x", formatID(attempt.ID), attempt.Number, attempt.Nonce>>56)
}

var (
	attemptPattern   = regexp.MustCompile(`\{id_high:(\d+) id_low:(\d+)(?: number:(\d+))?(?: nonce:(\d+))?\}`)
	timestampPattern = regexp.MustCompile(`(_ts|clock|version):(\d+)`)
	requestIDPattern = regexp.MustCompile(`request_id:\d*(\d{4})`)
)

// formatMessage returns a message or record on one line, with short IDs and timestamps.
func formatMessage(m proto.Message) string {
	// prototext varies its spacing between builds.
	text := strings.Join(strings.Fields(prototext.MarshalOptions{}.Format(m)), " ")
	text = attemptPattern.ReplaceAllStringFunc(text, func(match string) string {
		var numbers [5]uint64
		for index, digits := range attemptPattern.FindStringSubmatch(match) {
			numbers[index], _ = strconv.ParseUint(digits, 10, 64)
		}
		id := record.ID{High: numbers[1], Low: numbers[2]}
		return formatAttempt(record.Attempt{ID: id, Number: uint32(numbers[3]), Nonce: numbers[4]})
	})
	text = timestampPattern.ReplaceAllStringFunc(text, func(match string) string {
		name, digits, _ := strings.Cut(match, ":")
		timestamp, _ := strconv.ParseUint(digits, 10, 64)
		return name + "=" + formatTimestamp(timestamp)
	})
	return requestIDPattern.ReplaceAllString(text, "request:$1")
}

func formatKeyRequests(keys []*message.KeyPrepare) string {
	return formatMessage(&message.PrepareRequest{Keys: keys})
}

func formatStoreKey(key string) string {
	switch key[:1] {
	case record.StatusKeyPrefix:
		return "status(" + formatID(parseStatusKey(key)) + ")"
	case record.ChunkKeyPrefix:
		id, _ := record.ParseChunkKey(key)
		return fmt.Sprintf("chunk(%s %d.%d.%d)", id.Key, id.Epoch, id.SerialNumber, id.Index)
	case record.IntentKeyPrefix:
		epoch, serialNumber, _ := record.ParseIntentKey(key)
		return fmt.Sprintf("intent(%d.%d)", epoch, serialNumber)
	case record.DataKeyPrefix:
		return "data(" + key[1:] + ")"
	case record.PreImageKeyPrefix:
		snapshotTs, itemKey, _ := record.ParsePreImageKey(key)
		return fmt.Sprintf("preImage(%s %s)", itemKey, formatTimestamp(snapshotTs))
	case feedlog.SegmentKeyPrefix:
		return fmt.Sprintf("segment(%x)", key[1:])
	case feedlog.PrepareKeyPrefix:
		return fmt.Sprintf("prepares(%x)", key[1:])
	default:
		return "shard"
	}
}

func formatStoredValue(key string, value []byte) string {
	if value == nil {
		return "absent"
	}
	var decoded interface {
		record.Record
		proto.Message
	}
	switch key[:1] {
	case record.StatusKeyPrefix:
		decoded = &record.Status{}
	case record.ChunkKeyPrefix:
		decoded = &record.Chunk{}
	case record.DataKeyPrefix:
		decoded = &record.Data{}
	case record.PreImageKeyPrefix:
		decoded = &record.Item{}
	case record.IntentKeyPrefix:
		decoded = &record.Intent{}
	case feedlog.SegmentKeyPrefix, feedlog.PrepareKeyPrefix:
		decoded = &record.ChangeBlock{}
	default:
		decoded = &record.Shard{}
	}
	if err := record.Decode(value, decoded); err != nil {
		return err.Error()
	}
	return "{" + formatMessage(decoded) + "}"
}

var operationNames = map[kv.OperationKind]string{
	kv.Get: "Get", kv.GetRelaxed: "GetRelaxed", kv.CompareAndSwap: "CAS", kv.CompareAndDelete: "Delete",
}

// traceBatch logs batch, and returns a callback that logs the results before it calls done.
func (h *agentHost) traceBatch(batch kv.Batch, done func([]kv.Result, error)) func([]kv.Result, error) {
	number := h.eventCount
	for _, operation := range batch.Operations {
		h.logEvent("%s batch %d: %s %s v%d", h.name, number, operationNames[operation.Kind],
			formatStoreKey(operation.Key), operation.ExpectedVersion)
	}
	return func(results []kv.Result, err error) {
		if err != nil {
			h.logEvent("%s batch %d failed", h.name, number)
		}
		for index, result := range results {
			key, text := batch.Operations[index].Key, fmt.Sprintf("mismatch=%v", result.Mismatch)
			if !isCAS(batch.Operations[index]) {
				text = formatStoredValue(key, result.Value)
			}
			h.logEvent("%s batch %d result: %s v%d %s", h.name, number, formatStoreKey(key), result.Version, text)
		}
		done(results, err)
	}
}

// traceScan returns a callback that logs a page before it calls done.
func (h *agentHost) traceScan(request kv.ScanRequest, done func(kv.ScanResult, error)) func(kv.ScanResult, error) {
	return func(result kv.ScanResult, err error) {
		var keys []string
		for _, found := range result.Entries {
			keys = append(keys, fmt.Sprintf("%s v%d", formatStoreKey(found.Key), found.Version))
		}
		h.logEvent("%s scan from %q: %v hasMore=%v error=%v", h.name, request.Start, keys, result.HasMore, err)
		done(result, err)
	}
}
