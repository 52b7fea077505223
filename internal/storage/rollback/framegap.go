package rollback

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// MaxReorderDelay is how long after a later frame an overtaken one keeps its appends.
const MaxReorderDelay = 250 * time.Millisecond

// frameGap is the missing frames between two accepted ones.
type frameGap struct {
	previous, next frameNumbers
	expiryTime     time.Time
}

// frameNumbers holds the Number and ReceivedNumber of a frame.
type frameNumbers struct{ sent, received uint64 }

// frameGaps is ordered by frame number, and thus by expiryTime. It is empty while frames arrive in order.
type frameGaps []frameGap

// addGap records the frames, if any, that next has overtaken.
func (g *frameGaps) addGap(previous, next frameNumbers, now time.Time) {
	if next.sent > previous.sent+1 {
		*g = slices.DeleteFunc(*g, func(gap frameGap) bool { return now.After(gap.expiryTime) })
		*g = append(*g, frameGap{previous: previous, next: next, expiryTime: now.Add(MaxReorderDelay)})
	}
}

// fillGap accepts an overtaken frame if it and all accepted ones would also have been accepted in the order of their
// numbers. journal/reordered-replication.md has the argument.
func (g *frameGaps) fillGap(frame *storagepb.Frame, now time.Time) (isAccepted bool) {
	late := frameNumbers{sent: frame.Number, received: frame.ReceivedNumber}
	index := slices.IndexFunc(*g, func(gap frameGap) bool { return gap.previous.sent < late.sent && late.sent < gap.next.sent })
	//mutation:frameGap.accept true
	if index < 0 {
		return false
	}
	before, after := (*g)[index], (*g)[index]
	//mutation:frameGap.previous false 1 of 3
	//mutation:frameGap.next false 2 of 3
	//mutation:frameGap.expiry false 3 of 3
	if late.received < before.previous.received || late.received > after.next.received || now.After(after.expiryTime) {
		return false
	}
	before.next, after.previous = late, late
	//mutation:frameGap.once skip
	*g = slices.Replace(*g, index, index+1, before, after)
	return true
}
