// Package knownbug marks the assertions that an open bug is expected to fail. docs/known-issues.md lists those bugs.
//
// A marked test does its setup with its own testing.T, so a setup error fails it. Only the assertions on the
// argument of check are expected to fail. They state the correct behavior, so a fix only removes the mark.
package knownbug

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// ExpectFailure runs check, and fails t unless an assertion in it fails. bugName is the NAME of journal/bug-NAME.md.
func ExpectFailure(t testing.TB, bugName string, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	recorder.recordFailures(check)
	if recorder.hasFailed {
		t.Logf("expected failure of known bug %s: %s", bugName, strings.Join(recorder.messages, "\n"))
	} else {
		t.Errorf("the check of known bug %s passes: remove its mark, and its row in docs/known-issues.md", bugName)
	}
}

// ExpectError is ExpectFailure for a call that should succeed. It also fails t if the message of err lacks expectedText.
func ExpectError(t testing.TB, bugName string, err error, expectedText string) {
	t.Helper()
	if err != nil {
		assert.ErrorContains(t, err, expectedText, "the error is not that of known bug %s", bugName)
	}
	ExpectFailure(t, bugName, func(t require.TestingT) { require.NoError(t, err) })
}

// failureRecorder is a require.TestingT for one goroutine.
type failureRecorder struct {
	hasFailed bool
	messages  []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.hasFailed = true
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() {
	r.hasFailed = true
	panic(r)
}

// recordFailures runs check up to its first FailNow. Any other panic propagates.
func (r *failureRecorder) recordFailures(check func(t require.TestingT)) {
	defer func() {
		if cause := recover(); cause != nil && cause != r {
			panic(cause)
		}
	}()
	check(r)
}
