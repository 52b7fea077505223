package main

import (
	"context"
	"fmt"
)

// The contractor workload. A manager adds a guest to a board's access list and to the guest's list
// of boards, removes it from both, and then posts a card that this guest must not see.
const boardCount = 2

type boardRead struct {
	IsMember, HasBoardLink, SeesConfidentialCard bool
}

type board struct{ accessListKey, linksKey, cardKey, guest string }

func newBoard(index int, guestNumber int32) board {
	return board{fmt.Sprint("acl/", index), fmt.Sprint("links/", index), fmt.Sprint("card/", index), formatMember(guestNumber)}
}

func (b board) newAuthorizedRead() request {
	return request{
		Conditions: []condition{requireField(b.accessListKey, b.guest)},
		Keys:       []keySelector{{Key: b.linksKey, Fields: []string{b.guest}}, {Key: b.cardKey}},
	}
}

func (c *client) manageBoard(ctx context.Context, index int) {
	b := newBoard(index, c.boardGuests[index].Add(1))
	if c.addGuest(ctx, b) {
		c.removeGuestAndPost(ctx, b)
	}
}

// addGuest reports whether the addition is known to be committed.
func (c *client) addGuest(ctx context.Context, b board) bool {
	addition, role := c.newSubmission(ctx, b.accessListKey), &field{Field: b.guest, Value: formatValue("guest")}
	addition.body.Writes = []write{{Key: b.accessListKey, SetField: role}, {Key: b.linksKey, SetField: role}}
	return c.submitCommit(ctx, addition) == resultCommitted
}

func (c *client) removeGuestAndPost(ctx context.Context, b board) {
	removal, name := c.newSubmission(ctx, b.accessListKey), &field{Field: b.guest}
	removal.body.Writes = []write{{Key: b.accessListKey, DeleteField: name}, {Key: b.linksKey, DeleteField: name}}
	_, output := c.recordCommit(ctx, c.selectEndpoint(), c.selectTimeout(), removal)

	// The poster learns of the removal in exactly one of six ways.
	c.session = session{}
	post := c.newSubmission(ctx, b.cardKey)
	post.body.Writes = []write{{Key: b.cardKey, Put: &put{formatValue(b.guest), map[string][]byte{b.guest: formatValue("guest")}}}}
	var isRemoved bool
	switch c.random.IntN(6) {
	case 0:
		isRemoved = output.result == resultCommitted
	case 1:
		isRemoved, output, post.body.AfterTransactionIDs = true, reply{}, []string{removal.transaction.ID}
	case 2:
		_, output = c.sendInSession(ctx, c.selectEndpoint(), selectElement(c.random, []string{methodSettle, methodGetOutcome}), request{TransactionID: removal.transaction.ID})
		isRemoved = output.result == resultCommitted
	case 3:
		_, output = c.sendInSession(ctx, c.selectEndpoint(), methodRead, request{Keys: []keySelector{{Key: b.accessListKey, Fields: []string{b.guest}}}})
		isRemoved = output.result == resultRead && len(output.Items[0].Fields) == 0
	case 4:
		_, output = c.sendInSession(ctx, c.selectEndpoint(), methodRead, b.newAuthorizedRead())
		isRemoved = output.result == resultConditionFailed
	case 5:
		isRemoved, output = output.result == resultCommitted, reply{}
	}
	if isRemoved {
		post.body.SessionToken = output.SessionToken
		c.submitCommit(ctx, post)
	}
}

// readBoard reads as the newest guest, without a token.
func (c *client) readBoard(ctx context.Context) {
	index := c.random.IntN(boardCount)
	b := newBoard(index, c.boardGuests[index].Load())
	if c.drawPercent(20) {
		c.requireMembershipAndCard(ctx, b)
		return
	}
	target, body := c.selectEndpoint(), b.newAuthorizedRead()
	isClosure := c.drawPercent(50)
	if isClosure {
		target, body = c.newReadOnlyEndpoint(), request{Keys: append([]keySelector{{Key: b.accessListKey, Fields: []string{b.guest}}}, body.Keys...)}
	}
	recorded, output := c.recordCall(ctx, target, c.timeout, methodRead, body, nil)
	if output.result != resultRead {
		return
	}
	recorded.Board = b.observeItems(!isClosure || len(output.Items[0].Fields) > 0, output.Items)
}

// observeItems interprets items, which end with those of newAuthorizedRead.
func (b board) observeItems(isMember bool, items []item) *boardRead {
	links, card := items[len(items)-2], items[len(items)-1]
	return &boardRead{
		IsMember: isMember, HasBoardLink: len(links.Fields) > 0,
		SeesConfidentialCard: string(card.Value) == string(formatValue(b.guest)),
	}
}

// requireMembershipAndCard sends a read or a commit whose two conditions are never true together.
func (c *client) requireMembershipAndCard(ctx context.Context, b board) {
	method, body := methodRead, request{Keys: []keySelector{{Key: b.linksKey, Fields: []string{b.guest}}}}
	if c.drawPercent(50) {
		method, body = methodCommit, c.newSubmission(ctx, b.cardKey).body
		body.Writes = []write{{Key: b.cardKey + "/comment", Put: &put{Value: formatValue(b.guest)}}}
	}
	body.Conditions = []condition{requireField(b.accessListKey, b.guest), requireField(b.cardKey, b.guest)}
	if recorded, output := c.recordCall(ctx, c.selectEndpoint(), c.timeout, method, body, nil); output.result == getSuccessResult(method) {
		recorded.Board = &boardRead{IsMember: true, SeesConfidentialCard: true}
	}
}

func (k *checker) checkBoard(c *call) {
	switch {
	case c.Board == nil:
	case c.Board.IsMember && c.Board.SeesConfidentialCard:
		k.addViolation("contractor-leak", "%s", formatJSON(c))
	case c.Board.IsMember != c.Board.HasBoardLink:
		k.addViolation("partial-removal", "%s", formatJSON(c))
	}
}
