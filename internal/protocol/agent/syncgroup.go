package agent

import (
	"fmt"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the root's side of a synchronized round (V5).

// maxSyncMembers exceeds the number of requests in any round of a read.
const maxSyncMembers = 2 * hlc.MaxShardCount

type syncTable struct {
	// syncGroups has, by ID, the groups of which this agent is the root.
	syncGroups map[uint64]*syncGroup
	// syncReporters has, by request ID, the members that await the reply to a report.
	syncReporters map[uint64]*syncMember
}

// syncGroup starts each step once all members have reported the previous one.
type syncGroup struct {
	// incarnation distinguishes the group from an earlier one with its ID, which has expired or had another root agent.
	incarnation uint64
	step        message.SyncStep
	// reportCount counts the members that have reported step.
	reportCount int
	members     []syncGroupMember
	snapshotTs  hlc.Timestamp
}

// syncGroupMember holds the first report of each step. A retransmitted Read can execute again, and then gets those values.
type syncGroupMember struct {
	nextStep    message.SyncStep
	owner       uint64
	watermarkTs hlc.Timestamp
	// pendingReport is the latest report that has no reply, or nil.
	pendingReport *requestKey
}

func (v *requestValidator) validateSyncMember(member *message.SyncMember) error {
	if member.GetIndex() >= member.GetMemberCount() || member.MemberCount > maxSyncMembers || int(member.RootShard) >= v.config.ShardCount {
		return fmt.Errorf("index %d, member count %d or root shard %d of a synchronized round is out of range",
			member.GetIndex(), member.GetMemberCount(), member.GetRootShard())
	}
	return nil
}

func (a *Agent) handleSyncReport(key requestKey, report *message.SyncReport) {
	if !a.IsReady() {
		a.sendFailure(key, &message.Failure{Reason: message.Failure_NOT_OWNER})
		return
	}
	group := a.findOrAddSyncGroup(report)
	if group == nil {
		a.sendReply(key, wrapSyncReply(&message.SyncReply{Step: message.SyncStep_SYNC_CANCEL}))
		return
	}
	member := &group.members[report.Member.Index]
	isRetransmission := member.pendingReport != nil && *member.pendingReport == key
	member.pendingReport = &key
	switch {
	case report.Step < group.step || group.step >= message.SyncStep_SYNC_READ_AT:
		a.answerSyncReport(group, member)
	case report.Step == message.SyncStep_SYNC_CANCEL:
		a.startSyncStep(group, report.Step)
	//mutation:V5.firstReport true 2 of 2
	case report.Step == group.step && member.nextStep == group.step:
		if report.Step == message.SyncStep_SYNC_PAUSE {
			member.owner, member.watermarkTs = report.Owner, report.Timestamp
		}
		group.snapshotTs = max(group.snapshotTs, report.Timestamp)
		member.nextStep++
		//mutation:V5.allMembers replace len(group.members) => 1
		if group.reportCount++; group.reportCount == len(group.members) {
			a.startSyncStep(group, group.step+1)
		}
	case isRetransmission:
		a.sendFailure(key, &message.Failure{Reason: message.Failure_IN_PROGRESS})
	}
}

// findOrAddSyncGroup returns nil if report is invalid, or belongs to another incarnation.
func (a *Agent) findOrAddSyncGroup(report *message.SyncReport) *syncGroup {
	if a.validator.validateSyncMember(report.GetMember()) != nil || report.Timestamp > hlc.MaxValid {
		return nil
	}
	id, memberCount := report.Member.GroupId, int(report.Member.MemberCount)
	group := a.syncGroups[id]
	if group == nil {
		a.lastQueryID++
		group = &syncGroup{incarnation: a.lastQueryID, members: make([]syncGroupMember, memberCount)}
		a.syncGroups[id] = group
		a.scheduleAfter(2*a.getSyncTimeout(), func() { delete(a.syncGroups, id) })
	}
	//mutation:V5.incarnation false 2 of 3
	if len(group.members) != memberCount || report.Incarnation != 0 && report.Incarnation != group.incarnation {
		return nil
	}
	return group
}

func (a *Agent) startSyncStep(group *syncGroup, step message.SyncStep) {
	group.step, group.reportCount = step, 0
	for index := range group.members {
		if member := &group.members[index]; member.pendingReport != nil {
			a.answerSyncReport(group, member)
		}
	}
}

func (a *Agent) answerSyncReport(group *syncGroup, member *syncGroupMember) {
	a.sendReply(*member.pendingReport, wrapSyncReply(&message.SyncReply{
		Step: group.step, Incarnation: group.incarnation, SnapshotTs: group.snapshotTs, Owner: member.owner, WatermarkTs: member.watermarkTs,
	}))
	member.pendingReport = nil
}

func wrapSyncReply(reply *message.SyncReply) *message.Message {
	return &message.Message{HasWaited: true, Body: &message.Message_SyncReply{SyncReply: reply}}
}
