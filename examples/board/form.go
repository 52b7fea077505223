package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"jubilee.example/jubilee"
)

var (
	errConcurrentRemoval = errors.New("the member was removed during the addition")
	errUserChanged       = errors.New("the user of the form is not signed in")
)

// formState is the hidden fields that a page puts into each of its forms.
type formState struct {
	// ID is random for each page load, so two submissions with one ID and equal content are duplicates.
	ID string
	// User is the user for whom the page was rendered. The cookie can change while the page is open.
	User string
}

// draft is a failed submission, which the error page offers to send again.
type draft struct {
	formState
	ChangeName, Path, Title, Text, Member string
}

func (scope *requestScope) newFormState() formState {
	return formState{ID: rand.Text(), User: scope.user}
}

func (scope *requestScope) getSubmittedFormState() formState {
	values := scope.request.PostForm
	return formState{ID: values.Get("form_id"), User: values.Get("user")}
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
	return &draft{form, scope.changeName, scope.request.URL.RequestURI(), values.Get("title"), values.Get("text"), values.Get("member")}
}

// getSubmissionID is equal for duplicates of a submission. A transaction ID in the form would not
// do: it expires after the cluster's id_retention, and a page can stay open for days.
func (scope *requestScope) getSubmissionID() string {
	d := scope.getDraft()
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", []string{d.ID, d.Path, d.Title, d.Text, d.Member})))
}

// commitSubmission applies request at most once per submission, after everything that the user has seen or
// removed on any application server. It redirects to redirectPath, or a duplicate to the path of the original.
func (scope *requestScope) commitSubmission(request jubilee.CommitRequest, redirectPath string) (response, error) {
	ctx := scope.request.Context()
	if err := scope.completePendingRemovals(ctx); err != nil {
		return response{}, err
	}
	redirectPath, err := scope.commitOnce(ctx, scope.getSubmissionID(), request, redirectPath)
	return response{redirectPath: redirectPath}, err
}

// commitOnce commits request with an idempotency key that stores result. If that key exists, it returns the stored result.
func (scope *requestScope) commitOnce(ctx context.Context, submissionID string, request jubilee.CommitRequest, result string) (string, error) {
	key := "submission/" + scope.user + "/" + submissionID
	request.Conditions = append(request.Conditions, jubilee.RequireKeyAbsent(key))
	request.Writes = append(request.Writes, jubilee.PutValue(key, []byte(result)))
	_, err := scope.session.Commit(ctx, request)
	condition, isConditionError := errors.AsType[*jubilee.ConditionError](err)
	if !isConditionError {
		return result, err
	}
	// The error names only one false condition, so it does not exclude a duplicate.
	switch original, err := readItem(ctx, scope.session, key); {
	case err != nil || original.Exists:
		return string(original.Value), err
	case strings.HasPrefix(condition.Key, tombstoneKeyPrefix):
		return "", errConcurrentRemoval
	}
	return "", errAccessDenied
}
