package main

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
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
	// maxAnnouncementCount bounds the stored IDs that one change loads, so that its commit stays within the request limits.
	maxAnnouncementCount = 100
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

// getAnnouncementKey returns the key whose fields map the user's announced IDs to their submission keys.
func (scope *requestScope) getAnnouncementKey() string { return "announcement/" + scope.user }

// storeAnnouncement records id for the user's next change, in case the browser drops the redirect with its cookie.
func (scope *requestScope) storeAnnouncement(id jubilee.TransactionID) {
	scope.updateAnnouncements(jubilee.SetField(scope.getAnnouncementKey(), id.String(), []byte(scope.getSubmissionKey())))
}

func (scope *requestScope) updateAnnouncements(write jubilee.Write) {
	if _, err := scope.session.Commit(context.WithoutCancel(scope.request.Context()), jubilee.CommitRequest{Writes: []jubilee.Write{write}}); err != nil {
		slog.Warn("announcements not updated", "key", write.Key, "error", err)
	}
}

// loadAnnouncements adds the IDs of storeAnnouncement that have no cookie to unknownCommits, except those of duplicates of
// this submission or of a committed one. It returns the writes that delete all IDs that it has read.
func (scope *requestScope) loadAnnouncements() (deletions []jubilee.Write, _ error) {
	ctx, key := scope.request.Context(), scope.getAnnouncementKey()
	result, err := scope.session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	if err != nil {
		return nil, err
	}
	fields := result.Items[0].Fields
	names := slices.Sorted(maps.Keys(fields)) // An ID starts with its time.
	for _, name := range names[max(len(names)-maxAnnouncementCount, 0):] {
		deletions = append(deletions, jubilee.DeleteField(key, name))
		submissionKey := string(fields[name])
		id, err := jubilee.ParseTransactionID(name)
		if _, hasCookie := scope.unknownCommits[id]; err != nil || hasCookie || submissionKey == scope.getSubmissionKey() {
			continue
		}
		submission, err := scope.session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(submissionKey)})
		if err != nil {
			return nil, err
		}
		if !submission.Items[0].Exists {
			scope.unknownCommits[id] = unknownCommit{submissionKey: submissionKey}
		}
	}
	return deletions, nil
}
