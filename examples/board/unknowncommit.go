package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"jubilee.example/jubilee"
)

const (
	// unknownCommitCookiePrefix, the user name and a transaction ID form the name of the cookie of a commit
	// whose outcome is unknown. A token does not cover such a commit. Each has its own cookie, and a reply
	// deletes only cookies of its request, so that the replies to several tabs cannot overwrite each other.
	unknownCommitCookiePrefix = "board_unknown_commit_"
	// reportedSuffix ends the value of that cookie if isReported is set.
	reportedSuffix = ".reported"
)

type unknownCommit struct {
	submissionKey string
	// isReported is set once a page has told the user that the commit could not be confirmed.
	isReported bool
}

func (scope *requestScope) getUnknownCommitCookieName(id string) string {
	return unknownCommitCookiePrefix + scope.user + "." + id
}

func (scope *requestScope) loadUnknownCommits() {
	scope.unknownCommits = map[jubilee.TransactionID]unknownCommit{}
	for _, cookie := range scope.request.Cookies() {
		suffix, isOwn := strings.CutPrefix(cookie.Name, scope.getUnknownCommitCookieName(""))
		if id, err := jubilee.ParseTransactionID(suffix); isOwn && err == nil {
			submissionKey, isReported := strings.CutSuffix(cookie.Value, reportedSuffix)
			scope.unknownCommits[id] = unknownCommit{submissionKey, isReported}
		}
	}
}

func (scope *requestScope) saveUnknownCommit(id jubilee.TransactionID, commit unknownCommit) {
	scope.unknownCommits[id] = commit
	value := commit.submissionKey
	if commit.isReported {
		value += reportedSuffix
	}
	scope.setCookie(scope.getUnknownCommitCookieName(id.String()), value)
}

func (scope *requestScope) deleteUnknownCommits(shouldDelete func(unknownCommit) bool) {
	for id, commit := range scope.unknownCommits {
		if shouldDelete(commit) {
			scope.setCookie(scope.getUnknownCommitCookieName(id.String()), "")
		}
	}
}

// listRequiredCommitIDs returns the unknown commits, except those that were reported before the submitted form was rendered.
func (scope *requestScope) listRequiredCommitIDs() (ids []jubilee.TransactionID) {
	for id := range scope.unknownCommits {
		if id != scope.announcedID && !strings.Contains(scope.getSubmittedFormState().ReportedCommit, id.String()) {
			ids = append(ids, id)
		}
	}
	return ids
}

// formatReportedCommits returns formState.ReportedCommit for the page that answers the request.
func (scope *requestScope) formatReportedCommits() string {
	var ids []string
	for id, commit := range scope.unknownCommits {
		if commit.isReported {
			ids = append(ids, id.String())
		}
	}
	return strings.Join(ids, ",")
}

// announceCommit gives a browser the ID of a change before the change starts, by a redirect that repeats the form. A browser
// drops the reply when the user sends another form from the loading page, and that form must still depend on this one.
func announceCommit(client *jubilee.Client, run action) action {
	return func(scope *requestScope) (response, error) {
		address, query := scope.request.URL, scope.request.URL.Query()
		id, _ := jubilee.ParseTransactionID(query.Get("commit"))
		query.Del("commit")
		address.RawQuery = query.Encode()
		if commit, isAnnounced := scope.unknownCommits[id]; isAnnounced && commit == (unknownCommit{submissionKey: scope.getSubmissionKey()}) {
			scope.announcedID = id
		} else if scope.request.Header.Get("Sec-Fetch-Mode") == "navigate" {
			id, err := client.NewTransactionID(scope.request.Context(), getAccessListKey(scope.request.PathValue("board")))
			if err != nil {
				return response{}, err
			}
			scope.saveUnknownCommit(id, unknownCommit{submissionKey: scope.getSubmissionKey()})
			query.Set("commit", id.String())
			return response{
				redirectPath: address.Path + "?" + query.Encode(), redirectStatus: http.StatusTemporaryRedirect,
				afterRedirect: func() { scope.storeAnnouncement(id) }, // A slow shard must not delay the cookie.
			}, nil
		}
		return run(scope)
	}
}

// getAnnouncementKey returns the key whose fields map the IDs that the submitted page has announced to their submission keys.
func (scope *requestScope) getAnnouncementKey() string {
	return fmt.Sprintf("announcement/%s/%x", scope.user, sha256.Sum256([]byte(scope.getSubmittedFormState().ID)))
}

// storeAnnouncement records id for the other forms of the page, in case the browser drops the redirect with its cookie.
func (scope *requestScope) storeAnnouncement(id jubilee.TransactionID) {
	write := jubilee.SetField(scope.getAnnouncementKey(), id.String(), []byte(scope.getSubmissionKey()))
	if _, err := scope.session.Commit(context.WithoutCancel(scope.request.Context()), jubilee.CommitRequest{Writes: []jubilee.Write{write}}); err != nil {
		slog.Warn("announcement not stored", "transaction_id", id, "error", err)
	}
}

// loadAnnouncements adds the IDs of storeAnnouncement that have no cookie to unknownCommits, except those of duplicates of this submission.
func (scope *requestScope) loadAnnouncements() error {
	result, err := scope.session.Read(scope.request.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys(scope.getAnnouncementKey())})
	if err != nil {
		return err
	}
	for name, submissionKey := range result.Items[0].Fields {
		id, err := jubilee.ParseTransactionID(name)
		if _, hasCookie := scope.unknownCommits[id]; err == nil && !hasCookie && string(submissionKey) != scope.getSubmissionKey() {
			scope.unknownCommits[id] = unknownCommit{submissionKey: string(submissionKey)}
		}
	}
	return nil
}
