package coordinator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/base/workerpool"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

type service struct {
	isolation      isolationDetector
	client         *jubilee.Client
	serviceTokens  *serviceTokens
	defaultTimeout time.Duration
	// shutdown is closed when the server stops accepting calls.
	shutdown chan struct{}
	metrics  *metrics
	gate     *cpuGate
	// workers runs the calls of HTTP/2 connections.
	workers   *workerpool.Pool
	itemSizes itemSizeTable
	// watchCapacity has Options.MaxWatches, and watchLifetime ends at shutdown.
	watchCapacity *semaphore.Weighted
	watchLifetime context.Context
	feedScans     *feedScanLimiter
	// watchRefusalTime is that of the latest refusal by watchCapacity, or nil.
	watchRefusalTime atomic.Pointer[time.Time]
}

// tokenHeader holds the values of apiwire.SessionTokenHeader in a request and in its reply.
type tokenHeader struct {
	request, reply string
	format         tokenFormat
}

// tokenFormat is the value of the header Jubilee-Token-Format of a stream. It is empty for other calls.
type tokenFormat string

const (
	// formatTimestamp is that of the TypeScript clients that refuse evidence. They would fail a call that has committed.
	formatTimestamp tokenFormat = "1"
	// formatEvidence is that of the TypeScript clients that could not waive their own unknown commit in a token.
	formatEvidence tokenFormat = "2"
	// formatUnknownCommits requests the key with which the caller adds its unknown commits to tokens.
	formatUnknownCommits tokenFormat = "3"
)

func getTokenFormat(header http.Header) tokenFormat {
	declared := tokenFormat(header.Get("Jubilee-Token-Format"))
	if declared == "" && strings.HasPrefix(header.Get("User-Agent"), "connect-es/") {
		return formatTimestamp
	}
	return declared
}

func (s *service) resumeSession(requestToken, headerToken string) (*jubilee.Session, error) {
	session, err := s.client.ResumeSession(jubilee.Token(requestToken))
	if err != nil {
		return nil, convertError(fmt.Errorf("sessionToken: %w", err))
	}
	if err := session.MergeToken(jubilee.Token(headerToken)); err != nil {
		return nil, convertError(fmt.Errorf("header %s: %w", apiwire.SessionTokenHeader, err))
	}
	return session, nil
}

// runInSession runs operation in a session that starts from the request's tokens. It returns the
// session's new token, and puts it in header also when operation fails.
func (s *service) runInSession(header *tokenHeader, requestToken string, operation func(*jubilee.Session) error) (string, error) {
	session, err := s.resumeSession(requestToken, header.request)
	if err != nil {
		return "", err
	}
	err = operation(session)
	if header.reply = string(session.GetToken()); header.format == formatTimestamp {
		tokens := (*writerhost.Handle)(s.client).GetHost().GetTokens()
		timestamp, _ := tokens.Parse(header.reply) // It fails only if the key or the cluster has just changed.
		header.reply = tokens.Format(timestamp)
	}
	if errors.Is(err, jubilee.ErrOverloaded) {
		s.gate.refusedCount.Add(1)
	}
	if err != nil {
		return "", convertError(err)
	}
	return header.reply, nil
}

func (s *service) executeRead(ctx context.Context, message *jubileev1.ReadRequest, header *tokenHeader) (_ *jubileev1.ReadResponse, err error) {
	defer s.metrics.read.recordCall(time.Now(), &err)
	request, err := convertReadRequest(message)
	if err != nil {
		return nil, convertError(err)
	}
	if request.ReserveDuration > 0 && s.serviceTokens.isReadOnly(ctx) { // No write of this caller can follow.
		request.ReserveDuration = 0
	}
	var result jubilee.ReadResult
	token, err := s.runInSession(header, message.GetSessionToken(), func(session *jubilee.Session) (err error) {
		//mutation:T2.readCommitted skip
		s.resolveUnknownCommits(ctx, session, readOutcomeTimeout)
		result, err = session.Read(ctx, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &jubileev1.ReadResponse{
		SessionToken: token, Items: convertItems(result.Items), RoundCount: int32(result.RoundCount),
	}, nil
}

func (s *service) executeCommit(ctx context.Context, message *jubileev1.CommitRequest, header *tokenHeader) (_ *jubileev1.CommitResponse, err error) {
	defer s.metrics.commit.recordCall(time.Now(), &err)
	request, err := ConvertCommitRequest(message)
	if err != nil {
		return nil, convertError(err)
	}
	var result jubilee.CommitResult
	token, err := s.runInSession(header, message.GetSessionToken(), func(session *jubilee.Session) (err error) {
		result, err = session.Commit(ctx, request)
		isOutOfRange := errors.Is(err, jubilee.ErrIDOutOfRange) && !errors.Is(err, writer.ErrIDExpiredDuringCall)
		if header.format == formatEvidence || isOutOfRange { // The code out_of_range reports the ID (T2).
			session.WaiveUnknownCommit(request.ID)
		} else if err != nil && apiwire.NewRejection(GetErrorCode(err)) == nil {
			// Without a Rejection the caller has an unknown outcome, also if the library has refused the call (T2).
			//mutation:T2.unstatedRefusal skip
			_ = session.AddUnknownCommit(request.ID) // ConvertCommitRequest has validated the ID.
		}
		// out_of_range states that this call executed nothing, which is false if the ID expired after
		// the call had sent its Commit message.
		if errors.Is(err, writer.ErrIDExpiredDuringCall) {
			return &jubilee.OutcomeUnknownError{ID: request.ID, Cause: writer.ErrIDExpiredDuringCall}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &jubileev1.CommitResponse{SessionToken: token, Version: result.Version.String()}, nil
}

// outcomeRequest is a SettleRequest or a GetOutcomeRequest.
type outcomeRequest interface {
	GetTransactionId() string
	GetSessionToken() string
}

// outcomeQuery is Session.Settle or Session.GetOutcome.
type outcomeQuery func(*jubilee.Session, context.Context, jubilee.TransactionID) (jubilee.OutcomeResult, error)

func (s *service) queryOutcome(ctx context.Context, request outcomeRequest, header *tokenHeader, query outcomeQuery) (result jubilee.OutcomeResult, token string, err error) {
	id, err := parseTransactionID(request.GetTransactionId())
	if err != nil {
		return result, "", convertError(err)
	}
	token, err = s.runInSession(header, request.GetSessionToken(), func(session *jubilee.Session) (err error) {
		result, err = query(session, ctx, id)
		return err
	})
	return result, token, err
}

func (s *service) executeSettle(ctx context.Context, message *jubileev1.SettleRequest, header *tokenHeader) (_ *jubileev1.SettleResponse, err error) {
	defer s.metrics.settle.recordCall(time.Now(), &err)
	result, token, err := s.queryOutcome(ctx, message, header, (*jubilee.Session).Settle)
	if err != nil {
		return nil, err
	}
	outcome, version := convertOutcome(result)
	return &jubileev1.SettleResponse{SessionToken: token, Outcome: outcome, Version: version}, nil
}

func (s *service) getOutcome(ctx context.Context, message *jubileev1.GetOutcomeRequest, header *tokenHeader) (_ *jubileev1.GetOutcomeResponse, err error) {
	defer s.metrics.getOutcome.recordCall(time.Now(), &err)
	result, token, err := s.queryOutcome(ctx, message, header, (*jubilee.Session).GetOutcome)
	if err != nil {
		return nil, err
	}
	outcome, version := convertOutcome(result)
	return &jubileev1.GetOutcomeResponse{SessionToken: token, Outcome: outcome, Version: version}, nil
}

func (s *service) newTransactionID(ctx context.Context, message *jubileev1.NewTransactionIdRequest, header *tokenHeader) (_ *jubileev1.NewTransactionIdResponse, err error) {
	defer s.metrics.newID.recordCall(time.Now(), &err)
	id, err := s.client.NewTransactionID(writerhost.RequireTimeReply(ctx), message.GetHomeKey())
	if err != nil {
		return nil, convertError(err)
	}
	response := &jubileev1.NewTransactionIdResponse{TransactionId: id.String(), ShardCount: int32(s.client.GetShardCount())}
	if header.format == formatUnknownCommits {
		response.UnknownCommitKey = (*writerhost.Handle)(s.client).GetHost().GetTokens().GetCallerKey()
	}
	return response, nil
}
