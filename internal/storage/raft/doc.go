// Package raft implements the consensus rules of one Raft group: elections with pre-votes, replication with flow
// control, joint configurations, leadership transfer and read rounds. It has no log, clock or network of its own,
// and allocates nothing per entry or message. journal/raft-core.md says why it is not a library.
//
// A Group calls its Host directly. The host must guarantee:
//
//  1. A change of the log or the vote is visible to the next call at once, and reaches the disk in order.
//  2. A message that is passed to SendAfterSync leaves only after all earlier changes are durable. That includes
//     those that a member addresses to itself, which the host passes to Step.
//  3. It calls SetMembers only with committed configurations, and proposes one only as a leader that has committed
//     an entry of its own term and the previous configuration.
//  4. It calls no method of the Group from a method of Host, except FinishSnapshot.
package raft
