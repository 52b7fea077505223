package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

const (
	// FormatVersion is the version of the data directory and of frames.
	FormatVersion = 5
	// commandVersion is the version of the commands in the log.
	commandVersion = 2
	// A frame starts with FormatVersion and the CRC-32C of the rest.
	frameHeaderBytes = 5
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type position = raftlog.Position

func getEntryPosition(entry *raftpb.Entry) position {
	return position{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

// encodeMessage returns the encoding of message.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	buffer, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated code has no failure path for these messages.
	}
	return buffer
}

func isMutation(operation kv.Operation) bool {
	return operation.Kind == kv.CompareAndSwap || operation.Kind == kv.CompareAndDelete
}

// encodeFrame overwrites buffer if it is large enough.
func encodeFrame(buffer []byte, frame *storagepb.Frame) []byte {
	sizeBytes := frameHeaderBytes + frame.SizeVT()
	data := slices.Grow(buffer[:0], sizeBytes)[:sizeBytes]
	if _, err := frame.MarshalToSizedBufferVT(data[frameHeaderBytes:]); err != nil {
		panic(err) // The generated code has no failure path for these messages.
	}
	data[0] = FormatVersion
	binary.LittleEndian.PutUint32(data[1:], crc32.Checksum(data[frameHeaderBytes:], castagnoli))
	return data
}

func decodeFrame(data []byte) (*storagepb.Frame, error) {
	switch {
	case len(data) < frameHeaderBytes || len(data) > MaxMessageBytes:
		return nil, fmt.Errorf("frame size %d bytes is outside %d to %d", len(data), frameHeaderBytes, MaxMessageBytes)
	case data[0] != FormatVersion:
		return nil, fmt.Errorf("frame has format version %d, expected %d", data[0], FormatVersion)
	case binary.LittleEndian.Uint32(data[1:]) != crc32.Checksum(data[frameHeaderBytes:], castagnoli):
		return nil, errors.New("frame checksum mismatch")
	}
	frame := &storagepb.Frame{}
	if err := frame.UnmarshalVT(data[frameHeaderBytes:]); err != nil {
		return nil, fmt.Errorf("decode frame: %w", err)
	}
	if frame.Sender.GetIncarnation() == 0 {
		return nil, errors.New("frame has no sender incarnation")
	}
	for _, notice := range frame.Notices {
		if err := validateConfiguration(notice.Configuration); err != nil {
			return nil, fmt.Errorf("frame has an invalid notice for shard %d: %w", notice.Shard, err)
		}
	}
	for _, message := range frame.RaftMessages {
		if !isValidRaftMessage(message) {
			return nil, fmt.Errorf("frame has an invalid Raft message: shard %d, type %d, term %d", message.Shard, message.Type, message.Term)
		}
	}
	return frame, nil
}

// isValidRaftMessage excludes the messages that Raft treats as local or that this store never sends.
func isValidRaftMessage(message *storagepb.RaftMessage) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return message.Term != 0 && (len(message.Context) == 0 || len(message.Context) == readContextBytes)
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote,
		raftpb.MsgPreVoteResp, raftpb.MsgTransferLeader, raftpb.MsgTimeoutNow:
		return message.Term != 0
	default:
		return false
	}
}

func encodeRaftMessage(shard uint32, message *raftpb.Message) *storagepb.RaftMessage {
	encoded := &storagepb.RaftMessage{
		Shard: shard, Type: int32(message.GetType()), Term: message.GetTerm(),
		LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
	}
	entries := make([]storagepb.RaftEntry, len(message.Entries))
	encoded.Entries = slices.Grow(encoded.Entries, len(entries))
	for index, entry := range message.Entries {
		entries[index].Term, entries[index].Type, entries[index].Data = entry.GetTerm(), int32(entry.GetType()), entry.Data
		encoded.Entries = append(encoded.Entries, &entries[index])
	}
	return encoded
}

// A raftpb type has a pointer for each field. These hold it together with their targets, in one allocation.
type (
	decodedMessage struct {
		raftpb.Message
		from, to    NodeID
		messageType raftpb.MessageType
		entries     [1]*raftpb.Entry
	}
	decodedEntry struct {
		raftpb.Entry
		position
		entryType raftpb.EntryType
	}
)

func decodeRaftMessage(from, to NodeID, encoded *storagepb.RaftMessage) *raftpb.Message {
	m := &decodedMessage{from: from, to: to, messageType: raftpb.MessageType(encoded.Type)}
	m.From, m.To, m.Type, m.Term = &m.from, &m.to, &m.messageType, &encoded.Term
	m.LogTerm, m.Index, m.Commit = &encoded.LogTerm, &encoded.Index, &encoded.Commit
	m.Reject, m.RejectHint, m.Context = &encoded.Reject, &encoded.RejectHint, encoded.Context
	m.Entries = slices.Grow(m.entries[:0], len(encoded.Entries))
	for offset, entry := range encoded.Entries {
		e := &decodedEntry{position: position{Index: encoded.Index + 1 + uint64(offset), Term: entry.Term}, entryType: raftpb.EntryType(entry.Type)}
		e.Entry.Index, e.Entry.Term, e.Type, e.Data = &e.position.Index, &e.position.Term, &e.entryType, entry.Data
		m.Entries = append(m.Entries, &e.Entry)
	}
	return &m.Message
}
