package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"jubilee.example/jubilee"
)

// A removal of a member or a card must precede the user's later changes, even if its request fails or its reply is lost.
// It is therefore recorded before it starts, and every other change first completes the recorded ones.
// Its idempotency key lets any number of requests do that, at any time.

const (
	// removalCookiePrefix, the user name and a record form a cookie name. Each removal has its own cookie, so that the
	// replies to several tabs cannot overwrite each other.
	removalCookiePrefix = "board_removal_"
	// removalCookieSeconds is the longest lifetime that browsers accept. A cookie without one ends when the browser closes.
	removalCookieSeconds = 400 * 24 * 60 * 60
	// maxRemovalCookieCount is far below the count at which a browser silently evicts cookies.
	maxRemovalCookieCount = 32
)

var (
	// recordPattern matches the record of a removal: its kind, board ID, member or card ID, and submission ID.
	recordPattern   = regexp.MustCompile(`^(member|card)\.(\w{28})\.([\w-]{1,32})\.([0-9a-f]{64})$`)
	removalBuilders = map[string]func(user, boardID, target string) jubilee.CommitRequest{
		"member": buildMemberRemoval, "card": buildCardDeletion,
	}

	errRemovalPending     = errors.New("removal is recorded, but not confirmed")
	errRemovalNotRecorded = errors.New("removal has failed, and its cookie would exceed maxRemovalCookieCount")
	errEarlierRemoval     = errors.New("earlier removal has failed")
)

// The field names of a removal list are the records of the user's pending removals.
func getRemovalListKey(user string) string { return "removals/" + user }

func (scope *requestScope) getRemovalCookieName(record string) string {
	return removalCookiePrefix + scope.user + "." + record
}

func (scope *requestScope) isRemoval() bool {
	return strings.HasSuffix(scope.request.Pattern, "/remove") || strings.HasSuffix(scope.request.Pattern, "/delete")
}

func (scope *requestScope) listCookieRecords() (records []string) {
	for _, cookie := range scope.request.Cookies() {
		if record, isOwn := strings.CutPrefix(cookie.Name, scope.getRemovalCookieName("")); isOwn {
			records = append(records, record)
		}
	}
	return records
}

// submitRemoval records a removal in a cookie, which needs no cluster, and then in the removal list, which all the
// user's browsers share. kind is a key of removalBuilders.
func (scope *requestScope) submitRemoval(kind, target string) (response, error) {
	record := strings.Join([]string{kind, scope.request.PathValue("board"), target, scope.getSubmissionID()}, ".")
	records, failure := scope.listCookieRecords(), errRemovalPending
	switch {
	case slices.Contains(records, record):
	case len(records) >= maxRemovalCookieCount:
		failure = errRemovalNotRecorded
	default:
		scope.setCookie(scope.getRemovalCookieName(record), "pending")
		// A browser drops a reply when the user sends another form from the loading page. It therefore gets the cookie
		// at once, by a redirect that repeats the form. This request continues, in case the redirect is dropped too.
		if scope.request.Header.Get("Sec-Fetch-Mode") == "navigate" {
			scope.sendEarlyRedirect()
		}
	}
	ctx := context.WithoutCancel(scope.request.Context())
	err := scope.commitWrite(ctx, jubilee.SetField(getRemovalListKey(scope.user), record, nil))
	if err == nil {
		err = scope.completeRemoval(ctx, record)
	}
	if err != nil {
		return response{}, fmt.Errorf("%w: %w", failure, err)
	}
	return response{redirectPath: scope.getBoardPagePath()}, nil
}

// completePendingRemovals returns nil only if every recorded removal of the user is committed.
func (scope *requestScope) completePendingRemovals(ctx context.Context) error {
	list, err := readItem(ctx, scope.session, getRemovalListKey(scope.user))
	if err != nil {
		return err
	}
	records := slices.AppendSeq(scope.listCookieRecords(), maps.Keys(list.Fields))
	slices.Sort(records)
	for _, record := range slices.Compact(records) {
		if err := scope.completeRemoval(ctx, record); err != nil {
			return fmt.Errorf("%w: %w", errEarlierRemoval, err)
		}
	}
	return nil
}

// completeRemoval deletes record only if its removal is committed, or if this reply reports that it is not permitted.
func (scope *requestScope) completeRemoval(ctx context.Context, record string) error {
	outcome := errAccessDenied // A malformed record can never commit.
	if match := recordPattern.FindStringSubmatch(record); match != nil {
		kind, boardID, target, submissionID := match[1], match[2], match[3], match[4]
		_, outcome = scope.commitOnce(ctx, submissionID, removalBuilders[kind](scope.user, boardID, target), "")
	}
	if isReportedDenial := errors.Is(outcome, errAccessDenied) && !scope.isReplySent; outcome != nil && !isReportedDenial {
		return outcome
	}
	if err := scope.commitWrite(ctx, jubilee.DeleteField(getRemovalListKey(scope.user), record)); err != nil {
		return err
	}
	scope.setCookie(scope.getRemovalCookieName(record), "")
	return outcome
}

func (scope *requestScope) commitWrite(ctx context.Context, write jubilee.Write) error {
	_, err := scope.session.Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{write}})
	return err
}
