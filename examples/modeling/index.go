package modeling

import (
	"context"
	"strings"

	"jubilee.example/jubilee"
)

func createUser(ctx context.Context, session *jubilee.Session, user, email string) error {
	indexKey := "email/" + strings.ToLower(email)
	_, err := session.Commit(ctx, jubilee.CommitRequest{
		Conditions: []jubilee.Condition{jubilee.RequireKeyAbsent(indexKey), jubilee.RequireKeyAbsent("user/" + user)},
		Writes:     []jubilee.Write{jubilee.PutValue(indexKey, []byte(user)), jubilee.SetField("user/"+user, "email", []byte(email))},
	})
	return err
}

func assignCard(ctx context.Context, tx *jubilee.Transaction, card, user string) error {
	item, err := tx.GetItem(ctx, "card-metadata/"+card)
	if err != nil {
		return err
	}
	if !item.Exists {
		return errNoSuchCard
	}
	if previous, isAssigned := item.Fields["assignee"]; isAssigned {
		_ = tx.AddWrites(jubilee.DeleteField("assigned/"+string(previous), card)) // It cannot fail inside the closure.
	}
	return tx.AddWrites(jubilee.SetField("card-metadata/"+card, "assignee", []byte(user)), jubilee.SetField("assigned/"+user, card, nil))
}
