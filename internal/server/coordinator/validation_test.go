package coordinator

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func TestMalformedRequestsAreRefused(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		for _, id := range []string{"", "42", uuid.NewString(), uuid.Nil.String(), "{" + newTransactionID() + "}"} {
			_, err := s.callCommit(id, incrementViews)
			s.requireError(err, connect.CodeInvalidArgument, "transactionId")
			_, err = s.client.Settle(s.Context(), connect.NewRequest(&jubileev1.SettleRequest{TransactionId: id}))
			s.requireError(err, connect.CodeInvalidArgument, "transactionId")
		}
		const validWrite = `"writes": [{"key": "card", "put": {}}`
		id := newTransactionID()
		for request, expected := range map[string]string{
			`{"conditions": [{"key": "k"}], ` + validWrite + `]}`:                                "conditions[0]",
			`{"conditions": [{"key": "k", "versionEquals": ""}], ` + validWrite + `]}`:           "conditions[0]",
			`{"conditions": [{"key": "k", "fieldExists": {"field": "a"}}], ` + validWrite + `]}`: "fieldExists.exists",
			`{"afterTransactionIds": ["x"], ` + validWrite + `]}`:                                "afterTransactionIds[0]",
			`{` + validWrite + `, {"key": "k"}]}`:                                                "writes[1]",
			`{` + validWrite + `, {"put": {}}]}`:                                                 "key",
			`{` + validWrite + `, {"key": "k", "setField": {}}]}`:                                "name",
		} {
			_, err := s.callCommit(id, request)
			s.requireError(err, connect.CodeInvalidArgument, expected)
		}
		for _, selector := range []string{
			`{}`, `{"key": "k", "fieldRange": {"limit": -1}}`,
			`{"key": "k", "fields": ["a"], "fieldRange": {"limit": 1}}`,
		} {
			_, err := s.callRead(`{"keys": [` + selector + `]}`)
			s.requireError(err, connect.CodeInvalidArgument)
		}
		require.False(s, s.readItem("card").GetExists())
		_, err := s.callCommit(id, incrementViews)
		require.NoError(s, err, "a refused request does not use up its ID")
	})
}

func TestJSONIsStrictAndErrorsQuoteNoValue(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	prefix := `{"transactionId": "` + newTransactionID() + `", "writes": [{"key": "card", "put": {}}`
	for body, expected := range map[string]string{
		prefix + `], "condition": [{"key": "k", "exists": true}]}`:                        `unknown field "condition"`,
		prefix + `], "conditions": [{"key": "k", "exist": true}]}`:                        `unknown field "exist"`,
		prefix + `], "conditions": [{"key": "k", "exists": null}]}`:                       "conditions[0]",
		prefix + `], "conditions": [{"key": "k", "exists": true}], "conditions": []}`:     `duplicate field "conditions"`,
		prefix + `], "conditions": [{"key": "k", "exists": true, "versionEquals": "0"}]}`: "already set",
		prefix + `, {"key": "k", "put": {}, "delete": {}}]}`:                              "already set",
		prefix + `, {"key": "k", "put": {"value": "SECRET!"}}]}`:                          "invalid value for bytes field value",
		prefix + `, {"key": "k", "put": {"counters": {"c": "SECRET"}}}]}`:                 "invalid value for int64",
		prefix + `, {"key": "k", "put": "SECRET"}]}`:                                      "line 1:",
		prefix + `, {"key": "k", "put": {"value": SECRET}}]}`:                             "line 1:",
		prefix + ", {\"key\": \"k\xff\", \"put\": {}}]}":                                  "invalid UTF-8",
		prefix + `]} {}`: "line 1:",
		prefix:           "incomplete",
		``:               "JSON",
	} {
		for _, contentType := range []string{"application/json", "application/json; charset=UTF-8"} {
			status, reply := s.postJSON("Commit", contentType, strings.NewReader(body))
			require.Equal(t, http.StatusBadRequest, status, body)
			require.Equal(t, "invalid_argument", reply["code"], body)
			require.Contains(t, reply["message"], expected, body)
			require.NotContains(t, reply["message"], "SECRET")
		}
	}
	status, reply := s.postJSON("Read", "application/json", strings.NewReader(`{"keys": [{"key": "card"}]}`))
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, []any{map[string]any{
		"key": "card", "exists": false, "version": "0000000000000000", "value": "",
		"fields": map[string]any{}, "counters": map[string]any{}, "hasMore": false,
	}}, reply["items"])
}

func TestBinaryRequestsRefuseWhatProtobufWouldSkip(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	encodeVarintField := func(number protowire.Number) []byte {
		return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1)
	}
	// Field 3 of Condition is a second kind, field 1 has another wire type, and field 99 is unknown.
	for number, expected := range map[protowire.Number]string{3: "set twice", 1: "no field number 1 ", 99: "no field number 99"} {
		request := s.newCommit(newTransactionID(), `{"conditions": [{"key": "k", "fieldExists": {"field": "a", "exists": false}}], `+incrementViews[1:])
		request.Msg.GetConditions()[0].ProtoReflect().SetUnknown(encodeVarintField(number))
		_, err := s.client.Commit(s.Context(), request)
		s.requireError(err, connect.CodeInvalidArgument, expected)
	}
	require.False(t, s.readItem("card").GetExists())
}

func newPut(key string, put *jubileev1.Put) *jubileev1.Write {
	return &jubileev1.Write{Key: key, Kind: &jubileev1.Write_Put{Put: put}}
}

func newSetField(key, field string, valueBytes int) *jubileev1.Write {
	return &jubileev1.Write{Key: key, Kind: &jubileev1.Write_SetField{SetField: &jubileev1.SetField{Field: field, Value: make([]byte, valueBytes)}}}
}

// newPuts returns writes of valueBytes each to the keys prefix0, prefix1 and so on.
func newPuts(prefix string, count, valueBytes int) (writes []*jubileev1.Write) {
	for index := range count {
		writes = append(writes, newPut(fmt.Sprint(prefix, index), &jubileev1.Put{Value: make([]byte, valueBytes)}))
	}
	return writes
}

func newPutWithFields(key string, count, valueBytes int) *jubileev1.Write {
	fields := map[string][]byte{}
	for index := range count {
		fields[fmt.Sprint(index)] = make([]byte, valueBytes)
	}
	return newPut(key, &jubileev1.Put{Fields: fields})
}

func commitWrites(s *testServer, client *apiclient.Client, writes ...*jubileev1.Write) error {
	_, err := client.Commit(s.Context(), connect.NewRequest(&jubileev1.CommitRequest{TransactionId: newTransactionID(), Writes: writes}))
	return err
}

func TestLimitsAcceptTheBoundAndRefuseMore(t *testing.T) {
	type writes = []*jubileev1.Write
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		longName := strings.Repeat("n", record.MaxNameBytes)
		for _, test := range []struct {
			limit             int
			accepted, refused writes
		}{
			{record.MaxNameBytes, writes{newSetField(longName, "f", 0)}, writes{newSetField(longName+"n", "f", 0)}},
			{record.MaxNameBytes, writes{newSetField("name", longName, 0)}, writes{newSetField("name", longName+"n", 0)}},
			{record.MaxValueBytes, newPuts("value", 1, record.MaxValueBytes), newPuts("value", 1, record.MaxValueBytes+1)},
			{record.MaxValueBytes, writes{newSetField("field", "f", record.MaxValueBytes)}, writes{newSetField("field", "f", record.MaxValueBytes+1)}},
			{record.MaxRequestKeys, newPuts("key", record.MaxRequestKeys, 0), newPuts("key", record.MaxRequestKeys+1, 0)},
			{record.MaxItemBytes, writes{newPutWithFields("item", 8, record.MaxValueBytes-1)}, writes{newSetField("item", "f", 0)}},
			{record.MaxItemEntries, writes{newPutWithFields("list", record.MaxItemEntries, 0)}, writes{newSetField("list", "f", 0)}},
			{record.MaxRequestBytes, newPuts("request", 16, record.MaxValueBytes-100), newPuts("request", 16, record.MaxValueBytes)},
		} {
			require.NoError(s, commitWrites(s, s.client, test.accepted...), "limit %d", test.limit)
			s.requireError(commitWrites(s, s.client, test.refused...), connect.CodeInvalidArgument, fmt.Sprint(test.limit))
		}

		s.mustCommit(fmt.Sprintf(`{"writes": [{"key": "card", "put": {"counters": {"views": "%d"}}}]}`, math.MaxInt64))
		_, err := s.callCommit(newTransactionID(), incrementViews)
		s.requireError(err, connect.CodeInvalidArgument, "views")
		require.EqualValues(s, math.MaxInt64, s.readItem("card").GetCounters()["views"])

		_, err = s.callRead(`{"keys": [{"key": "k"}` + strings.Repeat(`, {"key": "k"}`, record.MaxRequestKeys) + `]}`)
		s.requireError(err, connect.CodeInvalidArgument, fmt.Sprint(record.MaxRequestKeys))
		_, err = s.callRead(`{"keys": [{"key": "k"}` + strings.Repeat(`, {"key": "value0"}`, 65) + `]}`)
		s.requireError(err, connect.CodeInvalidArgument, fmt.Sprint(record.MaxReplyBytes))
	})
}

func TestItemFullDetailHasKeyAndLimit(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		require.NoError(s, commitWrites(s, s.client, newPutWithFields("item", 8, record.MaxValueBytes-1)))
		err := commitWrites(s, s.client, newSetField("card", "f", 0), newSetField("item", "f", 0))
		s.requireError(err, connect.CodeInvalidArgument, "item is full")
		s.requireDetail(err, &jubileev1.ItemFull{Key: "item", Limit: record.MaxItemBytes, Unit: "bytes"})

		err = commitWrites(s, s.client, newSetField("card", "f", record.MaxValueBytes+1))
		s.requireError(err, connect.CodeInvalidArgument)
		require.Nil(s, apiwire.FindDetail[*jubileev1.ItemFull](err))
	})
}

func TestOversizedBodyIsInvalidAlsoAfterDecompression(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		gzipClient := apiclient.NewClient(s.clientOptions, connect.WithSendGzip())
		defer gzipClient.Close()
		oversized := newPuts("large", 1, MaxBodyBytes)
		s.requireError(commitWrites(s, s.client, oversized...), connect.CodeInvalidArgument, "request body size", fmt.Sprint(MaxBodyBytes))
		s.requireError(commitWrites(s, gzipClient, oversized...), connect.CodeInvalidArgument, "decompressed", fmt.Sprint(MaxBodyBytes))
		require.NoError(s, commitWrites(s, gzipClient, newPuts("small", 1, 1000)...))
		require.Len(s, s.readItem("small0").GetValue(), 1000)

		chunkedBody := io.MultiReader(strings.NewReader(strings.Repeat(" ", MaxBodyBytes+1)))
		_, reply := s.postJSON("Commit", "application/json", chunkedBody)
		require.Equal(s, "invalid_argument", reply["code"])
		require.Contains(s, reply["message"], "request body size")
	})
}

func FuzzDecodeCommitRequest(f *testing.F) {
	sample := &jubileev1.CommitRequest{}
	sampleJSON := []byte(`{"transactionId": "01890a5d-ac96-774b-bcce-b302099a8057", ` +
		`"conditions": [{"key": "k", "fieldExists": {"field": "a", "exists": false}}], ` + createList[1:])
	require.NoError(f, apiwire.DecodeJSON(sampleJSON, sample))
	sampleBinary, err := proto.Marshal(sample)
	require.NoError(f, err)
	f.Add(sampleJSON)
	f.Add(sampleBinary)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, codec := range []connect.Codec{apiwire.Binary, apiwire.JSON} {
			message := &jubileev1.CommitRequest{}
			if codec.Unmarshal(data, message) != nil {
				continue
			}
			require.Empty(t, message.ProtoReflect().GetUnknown())
			if request, err := ConvertCommitRequest(message); err == nil {
				require.Len(t, request.Conditions, len(message.GetConditions()))
				require.Len(t, request.Writes, len(message.GetWrites()))
			}
		}
	})
}
