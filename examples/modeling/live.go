package modeling

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"jubilee.example/jubilee"
)

func incrementRevision(board string) jubilee.Write {
	return jubilee.AddCounter("revision/"+board, "count", 1)
}

func watchBoard(ctx context.Context, session *jubilee.Session, user, board string, showCards func([]jubilee.Item)) error {
	request := jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/"+board, user)},
		Keys:       jubilee.SelectKeys("revision/" + board),
	}
	for _, err := range session.WatchItems(ctx, request) {
		if errors.Is(err, jubilee.ErrWatchInterrupted) {
			continue // A shard is unavailable. The watch resumes by itself.
		} else if err != nil {
			return err
		}
		cards, _, err := readBoard(ctx, session, user, board, nil)
		for errors.Is(err, jubilee.ErrShardUnavailable) || errors.Is(err, jubilee.ErrOverloaded) || errors.Is(err, jubilee.ErrConflict) || errors.Is(err, context.DeadlineExceeded) {
			select { // The watch does not cover the cards' shards, and does not repeat this change.
			case <-time.After(rand.N(time.Second)):
			case <-ctx.Done():
				return ctx.Err()
			}
			cards, _, err = readBoard(ctx, session, user, board, nil)
		}
		if err != nil {
			return err
		}
		showCards(cards)
	}
	return nil
}

func watchBoardAcrossRestores(ctx context.Context, client *jubilee.Client, user, board string, showCards func([]jubilee.Item)) error {
	for {
		if err := watchBoard(ctx, client.NewSession(), user, board, showCards); !errors.Is(err, jubilee.ErrInvalidToken) {
			return err
		}
	}
}
