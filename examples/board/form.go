package main

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"jubilee.example/jubilee"
)

const (
	// unknownCommitCookiePrefix and the user name form the name of the cookie with the ID of that user's
	// last commit, while its outcome is unknown. A token does not cover such a commit.
	unknownCommitCookiePrefix = "board_unknown_commit_"
	// reportedSuffix follows that ID once a page has told the user that it is not committed.
	reportedSuffix = ".reported"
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
	// ReportedCommit is the ID of a failed commit that the user had been told of when the page was rendered.
	ReportedCommit string
}

// draft is a failed submission, which the error page offers to send again.
type draft struct {
	formState
	Path, Title, Text, Member string
}

func (scope *requestScope) newFormState() formState {
	return formState{ID: rand.Text(), User: scope.user, ReportedCommit: scope.reportedCommit}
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

// getDraft returns nil if the request is not a submission. The draft keeps the form ID, so it commits at most once.
func (scope *requestScope) getDraft() *draft {
	form, values := scope.getSubmittedFormState(), scope.request.PostForm
	if form.ID == "" {
		return nil
	}
	if form.User == scope.user {
		form.ReportedCommit = scope.reportedCommit
	}
	return &draft{form, scope.request.URL.RequestURI(), values.Get("title"), values.Get("text"), values.Get("member")}
}

// getSubmissionKey returns the idempotency key of the submission. A transaction ID in the form would not
// do: it expires after the cluster's id_retention, and a page can stay open for days.
func (scope *requestScope) getSubmissionKey() string {
	d := scope.getDraft()
	return fmt.Sprintf("submission/%s/%x", d.User, sha256.Sum256(fmt.Appendf(nil, "%q", []string{d.ID, d.Path, d.Title, d.Text, d.Member})))
}

func (scope *requestScope) getUnknownCommit() (id string, isReported bool) {
	return strings.CutSuffix(scope.getCookie(unknownCommitCookiePrefix+scope.user), reportedSuffix)
}

// commitSubmission applies request at most once per submission, after everything that the user has seen or
// done on any application server. It redirects to redirectPath, or a duplicate to the path of the original.
func (scope *requestScope) commitSubmission(request jubilee.CommitRequest, redirectPath string) (response, error) {
	ctx, key, cookieName := scope.request.Context(), scope.getSubmissionKey(), unknownCommitCookiePrefix+scope.user
	request.Conditions = append(request.Conditions, jubilee.RequireKeyAbsent(key))
	request.Writes = append(request.Writes, jubilee.PutValue(key, []byte(redirectPath)))
	unknownID, _ := scope.getUnknownCommit()
	if id, err := jubilee.ParseTransactionID(unknownID); err == nil && unknownID != scope.getSubmittedFormState().ReportedCommit {
		// A post must not commit if the removal before it, whose reply was lost, did not.
		request.AfterTransactionIDs = []jubilee.TransactionID{id}
	}
	result, err := scope.session.Commit(ctx, request)
	condition, isConditionError := errors.AsType[*jubilee.ConditionError](err)
	switch {
	case errors.Is(err, jubilee.ErrOutcomeUnknown):
		scope.setCookie(cookieName, result.ID.String())
	case isConditionError && condition.AfterID != (jubilee.TransactionID{}):
		// Deleting the cookie would let a duplicate of this submission commit.
		scope.setCookie(cookieName, unknownID+reportedSuffix)
		scope.reportedCommit = unknownID
		return response{}, errEarlierCommitLost
	case (err == nil || isConditionError) && unknownID != "":
		scope.setCookie(cookieName, "")
	}
	if !isConditionError {
		return response{redirectPath: redirectPath}, err
	}
	original, err := scope.session.Read(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys(key)})
	if err != nil {
		return response{}, err
	}
	if !original.Items[0].Exists {
		return response{}, errAccessDenied
	}
	return response{redirectPath: string(original.Items[0].Value)}, nil
}
