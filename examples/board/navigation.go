package main

import (
	"fmt"
	"net/url"
	"strings"
)

// pageCursor is the query of an address. Each list starts after the ID or name in its field, or at its
// beginning if that is empty. Unlike an offset, it stays valid when rows before it are added or deleted.
type pageCursor struct{ Board, Card, Member string }

func parseCursor(query url.Values) (pageCursor, error) {
	cursor := pageCursor{query.Get("after_board"), query.Get("after_card"), query.Get("after_member")}
	if cursor.Board != "" && !idPattern.MatchString(cursor.Board) ||
		cursor.Card != "" && !idPattern.MatchString(cursor.Card) ||
		cursor.Member != "" && !userPattern.MatchString(cursor.Member) {
		return pageCursor{}, fmt.Errorf("%w: after_board, after_card or after_member in the address is malformed", errInvalidInput)
	}
	return cursor, nil
}

// FormatQuery returns the query with its question mark, or "" for the first page.
func (c pageCursor) FormatQuery() string {
	query := url.Values{}
	for name, value := range map[string]string{"after_board": c.Board, "after_card": c.Card, "after_member": c.Member} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return strings.TrimSuffix("?"+query.Encode(), "?")
}

// FormatCardQuery returns the query of the cards after cardID, with the same page of members.
func (c pageCursor) FormatCardQuery(cardID string) string {
	c.Card = cardID
	return c.FormatQuery()
}

// FormatMemberQuery returns the query of the members after member, with the same page of cards.
func (c pageCursor) FormatMemberQuery(member string) string {
	c.Member = member
	return c.FormatQuery()
}

func getBoardPath(boardID string) string { return "/boards/" + boardID }

// buildReturnPath returns the page of this site that address names, or "/". It builds the result from
// validated parts, because a browser takes "//host" and "/\host" for another site.
func buildReturnPath(address string) string {
	path, rawQuery, _ := strings.Cut(address, "?")
	if boardID, isBoard := strings.CutPrefix(path, getBoardPath("")); path != "/" && (!isBoard || !idPattern.MatchString(boardID)) {
		return "/"
	}
	query, _ := url.ParseQuery(rawQuery) // A malformed query leads to the first page.
	cursor, _ := parseCursor(query)
	return path + cursor.FormatQuery()
}
