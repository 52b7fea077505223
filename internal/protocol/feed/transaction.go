package feed

import (
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Transaction is the part of a committed transaction that belongs to a feed and partition.
type Transaction struct {
	CommitTs  hlc.Timestamp
	parts     []record.EncodedChange
	sizeBytes int
}

// ListWrites joins the parts of t, in the order of keys. It omits the progress items of imports, as exports do.
func (t Transaction) ListWrites() (id record.ID, writes []record.EncodedWrite, err error) {
	var attempt record.AttemptRef
	for _, part := range t.parts {
		if writes, err = part.AppendWrites(writes, &attempt); err != nil {
			return id, nil, err
		}
	}
	slices.SortFunc(writes, func(x, y record.EncodedWrite) int { return strings.Compare(x.Key, y.Key) })
	//mutation:F10.duplicates skip
	writes = slices.CompactFunc(writes, func(x, y record.EncodedWrite) bool { return x.Key == y.Key })
	return attempt.Decode().ID, slices.DeleteFunc(writes, func(write record.EncodedWrite) bool { return record.IsProgressKey(write.Key) }), nil
}

func sumChangeBytes(changes []record.EncodedChange) (sizeBytes int) {
	for _, change := range changes {
		sizeBytes += change.GetMemoryBytes()
	}
	return sizeBytes
}
