package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"jubilee.example/jubilee"
)

// watchEndpoint passes each snapshot and interruption of a watch to observe, and returns the reply that has ended it.
type watchEndpoint interface {
	endpoint
	runWatch(ctx context.Context, body request, observe func(reply)) reply
}

func (e libraryEndpoint) runWatch(ctx context.Context, body request, observe func(reply)) reply {
	session, err := e.client.ResumeSession(jubilee.Token(body.SessionToken))
	if err != nil {
		return reply{result: classifyError(err), Message: err.Error()}
	}
	request := jubilee.ReadRequest{
		Keys: convertSlice(body.Keys, convertSelector), Conditions: convertSlice(body.Conditions, convertCondition),
	}
	for snapshot, err := range session.WatchItems(ctx, request) {
		switch {
		case err == nil:
			items := convertSlice(snapshot.Items, convertItem)
			observe(reply{result: resultRead, SessionToken: string(session.GetToken()), Items: items})
		case errors.Is(err, jubilee.ErrWatchInterrupted):
			observe(reply{result: resultInterrupted, Message: err.Error()})
		case ctx.Err() != nil, errors.Is(err, jubilee.ErrClosed), errors.Is(err, jubilee.ErrConditionFailed):
			return reply{result: classifyError(err), Message: err.Error()}
		default: // No fault may end a watch of the library.
			return reply{result: resultInvalid, Message: err.Error()}
		}
	}
	return reply{result: resultInvalid, Message: "the watch ended without an error"}
}

// watchLine is one response of Watch, or with Code the error that precedes the first one.
type watchLine struct {
	Snapshot, Interruption *reply
	Error                  *struct{ Code, Message string }
	Code, Message          string
}

func (e *httpEndpoint) runWatch(ctx context.Context, body request, observe func(reply)) reply {
	response, failure := e.postRequest(ctx, methodWatch, body)
	if response == nil {
		return failure
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var line watchLine
		switch err := decoder.Decode(&line); {
		case errors.Is(err, io.EOF) && response.StatusCode == http.StatusOK:
			return reply{result: resultInvalid, Message: "the watch ended without an error"}
		case err != nil:
			return reply{result: resultUnknown, Message: err.Error()}
		case line.Snapshot != nil:
			line.Snapshot.result = resultRead
			observe(*line.Snapshot)
		case line.Interruption != nil:
			observe(reply{result: resultInterrupted, Message: line.Interruption.Message})
		case line.Error != nil:
			return convertWatchError(line.Error.Code, line.Error.Message)
		default:
			return convertWatchError(line.Code, line.Message)
		}
	}
}

func convertWatchError(code, message string) reply {
	switch code {
	case "failed_precondition":
		return reply{result: resultConditionFailed, Message: message}
	case "unavailable", "resource_exhausted", "unauthenticated": // A rotation retires the token of an open watch.
		return reply{result: resultUnknown, Message: message}
	}
	return reply{result: resultInvalid, Message: code + ": " + message}
}
