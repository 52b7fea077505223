package main

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"jubilee.example/jubilee"
)

var (
	errEarlierCommitLost = errors.New("earlier commit is not committed")
	errUserChanged       = errors.New("the user of the form is not signed in")
)

// formState is the hidden fields that a page puts into each of its forms.
type formState struct {
	// ID is random for each page load, so two submissions with one ID and equal content are duplicates.
	ID string
	// User is the user for whom the page was rendered. The cookie can change while the page is open.
	User string
	// ReportedCommit has the comma-separated IDs of the failed commits that the user had been told of when the page was rendered.
	ReportedCommit string
}

// draft is a failed submission, which the error page offers to send again.
type draft struct {
	formState
	ChangeName, Path, Title, Text, Member string
}

func (scope *requestScope) newFormState() formState {
	return formState{ID: rand.Text(), User: scope.user, ReportedCommit: scope.formatReportedCommits()}
}

func (scope *requestScope) getSubmittedFormState() formState {
	values := scope.request.PostForm
	return formState{ID: values.Get("form_id"), User: values.Get("user"), ReportedCommit: values.Get("reported_commit")}
}

// checkForm refuses a submission from a page that was rendered for another user than the one in the cookie.
func (scope *requestScope) checkForm() error {
	switch form := scope.getSubmittedFormState(); {
	case scope.request.Method != http.MethodPost:
	case form.ID == "" || form.User == "":
		return fmt.Errorf("%w: the form has no form_id or no user", errInvalidInput)
	case form.User != scope.user:
		return errUserChanged
	}
	return nil
}

// getDraft returns nil unless the request is a submission of the signed-in user: a browser lets the next user
// of a tab send an earlier form again. The draft keeps the form ID, so it commits at most once.
func (scope *requestScope) getDraft() *draft {
	form, values := scope.getSubmittedFormState(), scope.request.PostForm
	if form.ID == "" || form.User != scope.user {
		return nil
	}
	form.ReportedCommit = scope.formatReportedCommits()
	return &draft{form, scope.changeName, scope.request.URL.RequestURI(), values.Get("title"), values.Get("text"), values.Get("member")}
}

// getSubmissionKey returns the idempotency key of the submission. A transaction ID in the form would not
// do: it expires after the cluster's id_retention, and a page can stay open for days.
func (scope *requestScope) getSubmissionKey() string {
	d := scope.getDraft()
	return fmt.Sprintf("submission/%s/%x", d.User, sha256.Sum256(fmt.Appendf(nil, "%q", []string{d.ID, d.Path, d.Title, d.Text, d.Member})))
}

// commitSubmission applies request at most once per submission, after everything that the user has seen or
// done on any application server. It redirects to redirectPath, or a duplicate to the path of the original.
func (scope *requestScope) commitSubmission(request jubilee.CommitRequest, redirectPath string) (response, error) {
	deletions, err := scope.loadAnnouncements()
	if err != nil {
		return response{}, err
	}
	ctx, key := scope.request.Context(), scope.getSubmissionKey()
	request.Conditions = append(request.Conditions, jubilee.RequireKeyAbsent(key))
	request.Writes = append(append(request.Writes, jubilee.PutValue(key, []byte(redirectPath))), deletions...)
	// A post must not commit if a removal before it, whose reply was lost, did not.
	request.ID, request.AfterTransactionIDs = scope.announcedID, scope.listRequiredCommitIDs()
	result, err := scope.session.Commit(ctx, request)
	if errors.Is(err, jubilee.ErrOutcomeUnknown) {
		scope.saveUnknownCommit(result.ID, unknownCommit{submissionKey: key})
	} else if err == nil {
		scope.deleteUnknownCommits(func(unknownCommit) bool { return true })
	}
	condition, isConditionError := errors.AsType[*jubilee.ConditionError](err)
	if !isConditionError {
		return response{redirectPath: redirectPath}, err
	}
	if scope.announcedID != (jubilee.TransactionID{}) { // This reply reports its outcome.
		scope.setCookie(scope.getUnknownCommitCookieName(scope.announcedID.String()), "")
		scope.updateAnnouncements(jubilee.DeleteField(scope.getAnnouncementKey(), scope.announcedID.String()))
	}
	// The error names only one false condition, so it does not exclude a duplicate.
	switch original, err := scope.session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)}); {
	case err != nil:
		return response{}, err
	case original.Items[0].Exists:
		scope.deleteUnknownCommits(func(commit unknownCommit) bool { return commit.submissionKey == key })
		return response{redirectPath: string(original.Items[0].Value)}, nil
	case condition.AfterID != (jubilee.TransactionID{}):
		// Deleting the cookie would let a duplicate of this submission commit.
		scope.saveUnknownCommit(condition.AfterID, unknownCommit{submissionKey: scope.unknownCommits[condition.AfterID].submissionKey, isReported: true})
		return response{}, errEarlierCommitLost
	}
	return response{}, errAccessDenied
}
