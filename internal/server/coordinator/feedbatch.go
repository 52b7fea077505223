package coordinator

import (
	"encoding/base64"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

const (
	// maxFeedResponseBytes is the limit of a reply. A response repeats the key of a put for each of its fields, so it can far exceed its commit.
	maxFeedResponseBytes = 64 << 20
	// feedPartBytes ends a part of a transaction that exceeds maxFeedResponseBytes. With its last change, it fits the usual limit of gRPC.
	feedPartBytes = 2 << 20
	// These bound the JSON of a change without its strings, and that of a transaction or a batch without its elements.
	changeFramingBytes, headerBytes = 72, 512
	// changeMessageBytes is the memory of the messages of one change.
	changeMessageBytes = 192
)

// batchPart is the content of one response.
type batchPart struct {
	jubilee.ChangeBatch
	// hasMoreWrites reports that its only transaction continues in the next part.
	hasMoreWrites bool
	// sizeBytes bounds its encoding in any format, without the items, unless it exceeds the limit of a response.
	sizeBytes int
}

// splitBatch returns batch as one part unless that could exceed maxBytes (F16). Otherwise each transaction has its own, or several
// of partBytes if it could exceed maxBytes alone and acceptsParts is true.
func splitBatch(batch jubilee.ChangeBatch, maxBytes, partBytes int, acceptsParts bool) (parts []batchPart, err error) {
	sizes, totalBytes := make([]int, len(batch.Transactions)), headerBytes
	for index, transaction := range batch.Transactions {
		_, sizes[index] = measureChanges(transaction.Changes, maxBytes)
		totalBytes += headerBytes + sizes[index]
	}
	if totalBytes <= maxBytes {
		return []batchPart{{ChangeBatch: batch, sizeBytes: totalBytes}}, nil
	}
	addPart := func(transaction jubilee.CommittedTransaction, sizeBytes int, hasMoreWrites bool) {
		content := jubilee.ChangeBatch{Transactions: []jubilee.CommittedTransaction{transaction}, IsPartial: true, Cursor: transaction.Cursor, Token: batch.Token}
		parts = append(parts, batchPart{content, hasMoreWrites, 2*headerBytes + sizeBytes})
	}
	for index, transaction := range batch.Transactions {
		if !acceptsParts || 2*headerBytes+sizes[index] <= maxBytes {
			addPart(transaction, sizes[index], false)
			continue
		}
		cursor, err := feed.ParseCursor(string(transaction.Cursor))
		if err != nil {
			return nil, err
		}
		for rest := transaction.Changes; len(rest) > 0; {
			count, sizeBytes := measureChanges(rest, partBytes)
			transaction.Changes, rest = rest[:count], rest[count:]
			cursor.RemainingChangeCount = uint32(len(rest))
			transaction.Cursor = jubilee.Cursor(cursor.String())
			addPart(transaction, sizeBytes, len(rest) > 0)
		}
	}
	last := &parts[len(parts)-1]
	last.IsPartial, last.Cursor = batch.IsPartial, batch.Cursor
	return parts, nil
}

// exceedsEncodedSize reports whether response, which has one transaction, exceeds maxBytes. It encodes only one write at a time.
func exceedsEncodedSize(response *jubileev1.ScanChangesResponse, isJSON bool, maxBytes int) bool {
	if !isJSON {
		return proto.Size(response) > maxBytes
	}
	measureJSON := func(message proto.Message) int {
		encoded, _ := apiwire.JSON.Marshal(message) // The encoding of the response reports any error.
		return len(encoded)
	}
	transaction := response.GetBatch().GetTransactions()[0]
	writes := transaction.Writes
	transaction.Writes = writes[:1]
	sizeBytes := measureJSON(response)
	transaction.Writes = writes
	for index := 1; index < len(writes) && sizeBytes <= maxBytes; index++ {
		sizeBytes += len(",") + measureJSON(writes[index])
	}
	return sizeBytes > maxBytes
}

// measureChanges returns the number and a bound of the size of the leading changes, up to the first that reaches maxBytes.
func measureChanges(changes []jubilee.Change, maxBytes int) (count, sizeBytes int) {
	for keyBytes := 0; count < len(changes) && sizeBytes < maxBytes; count++ {
		change := &changes[count]
		if count == 0 || change.Key != changes[count-1].Key {
			keyBytes = measureJSONString(change.Key)
		}
		sizeBytes += changeFramingBytes + keyBytes + measureJSONString(change.Name) + base64.StdEncoding.EncodedLen(len(change.Value))
	}
	return count, sizeBytes
}

// measureJSONString returns a bound of the length of text with its escapes.
func measureJSONString(text string) int {
	length := len(text)
	for _, character := range []byte(text) {
		if character < ' ' {
			length += len(`u0000`)
		} else if character == '"' || character == '\\' {
			length++
		}
	}
	return length
}

// estimateMemory covers the messages of p, and an encoding that grows once.
func (p batchPart) estimateMemory() int {
	memoryBytes := 2 * p.sizeBytes
	for _, transaction := range p.Transactions {
		memoryBytes += changeMessageBytes * len(transaction.Changes)
	}
	for _, item := range p.Items {
		memoryBytes += 2*len(item.Value) + changeMessageBytes*(len(item.Fields)+len(item.Counters))
	}
	return memoryBytes
}

func (p batchPart) convertBatch() *jubileev1.ChangeBatch {
	converted := &jubileev1.ChangeBatch{Cursor: string(p.Cursor), Items: convertItems(p.Items), IsSnapshotComplete: p.IsSnapshotComplete}
	converted.IsPartial, converted.SessionToken = p.IsPartial, string(p.Token)
	for _, transaction := range p.Transactions {
		writes := make([]*jubileev1.Write, len(transaction.Changes))
		for index, change := range transaction.Changes {
			writes[index] = convertChange(change)
		}
		converted.Transactions = append(converted.Transactions, &jubileev1.CommittedTransaction{
			TransactionId: transaction.ID.String(), Version: transaction.Version.String(), Writes: writes, Cursor: string(transaction.Cursor),
			HasMoreWrites: p.hasMoreWrites,
		})
	}
	return converted
}

func convertChange(change jubilee.Change) *jubileev1.Write {
	write := &jubileev1.Write{Key: change.Key}
	switch change.Kind {
	case jubilee.ChangePut:
		write.Kind = &jubileev1.Write_Put{Put: &jubileev1.Put{Value: change.Value}}
	case jubilee.ChangeDelete:
		write.Kind = &jubileev1.Write_Delete{Delete: &jubileev1.Delete{}}
	case jubilee.ChangeSetField:
		write.Kind = &jubileev1.Write_SetField{SetField: &jubileev1.SetField{Field: change.Name, Value: change.Value}}
	case jubilee.ChangeDeleteField:
		write.Kind = &jubileev1.Write_DeleteField{DeleteField: &jubileev1.DeleteField{Field: change.Name}}
	case jubilee.ChangeAddCounter:
		write.Kind = &jubileev1.Write_AddCounter{AddCounter: &jubileev1.AddCounter{Counter: change.Name, Delta: change.Delta}}
	}
	return write
}
