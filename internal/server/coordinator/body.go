package coordinator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

type admittedBodyKey struct{}

func getAdmittedBody(ctx context.Context) *admittedBody {
	return ctx.Value(admittedBodyKey{}).(*admittedBody)
}

// admittedBody is a request body that reserves its share of MaxBufferedBytes as it is read. It may first wait, and so
// may each message of a stream. See uploads.go.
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
	upload         upload
	// hasEarlierMessage is set after the first message of a stream.
	hasEarlierMessage bool
	isStalled         atomic.Bool
}

func (b *admittedBody) Read(buffer []byte) (count int, err error) {
	if byteCount := b.estimateMessageBytes(); byteCount >= minMediumBytes && byteCount > b.upload.admittedBytes && b.callContext != nil {
		err = b.admitUpload(byteCount)
	}
	if b.largeShare.IsEmpty() { // The estimate may grow.
		buffer = buffer[:min(len(buffer), minMediumBytes)]
	}
	if err == nil {
		count, err = b.readSource(buffer)
	}
	if err != nil {
		b.upload.share.ReduceTo(0)
	}
	if errors.Is(err, io.EOF) {
		b.largeShare.ReduceTo(b.reader.readBytes)
	} else if _, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
		b.releaseCapacity() // The reply may wait for the rest of the body.
	}
	return count, err
}

// estimateMessageBytes returns the declared size of the current message, or else the largest size of the class that it has reached.
func (b *admittedBody) estimateMessageBytes() int64 {
	payloadBytes := b.reader.readBytes - int64(len(b.envelopePrefix))
	switch envelopeLength := int64(binary.BigEndian.Uint32(b.envelopePrefix[1:])); {
	case b.contentLength >= 0 && !b.isStream:
		return b.contentLength
	case b.hasEnvelopes && payloadBytes >= 0 && payloadBytes <= envelopeLength:
		return min(envelopeLength, record.MaxRequestBytes)
	case b.reader.readBytes >= minLargeBytes:
		return record.MaxRequestBytes
	case b.reader.readBytes >= minMediumBytes:
		return minLargeBytes - 1
	}
	return minMediumBytes - 1
}

// readSource records envelopePrefix, and limits the time for which a slow or stalled sender holds its reservation.
// A stream between messages counts as stalled only if streams use more than a quarter of MaxCalls.
func (b *admittedBody) readSource(buffer []byte) (int, error) {
	isBetweenMessages := b.isStream && b.reader.readBytes == 0
	switch {
	case isBetweenMessages:
	case b.upload.deadline.IsZero():
		b.upload.deadline = time.Now().Add(transferTimeout)
	case time.Until(b.upload.deadline) < 0:
		return 0, os.ErrDeadlineExceeded
	}
	if !isBetweenMessages || b.handler.budget.streamCount.Load() > int64(b.handler.options.MaxCalls/4) {
		stopWatch := b.watchUpload()
		defer func() {
			if duration := stopWatch(); !isBetweenMessages {
				b.upload.waitDuration += duration
			}
		}()
	}
	if b.reader.readBytes >= minMediumBytes {
		timeLeft := b.upload.getTimeLeft(b.reader.readBytes)
		if timeLeft <= 0 && b.handler.budget.isLow() {
			return 0, newSlowUploadError()
		}
		policy := httpserver.StallPolicy{Timeout: max(timeLeft, stallTimeout), IsCapacityLow: b.handler.budget.isLow}
		defer policy.WatchTransfer(b.abortUpload)()
	}
	offset := min(b.reader.readBytes, int64(len(b.envelopePrefix)))
	count, err := b.reader.Read(buffer)
	copy(b.envelopePrefix[offset:], buffer[:count])
	if err != nil && b.isStalled.Load() {
		err = newSlowUploadError()
	}
	return count, err
}

// watchUpload applies the stall policy to one Read. The limiter of the connection counts too, because a proxy shares it among callers.
func (b *admittedBody) watchUpload() (stop func() time.Duration) {
	limit, limiter := b.handler.budget, b.upload.limiter
	isCapacityLow := func() bool { return limit.isLow() || limiter != nil && isExhausted(limiter) }
	return httpserver.StallPolicy{Timeout: limit.uploadStallTimeout, IsCapacityLow: isCapacityLow}.WatchTransfer(b.abortUpload)
}

func (b *admittedBody) abortUpload() {
	b.isStalled.Store(true)
	b.stopReading()
}

func newSlowUploadError() error {
	return newAPIError(connect.CodeUnavailable, fmt.Errorf(
		"request sent no data for %s, or under %d bytes per second, while other calls needed its capacity", stallTimeout, minUploadRate))
}

// stopReading fails the Read in progress, and all later ones.
func (b *admittedBody) stopReading() {
	_ = b.controller.SetReadDeadline(time.Unix(1, 0)) // It fails only for a closed connection.
}

// takeReservation moves the reservation to the caller. The next message of the stream costs only its bytes.
func (b *admittedBody) takeReservation() (taken reservation) {
	b.largeShare.ReduceTo(b.reader.readBytes)
	b.upload.share.ReduceTo(0)
	b.upload, b.hasEarlierMessage = upload{}, b.isMessage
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
