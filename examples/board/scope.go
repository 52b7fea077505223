package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"unicode/utf8"

	"jubilee.example/jubilee"
)

const (
	// userCookie is the demo sign-in: it is an unverified name.
	userCookie = "board_user"
	// tokenCookiePrefix starts the names of the cookies that order the user's commits across application servers.
	tokenCookiePrefix = "board_token_"
	// savedFormCookie has the form ID of the last saved card, so that draft.js discards that draft.
	savedFormCookie = "board_saved_form"
	// nameRule describes userPattern.
	nameRule = "1 to 32 letters (a-z), digits, hyphens or underscores"
)

var (
	userPattern = regexp.MustCompile(`^[a-z0-9_-]{1,32}$`)
	idPattern   = regexp.MustCompile(`^[0-9a-f]{16}[A-Z2-7]{12}$`)
	// textMarginPattern excludes the indentation of the first line.
	textMarginPattern       = regexp.MustCompile(`^\s*\n|\s+$`)
	visibleCharacterPattern = regexp.MustCompile(`[^\pZ\p{Cc}\p{Cf}]`)

	errInvalidInput = errors.New("invalid input")
)

// requestScope is one HTTP request, with the Jubilee session that its cookies resume.
type requestScope struct {
	writer  http.ResponseWriter
	request *http.Request
	user    string
	session *jubilee.Session
	cursor  pageCursor
	// returnPath is set if the page has the sign-in form, and is where that form leads.
	returnPath string
	// changeName describes the submitted form on an error page.
	changeName string
	// isReplySent is set by an action that has written its own reply. Its result is then discarded.
	isReplySent bool
}

func (scope *requestScope) getCookie(name string) string {
	cookie, err := scope.request.Cookie(name)
	if err != nil {
		return ""
	}
	return cookie.Value
}

// setCookie deletes the cookie if value is empty.
func (scope *requestScope) setCookie(name, value string) {
	cookie := &http.Cookie{Name: name, Value: value, Path: "/", HttpOnly: true, Secure: true, SameSite: http.SameSiteLaxMode}
	if value == "" {
		cookie.MaxAge = -1
	} else if strings.HasPrefix(name, removalCookiePrefix) {
		cookie.MaxAge = removalCookieSeconds
	}
	http.SetCookie(scope.writer, cookie)
}

// loadTokens merges the tokens of all cookies. There is one, except after overlapping requests. An invalid one does not discard the others.
func (scope *requestScope) loadTokens() (err error) {
	for _, cookie := range scope.request.Cookies() {
		if strings.HasPrefix(cookie.Name, tokenCookiePrefix) {
			err = cmp.Or(err, scope.session.MergeToken(jubilee.Token(cookie.Value)))
		}
	}
	return err
}

// saveToken replaces the token cookies of the request by one with a new name. With a fixed name, the
// reply to a slow page load would overwrite the newer token of a removal in another tab.
func (scope *requestScope) saveToken() {
	// A later change need not fail for an unknown commit: it repeats the recorded removals, and depends on no other.
	for _, id := range scope.session.GetUnknownCommits() {
		scope.session.WaiveUnknownCommit(id)
	}
	for _, cookie := range scope.request.Cookies() {
		if strings.HasPrefix(cookie.Name, tokenCookiePrefix) {
			scope.setCookie(cookie.Name, "")
		}
	}
	scope.setCookie(tokenCookiePrefix+rand.Text()[:8], string(scope.session.GetToken()))
}

// sendEarlyRedirect completes the reply while the action continues. The browser repeats the request with the new cookies.
func (scope *requestScope) sendEarlyRedirect() {
	scope.writer.Header().Set("Content-Length", "0")
	scope.writer.Header().Set("Connection", "close") // On this connection, the next request would wait for the action.
	http.Redirect(scope.writer, scope.request, scope.request.URL.RequestURI(), http.StatusTemporaryRedirect)
	_ = http.NewResponseController(scope.writer).Flush() // The action continues even if the browser has disconnected.
	scope.isReplySent = true
}

// getBoardPagePath returns the page that the board ID and the cursor of the request select.
func (scope *requestScope) getBoardPagePath() string {
	return getBoardPath(scope.request.PathValue("board")) + scope.cursor.FormatQuery()
}

func (scope *requestScope) getOtherMember() (string, error) {
	member, err := scope.getUserName("member")
	if member == scope.user {
		return "", fmt.Errorf("%w: you cannot change your own membership", errInvalidInput)
	}
	return member, err
}

func (scope *requestScope) getUserName(field string) (string, error) {
	name := strings.ToLower(strings.TrimSpace(scope.request.PostFormValue(field)))
	if !userPattern.MatchString(name) {
		return "", fmt.Errorf("%w: %s must be %s", errInvalidInput, field, nameRule)
	}
	return name, nil
}

func (scope *requestScope) getText(field string, maxLength int) (string, error) {
	text := textMarginPattern.ReplaceAllString(strings.ReplaceAll(scope.request.PostFormValue(field), "\r\n", "\n"), "")
	if !visibleCharacterPattern.MatchString(text) {
		return "", fmt.Errorf("%w: %s has no visible character", errInvalidInput, field)
	}
	if length := utf8.RuneCountInString(text); length > maxLength || !utf8.ValidString(text) {
		return "", fmt.Errorf("%w: %s must be 1 to %d characters of UTF-8, and has %d", errInvalidInput, field, maxLength, length)
	}
	return text, nil
}
