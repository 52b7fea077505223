package coordinator

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
)

// SessionTokenHeader carries the session token of a reply. In a request it is merged with the body's token.
const SessionTokenHeader = "Jubilee-Session-Token"

type service struct{ client *jubilee.Client }

// runInSession runs operation in a session that starts from the request's tokens. It returns the
// session's new token, and puts it in the reply header also when operation fails.
func (s *service) runInSession(ctx context.Context, requestToken string, operation func(*jubilee.Session) error) (string, error) {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	session, err := s.client.ResumeSession(jubilee.Token(requestToken))
	if err != nil {
		return "", convertError(fmt.Errorf("sessionToken: %w", err))
	}
	if err := session.MergeToken(jubilee.Token(strings.Join(call.RequestHeader().Values(SessionTokenHeader), ","))); err != nil {
		return "", convertError(fmt.Errorf("header %s: %w", SessionTokenHeader, err))
	}
	err = operation(session)
	token := string(session.GetToken())
	call.ResponseHeader().Set(SessionTokenHeader, token)
	if err != nil {
		return "", convertError(err)
	}
	return token, nil
}

func (s *service) Read(ctx context.Context, call *connect.Request[jubileev1.ReadRequest]) (*connect.Response[jubileev1.ReadResponse], error) {
	request, err := convertReadRequest(call.Msg)
	if err != nil {
		return nil, convertError(err)
	}
	var result jubilee.ReadResult
	token, err := s.runInSession(ctx, call.Msg.GetSessionToken(), func(session *jubilee.Session) (err error) {
		result, err = session.Read(ctx, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&jubileev1.ReadResponse{
		SessionToken: token, Items: convertItems(result.Items), RoundCount: int32(result.RoundCount),
	}), nil
}

func (s *service) Commit(ctx context.Context, call *connect.Request[jubileev1.CommitRequest]) (*connect.Response[jubileev1.CommitResponse], error) {
	request, err := ConvertCommitRequest(call.Msg)
	if err != nil {
		return nil, convertError(err)
	}
	var result jubilee.CommitResult
	token, err := s.runInSession(ctx, call.Msg.GetSessionToken(), func(session *jubilee.Session) (err error) {
		result, err = session.Commit(ctx, request)
		// out_of_range states that this call executed nothing, which is false if the ID expired after
		// the call had sent its Commit message.
		if errors.Is(err, jubilee.ErrIDOutOfRange) && len(session.GetUnknownCommits()) > 0 {
			return &jubilee.OutcomeUnknownError{ID: request.ID, Cause: errors.New("the ID expired during the call")}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&jubileev1.CommitResponse{SessionToken: token, Version: result.Version.String()}), nil
}

// outcomeRequest is a SettleRequest or a GetOutcomeRequest.
type outcomeRequest interface {
	GetTransactionId() string
	GetSessionToken() string
}

// outcomeQuery is Session.Settle or Session.GetOutcome.
type outcomeQuery func(*jubilee.Session, context.Context, jubilee.TransactionID) (jubilee.OutcomeResult, error)

func (s *service) queryOutcome(ctx context.Context, request outcomeRequest, query outcomeQuery) (result jubilee.OutcomeResult, token string, err error) {
	id, err := parseTransactionID(request.GetTransactionId())
	if err != nil {
		return result, "", convertError(err)
	}
	token, err = s.runInSession(ctx, request.GetSessionToken(), func(session *jubilee.Session) (err error) {
		result, err = query(session, ctx, id)
		return err
	})
	return result, token, err
}

func (s *service) Settle(ctx context.Context, call *connect.Request[jubileev1.SettleRequest]) (*connect.Response[jubileev1.SettleResponse], error) {
	result, token, err := s.queryOutcome(ctx, call.Msg, (*jubilee.Session).Settle)
	if err != nil {
		return nil, err
	}
	outcome, version := convertOutcome(result)
	return connect.NewResponse(&jubileev1.SettleResponse{SessionToken: token, Outcome: outcome, Version: version}), nil
}

func (s *service) GetOutcome(ctx context.Context, call *connect.Request[jubileev1.GetOutcomeRequest]) (*connect.Response[jubileev1.GetOutcomeResponse], error) {
	result, token, err := s.queryOutcome(ctx, call.Msg, (*jubilee.Session).GetOutcome)
	if err != nil {
		return nil, err
	}
	outcome, version := convertOutcome(result)
	return connect.NewResponse(&jubileev1.GetOutcomeResponse{SessionToken: token, Outcome: outcome, Version: version}), nil
}

//nolint:revive // The generated service interface fixes the name.
func (s *service) NewTransactionId(ctx context.Context, call *connect.Request[jubileev1.NewTransactionIdRequest]) (*connect.Response[jubileev1.NewTransactionIdResponse], error) {
	id, err := s.client.NewTransactionID(ctx, call.Msg.GetHomeKey())
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(&jubileev1.NewTransactionIdResponse{TransactionId: id.String()}), nil
}
