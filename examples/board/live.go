package main

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"jubilee.example/jubilee"
)

// streamBoardEvents sends a server-sent event for each snapshot of the board's lists, until the user is removed.
// An event has no content: the browser then loads the page, which authorizes and fetches the cards in one snapshot.
func streamBoardEvents(scope *requestScope) (response, error) {
	boardID, controller := scope.request.PathValue("board"), http.NewResponseController(scope.writer)
	request := jubilee.ReadRequest{
		Conditions: []jubilee.Condition{jubilee.RequireFieldExists(getAccessListKey(boardID), scope.user)},
		Keys: []jubilee.KeyRead{
			selectPage(getAccessListKey(boardID), scope.cursor.Member), selectPage(getCardListKey(boardID), scope.cursor.Card),
		},
	}
	scope.writer.Header().Set("Content-Type", "text/event-stream")
	scope.isReplySent = true
	for _, err := range scope.session.WatchItems(scope.request.Context(), request) {
		event := "changed"
		if err != nil && !errors.Is(err, jubilee.ErrConditionFailed) {
			event = "interrupted"
		}
		// A failed write cancels the context of the request, which ends the watch.
		_ = controller.SetWriteDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(scope.writer, "data: %s\n\n", event)
		_ = controller.Flush()
	}
	return response{}, nil
}
