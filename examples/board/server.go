package main

import (
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"log/slog"
	"net"
	"net/http"
	"net/url"

	"jubilee.example/jubilee"
)

const (
	// maxFormBytes is far above a valid form, so that the error page can return a text that is too long.
	maxFormBytes   = 8 << 20
	maxTitleLength = 80
	maxCardLength  = 2000
)

//go:embed assets
var assets embed.FS

var templates = template.Must(template.ParseFS(assets, "assets/pages.html"))

// limits has the values that the pages state.
var limits = map[string]any{"NameRule": nameRule, "TitleLength": maxTitleLength, "CardLength": maxCardLength, "PageSize": pageSize}

var errPageNotFound = errors.New("no route matches the request")

// response is a redirect, or a template and its data. With an error, the template defaults to "error".
type response struct {
	redirectPath string
	templateName string
	data         any
}

type action func(*requestScope) (response, error)

func newHandler(client *jubilee.Client) http.Handler {
	mux := http.NewServeMux()
	for _, route := range []struct {
		pattern, changeName string
		run                 action
	}{
		{"GET /{$}", "", requireUser(showBoardList)},
		{"POST /sign-in", "", signIn},
		{"POST /sign-out", "", signOut},
		{"POST /boards", "Create a board", requireUser(createBoard)},
		{"GET /boards/{board}", "", requireUser(showBoard)},
		{"GET /boards/{board}/events", "", requireUser(streamBoardEvents)},
		{"POST /boards/{board}/members", "Add a member", requireUser(addMember)},
		{"POST /boards/{board}/members/remove", "Remove a member", requireUser(removeMember)},
		{"POST /boards/{board}/cards", "Post a card", requireUser(createCard)},
		{"POST /boards/{board}/cards/{card}/delete", "Delete a card", requireUser(deleteCard)},
		{"GET /boards/{board}/", "", requireUser(redirectToBoard)},
		{"/", "", reportMissingPage},
	} {
		mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			serveAction(&requestScope{writer: writer, request: request, session: client.NewSession(), changeName: route.changeName}, route.run)
		})
	}
	for _, formPath := range []string{"/boards", "/sign-in", "/sign-out"} {
		mux.Handle("GET "+formPath, http.RedirectHandler("/", http.StatusSeeOther))
	}
	mux.Handle("GET /assets/style.css", http.FileServerFS(assets))
	mux.Handle("GET /assets/live.js", http.FileServerFS(assets))
	mux.Handle("GET /assets/draft.js", http.FileServerFS(assets))
	mux.HandleFunc("GET /user", sendUser)
	protected := http.MaxBytesHandler(http.NewCrossOriginProtection().Handler(mux), maxFormBytes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isLoopback(request.Host) { // Otherwise DNS rebinding would open the demo sign-in to other sites.
			http.Error(writer, "header Host is not a loopback address", http.StatusMisdirectedRequest)
			return
		}
		writer.Header().Set("Content-Security-Policy",
			"default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self'; form-action 'self'; frame-ancestors 'none'")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		protected.ServeHTTP(writer, request)
	})
}

func isLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// getSignedInUser returns "" if request has no valid userCookie.
func getSignedInUser(request *http.Request) string {
	if cookie, err := request.Cookie(userCookie); err == nil && userPattern.MatchString(cookie.Value) {
		return cookie.Value
	}
	return ""
}

// sendUser lets an open board detect a sign-out. It does not call the cluster, so it also replies during an outage.
func sendUser(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprint(writer, getSignedInUser(request))
}

func serveAction(scope *requestScope, run action) {
	scope.user = getSignedInUser(scope.request)
	result, err := response{}, scope.loadTokens()
	if scope.isRemoval() { // A refusal would leave it unrecorded, and a removal that precedes its causes reveals nothing.
		err = nil
	}
	if scope.request.ParseForm() != nil {
		err = fmt.Errorf("%w: the form is malformed or exceeds %d bytes", errInvalidInput, maxFormBytes)
	}
	if err == nil {
		result, err = run(scope)
	}
	if scope.isReplySent {
		if err != nil {
			slog.Warn("request failed after its redirect", "error", err)
		}
		return
	}
	scope.saveToken() // A failed call extends the token too.
	if result.redirectPath != "" && err == nil {
		http.Redirect(scope.writer, scope.request, result.redirectPath, http.StatusSeeOther)
		return
	}
	sendPage(scope, result, err)
}

func sendPage(scope *requestScope, result response, actionError error) {
	scope.writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	page := map[string]any{
		"User": scope.user, "Form": scope.newFormState(), "Draft": scope.getDraft(),
		"ReturnPath": scope.returnPath, "Limits": limits, "Data": result.data, "SavedFormID": scope.getCookie(savedFormCookie),
	}
	if actionError != nil {
		status, message := describeError(actionError, scope.request.Method)
		scope.writer.WriteHeader(status)
		page["Error"], result.templateName = message, cmp.Or(result.templateName, "error")
	}
	if boardID := scope.request.PathValue("board"); idPattern.MatchString(boardID) {
		page["BoardPath"] = getBoardPath(boardID)
	}
	if err := templates.ExecuteTemplate(scope.writer, result.templateName, page); err != nil {
		slog.Warn("page not sent", "template", result.templateName, "error", err)
	}
}

func describeError(err error, method string) (status int, message string) {
	switch {
	case errors.Is(err, errPageNotFound):
		return http.StatusNotFound, "This page does not exist."
	case errors.Is(err, errConcurrentRemoval):
		return http.StatusConflict, "This member was removed at the same time. Send the form again to add the member back."
	case errors.Is(err, errEarlierRemoval) && errors.Is(err, errAccessDenied):
		return http.StatusForbidden, "Your role does not allow your earlier removal of a member or card. Check the board before you send this again."
	case errors.Is(err, errUserChanged):
		return http.StatusConflict, "The user of this form has signed out, so it was refused. To send it again, sign in as that user in another tab, and reload this page."
	case errors.Is(err, errAccessDenied):
		return http.StatusForbidden, "You have no access to this board, or your role does not allow this change."
	case errors.Is(err, errInvalidInput):
		return http.StatusBadRequest, err.Error()
	case errors.Is(err, jubilee.ErrInvalidToken):
		return http.StatusBadRequest, "Your session cookie was not from this cluster and has been reset. Try again."
	}
	if !errors.Is(err, context.Canceled) { // A browser abandons a live update when it leaves the page.
		slog.Error("request failed", "error", err)
	}
	return http.StatusServiceUnavailable, "The service is unavailable. " + describeOutage(err, method)
}

// describeOutage never denies a change: a page load can follow a saved one, and a submission can duplicate one.
func describeOutage(err error, method string) string {
	switch {
	case method != http.MethodPost:
		return "This page could not be loaded. Reload it to see the current state."
	case errors.Is(err, errRemovalPending):
		return "This removal is not confirmed. Send it again, or it will be completed before your next post or addition in this browser."
	case errors.Is(err, errRemovalNotRecorded):
		return "This removal is not confirmed, and could not be recorded because too many are pending. Send it again before you post."
	}
	return "Your change is not confirmed, but it may be saved. Send it again: it applies at most once."
}

// requireUser also validates the IDs in the path, which become parts of keys, and the cursor in the query.
func requireUser(run action) action {
	return func(scope *requestScope) (response, error) {
		err := scope.checkForm()
		if err != nil {
			return response{}, err
		}
		if scope.user == "" {
			scope.returnPath = buildReturnPath(scope.request.URL.RequestURI())
			return response{templateName: "sign-in"}, nil
		}
		for _, name := range []string{"board", "card"} {
			if id := scope.request.PathValue(name); id != "" && !idPattern.MatchString(id) {
				return response{}, fmt.Errorf("%w: the %s ID in the address is malformed", errInvalidInput, name)
			}
		}
		if scope.cursor, err = parseCursor(scope.request.URL.Query()); err != nil {
			return response{}, err
		}
		return run(scope)
	}
}

func signIn(scope *requestScope) (response, error) {
	user, err := scope.getUserName("name")
	if err == nil {
		scope.setCookie(userCookie, user)
	}
	scope.returnPath = buildReturnPath(scope.request.PostFormValue("return_path"))
	return response{redirectPath: scope.returnPath}, err
}

func signOut(scope *requestScope) (response, error) {
	if scope.getSubmittedFormState().User == scope.user { // The page can be that of an earlier user.
		scope.setCookie(userCookie, "")
	}
	return response{redirectPath: "/"}, nil
}

func showBoardList(scope *requestScope) (response, error) {
	boards, err := readBoardList(scope.request.Context(), scope.session, scope.user, scope.cursor)
	return response{templateName: "boards", data: boards}, err
}

func showBoard(scope *requestScope) (response, error) {
	result, err := readBoard(scope.request.Context(), scope.session, scope.user, scope.request.PathValue("board"), scope.cursor)
	if err != nil {
		return response{}, err
	}
	return response{templateName: "board", data: result}, nil
}

func createBoard(scope *requestScope) (response, error) {
	title, err := scope.getText("title", maxTitleLength)
	if err != nil {
		return response{}, err
	}
	boardID := generateID()
	return scope.commitSubmission(buildBoardCreation(scope.user, boardID, title), getBoardPath(boardID))
}

func addMember(scope *requestScope) (response, error) {
	member, err := scope.getOtherMember()
	if err != nil {
		return response{}, err
	}
	boardID := scope.request.PathValue("board")
	// A pending removal of member changes the tombstone, so it must precede the read.
	if err := scope.completePendingRemovals(scope.request.Context()); err != nil {
		return response{}, err
	}
	tombstone, err := readItem(scope.request.Context(), scope.session, getTombstoneKey(boardID, member))
	if err != nil {
		return response{}, err
	}
	return scope.commitSubmission(buildMemberAddition(scope.user, boardID, member, tombstone.Version), scope.getBoardPagePath())
}

func removeMember(scope *requestScope) (response, error) {
	member, err := scope.getOtherMember()
	if err != nil {
		return response{}, err
	}
	return scope.submitRemoval("member", member)
}

func createCard(scope *requestScope) (response, error) {
	text, err := scope.getText("text", maxCardLength)
	if err != nil {
		if boardPage, readError := showBoard(scope); readError == nil {
			return boardPage, err // Its form has the draft.
		}
		return response{}, err
	}
	boardID := scope.request.PathValue("board")
	if err := observeAccessList(scope.request.Context(), scope.session, boardID); err != nil {
		return response{}, err
	}
	result, err := scope.commitSubmission(buildCardCreation(scope.user, boardID, text), scope.getBoardPagePath())
	if err == nil {
		scope.setCookie(savedFormCookie, scope.getSubmittedFormState().ID)
	}
	return result, err
}

func deleteCard(scope *requestScope) (response, error) {
	return scope.submitRemoval("card", scope.request.PathValue("card"))
}

func redirectToBoard(scope *requestScope) (response, error) {
	return response{redirectPath: scope.getBoardPagePath()}, nil
}

func reportMissingPage(*requestScope) (response, error) { return response{}, errPageNotFound }
