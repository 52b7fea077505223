package modeling

import (
	"context"

	"jubilee.example/jubilee"
)

func newActivityWrites(board, text string) []jubilee.Write {
	position := newLastPosition()
	return []jubilee.Write{jubilee.PutValue("event/"+position, []byte(text)), jubilee.SetField("activity/"+board, position, nil)}
}

func readActivity(ctx context.Context, session *jubilee.Session, user, board, startAfter string) ([]jubilee.Item, string, error) {
	page := &jubilee.FieldRange{StartAfter: startAfter, Limit: 50, IsDescending: true}
	result, err := session.Read(ctx, jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/"+board, user)},
		Keys:       []jubilee.KeyRead{{Key: "activity/" + board, FieldRange: page, ReferencedKeyPrefix: "event/"}},
	})
	if err != nil {
		return nil, "", err
	}
	return result.Items[0].ReferencedItems, result.Items[0].NextStartAfter, nil
}

// deleteActivityBefore deletes the events of board whose position is below endPosition, or all if it is empty, 500 per commit.
func deleteActivityBefore(ctx context.Context, session *jubilee.Session, board, endPosition string) error {
	page := jubilee.KeyRead{Key: "activity/" + board, FieldRange: &jubilee.FieldRange{StartAfter: endPosition, Limit: 500, IsDescending: true}}
	for {
		result, err := session.Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{page}})
		if err != nil || len(result.Items[0].Fields) == 0 {
			return err
		}
		var writes []jubilee.Write
		for position := range result.Items[0].Fields {
			writes = append(writes, jubilee.DeleteKey("event/"+position), jubilee.DeleteField(page.Key, position))
		}
		if _, err := session.Commit(ctx, jubilee.CommitRequest{Writes: writes}); err != nil {
			return err
		}
	}
}
