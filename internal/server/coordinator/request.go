package coordinator

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// encodedRequest is a message as it arrived. The method decompresses and decodes it, because Connect
// would do so without the call's reservation, and report errors without the detail Rejection.
type encodedRequest struct {
	data []byte
	// format is nil for an empty gRPC message.
	format apiwire.Format
}

// deferringCodec unmarshals only to an encodedRequest.
type deferringCodec struct {
	apiwire.Format
	name string
}

func (c deferringCodec) Name() string { return c.name }

func (c deferringCodec) Unmarshal(data []byte, message any) error {
	request := message.(*encodedRequest)
	request.data = append(request.data[:0], data...)
	request.format = c.Format
	return nil
}

// deferringDecompressor leaves its input compressed.
type deferringDecompressor struct{ io.ReadCloser }

func (d *deferringDecompressor) Reset(source io.Reader) error {
	d.ReadCloser = io.NopCloser(source)
	return nil
}

// gzipMagic begins neither a JSON text nor a protobuf message, in which it would be wire type 7.
var gzipMagic = []byte{0x1f, 0x8b}

func (r *encodedRequest) isCompressed() bool { return bytes.HasPrefix(r.data, gzipMagic) }

var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

// From minLargeElementCount, as from minLargeBytes, decoding takes a CPU for milliseconds.
const minLargeElementCount = 16 << 10

// largeDecodingPermits keeps half of the CPUs free for small calls.
var largeDecodingPermits = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// decodeInto charges admitted for the memory of each step before that step allocates it.
func (r *encodedRequest) decodeInto(message proto.Message, admitted *reservation) (err error) {
	data, isCompressed := r.data, r.isCompressed()
	r.data = nil // Connect retains r until the call ends.
	if isCompressed {
		data, err = decompressRequest(data, admitted)
	}
	if err == nil && r.format != nil {
		hasPermit := false
		err = r.format.Decode(data, message, func(count int) error {
			err := admitted.setReservedBytes(int64(len(data) + elementBytes*count))
			if hasPermit = err == nil && (len(data) >= minLargeBytes || count >= minLargeElementCount); hasPermit {
				largeDecodingPermits <- struct{}{}
			}
			return err
		})
		if hasPermit {
			<-largeDecodingPermits
		}
	}
	if _, isAPIError := errors.AsType[*connect.Error](err); err != nil && !isAPIError {
		return newAPIError(connect.CodeInvalidArgument, fmt.Errorf("decode request: %w", err))
	}
	return err
}

func decompressRequest(data []byte, admitted *reservation) ([]byte, error) {
	decompressor := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(decompressor)
	if err := decompressor.Reset(bytes.NewReader(data)); err != nil {
		return nil, err
	}
	return io.ReadAll(&chargedReader{source: decompressor, reservation: admitted, quantity: "decompressed request size"})
}
