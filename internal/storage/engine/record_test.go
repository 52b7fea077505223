package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func TestAdoptRecordSharesOnlyValueThatFollowsItsHeadroom(t *testing.T) {
	const key, offset = "key", 3 + kv.HeaderBytes
	for name, test := range map[string]struct {
		selectHeadroom func(buffer []byte) []byte
		isShared       bool
	}{
		"adjacent":         {func(buffer []byte) []byte { return buffer[:offset] }, true},
		"absent":           {func([]byte) []byte { return nil }, false},
		"too short":        {func(buffer []byte) []byte { return buffer[1:offset] }, false},
		"without capacity": {func(buffer []byte) []byte { return buffer[:offset:offset] }, false},
		"other buffer":     {func(buffer []byte) []byte { return slices.Clone(buffer)[:offset] }, false},
	} {
		buffer := append(make([]byte, offset), "value"...)
		operation := kv.Operation{Key: key, Value: buffer[offset:], Headroom: test.selectHeadroom(buffer)}
		adopted := AdoptRecord(&operation, 7)
		require.Equal(t, append(NewRecord(key, 7, 5), "value"...), adopted, name)
		require.Equal(t, "value", string(operation.Value), name)
		require.Equal(t, test.isShared, &adopted.GetResult().Value[0] == &operation.Value[0], name)
	}
}
