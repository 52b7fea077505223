package main

import (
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
	maxFormBytes   = 64 << 10
	maxTitleLength = 80
	maxCardLength  = 2000
)

//go:embed assets
var assets embed.FS

var templates = template.Must(template.ParseFS(assets, "assets/pages.html"))

// response is a redirect, or a template and its data.
type response struct {
	redirectPath string
	templateName string
	data         any
}

type action func(*visit) (response, error)

func newHandler(client *jubilee.Client) http.Handler {
	mux := http.NewServeMux()
	for pattern, run := range map[string]action{
		"GET /{$}":                                 requireUser(showBoardList),
		"POST /sign-in":                            signIn,
		"POST /sign-out":                           signOut,
		"POST /boards":                             requireUser(createBoard),
		"GET /boards/{board}":                      requireUser(showBoard),
		"POST /boards/{board}/members":             requireUser(changeMember(buildMemberAddition)),
		"POST /boards/{board}/members/remove":      requireUser(changeMember(buildMemberRemoval)),
		"POST /boards/{board}/cards":               requireUser(createCard),
		"POST /boards/{board}/cards/{card}/delete": requireUser(deleteCard),
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			serveAction(&visit{writer: writer, request: request, session: client.NewSession()}, run)
		})
	}
	mux.Handle("GET /assets/style.css", http.FileServerFS(assets))
	protected := http.MaxBytesHandler(http.NewCrossOriginProtection().Handler(mux), maxFormBytes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isLoopback(request.Host) { // Otherwise DNS rebinding would open the demo sign-in to other sites.
			http.Error(writer, "header Host is not a loopback address", http.StatusMisdirectedRequest)
			return
		}
		writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		protected.ServeHTTP(writer, request)
	})
}

func isLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func serveAction(v *visit, run action) {
	result, err := response{}, v.session.MergeToken(v.getToken())
	if v.request.ParseForm() != nil {
		err = fmt.Errorf("%w: the form is malformed or exceeds %d bytes", errInvalidInput, maxFormBytes)
	}
	if err == nil {
		result, err = run(v)
	}
	v.saveToken() // A failed call extends the token too.
	if result.redirectPath != "" && err == nil {
		http.Redirect(v.writer, v.request, result.redirectPath, http.StatusSeeOther)
		return
	}
	v.writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	if err != nil {
		status, message := describeError(err)
		v.writer.WriteHeader(status)
		result = response{templateName: "error", data: message}
	}
	if err := templates.ExecuteTemplate(v.writer, result.templateName, map[string]any{"User": v.user, "Data": result.data}); err != nil {
		slog.Warn("page not sent", "template", result.templateName, "error", err)
	}
}

func describeError(err error) (status int, message string) {
	switch {
	case errors.Is(err, jubilee.ErrOutcomeUnknown):
		return http.StatusServiceUnavailable, "Your change may or may not be saved. Your next change is saved only if this one was."
	case errors.Is(err, errEarlierCommitLost):
		return http.StatusConflict, "Your previous change could not be confirmed, so this one was not saved. Check the board and try again."
	case errors.Is(err, errAccessDenied):
		return http.StatusForbidden, "You have no access to this board, or your role does not allow this change."
	case errors.Is(err, errInvalidInput):
		return http.StatusBadRequest, err.Error()
	case errors.Is(err, jubilee.ErrInvalidToken):
		return http.StatusBadRequest, "Your session cookie was not from this cluster and has been reset. Try again."
	}
	slog.Error("request failed", "error", err)
	return http.StatusServiceUnavailable, "The request failed, and nothing was saved. Try again."
}

// requireUser also validates the IDs in the path, which become parts of keys.
func requireUser(run action) action {
	return func(v *visit) (response, error) {
		user := v.getCookie(userCookie)
		if !userPattern.MatchString(user) {
			return response{templateName: "sign-in"}, nil
		}
		v.user = user
		for _, name := range []string{"board", "card"} {
			if id := v.request.PathValue(name); id != "" && !idPattern.MatchString(id) {
				return response{}, fmt.Errorf("%w: the %s ID in the address is malformed", errInvalidInput, name)
			}
		}
		return run(v)
	}
}

func signIn(v *visit) (response, error) {
	user, err := v.getUserName("name")
	v.setCookie(userCookie, user)
	return response{redirectPath: "/"}, err
}

func signOut(v *visit) (response, error) {
	v.setCookie(userCookie, "")
	return response{redirectPath: "/"}, nil
}

func showBoardList(v *visit) (response, error) {
	boards, err := readBoardList(v.request.Context(), v.session, v.user)
	return response{templateName: "boards", data: boards}, err
}

func showBoard(v *visit) (response, error) {
	result, err := readBoard(v.request.Context(), v.session, v.user, v.request.PathValue("board"))
	return response{templateName: "board", data: result}, err
}

func redirectToBoard(boardID string) response { return response{redirectPath: "/boards/" + boardID} }

func createBoard(v *visit) (response, error) {
	title, err := v.getText("title", maxTitleLength)
	if err != nil {
		return response{}, err
	}
	boardID := generateID()
	return redirectToBoard(boardID), v.commit(buildBoardCreation(v.user, boardID, title))
}

func changeMember(buildRequest func(user, boardID, member string) jubilee.CommitRequest) action {
	return func(v *visit) (response, error) {
		member, err := v.getUserName("member")
		if err != nil {
			return response{}, err
		}
		if member == v.user {
			return response{}, fmt.Errorf("%w: you cannot change your own membership", errInvalidInput)
		}
		boardID := v.request.PathValue("board")
		return redirectToBoard(boardID), v.commit(buildRequest(v.user, boardID, member))
	}
}

func createCard(v *visit) (response, error) {
	text, err := v.getText("text", maxCardLength)
	if err != nil {
		return response{}, err
	}
	boardID := v.request.PathValue("board")
	if err := observeAccessList(v.request.Context(), v.session, boardID); err != nil {
		return response{}, err
	}
	return redirectToBoard(boardID), v.commit(buildCardCreation(v.user, boardID, text))
}

func deleteCard(v *visit) (response, error) {
	boardID := v.request.PathValue("board")
	return redirectToBoard(boardID), v.commit(buildCardDeletion(v.user, boardID, v.request.PathValue("card")))
}
