package writer

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestPlanCopiesValuesUnlessTheyAreShared(t *testing.T) {
	for sharesValues, expectedValue := range map[bool]string{false: "value", true: "Value"} {
		key, value := strings.Repeat("k", 200), []byte("value")
		p, err := newPlan(testShardCount, &CommitRequest{
			AfterIDs:     []record.ID{{High: 1, Low: 2}},
			Conditions:   []Condition{{Key: key, Kind: record.Condition_FIELD_EQUALS, Name: "a", Value: value}},
			Writes:       []Write{{Key: key, Kind: record.Operation_PUT, Value: value}},
			SharesValues: sharesValues,
		}, true)
		require.NoError(t, err)
		value[0] = 'V'
		require.Equal(t, "57a297e6395d47d9dc76821fb6732687", hex.EncodeToString(p.digest), "status records store the digest, so it must not change")
		require.Equal(t, expectedValue, string(p.parts[0].keys[0].Operations[0].Value))
		require.Equal(t, "value", string(p.parts[0].keys[0].Conditions[0].Value))
	}
}

// BenchmarkNewCommit plans six puts of 1,000 bytes.
func BenchmarkNewCommit(b *testing.B) {
	var request CommitRequest
	for index := range 6 {
		request.Writes = append(request.Writes, Write{Key: fmt.Sprint("card/", index), Kind: record.Operation_PUT, Value: make([]byte, 1000)})
	}
	for _, request.SharesValues = range []bool{false, true} {
		b.Run(fmt.Sprint("SharesValues=", request.SharesValues), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := NewCommit(30, &Session{}, request); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestRequestThatMayBeEncodedLaterSharesNoValue(t *testing.T) {
	value := make([]byte, bulk.MinBytes/8)
	request := CommitRequest{Writes: []Write{{Key: "key", Kind: record.Operation_PUT, Value: value}}, SharesValues: true}
	built, err := newPlan(1, &request, false)
	require.NoError(t, err)
	value[0] = 1
	require.Zero(t, built.parts[0].keys[0].Operations[0].Value[0])
}
