package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"jubilee.example/jubilee"
)

const (
	roleManager = "manager"
	roleMember  = "member"
	// pageSize bounds the boards, members and cards that a page shows.
	pageSize = 200

	tombstoneKeyPrefix = "tombstone/"
)

var errAccessDenied = errors.New("access denied")

// The value of a board is its title.
func getBoardKey(boardID string) string { return "board/" + boardID }

// The fields of an access list map users to roles.
func getAccessListKey(boardID string) string { return "acl/" + boardID }

// The field names of a card list are card IDs, which sort newest first.
func getCardListKey(boardID string) string { return "cards/" + boardID }

// The value of a card is the JSON of type card.
func getCardKey(boardID, cardID string) string { return "card/" + boardID + "/" + cardID }

// The field names of a board list are the IDs of the user's boards.
func getBoardListKey(user string) string { return "boards/" + user }

// The version of a tombstone changes with each removal of member from the board.
func getTombstoneKey(boardID, member string) string {
	return tombstoneKeyPrefix + boardID + "/" + member
}

type card struct {
	ID     string `json:"-"`
	Author string `json:"author"`
	Text   string `json:"text"`
}

type board struct {
	ID, Title string
	IsManager bool
	// Members maps users to roles.
	Members map[string][]byte
	Cards   []card
	// Cursor selects Members and Cards. A field of NextCursor is empty on the last page of its list.
	Cursor, NextCursor pageCursor
}

type boardList struct {
	Boards             []board
	Cursor, NextCursor pageCursor
}

func selectPage(key, startAfter string) jubilee.KeyRead {
	return jubilee.KeyRead{Key: key, FieldRange: &jubilee.FieldRange{StartAfter: startAfter, Limit: pageSize}}
}

func readItem(ctx context.Context, session *jubilee.Session, key string) (jubilee.Item, error) {
	result, err := session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	if err != nil {
		return jubilee.Item{}, err
	}
	return result.Items[0], nil
}

// readBoard authorizes and fetches in one snapshot. With a second snapshot for the content, a removal
// and a confidential post could both commit in between, and user would see the post.
func readBoard(ctx context.Context, session *jubilee.Session, user, boardID string, cursor pageCursor) (result board, err error) {
	_, err = session.RunReadOnly(ctx, func(ctx context.Context, snapshot *jubilee.Snapshot) error {
		role, isMember, err := snapshot.GetField(ctx, getAccessListKey(boardID), user)
		if err != nil {
			return err
		}
		if !isMember {
			return errAccessDenied
		}
		result = board{ID: boardID, IsManager: string(role) == roleManager, Cursor: cursor}
		return readContent(ctx, snapshot, &result)
	})
	return result, err
}

func readContent(ctx context.Context, snapshot *jubilee.Snapshot, result *board) error {
	cards := selectPage(getCardListKey(result.ID), result.Cursor.Card)
	cards.ReferencedKeyPrefix = getCardKey(result.ID, "")
	items, err := snapshot.GetItems(ctx, jubilee.KeyRead{Key: getBoardKey(result.ID)},
		selectPage(getAccessListKey(result.ID), result.Cursor.Member), cards)
	if err != nil {
		return err
	}
	result.Title, result.Members = string(items[0].Value), items[1].Fields
	result.NextCursor = pageCursor{Member: items[1].NextStartAfter, Card: items[2].NextStartAfter}
	for _, item := range items[2].ReferencedItems {
		decoded := card{ID: strings.TrimPrefix(item.Key, cards.ReferencedKeyPrefix)}
		if err := json.Unmarshal(item.Value, &decoded); err != nil {
			return err
		}
		result.Cards = append(result.Cards, decoded)
	}
	return nil
}

// readBoardList returns the IDs and titles of one page of the boards of user. The list changes in the same commit
// as the access lists, so it authorizes the titles in its snapshot.
func readBoardList(ctx context.Context, session *jubilee.Session, user string, cursor pageCursor) (boardList, error) {
	boards := selectPage(getBoardListKey(user), cursor.Board)
	boards.ReferencedKeyPrefix = getBoardKey("")
	snapshot, err := session.Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{boards}})
	if err != nil {
		return boardList{}, err
	}
	result := boardList{Cursor: cursor, NextCursor: pageCursor{Board: snapshot.Items[0].NextStartAfter}}
	for _, item := range snapshot.Items[0].ReferencedItems {
		result.Boards = append(result.Boards, board{ID: strings.TrimPrefix(item.Key, boards.ReferencedKeyPrefix), Title: string(item.Value)})
	}
	return result, nil
}

// observeAccessList orders the session's next commit after every removal that is committed. Jubilee does that
// by itself for an acknowledged one. This covers one whose outcome stayed unknown in another browser.
func observeAccessList(ctx context.Context, session *jubilee.Session, boardID string) error {
	page := jubilee.KeyRead{Key: getAccessListKey(boardID), FieldRange: &jubilee.FieldRange{Limit: 1}}
	_, err := session.Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{page}})
	return err
}

// generateID returns an ID that sorts before older ones. The clock affects only the order on a page.
func generateID() string {
	return fmt.Sprintf("%016x%s", math.MaxInt64-time.Now().UnixNano(), rand.Text()[:12])
}

// The functions below build transactions. Each checks the user's role in the commit itself, so a
// concurrent removal of that user cannot be overtaken.

func buildBoardCreation(user, boardID, title string) jubilee.CommitRequest {
	return jubilee.CommitRequest{
		Conditions: []jubilee.Condition{jubilee.RequireKeyAbsent(getBoardKey(boardID))},
		Writes: []jubilee.Write{
			jubilee.PutValue(getBoardKey(boardID), []byte(title)),
			jubilee.SetField(getAccessListKey(boardID), user, []byte(roleManager)),
			jubilee.SetField(getBoardListKey(user), boardID, nil),
		},
	}
}

func requireManager(user, boardID string) []jubilee.Condition {
	return []jubilee.Condition{jubilee.RequireFieldEquals(getAccessListKey(boardID), user, []byte(roleManager))}
}

// buildMemberAddition requires an unchanged tombstone. Otherwise an addition with an unknown outcome could commit
// after a later removal, and undo it.
func buildMemberAddition(user, boardID, member string, tombstone jubilee.Version) jubilee.CommitRequest {
	conditions := append(requireManager(user, boardID), jubilee.RequireVersion(getTombstoneKey(boardID, member), tombstone))
	return jubilee.CommitRequest{Conditions: conditions, Writes: []jubilee.Write{
		jubilee.SetField(getAccessListKey(boardID), member, []byte(roleMember)),
		jubilee.SetField(getBoardListKey(member), boardID, nil),
	}}
}

func buildMemberRemoval(user, boardID, member string) jubilee.CommitRequest {
	return jubilee.CommitRequest{Conditions: requireManager(user, boardID), Writes: []jubilee.Write{
		jubilee.DeleteField(getAccessListKey(boardID), member),
		jubilee.DeleteField(getBoardListKey(member), boardID),
		jubilee.PutValue(getTombstoneKey(boardID, member), nil),
	}}
}

func buildCardCreation(user, boardID, text string) jubilee.CommitRequest {
	cardID := generateID()
	value, _ := json.Marshal(card{Author: user, Text: text}) // Strings always encode.
	return jubilee.CommitRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists(getAccessListKey(boardID), user)},
		Writes:     []jubilee.Write{jubilee.PutValue(getCardKey(boardID, cardID), value), jubilee.SetField(getCardListKey(boardID), cardID, nil)},
	}
}

func buildCardDeletion(user, boardID, cardID string) jubilee.CommitRequest {
	return jubilee.CommitRequest{Conditions: requireManager(user, boardID), Writes: []jubilee.Write{
		jubilee.DeleteKey(getCardKey(boardID, cardID)),
		jubilee.DeleteField(getCardListKey(boardID), cardID),
	}}
}
