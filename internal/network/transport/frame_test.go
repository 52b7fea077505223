package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/config/credentials"
)

// segmentedReader returns its data in reads of random sizes.
type segmentedReader struct {
	data         []byte
	random       *rand.Rand
	maxReadBytes int
}

func (r *segmentedReader) Read(buffer []byte) (int, error) {
	if len(r.data) == 0 {
		return 0, io.EOF
	}
	byteCount := copy(buffer, r.data[:min(len(r.data), 1+r.random.IntN(r.maxReadBytes))])
	r.data = r.data[byteCount:]
	return byteCount, nil
}

func newExemptUpload() *upload {
	return &upload{queues: newUploadQueues(memory.NewPool(0)), isExempt: true}
}

// parseStream returns the frames of a stream between two storage nodes, and the error that ended it.
func parseStream(stream []byte, seed uint64, maxReadBytes int) (frames []Frame, reader *frameReader, err error) {
	source := &segmentedReader{data: stream, random: rand.New(rand.NewPCG(seed, 0)), maxReadBytes: maxReadBytes}
	reader = &frameReader{source: source, sender: credentials.RoleStorage, receiver: credentials.RoleStorage, upload: newExemptUpload()}
	for err == nil {
		var batch []Frame
		batch, err = reader.readBatch()
		for _, frame := range batch {
			frames = append(frames, Frame{Channel: frame.Channel, Payload: append([]byte{}, frame.Payload...)})
		}
	}
	return frames, reader, err
}

func encodeFrames(t testing.TB, frames ...Frame) (stream []byte) {
	for _, frame := range frames {
		var err error
		stream, err = appendFrame(stream, frame.Channel, Bytes(frame.Payload), len(frame.Payload))
		require.NoError(t, err)
	}
	return stream
}

func encodeHeader(size uint32, channel Channel) []byte {
	return append(binary.BigEndian.AppendUint32(nil, size), byte(channel))
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	for seed := range uint64(100) {
		source := rand.NewChaCha8([32]byte{byte(seed)})
		random := rand.New(source)
		expected := make([]Frame, 1+random.IntN(30))
		for index := range expected {
			expected[index] = Frame{Channel: ChannelProtocol + Channel(random.IntN(3)), Payload: make([]byte, random.IntN(1<<random.IntN(18)))}
			_, _ = source.Read(expected[index].Payload)
		}
		actual, reader, err := parseStream(encodeFrames(t, expected...), seed, 4<<random.IntN(15))
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, expected, actual, "seed %d", seed)
		require.LessOrEqual(t, cap(reader.buffer), retainedReadBytes, "seed %d", seed)
	}
}

func TestDeclaredSizeAllocatesNothing(t *testing.T) {
	frames, reader, err := parseStream(append(encodeHeader(MaxPayloadBytes, ChannelRaft), make([]byte, 100)...), 1, 64)
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, frames)
	require.Equal(t, initialReadBytes, cap(reader.buffer))
}

func TestInvalidHeadersAreRefused(t *testing.T) {
	for expected, header := range map[string][]byte{
		"payload size 83886081 exceeds MaxPayloadBytes 83886080": encodeHeader(MaxPayloadBytes+1, ChannelRaft),
		"role storage may not send on channel 200":               encodeHeader(1, 200),
		"role storage may not send on channel 4":                 encodeHeader(1, ChannelAdmin),
	} {
		_, _, err := parseStream(header, 1, 2)
		require.ErrorContains(t, err, expected)
	}
}

func TestPayloadThatLeavesAGapIsNotSent(t *testing.T) {
	buffer, err := appendFrame([]byte("earlier"), ChannelProtocol, Bytes("ab"), 3)
	require.ErrorContains(t, err, "wrote 2 bytes, but SizeVT is 3")
	require.Equal(t, "earlier", string(buffer))
}

func FuzzFrameReader(f *testing.F) {
	f.Add(encodeFrames(f, Frame{ChannelRaft, []byte("first")}, Frame{}, Frame{ChannelProtocol, make([]byte, 3000)}), uint64(1))
	f.Add(encodeHeader(MaxPayloadBytes, ChannelGossip), uint64(2))
	f.Add(bytes.Repeat([]byte{0xff}, 9), uint64(3))
	f.Add(append(encodeHeader(100_000, ChannelRaft), make([]byte, 2*retainedReadBytes)...), uint64(4000))
	f.Fuzz(func(t *testing.T, stream []byte, seed uint64) {
		// A direct parser of the whole stream is the reference.
		var expected []Frame
		isValid := true
		for rest := stream; len(rest) >= headerBytes; {
			size, channel := int(binary.BigEndian.Uint32(rest)), Channel(rest[4])
			if isValid = size <= MaxPayloadBytes && channel <= ChannelRaft; !isValid || len(rest) < headerBytes+size {
				break
			}
			if channel != channelKeepalive {
				expected = append(expected, Frame{channel, rest[headerBytes : headerBytes+size]})
			}
			rest = rest[headerBytes+size:]
		}
		actual, reader, err := parseStream(stream, seed, 1+int(seed%5000))
		if reader.largeBuffer != nil {
			require.GreaterOrEqual(t, len(stream), retainedReadBytes)
			require.LessOrEqual(t, cap(*reader.largeBuffer), cap(reader.buffer)*5/4, "the buffer follows the size of its frame")
			require.EqualValues(t, cap(*reader.largeBuffer), reader.upload.queue.quota.GetUsedBytes())
		} else {
			require.LessOrEqual(t, cap(reader.buffer), max(initialReadBytes, 2*len(stream)))
		}
		if isValid {
			require.ErrorIs(t, err, io.EOF)
		} else {
			require.ErrorIs(t, err, errInvalidFrame)
			expected = expected[:min(len(actual), len(expected))] // The read with the invalid header yields nothing.
		}
		require.Equal(t, encodeFrames(t, expected...), encodeFrames(t, actual...))
	})
}

func BenchmarkReadLargeFrame(b *testing.B) {
	for _, size := range []int{100 << 10, 1 << 20} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			stream := append(encodeHeader(uint32(size), ChannelProtocol), make([]byte, size)...)
			source := bytes.NewReader(nil)
			reader := frameReader{source: source, upload: newExemptUpload()}
			b.ReportAllocs()
			for b.Loop() {
				for source.Reset(stream); source.Len() > 0; {
					_, _ = reader.readBatch() // The stream is valid.
				}
			}
		})
	}
}
