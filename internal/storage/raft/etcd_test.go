package raft

import (
	"encoding/binary"
	"io"
	"log"

	etcd "go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// etcdMember is a member of an earlier release, which used the Raft library of etcd. It keeps a copy of its state in host.
type etcdMember struct {
	host    *memoryHost
	storage *etcd.MemoryStorage
	node    *etcd.RawNode
	state   *raftpb.ConfState
}

func newEtcdMember(host *memoryHost, members Members) *etcdMember {
	m := &etcdMember{host: host, storage: etcd.NewMemoryStorage(), state: &raftpb.ConfState{Voters: members.Voters}}
	_ = m.storage.ApplySnapshot(m.newSnapshot(host.log[0].GetPosition()))
	_ = m.storage.Append(encodeEtcdEntries(host.log[1:]))
	_ = m.storage.SetHardState(&raftpb.HardState{Term: new(host.term), Vote: new(host.vote), Commit: new(host.log[0].Index)})
	m.node, _ = etcd.NewRawNode(&etcd.Config{
		ID: host.id, ElectionTick: 10, HeartbeatTick: 3, Storage: m.storage, MaxSizePerMsg: 64, MaxInflightMsgs: 3, CheckQuorum: true, PreVote: true,
		DisableProposalForwarding: true, Logger: &etcd.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	return m
}

func (m *etcdMember) newSnapshot(at Position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: m.state}}
}

func encodeEtcdEntries(entries []Entry) (encoded []*raftpb.Entry) {
	for _, entry := range entries {
		encoded = append(encoded, &raftpb.Entry{Index: &entry.Index, Term: &entry.Term, Data: entry.Data})
	}
	return encoded
}

func decodeEtcdEntries(encoded []*raftpb.Entry) (entries []Entry) {
	for _, entry := range encoded {
		entries = append(entries, Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data})
	}
	return entries
}

func (m *etcdMember) Tick()                    { m.node.Tick() }
func (m *etcdMember) IsLeader() bool           { return m.node.BasicStatus().RaftState == etcd.StateLeader }
func (m *etcdMember) GetCommit() uint64        { return m.node.BasicStatus().GetCommit() }
func (m *etcdMember) Propose(data []byte) bool { return m.node.Propose(data) == nil }
func (m *etcdMember) SendEmptyAppends()        {}

func (m *etcdMember) TransferLeadership(id uint64) {
	if m.IsLeader() {
		m.node.TransferLeader(id)
	}
}

func (m *etcdMember) FinishSnapshot(id uint64, _ bool) {
	m.node.ReportSnapshot(id, etcd.SnapshotFailure)
}

func (m *etcdMember) Step(from uint64, message *Message) {
	encoded := &raftpb.Message{
		From: &from, To: &m.host.id, Type: raftpb.MessageType(message.Type).Enum(), Term: &message.Term, Index: &message.Index, LogTerm: &message.LogTerm,
		Commit: &message.Commit, Reject: &message.IsRejection, RejectHint: &message.RejectHint, Entries: encodeEtcdEntries(message.Entries),
	}
	switch {
	case message.Type == Snapshot:
		encoded.Snapshot = m.newSnapshot(Position{Index: message.Index, Term: message.LogTerm})
	case message.IsTransfer:
		encoded.Context = []byte("CampaignTransfer")
	case message.ReadRound != 0:
		encoded.Context = binary.LittleEndian.AppendUint64(nil, message.ReadRound)
	}
	_ = m.node.Step(encoded)
}

// Flush syncs at once.
func (m *etcdMember) Flush() {
	for m.node.HasReady() {
		ready := m.node.Ready()
		if metadata := ready.Snapshot.GetMetadata(); metadata != nil {
			_ = m.storage.ApplySnapshot(ready.Snapshot)
			m.host.ResetLog(Position{Index: metadata.GetIndex(), Term: metadata.GetTerm()})
		}
		if len(ready.Entries) > 0 {
			_ = m.storage.Append(ready.Entries)
			m.host.AppendEntries(decodeEtcdEntries(ready.Entries))
		}
		if ready.HardState != nil {
			m.host.SaveVote(ready.GetTerm(), ready.GetVote())
		}
		for _, sent := range ready.Messages {
			message := Message{
				Type: MessageType(sent.GetType()), Term: sent.GetTerm(), Index: sent.GetIndex(), LogTerm: sent.GetLogTerm(), Commit: sent.GetCommit(),
				IsRejection: sent.GetReject(), RejectHint: sent.GetRejectHint(), Entries: decodeEtcdEntries(sent.Entries), IsTransfer: len(sent.Context) > 8,
			}
			if metadata := sent.Snapshot.GetMetadata(); metadata != nil {
				message.Index, message.LogTerm = metadata.GetIndex(), metadata.GetTerm()
			} else if len(sent.Context) == 8 {
				message.ReadRound = binary.LittleEndian.Uint64(sent.Context)
			}
			m.host.Send(sent.GetTo(), message)
		}
		m.host.syncDisk()
		m.node.Advance(ready)
	}
}
