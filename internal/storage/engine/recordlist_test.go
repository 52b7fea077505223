package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func TestRecordListFindsTheLastRecordOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list RecordList
	for _, keyCount := range []int{1, 300, 10} {
		lastRecords, expected := map[string]Record{}, []Record{}
		for version := range kv.Version(500) {
			keyIndex := random.IntN(keyCount)
			lookup := &Lookup{Key: fmt.Sprint(keyIndex), hash: uint32(keyIndex / 3)} // Three keys share each hash.
			require.Equal(t, lastRecords[lookup.Key], list.FindRecord(lookup))
			added := NewRecord(lookup.Key, version, 0)
			list.AddRecord(lookup, added)
			lastRecords[lookup.Key], expected = added, append(expected, added)
		}
		require.Equal(t, expected, list.GetRecords())
		list.RemoveRecords()
	}
}
