package agent

import "jubilee.example/jubilee/internal/record"

// maxSpareValueBytes bounds the buffers that wait for reuse, and so the size of one buffer.
const maxSpareValueBytes = 1 << 20

// valueBuffers holds the data records of one batch in one buffer, and reuses it once the batch has succeeded.
type valueBuffers struct {
	isEnabled  bool
	current    []byte
	spares     [][]byte
	spareBytes int
}

// encodeRecord returns a value that is valid until its buffer is released.
func (b *valueBuffers) encodeRecord(data *record.Data) []byte {
	if !b.isEnabled {
		return record.Encode(data)
	}
	if last := len(b.spares) - 1; b.current == nil && last >= 0 {
		b.current, b.spares[last], b.spares = b.spares[last], nil, b.spares[:last]
		b.spareBytes -= cap(b.current)
	}
	start, sizeBytes := len(b.current), record.GetEncodedBytes(data)
	if sizeBytes > maxSpareValueBytes/2 {
		return record.Encode(data)
	}
	if start+sizeBytes > cap(b.current) { // The earlier values stay in the previous buffer, which is not reused.
		start, b.current = 0, make([]byte, 0, min(2*(cap(b.current)+sizeBytes), maxSpareValueBytes))
	}
	b.current = b.current[:start+sizeBytes]
	return record.EncodeInto(b.current[start:len(b.current):len(b.current)], data)
}

// takeBuffer returns the buffer of the values since the previous call, or nil.
func (b *valueBuffers) takeBuffer() (buffer []byte) {
	buffer, b.current = b.current, nil
	return buffer
}

func (b *valueBuffers) releaseBuffer(buffer []byte) {
	if buffer != nil && b.spareBytes+cap(buffer) <= maxSpareValueBytes {
		b.spares, b.spareBytes = append(b.spares, buffer[:0]), b.spareBytes+cap(buffer)
	}
}
