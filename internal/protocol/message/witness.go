package message

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// MaxPastOwners is the number of owners that a shard record lists (F13).
const MaxPastOwners = 32

// WitnessState says whether an owner of a shard has stored a ceiling at or above a timestamp in the shard's present history.
type WitnessState int

const (
	// WitnessConfirmed means that it has.
	WitnessConfirmed WitnessState = iota
	// WitnessContradicted means that it has not, so the shard has returned to a copy.
	WitnessContradicted
	// WitnessTruncated means that the shard has had MaxPastOwners later owners.
	WitnessTruncated
	// WitnessUnrecorded means that an agent of an earlier release has dropped the list since.
	WitnessUnrecorded
)

// GetWitnessState looks up owner, the low half of an agent's ID, in the reply to a FeedRequest without a feed (F13).
func GetWitnessState(probeReply *Message, owner uint32, timestamp hlc.Timestamp) WitnessState {
	owners := probeReply.GetFeedReply().GetPastOwners()
	isWitness := func(past *record.PastOwner) bool { return uint32(past.Owner) == owner && past.CeilingTs >= timestamp }
	switch {
	case uint32(probeReply.Owner) == owner || slices.ContainsFunc(owners, isWitness):
		return WitnessConfirmed
	case len(owners) > 0 && owners[0].CeilingTs < timestamp:
		return WitnessContradicted
	case len(owners) >= MaxPastOwners:
		return WitnessTruncated
	}
	return WitnessUnrecorded
}
