package modeling

import (
	"context"
	"errors"

	"jubilee.example/jubilee"
)

var errQuotaExceeded = errors.New("quota exceeded")

func chargeQuota(ctx context.Context, tx *jubilee.Transaction, team, resource string, amount, limit int64) error {
	items, err := tx.GetItems(ctx, jubilee.KeyRead{Key: "usage/" + team, Fields: []string{resource}})
	if err != nil {
		return err
	}
	if amount > limit-items[0].Counters[resource] {
		return errQuotaExceeded
	}
	return tx.AddWrites(jubilee.AddCounter("usage/"+team, resource, amount))
}
