package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"jubilee.example/jubilee"
)

const (
	methodRead       = "Read"
	methodWatch      = "Watch"
	methodCommit     = "Commit"
	methodSettle     = "Settle"
	methodGetOutcome = "GetOutcome"
	// methodClosureRun records the reads of one run of a read-write closure.
	methodClosureRun = "ClosureRun"
)

// result classifies a reply by what it claims.
type result string

const (
	resultRead            result = "read"
	resultCommitted       result = "committed"
	resultAborted         result = "aborted"
	resultConditionFailed result = "condition-failed"
	resultReused          result = "reused"
	resultExpired         result = "expired"
	resultUndecided       result = "undecided"
	resultUnknown         result = "unknown"
	// resultInterrupted is a notice of a watch that continues, and resultStale the verdict on one that stays behind.
	resultInterrupted result = "interrupted"
	resultStale       result = "stale"
	// resultStarved is a read that has failed, or has exceeded its bound, without a fault.
	resultStarved result = "starved"
	// resultDiscarded is a backup that succeeded, but whose content was not checked.
	resultDiscarded result = "discarded"
	// resultInvalid is a refusal of a valid request, or a reply that contradicts the API.
	resultInvalid result = "invalid"
)

// request and the types below it are the JSON of docs/api.md.
type request struct {
	TransactionID       string        `json:"transactionId,omitempty"`
	SessionToken        string        `json:"sessionToken,omitempty"`
	AfterTransactionIDs []string      `json:"afterTransactionIds,omitempty"`
	Conditions          []condition   `json:"conditions,omitempty"`
	Writes              []write       `json:"writes,omitempty"`
	Keys                []keySelector `json:"keys,omitempty"`
	ReserveFor          string        `json:"reserveForTransactionId,omitempty"`
	Feed                string        `json:"feed,omitempty"`
	Cursor              string        `json:"cursor,omitempty"`
	Follow              bool          `json:"follow,omitempty"`
	PartitionIndex      int           `json:"partitionIndex,omitempty"`
	PartitionCount      int           `json:"partitionCount,omitempty"`
	// session, if it is not nil, is the library session to use instead of a new one.
	session *jubilee.Session
}

type keySelector struct {
	Key        string      `json:"key"`
	Fields     []string    `json:"fields,omitempty"`
	FieldRange *fieldRange `json:"fieldRange,omitempty"`
}

type fieldRange struct {
	StartAfter   string `json:"startAfter"`
	Limit        int    `json:"limit"`
	IsDescending bool   `json:"isDescending,omitempty"`
}

type condition struct {
	Key           string  `json:"key"`
	VersionEquals *string `json:"versionEquals,omitempty"`
	FieldEquals   *field  `json:"fieldEquals,omitempty"`
	FieldExists   *field  `json:"fieldExists,omitempty"`
}

type field struct {
	Field  string `json:"field"`
	Value  []byte `json:"value,omitempty"`
	Exists bool   `json:"exists,omitempty"`
}

type write struct {
	Key         string        `json:"key"`
	Put         *put          `json:"put,omitempty"`
	Delete      *struct{}     `json:"delete,omitempty"`
	SetField    *field        `json:"setField,omitempty"`
	DeleteField *field        `json:"deleteField,omitempty"`
	AddCounter  *counterDelta `json:"addCounter,omitempty"`
}

type put struct {
	Value  []byte            `json:"value"`
	Fields map[string][]byte `json:"fields,omitempty"`
}

type counterDelta struct {
	Counter string `json:"counter"`
	Delta   int64  `json:"delta,string"`
	Minimum int64  `json:"minimum,string,omitempty"`
	Maximum int64  `json:"maximum,string,omitempty"`
}

type item struct {
	Key      string
	Exists   bool
	Version  string
	Value    []byte
	Fields   map[string][]byte
	Counters map[string]string
	HasMore  bool
}

type reply struct {
	SessionToken string
	Version      string
	Items        []item
	Outcome      string
	Details      []errorDetail
	Message      string
	result       result
	// isRefused is set if the reply states that this call executed nothing.
	isRefused bool
}

type errorDetail struct {
	Type  string
	Debug rejection
}

type rejection struct {
	Code    string
	IsFinal bool
}

// findRejection returns the detail that states the outcome of a failed call, or the zero value.
func (r *reply) findRejection() rejection {
	for _, detail := range r.Details {
		if detail.Type == "jubilee.v1.Rejection" {
			return detail.Debug
		}
	}
	return rejection{}
}

// endpoint is a coordinator or a library client.
type endpoint interface {
	sendRequest(ctx context.Context, method string, body request) reply
}

type httpEndpoint struct {
	client  *http.Client
	url     string
	cluster *cluster
}

var resultsByCode = map[string]result{
	"OUTCOME_COMMITTED": resultCommitted, "OUTCOME_ABORTED": resultAborted, "OUTCOME_EXPIRED": resultExpired,
	"OUTCOME_UNDECIDED": resultUndecided, "failed_precondition": resultConditionFailed, "aborted": resultAborted,
	"already_exists": resultReused, "out_of_range": resultExpired, "invalid_argument": resultInvalid, "unauthenticated": resultInvalid,
}

// postRequest returns a response, or else the reply that describes the failure.
func (e *httpEndpoint) postRequest(ctx context.Context, method string, body request) (*http.Response, reply) {
	content, _ := json.Marshal(body) // The type has nothing that can fail to encode.
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url+"/jubilee.v1.TransactionService/"+method, bytes.NewReader(content))
	if err != nil {
		return nil, reply{result: resultInvalid, Message: err.Error()}
	}
	apiToken, err := e.cluster.readCredential("api-token") // A rotation replaces it.
	if err != nil {
		return nil, reply{result: resultInvalid, Message: err.Error()}
	}
	httpRequest.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(apiToken)))
	httpRequest.Header.Set("Content-Type", "application/json")
	response, err := e.client.Do(httpRequest)
	if err != nil {
		return nil, reply{result: resultUnknown, Message: err.Error()}
	}
	return response, reply{}
}

func (e *httpEndpoint) sendRequest(ctx context.Context, method string, body request) reply {
	response, failure := e.postRequest(ctx, method, body)
	if response == nil {
		return failure
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{result: resultUnknown, Message: err.Error()}
	}
	decoded := reply{result: resultUnknown}
	if err := json.Unmarshal(content, &decoded); err != nil {
		return reply{result: resultInvalid, Message: err.Error()}
	}
	headerToken, rejected := response.Header.Get("Jubilee-Session-Token"), decoded.findRejection()
	switch known, isKnown := resultsByCode[decoded.Outcome+rejected.Code]; {
	case response.StatusCode == http.StatusOK && headerToken != decoded.SessionToken:
		return reply{result: resultInvalid, Message: "the tokens of the header and the body differ"}
	case isKnown:
		decoded.result = known
	case response.StatusCode == http.StatusOK:
		decoded.result = getSuccessResult(method)
	}
	decoded.SessionToken, decoded.isRefused = headerToken, rejected.Code != "" && !rejected.IsFinal
	return decoded
}

func getSuccessResult(method string) result {
	if method == methodRead {
		return resultRead
	}
	return resultCommitted
}

// parseInteger returns 0 for an absent counter or field.
func parseInteger[T string | []byte](text T) int64 {
	value, _ := strconv.ParseInt(string(text), 10, 64)
	return value
}
