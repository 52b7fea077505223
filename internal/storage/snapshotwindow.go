package storage

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/storage/catchup"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// maxWindowBytes bounds the unacknowledged chunks of a transfer. It exceeds Raft's window, so that a transfer
	// overtakes the writes on any link on which the follower can keep up from the log.
	maxWindowBytes = 2 * maxInflightBytes
	// The first round has one unacknowledged chunk, and each of the next maxWindowDoublingCount has twice as many as the one before.
	maxWindowDoublingCount = 3
)

// chunkWindow sends the chunks of one transfer. It belongs to the sending goroutine.
type chunkWindow struct {
	replica  *replica
	peer     *replicaPeer
	transfer *snapshotTransfer
	// chunks is unacknowledged, in ascending order of sequence number.
	chunks     []*outgoingChunk
	totalBytes int
	// lastAck is the latest acknowledgment that advanced or ended the transfer, and resumeTime the end of the pause that it asked for.
	lastAck    *storagepb.SnapshotAck
	resumeTime time.Time
	// minRoundTrip is the shortest time from the first transmission of a chunk to its acknowledgment, or zero.
	minRoundTrip time.Duration
}

func isFinalAck(ack *storagepb.SnapshotAck) bool {
	return ack.GetIsComplete() || ack.GetChunkCount() == 0
}

// deliverChunk sends chunk, and waits until the window has room for another. It returns the latest
// acknowledgment, which for the first and the last chunk is their own, or nil if the transfer is canceled.
func (w *chunkWindow) deliverChunk(ctx context.Context, chunk *storagepb.SnapshotChunk) *storagepb.SnapshotAck {
	inc, roundNumber := w.replica.incarnation, w.transfer.roundNumber
	maxChunkCount := 1 << min(roundNumber, maxWindowDoublingCount)
	//mutation:blocking.rateLimit false
	if w.transfer.isBlocking.Load() {
		chunk.IsUrgent = true
		if chunk.SequenceNumber > sizeSequenceNumber { // The receiver has reserved the space.
			maxChunkCount = 1 << maxWindowDoublingCount
		}
	}
	outgoing := &outgoingChunk{chunk: chunk, sizeBytes: chunk.SizeVT()}
	var delay time.Duration
	if !chunk.IsUrgent {
		senderDelay, _ := inc.node.catchUpPacer.ReserveBytes(catchup.Outgoing, getLimitedBytes(outgoing.sizeBytes, roundNumber))
		delay = max(senderDelay, time.Until(w.resumeTime))
	}
	if wait.ForDuration(ctx, delay) != nil {
		return nil
	}
	w.chunks, w.totalBytes = append(w.chunks, outgoing), w.totalBytes+outgoing.sizeBytes
	outgoing.sendTime = time.Now()
	w.queueChunk(outgoing)
	// The follower drops a chunk that overtakes a large or a lost one.
	mustDrain := chunk.SequenceNumber == 0 || chunk.IsLast || outgoing.sizeBytes > inc.config.LargeValueBytes
	for len(w.chunks) > 0 && (mustDrain || len(w.chunks) >= maxChunkCount || w.totalBytes >= maxWindowBytes) {
		wasResent := w.awaitOldestChunk(ctx)
		if mustDrain = mustDrain || wasResent; isFinalAck(w.lastAck) {
			break
		}
	}
	return w.lastAck
}

// awaitOldestChunk resends that chunk until the follower answers it. It clears lastAck if the transfer is canceled.
func (w *chunkWindow) awaitOldestChunk(ctx context.Context) (wasResent bool) {
	tickInterval := w.replica.incarnation.config.TickInterval
	delay := min(max(minResendTicks*tickInterval, 2*w.minRoundTrip), maxResendTicks*tickInterval)
	for resend := time.After(delay); ; {
		select {
		case <-ctx.Done():
			w.lastAck = nil
			return wasResent
		case ack := <-w.transfer.acks:
			if isFinalAck(ack) || ack.ChunkCount > w.chunks[0].chunk.SequenceNumber {
				w.acceptAck(ack)
				return wasResent
			}
		case <-resend:
			w.queueChunk(w.chunks[0])
			delay, wasResent = min(2*delay, maxResendTicks*tickInterval), true
			resend = time.After(delay)
		}
	}
}

func (w *chunkWindow) acceptAck(ack *storagepb.SnapshotAck) {
	w.lastAck, w.resumeTime = ack, time.Now().Add(time.Duration(ack.DelayNanoseconds))
	for len(w.chunks) > 0 && w.chunks[0].chunk.SequenceNumber < ack.ChunkCount {
		w.transfer.acknowledgedBytes.Add(int64(w.chunks[0].sizeBytes))
		if roundTrip := time.Since(w.chunks[0].sendTime); w.minRoundTrip == 0 || roundTrip < w.minRoundTrip {
			w.minRoundTrip = max(roundTrip, time.Nanosecond)
		}
		w.totalBytes -= w.chunks[0].sizeBytes
		w.chunks[0], w.chunks = nil, w.chunks[1:]
	}
}

func (w *chunkWindow) queueChunk(outgoing *outgoingChunk) {
	w.replica.incarnation.events.pushItem(func() {
		if w.peer.transfer == w.transfer {
			outgoing.sendToPeer(w.replica, w.peer)
		}
	})
}

// outgoingChunk belongs to the Raft loop once it is queued.
type outgoingChunk struct {
	chunk     *storagepb.SnapshotChunk
	sizeBytes int
	sendTime  time.Time
	// A large chunk is not sent again while it is queued, nor before resendTick.
	isQueued   bool
	resendTick uint64
}

func (o *outgoingChunk) sendToPeer(r *replica, peer *replicaPeer) {
	inc, chunk := r.incarnation, o.chunk
	if o.isQueued || inc.tickCount < o.resendTick {
		return
	}
	chunk.LogSample = r.conflicts.newLeaderSample(chunk.State.GetApplied().DecodePosition())
	if chunk.Generation = r.configuration.Generation; o.sizeBytes <= inc.config.LargeValueBytes {
		frame := peer.session.getFrame(o.sizeBytes)
		frame.SnapshotChunks = append(frame.SnapshotChunks, chunk)
		return
	}
	o.isQueued = true
	peer.session.sendLargeFrame(func() (*storagepb.Frame, error) {
		return &storagepb.Frame{SnapshotChunks: []*storagepb.SnapshotChunk{chunk}}, nil
	}, func(isDelivered bool) {
		if o.isQueued = false; isDelivered { // The follower is staging it.
			o.resendTick = inc.tickCount + maxResendTicks
		}
	})
}
