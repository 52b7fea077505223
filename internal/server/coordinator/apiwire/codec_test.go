package apiwire

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
)

func TestTooManyElementsAreRefusedBeforeDecoding(t *testing.T) {
	const count = MaxListElements + 2
	request := &jubileev1.CommitRequest{}
	emptyWrite := []byte{5<<3 | 2, 0}
	require.ErrorIs(t, binaryCodec{}.Unmarshal(bytes.Repeat(emptyWrite, count), request), errTooManyElements)
	require.ErrorIs(t, DecodeJSON([]byte(`{"writes": [`+strings.Repeat("{},", count)+`{}]}`), request), errTooManyElements)
	require.Empty(t, request.GetWrites())

	require.NoError(t, DecodeJSON([]byte(`{"afterTransactionIds": ["\"`+strings.Repeat(",", count)+`"]}`), request))
	require.Equal(t, 3, countArraySeparators([]byte(`{"a": [1, {"b": "],\\", "c": [2, 3]}, 4], "d": 5}`)))
}

func TestElementsAreAdmittedBeforeDecoding(t *testing.T) {
	for _, format := range []Format{jsonCodec{}, binaryCodec{}} {
		data, err := format.Marshal(&jubileev1.CommitRequest{AfterTransactionIds: make([]string, 100)})
		require.NoError(t, err)
		request := &jubileev1.CommitRequest{}
		require.ErrorIs(t, format.Decode(data, request, func(count int) error {
			require.GreaterOrEqual(t, count, 100)
			return io.ErrShortBuffer
		}), io.ErrShortBuffer)
		require.Empty(t, request.GetAfterTransactionIds())
	}
}

// BenchmarkCodec times the steps of journal/coordinator-admission.md on six writes of 500 random bytes.
func BenchmarkCodec(b *testing.B) {
	request := &jubileev1.CommitRequest{TransactionId: "01890a5d-ac96-774b-bcce-b302099a8057"}
	for index := range 6 {
		put := &jubileev1.Put{Value: make([]byte, 500)}
		rand.Read(put.Value)
		request.Writes = append(request.Writes, &jubileev1.Write{Key: fmt.Sprint("card/", index), Kind: &jubileev1.Write_Put{Put: put}})
	}
	binary, err := binaryCodec{}.Marshal(request)
	require.NoError(b, err)
	text, err := jsonCodec{}.Marshal(request)
	require.NoError(b, err)
	compressor := gzip.NewWriter(io.Discard)
	for name, step := range map[string]func() error{
		"binary-lenient": func() error { return proto.Unmarshal(binary, &jubileev1.CommitRequest{}) },
		"binary-strict":  func() error { return binaryCodec{}.Unmarshal(binary, &jubileev1.CommitRequest{}) },
		"json-strict":    func() error { return jsonCodec{}.Unmarshal(text, &jubileev1.CommitRequest{}) },
		"json-protojson": func() error { return protojson.Unmarshal(text, &jubileev1.CommitRequest{}) },
		"json-encode": func() error {
			_, err := jsonCodec{}.MarshalAppend(text[:0], request)
			return err
		},
		"json-encode-protojson": func() error {
			_, err := protojson.Marshal(request)
			return err
		},
		"gzip": func() error {
			compressor.Reset(io.Discard)
			_, _ = compressor.Write(binary) // Close returns the error.
			return compressor.Close()
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := step(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
