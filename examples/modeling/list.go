// Package modeling has the code of docs/data-modeling.md and docs/recipes.md, to copy into an application.
package modeling

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"jubilee.example/jubilee"
)

var errNoSuchCard = errors.New("card does not exist")

func appendCard(ctx context.Context, session *jubilee.Session, board, card, text string) error {
	position := newLastPosition()
	_, err := session.Commit(ctx, jubilee.CommitRequest{
		Conditions: []jubilee.Condition{jubilee.RequireKeyAbsent("card/" + card)},
		Writes: []jubilee.Write{
			jubilee.PutValue("card/"+card, []byte(text)),
			jubilee.SetField("card-metadata/"+card, "position/"+board, []byte(position)),
			jubilee.SetField("cards/"+board, position, []byte(card)),
		},
	})
	return err
}

func moveCard(ctx context.Context, tx *jubilee.Transaction, board, card, position string) error {
	oldPosition, exists, err := tx.GetField(ctx, "card-metadata/"+card, "position/"+board)
	if err != nil {
		return err
	}
	if !exists {
		return errNoSuchCard
	}
	return tx.AddWrites(
		jubilee.DeleteField("cards/"+board, string(oldPosition)),
		jubilee.SetField("cards/"+board, position, []byte(card)),
		jubilee.SetField("card-metadata/"+card, "position/"+board, []byte(position)),
	)
}

// readBoard returns the cards of page, or all cards if page is nil, and the StartAfter of the next page, which is empty after the last.
func readBoard(ctx context.Context, session *jubilee.Session, user, board string, page *jubilee.FieldRange) ([]jubilee.Item, string, error) {
	result, err := session.Read(ctx, jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/"+board, user)},
		Keys:       []jubilee.KeyRead{{Key: "cards/" + board, FieldRange: page, ReferencedKeyPrefix: "card/", ReferencesByValue: true}},
	})
	if err != nil {
		return nil, "", err
	}
	return result.Items[0].ReferencedItems, result.Items[0].NextStartAfter, nil
}

// newSuffix makes a position unique. Its last digit is not 0, so there is always a position before it.
func newSuffix() string { return fmt.Sprintf("%015d1", rand.Int64N(1e15)) }

// newLastPosition returns a position after all earlier ones, as far as the clocks of the application servers agree.
func newLastPosition() string { return fmt.Sprintf("%016d", time.Now().UnixMicro()) + newSuffix() }

// newPositionBetween requires lower < upper. A position is the digits of a fraction, from '0' to 'z' in ASCII, and an empty lower is 0.
func newPositionBetween(lower, upper string) string {
	var digits []byte
	for index := 0; ; index++ {
		low, high := byte('0'), byte('z'+1)
		if index < len(lower) {
			low = lower[index]
		}
		if index < len(upper) {
			high = upper[index]
		}
		if high > low+1 {
			return string(append(digits, (low+high)/2)) + newSuffix()
		}
		if digits = append(digits, low); low < high {
			upper = "" // Every continuation of digits is below upper.
		}
	}
}
