package modeling

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/jubileetest"
)

func newCluster(t *testing.T) *jubileetest.Cluster {
	return jubileetest.NewCluster(t, jubileetest.Options{Client: jubilee.Options{DefaultTimeout: time.Minute}})
}

func runTransaction(t *testing.T, session *jubilee.Session, closure func(context.Context, *jubilee.Transaction) error) error {
	_, err := session.RunTransaction(t.Context(), jubilee.TransactionOptions{}, closure)
	return err
}

func readItem(t *testing.T, session *jubilee.Session, key string) jubilee.Item {
	result, err := session.Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	require.NoError(t, err)
	return result.Items[0]
}

func TestGuidesQuoteThisCode(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	var source []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		source = append(source, content...)
	}
	for _, pageName := range []string{"data-modeling.md", "recipes.md"} {
		guide, err := os.ReadFile("../../docs/" + pageName)
		require.NoError(t, err)
		blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllSubmatch(guide, -1)
		require.NotEmpty(t, blocks)
		for _, block := range blocks {
			require.Contains(t, string(source), string(block[1]))
		}
	}
}

func TestMovedCardsArePagedInOrder(t *testing.T) {
	session := newCluster(t).Client.NewSession()
	readBoard := func() (texts string, err error) {
		for startAfter := ""; ; {
			cards, next, err := readBoard(t.Context(), session, "ana", "7", &jubilee.FieldRange{StartAfter: startAfter, Limit: 3})
			for _, card := range cards {
				texts += string(card.Value)
			}
			if startAfter = next; err != nil || next == "" {
				return texts, err
			}
		}
	}
	moveCardTo := func(card, position string) error {
		return runTransaction(t, session, func(ctx context.Context, tx *jubilee.Transaction) error {
			return moveCard(ctx, tx, "7", card, position)
		})
	}
	first := newLastPosition()
	for _, card := range []string{"a", "b", "c", "d"} {
		require.NoError(t, appendCard(t.Context(), session, "7", card, card))
		first = newPositionBetween("", first)
		require.NoError(t, moveCardTo(card, first))
	}
	require.ErrorIs(t, moveCardTo("absent", first), errNoSuchCard)
	_, err := readBoard()
	require.ErrorIs(t, err, jubilee.ErrConditionFailed)
	_, err = session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.SetField("acl/7", "ana", nil)}})
	require.NoError(t, err)
	actual, err := readBoard()
	require.NoError(t, err)
	require.Equal(t, "dcba", actual)
}

func TestEveryGapHasAPosition(t *testing.T) {
	random, positions := rand.New(rand.NewPCG(1, 2)), []string{"", newLastPosition()}
	for count := range 5000 {
		index := 1 // The first 2,500 insertions are into one gap.
		if count >= 2500 {
			index += random.IntN(len(positions) - 1)
		}
		position := newPositionBetween(positions[index-1], positions[index])
		require.Less(t, positions[index-1], position)
		require.Less(t, position, positions[index])
		require.LessOrEqual(t, len(position), 1024)
		positions = slices.Insert(positions, index, position)
	}
}

func TestIndexesFollowTheirItems(t *testing.T) {
	session := newCluster(t).Client.NewSession()
	require.NoError(t, createUser(t.Context(), session, "ana", "ana@example.com"))
	require.ErrorIs(t, createUser(t.Context(), session, "eve", "Ana@example.com"), jubilee.ErrConditionFailed)
	require.False(t, readItem(t, session, "user/eve").Exists)

	assignTo := func(user string) error {
		return runTransaction(t, session, func(ctx context.Context, tx *jubilee.Transaction) error { return assignCard(ctx, tx, "1", user) })
	}
	require.ErrorIs(t, assignTo("ana"), errNoSuchCard)
	require.NoError(t, appendCard(t.Context(), session, "7", "1", ""))
	var group errgroup.Group
	users := []string{"ana", "ana", "bea", "carl"}
	for _, user := range users {
		group.Go(func() error { return assignTo(user) })
	}
	require.NoError(t, group.Wait())
	assignee := string(readItem(t, session, "card-metadata/1").Fields["assignee"])
	for _, user := range users {
		_, isListed := readItem(t, session, "assigned/"+user).Fields["1"]
		require.Equal(t, user == assignee, isListed, user)
	}
}

func TestConcurrentChargesFillTheQuotaExactly(t *testing.T) {
	client := newCluster(t).Client
	var group errgroup.Group
	var refusedCount atomic.Int32
	for range 12 {
		group.Go(func() error {
			err := runTransaction(t, client.NewSession(), func(_ context.Context, tx *jubilee.Transaction) error {
				return tx.AddWrites(chargeQuota("acme", "cards", 2, 10))
			})
			if errors.Is(err, jubilee.ErrConditionFailed) {
				refusedCount.Add(1)
				return nil
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 7, refusedCount.Load())
	require.EqualValues(t, 10, readItem(t, client.NewSession(), "usage/acme").Counters["cards"])
}

func TestRepeatedRequestAppliesOnceAndReturnsTheFirstResponse(t *testing.T) {
	cluster := newCluster(t)
	for shouldCommit, expected := range map[bool]string{true: "first", false: "second"} {
		id := fmt.Sprint(shouldCommit)
		request := jubilee.CommitRequest{Conditions: []jubilee.Condition{jubilee.RequireKeyAbsent(id)}, Writes: []jubilee.Write{jubilee.AddCounter(id, "votes", 1)}}
		cluster.InjectUnknownOutcome(shouldCommit)
		_, err := commitOnce(t.Context(), cluster.Client.NewSession(), id, request, []byte("first"))
		require.ErrorIs(t, err, jubilee.ErrOutcomeUnknown)
		session := cluster.Client.NewSession()
		actual, err := commitOnce(t.Context(), session, id, request, []byte("second"))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
		_, err = commitOnce(t.Context(), session, "other", request, nil)
		require.ErrorIs(t, err, jubilee.ErrConditionFailed)
		require.EqualValues(t, 1, readItem(t, session, id).Counters["votes"])
	}
}

func TestEditedCardKeepsItsPositionAndAssignee(t *testing.T) {
	session := newCluster(t).Client.NewSession()
	require.NoError(t, appendCard(t.Context(), session, "7", "17", "Plan the lunch"))
	for _, user := range []string{"ana", "bob"} {
		require.NoError(t, runTransaction(t, session, func(ctx context.Context, tx *jubilee.Transaction) error {
			return errors.Join(assignCard(ctx, tx, "17", user), moveCard(ctx, tx, "7", "17", newLastPosition()))
		}))
		_, err := session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("card/17", []byte("Plan the launch"))}})
		require.NoError(t, err)
	}
	for key, expectedFieldCount := range map[string]int{"cards/7": 1, "assigned/ana": 0, "assigned/bob": 1} {
		require.Len(t, readItem(t, session, key).Fields, expectedFieldCount, key)
	}
}

func TestDocumentedMoveCountFitsInAName(t *testing.T) {
	// Each move becomes the bound of the gap at the next index of the pattern.
	for _, boundIndexes := range [][]int{{0}, {1}, {0, 1}, {0, 0, 1}, {0, 1, 1}} {
		bounds := []string{"1" + newSuffix(), "2" + newSuffix()}
		for moveIndex := range 2500 {
			position := newPositionBetween(bounds[0], bounds[1])
			require.IsIncreasing(t, []string{bounds[0], position, bounds[1]})
			require.LessOrEqual(t, len(position), 1024, "pattern %v, move %d", boundIndexes, moveIndex)
			bounds[boundIndexes[moveIndex%len(boundIndexes)]] = position
		}
	}
}
