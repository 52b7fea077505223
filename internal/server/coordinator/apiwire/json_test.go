package apiwire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
)

var canonicalJSONSeeds = []string{
	`{"transactionId": "a\n\u00e9\"", "afterTransactionIds": ["a", ""], "conditions": [{"key": "k", "exists": false},
	  {"fieldExists": {"field": "f", "exists": false}}, {"versionEquals": ""}, {"fieldEquals": {"value": ""}},
	  {"counterEquals": {"counter": "c", "value": "-1"}}],
	  "writes": [{"put": {"value": "aGk=", "fields": {"b": "", "a": "/+8="}, "counters": {"c": "-9223372036854775808"}}},
	  {"delete": {}}, {"addCounter": {"counter": "c", "delta": "0"}}]} `,
	`{"keys": [{"key": "k", "fields": ["a"], "fieldRange": {"startAfter": "", "limit": -2147483648}}]}`,
	`{"items": [{"key": "k", "exists": true, "hasMore": false, "fields": {}}], "roundCount": 1}`,
}

var otherJSONSeeds = []string{
	``, `null`, `[]`, `{} {}`, `{},`, `{"keys": null}`, `{"keys": [null]}`, `{"keys": [{}, ]}`, `{"keys": [], "keys": []}`,
	`{"session_token": "a"}`, `{"SessionToken": "a"}`, `{"sessionToken": 1}`, `{"sessionToken": "\ud800"}`, "{\"sessionToken\": \"\xff\"}",
	`{"writes": [{"put": {}, "delete": {}}]}`, `{"conditions": [{"exists": false, "versionEquals": ""}]}`, `{"conditions": [{"exists": "true"}]}`,
	`{"writes": [{"put": {"value": "aGk"}}]}`, `{"writes": [{"put": {"value": "_-8="}}]}`, `{"writes": [{"put": {"value": "\u0061Gk="}}]}`,
	`{"writes": [{"put": {"fields": {"a": "", "\u0061": ""}}}]}`, `{"writes": [{"addCounter": {"delta": "+1"}}]}`,
	`{"writes": [{"addCounter": {"delta": "9223372036854775808"}}]}`, `{"writes": [{"addCounter": {"delta": 1}}]}`,
	`{"roundCount": 2147483648}`, `{"roundCount": 1e2}`, `{"outcome": "OUTCOME_ABORTED"}`,
}

// compareWithProtojson reports whether some type of message accepts data as canonical.
func compareWithProtojson(t *testing.T, data []byte) (isCanonical bool) {
	for _, expected := range []proto.Message{
		&jubileev1.CommitRequest{}, &jubileev1.ReadRequest{}, &jubileev1.ReadResponse{}, &jubileev1.SettleResponse{},
	} {
		actual := expected.ProtoReflect().New()
		err := protojson.Unmarshal(data, expected)
		if decodeCanonicalJSON(data, actual) {
			isCanonical = true
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, actual.Interface()), "expected %v, actual %v", expected, actual)
		}
		if err == nil {
			expectedText, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(expected)
			require.NoError(t, err)
			actualText, err := jsonCodec{}.Marshal(expected)
			require.NoError(t, err)
			require.JSONEq(t, string(expectedText), string(actualText))
		}
	}
	return isCanonical
}

func TestOnlyCanonicalJSONBypassesProtojson(t *testing.T) {
	for _, text := range canonicalJSONSeeds {
		require.True(t, compareWithProtojson(t, []byte(text)), text)
	}
	for _, text := range otherJSONSeeds {
		require.False(t, compareWithProtojson(t, []byte(text)), text)
	}
}

func TestJSONMapsAreInNameOrder(t *testing.T) {
	actual, err := jsonCodec{}.Marshal(&jubileev1.Put{Counters: map[string]int64{"d": 4, "b": 2, "c": 3, "a": 1}})
	require.NoError(t, err)
	require.Contains(t, string(actual), `{"a":"1","b":"2","c":"3","d":"4"}`)
}

func FuzzJSONAgreesWithProtojson(f *testing.F) {
	for _, text := range append(otherJSONSeeds, canonicalJSONSeeds...) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) { compareWithProtojson(t, data) })
}
