package workload

import (
	"bytes"
	"fmt"
)

// The contractor case is three commits, each sent by another client:
//
//  1. The grant adds the contractor to a board's access list, and the board to the contractor's list.
//  2. The removal deletes both entries.
//  3. The post writes the board's confidential card.
//
// Half of the cases use one session. In the others the post starts a new session, and the contractor's
// closure reads the lists before the removal and the card after the post.
//
// Both entries and the card carry the ID of the grant, so a single read suffices to detect a leak or
// half a change, even if cases overlap on one board or a commit with an unknown outcome applies late.
const (
	contractorStepCount  = 3
	contractorBoardCount = 4
	contractorName       = "contractor"
	boardFieldName       = "board"
	grantIDBytes         = MinValueBytes
)

// formatContractorKeys returns the board's access list, the contractor's list and the confidential card.
func (b boardsTraffic) formatContractorKeys(board int) (accessListKey, boardListKey, cardKey string) {
	return b.formatAccessListKey(board), b.formatKey(boardListNamespace, board), b.formatKey(confidentialNamespace, board)
}

func (b boardsTraffic) generateContractorCase() *Transaction {
	board := b.random.IntN(contractorBoardCount)
	accessListKey, boardListKey, cardKey := b.formatContractorKeys(board)
	grantID := b.generateFieldValue()
	generateTaggedValue := func() []byte { return append(b.generateFieldValue(), grantID...) }

	grant := b.buildCommit(b.drawPopularCards(2),
		Write{Operation: SetField, Key: accessListKey, Field: contractorName, Value: generateTaggedValue()},
		Write{Operation: SetField, Key: boardListKey, Field: boardFieldName, Value: generateTaggedValue()})
	grant.Next = b.buildCommit(b.drawPopularCards(2),
		Write{Operation: DeleteField, Key: accessListKey, Field: contractorName},
		Write{Operation: DeleteField, Key: boardListKey, Field: boardFieldName})
	grant.Next.Next = b.buildCommit(b.drawPopularCards(1),
		Write{Operation: Put, Key: cardKey, Value: generateTaggedValue()})
	if b.drawBoolean(0.5) {
		grant.Next.EnclosingRead, grant.Next.Next.StartsNewSession = b.buildContractorRead(board, nil), true
	}
	return grant
}

func (b boardsTraffic) generateContractorRead() *Transaction {
	return b.buildContractorRead(b.random.IntN(contractorBoardCount), b.drawPopularCards(3))
}

func (b boardsTraffic) buildContractorRead(board int, cards []int) *Transaction {
	accessListKey, boardListKey, cardKey := b.formatContractorKeys(board)
	read := b.buildRead(cards,
		Selector{Key: accessListKey, Field: contractorName},
		Selector{Key: boardListKey, Field: boardFieldName},
		Selector{Key: cardKey})
	read.IsContractorRead = true
	return read
}

// CheckContractorRead returns an error if items, the result of a transaction with IsContractorRead,
// show half of a grant or removal, or a confidential card with the membership that was removed
// before the card was posted.
func CheckContractorRead(read *Transaction, items []Item) error {
	accessListGrant := getGrantID(items[0].Fields[contractorName])
	boardListGrant := getGrantID(items[1].Fields[boardFieldName])
	if !bytes.Equal(accessListGrant, boardListGrant) {
		return fmt.Errorf("P2 atomicity: one read shows grant [%x] in %q but grant [%x] in %q",
			accessListGrant, read.Reads[0].Key, boardListGrant, read.Reads[1].Key)
	}
	if accessListGrant != nil && bytes.Equal(accessListGrant, getGrantID(items[2].Value)) {
		return fmt.Errorf("P3 causality or P7 real-time order: one read shows grant [%x] in %q and the card %q that was posted after its removal",
			accessListGrant, read.Reads[0].Key, read.Reads[2].Key)
	}
	return nil
}

func getGrantID(value []byte) []byte {
	if len(value) < MinValueBytes+grantIDBytes {
		return nil
	}
	return value[MinValueBytes : MinValueBytes+grantIDBytes]
}
