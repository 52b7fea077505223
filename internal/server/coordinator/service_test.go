package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/commitfault"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/jubileetest"
)

const (
	incrementViews = `{"writes": [{"key": "card", "addCounter": {"counter": "views", "delta": "1"}}]}`
	createList     = `{"writes": [{"key": "acl", "put": {"fields": {"ana": "YQ==", "bob": "Yg==", "cy": ""}}}]}`
)

func TestEveryWriteKindIsApplied(t *testing.T) {
	runOnBothProtocols(t, Options{}, func(s *testServer) {
		s.mustCommit(`{"writes": [{"key": "old", "put": {}}]}`)
		require.True(s, s.readItem("old").GetExists())
		committed := s.mustCommit(`{"writes": [
			{"key": "card", "put": {"value": "aGk=", "fields": {"a": "YQ==", "b": "Yg=="}, "counters": {"views": "3"}}},
			{"key": "card", "setField": {"field": "c", "value": "Yw=="}},
			{"key": "card", "deleteField": {"field": "a"}},
			{"key": "card", "addCounter": {"counter": "views", "delta": "-5"}},
			{"key": "old", "delete": {}}]}`)
		response, err := s.callRead(`{"sessionToken": "` + committed.GetSessionToken() + `", "keys": [{"key": "old"}, {"key": "card"}]}`)
		require.NoError(s, err)
		require.Equal(s, response.Msg.GetSessionToken(), response.Header().Get(apiwire.SessionTokenHeader))
		require.Positive(s, response.Msg.GetRoundCount())
		deleted, card := response.Msg.GetItems()[0], response.Msg.GetItems()[1]
		require.Equal(s, "old", deleted.GetKey())
		require.False(s, deleted.GetExists())
		require.Equal(s, committed.GetVersion(), card.GetVersion())
		require.Equal(s, "hi", string(card.GetValue()))
		require.Equal(s, map[string][]byte{"b": []byte("b"), "c": []byte("c")}, card.GetFields())
		require.Equal(s, map[string]int64{"views": -2}, card.GetCounters())
	})
}

func TestReadSelectsFieldsAndPages(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		s.mustCommit(createList)
		response, err := s.callRead(`{"keys": [{"key": "acl", "fields": ["bob", "nobody"]},
			{"key": "acl", "fieldRange": {"limit": 2}}, {"key": "acl", "fieldRange": {"startAfter": "bob", "limit": 2}}]}`)
		require.NoError(s, err)
		items := response.Msg.GetItems()
		require.Equal(s, map[string][]byte{"bob": []byte("b")}, items[0].GetFields())
		require.Equal(s, map[string][]byte{"ana": []byte("a"), "bob": []byte("b")}, items[1].GetFields())
		require.Equal(s, map[string][]byte{"cy": {}}, items[2].GetFields())
		require.Equal(s, []bool{false, true, false}, []bool{items[0].GetHasMore(), items[1].GetHasMore(), items[2].GetHasMore()})
	})
}

func TestConditionsGuardReadsAndCommits(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		s.mustCommit(`{"writes": [{"key": "stock", "put": {"fields": {"name": ""}, "counters": {"zero": "0", "low": "-9223372036854775807"}}}]}`)
		version, absentVersion := s.mustCommit(createList).GetVersion(), s.readItem("absent").GetVersion()
		var commitCount int64
		for _, test := range []struct {
			key, field, kind string
			isTrue           bool
		}{
			{"acl", "", `"versionEquals": "` + version + `"`, true},
			{"acl", "", `"versionEquals": "` + absentVersion + `"`, false},
			{"absent", "", `"versionEquals": "` + absentVersion + `"`, true},
			{"acl", "", `"exists": true`, true},
			{"acl", "", `"exists": false`, false},
			{"absent", "", `"exists": true`, false},
			{"absent", "", `"exists": false`, true},
			{"acl", "ana", `"fieldEquals": {"field": "ana", "value": "YQ=="}`, true},
			{"acl", "ana", `"fieldEquals": {"field": "ana", "value": "Yg=="}`, false},
			{"acl", "dan", `"fieldEquals": {"field": "dan"}`, false},
			{"acl", "cy", `"fieldExists": {"field": "cy", "exists": true}`, true},
			{"acl", "cy", `"fieldExists": {"field": "cy", "exists": false}`, false},
			{"acl", "dan", `"fieldExists": {"field": "dan", "exists": true}`, false},
			{"acl", "dan", `"fieldExists": {"field": "dan", "exists": false}`, true},
			{"stock", "low", `"counterEquals": {"counter": "low", "value": "-9223372036854775807"}`, true},
			{"stock", "low", `"counterEquals": {"counter": "low", "value": "-9223372036854775808"}`, false},
			{"stock", "zero", `"counterEquals": {"counter": "zero"}`, true},
			{"stock", "zero", `"counterEquals": {"counter": "zero", "value": 1}`, false},
			{"stock", "name", `"counterEquals": {"counter": "name", "value": "0"}`, false},
			{"absent", "zero", `"counterEquals": {"counter": "zero", "value": "0"}`, false},
		} {
			conditions := fmt.Sprintf(`{"conditions": [{"key": "other", "exists": false}, {"key": %q, %s}], `, test.key, test.kind)
			id := newTransactionID()
			_, readErr := s.callRead(conditions + `"keys": [{"key": "card"}]}`)
			_, commitErr := s.callCommit(id, conditions+incrementViews[1:])
			for _, err := range []error{readErr, commitErr} {
				if test.isTrue {
					require.NoError(s, err, test.kind)
					continue
				}
				s.requireError(err, connect.CodeFailedPrecondition, test.key)
				s.requireDetail(err, &jubileev1.FailedCondition{Index: 1, Key: test.key, Field: test.field})
				require.Len(s, getSessionTokens(err), 1)
			}
			if test.isTrue {
				commitCount++
			} else {
				require.Equal(s, jubileev1.Outcome_OUTCOME_ABORTED, s.getOutcome(id).GetOutcome())
			}
		}
		require.Equal(s, commitCount, s.readItem("card").GetCounters()["views"])
	})
}

func TestConcurrentSubmissionsCommitOnce(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		id := newTransactionID()
		versions := make([]string, 8)
		var group errgroup.Group
		for index := range versions {
			request := s.newCommit([]string{id, strings.ToUpper(id)}[index%2], incrementViews)
			group.Go(func() error {
				response, err := s.client.Commit(s.Context(), request)
				if err == nil {
					versions[index] = response.Msg.GetVersion()
				}
				return err
			})
		}
		require.NoError(s, group.Wait())
		item := s.readItem("card")
		require.EqualValues(s, 1, item.GetCounters()["views"])
		for _, version := range append(versions, s.callSettle(id).GetVersion(), s.getOutcome(id).GetVersion()) {
			require.Equal(s, item.GetVersion(), version)
		}

		_, err := s.callCommit(id, `{"sessionToken": "`+s.callSettle(id).GetSessionToken()+`", `+incrementViews[1:])
		require.NoError(s, err, "a retry may carry another session token")
		_, err = s.callCommit(id, createList)
		s.requireError(err, connect.CodeAlreadyExists)
		require.False(s, s.readItem("acl").GetExists())
	})
}

func TestSettledIDIsAborted(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		id := newTransactionID()
		require.Equal(s, jubileev1.Outcome_OUTCOME_UNDECIDED, s.getOutcome(id).GetOutcome())
		settled := s.callSettle(id)
		require.Equal(s, jubileev1.Outcome_OUTCOME_ABORTED, settled.GetOutcome())
		require.Empty(s, settled.GetVersion())
		_, err := s.callCommit(id, incrementViews)
		s.requireError(err, connect.CodeAborted)
		require.Len(s, getSessionTokens(err), 1)
		require.False(s, s.readItem("card").GetExists())
	})
}

func TestAfterTransactionIDsMustBeCommitted(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		committedID, unsentID := newTransactionID(), newTransactionID()
		_, err := s.callCommit(committedID, createList)
		require.NoError(s, err)
		_, err = s.callCommit(newTransactionID(), fmt.Sprintf(`{"afterTransactionIds": [%q, %q], `, committedID, unsentID)+incrementViews[1:])
		s.requireError(err, connect.CodeFailedPrecondition)
		s.requireDetail(err, &jubileev1.FailedCondition{Index: 1, AfterTransactionId: unsentID})
		require.Equal(s, jubileev1.Outcome_OUTCOME_ABORTED, s.getOutcome(unsentID).GetOutcome())
		s.mustCommit(fmt.Sprintf(`{"afterTransactionIds": [%q], `, committedID) + incrementViews[1:])
		require.EqualValues(s, 1, s.readItem("card").GetCounters()["views"])
	})
}

func TestOldAndFutureIDsAreOutOfRange(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		oldID := record.NewID(time.Now().Add(-24*time.Hour).UnixMilli(), 1, 2).String()
		futureID := record.NewID(time.Now().Add(24*time.Hour).UnixMilli(), 1, 2).String()
		for id, expected := range map[string]string{oldID: "retention", futureID: "future"} {
			_, err := s.callCommit(id, incrementViews)
			s.requireError(err, connect.CodeOutOfRange, expected)
		}
		require.Equal(s, jubileev1.Outcome_OUTCOME_EXPIRED, s.callSettle(oldID).GetOutcome())
		require.False(s, s.readItem("card").GetExists())
	})
}

func TestIDThatExpiresAfterCommitWasSentIsUnknown(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const retention = 2 * time.Second
	cluster, err := jubileetest.StartCluster(jubileetest.Options{IDRetention: retention})
	require.NoError(t, err)
	defer cluster.Close()
	server, err := NewServer(cluster.Client, Options{APITokens: credentials.NewFixedSecrets(testAPIToken), DefaultTimeout: time.Minute})
	require.NoError(t, err)

	ctx := commitfault.AttachFault(t.Context(), commitfault.Fault{CommitDelay: 4 * retention})
	body := strings.NewReader(`{"transactionId": "` + newTransactionID() + `", ` + incrementViews[1:])
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, jubileev1connect.TransactionServiceCommitProcedure, body)
	request.Header = http.Header{"Authorization": {"Bearer " + testAPIToken}, "Content-Type": {"application/json"}}
	response := httptest.NewRecorder()
	server.newHandlerSelector(ctx)(request.URL.Path, "").ServeHTTP(response, request)
	require.Contains(t, response.Body.String(), `"code":"unavailable"`)
	require.Contains(t, response.Body.String(), "expired during the call")
}

func TestSessionTokensAreMergedAndAuthenticated(t *testing.T) {
	runOnBothProtocols(t, Options{}, func(s *testServer) {
		first, second := s.mustCommit(createList).GetSessionToken(), s.mustCommit(incrementViews).GetSessionToken()
		getMergedToken := func(bodyToken, headerToken string) (string, error) {
			request := connect.NewRequest(&jubileev1.GetOutcomeRequest{TransactionId: newTransactionID(), SessionToken: bodyToken})
			request.Header().Set(apiwire.SessionTokenHeader, headerToken)
			response, err := s.client.GetOutcome(s.Context(), request)
			if err != nil {
				return "", err
			}
			return response.Msg.GetSessionToken(), nil
		}
		expected, err := getMergedToken(second, first)
		require.NoError(s, err)
		for _, tokens := range [][2]string{{first + "," + second, ""}, {second + "," + first, ""}, {first, second}} {
			actual, err := getMergedToken(tokens[0], tokens[1])
			require.NoError(s, err)
			require.Equal(s, expected, actual)
		}

		forged := []byte(second)
		forged[len(forged)/2] = map[bool]byte{true: 'B', false: 'A'}[forged[len(forged)/2] == 'A']
		foreign := startTestServer(s.T, apiclient.ClientOptions{}, Options{}).mustCommit(createList).GetSessionToken()
		for _, token := range []string{string(forged), foreign, "garbage", first + "," + string(forged)} {
			_, err := s.callCommit(newTransactionID(), `{"sessionToken": "`+token+`", `+incrementViews[1:])
			s.requireError(err, connect.CodeInvalidArgument, "sessionToken")
			_, err = getMergedToken("", token)
			s.requireError(err, connect.CodeInvalidArgument, apiwire.SessionTokenHeader)
		}
		require.EqualValues(s, 1, s.readItem("card").GetCounters()["views"])
	})
}

func TestNewTransactionIDIsOnTheHomeShard(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		for index := range 20 {
			key := fmt.Sprint("acl/", index)
			response, err := s.client.NewTransactionId(s.Context(), connect.NewRequest(&jubileev1.NewTransactionIdRequest{HomeKey: key}))
			require.NoError(s, err)
			id, err := jubilee.ParseTransactionID(response.Msg.GetTransactionId())
			require.NoError(s, err)
			require.Equal(s, s.cluster.GetKeyShard(key), record.ConvertUUID(id).GetShard(s.cluster.Client.GetShardCount()))
		}
	})
}

func TestLostCommitReplyIsUnknownUntilRetried(t *testing.T) {
	runOnAllProtocols(t, Options{DefaultTimeout: time.Second}, func(s *testServer) {
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		for index, shouldCommit := range []bool{true, false} {
			id := newTransactionID()
			s.cluster.InjectUnknownOutcome(shouldCommit)
			_, err := s.callCommit(id, incrementViews)
			s.requireError(err, connect.CodeUnavailable, "unknown", id)
			_, err = s.client.Commit(ctx, s.newCommit(id, incrementViews))
			require.NoError(s, err)
			require.EqualValues(s, index+1, s.readItem("card").GetCounters()["views"])
		}
	})
}

func TestUnreachableShardIsNamed(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runOnAllProtocols(t, Options{DefaultTimeout: time.Second}, func(s *testServer) {
		shard := s.cluster.GetKeyShard("card")
		s.cluster.SetShardReachable(shard, false)
		_, readErr := s.callRead(`{"keys": [{"key": "card"}]}`)
		_, commitErr := s.callCommit(newTransactionID(), incrementViews)
		for _, err := range []error{readErr, commitErr} {
			s.requireError(err, connect.CodeUnavailable, fmt.Sprint("shard ", shard))
			s.requireDetail(err, &jubileev1.UnavailableShard{Shard: int32(shard)})
		}
		require.False(s, s.readItem(s.findKeyOnShard("healthy", func(other int) bool { return other != shard })).GetExists())
	})
}

func TestUnknownOutcomeNeverHasADefiniteCode(t *testing.T) {
	for _, cause := range []error{
		&jubilee.ConditionError{}, jubilee.ErrAborted, jubilee.ErrIDReused, jubilee.ErrInvalidArgument, jubilee.ErrOverloaded,
		jubilee.ErrClosed, context.Canceled, context.DeadlineExceeded,
	} {
		apiError := convertError(&jubilee.OutcomeUnknownError{Cause: cause})
		require.Equal(t, connect.CodeUnavailable, apiError.Code(), cause)
		require.Empty(t, apiError.Details())
	}
}
