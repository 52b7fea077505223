package coordinator

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

type admittedBodyKey struct{}

func getAdmittedBody(ctx context.Context) *admittedBody {
	return ctx.Value(admittedBodyKey{}).(*admittedBody)
}

// admittedBody is a request body that reserves its share of MaxBufferedBytes as it is read. A large one waits, and so
// does a large message of a stream.
type admittedBody struct {
	io.ReadCloser
	admittedCall
	contentLength int64
	// callContext is set for the methods of TransactionService.
	callContext context.Context
	controller  *http.ResponseController
	// The reader of a stream counts only the current message.
	reader   chargedReader
	isStream bool
	// If hasEnvelopes is set, envelopePrefix holds the flags and the length of the current message.
	hasEnvelopes   bool
	envelopePrefix [5]byte
	// largeDeadline ends the transferTimeout of a message that holds a large share.
	largeDeadline time.Time
}

func (b *admittedBody) Read(buffer []byte) (count int, err error) {
	if b.largeShare.IsEmpty() && b.callContext != nil {
		switch smallBytes := minLargeBytes - b.reader.readBytes; {
		case b.contentLength >= minLargeBytes && b.reader.readBytes == 0 && !b.isStream:
			err = b.waitForLargeShare(b.callContext, b.contentLength)
		case smallBytes == 0 && b.hasEnvelopes:
			err = b.waitForLargeShare(b.callContext, min(int64(binary.BigEndian.Uint32(b.envelopePrefix[1:])), record.MaxRequestBytes))
		case smallBytes == 0:
			err = b.waitForLargeShare(b.callContext, record.MaxRequestBytes)
		case smallBytes > 0:
			buffer = buffer[:min(int64(len(buffer)), smallBytes)]
		}
		if !b.largeShare.IsEmpty() {
			b.largeDeadline = time.Now().Add(transferTimeout)
		}
	}
	if err == nil {
		count, err = b.readSource(buffer)
	}
	if errors.Is(err, io.EOF) {
		b.largeShare.ReduceTo(b.reader.readBytes)
	} else if _, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
		b.releaseCapacity() // The reply may wait for the rest of the body.
	}
	return count, err
}

// readSource records envelopePrefix, and limits the time for which a slow sender holds a large share.
func (b *admittedBody) readSource(buffer []byte) (int, error) {
	if !b.largeShare.IsEmpty() {
		if time.Now().After(b.largeDeadline) {
			return 0, os.ErrDeadlineExceeded
		}
		defer b.handler.budget.getStallPolicy().WatchTransfer(b.stopReading)()
	}
	offset := min(b.reader.readBytes, int64(len(b.envelopePrefix)))
	count, err := b.reader.Read(buffer)
	copy(b.envelopePrefix[offset:], buffer[:count])
	return count, err
}

// stopReading fails the Read in progress, and all later ones.
func (b *admittedBody) stopReading() {
	_ = b.controller.SetReadDeadline(time.Unix(1, 0)) // It fails only for a closed connection.
}

// takeReservation moves the reservation to the caller. The next message of the stream costs only its bytes.
func (b *admittedBody) takeReservation() (taken reservation) {
	b.largeShare.ReduceTo(b.reader.readBytes)
	taken, b.reservation, b.reader.readBytes = b.reservation, reservation{handler: b.handler, isMessage: true}, 0
	return taken
}

// chargedReader reserves the bytes that it returns, and fails after MaxBodyBytes.
type chargedReader struct {
	source      io.Reader
	reservation *reservation
	// quantity names readBytes in an error.
	quantity  string
	readBytes int64
}

func (r *chargedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.readBytes += int64(count); r.readBytes > MaxBodyBytes {
		return 0, newBodySizeError(r.quantity+" of at least", r.readBytes)
	}
	if err := r.reservation.setReservedBytes(r.reservation.reservedBytes + int64(count)); err != nil {
		return 0, err
	}
	return count, err
}

// countElements returns the number of list elements and map entries in a request, up to apiwire.MaxListElements.
func countElements(message any) (count int) {
	switch request := message.(type) {
	case *jubileev1.CommitRequest:
		count = len(request.GetAfterTransactionIds()) + len(request.GetConditions())
		for _, write := range request.GetWrites() {
			count += 1 + len(write.GetPut().GetFields()) + len(write.GetPut().GetCounters())
		}
	case *jubileev1.ReadRequest:
		count = len(request.GetConditions())
		for _, selector := range request.GetKeys() {
			count += 1 + len(selector.GetFields())
		}
	}
	return min(count, apiwire.MaxListElements)
}
