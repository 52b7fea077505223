package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func (u *upProcess) runCredential(t *testing.T, expectedExitCode int, arguments ...string) processOutput {
	t.Helper()
	flags := []string{"--config", u.Config, fmt.Sprint("--timeout=", processTimeout/2)}
	return runBinary(t, expectedExitCode, "", slices.Concat([]string{"credential"}, arguments, flags)...)
}

// startSearchService returns a cluster with data and two feeds, and the API token of a new credential.
func startSearchService(t *testing.T) (up *upProcess, token string) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up = startUp(t, t.TempDir(), "--shards=3", "--coordinators=1")
	up.runFeed(t, exitSuccess, "create", "cards", "--prefix=card/")
	up.runFeed(t, exitSuccess, "create", "all")
	up.runClient(t, exitSuccess, "", "put", "acl/7", "secret")
	up.runClient(t, exitSuccess, "", "put", "card/index", "", "--field=7")
	added := up.runCredential(t, exitSuccess, "add", "search", "--read=card/", "--write=outbox/", "--json")
	return up, decodeObject(t, added.stdout)["api_token"].(string)
}

// callAs returns the status and the first line of the reply.
func (u *upProcess) callAs(t *testing.T, token, method, body string) (status int, line string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	url := u.Coordinators[0].URL + "/jubilee.v1.TransactionService/" + method
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"45000"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var first json.RawMessage
	require.NoError(t, json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&first))
	return response.StatusCode, string(first)
}

func TestAPITokenHasOnlyTheRightsOfItsCredential(t *testing.T) {
	up, token := startSearchService(t)
	newCommit := func(content string) string { return fmt.Sprintf(`{"transactionId": %q, %s}`, newUUIDv7(), content) }
	const permittedWrite = `{"key": "outbox/1", "put": {}}`
	for _, denied := range [][2]string{
		{"Read", `{"keys": [{"key": "card/1"}, {"key": "acl/7"}]}`},
		{"Read", `{"keys": [{"key": "card/1"}], "conditions": [{"key": "acl/7", "exists": true}]}`},
		{"Read", `{"keys": [{"key": "card/index", "referencedKeyPrefix": "acl/"}]}`},
		{"Watch", `{"keys": [{"key": "acl/7"}]}`},
		{"ScanChanges", `{"feed": "all"}`},
		{"ScanChanges", `{"feed": "all", "start": "START_SNAPSHOT"}`},
		{"Commit", newCommit(`"writes": [` + permittedWrite + `, {"key": "acl/7", "delete": {}}]`)},
		{"Commit", newCommit(`"writes": [` + permittedWrite + `, {"key": "card/index", "delete": {}}]`)},
		{"Commit", newCommit(`"writes": [` + permittedWrite + `], "conditions": [{"key": "acl/7", "exists": false}]`)},
	} {
		status, line := up.callAs(t, token, denied[0], denied[1])
		require.Equal(t, http.StatusForbidden, status, "%s: %s", denied, line)
		require.Contains(t, line, `"code":"permission_denied"`)
		require.Contains(t, line, "credential search may not")
	}
	require.Regexp(t, `(?s)"secret".*field "7".*"outbox/1" is absent`, up.runClient(t, exitSuccess, "", "get", "acl/7", "card/index", "outbox/1").stdout)
	for _, permitted := range [][2]string{
		{"Read", `{"keys": [{"key": "card/index", "referencedKeyPrefix": "outbox/"}]}`},
		{"Watch", `{"keys": [{"key": "card/1"}]}`},
		{"ScanChanges", `{"feed": "cards", "start": "START_SNAPSHOT"}`},
		{"Commit", newCommit(`"writes": [` + permittedWrite + `], "conditions": [{"key": "card/index", "exists": true}]`)},
	} {
		status, line := up.callAs(t, token, permitted[0], permitted[1])
		require.Equal(t, http.StatusOK, status, "%s: %s", permitted, line)
	}
	require.Regexp(t, `search +\d+ +\d+ +\d+ +[1-9]`, up.runClient(t, exitSuccess, "", "status").stdout)

	up.runCredential(t, exitSuccess, "revoke", "search")
	status, line := up.callAs(t, token, "Read", `{"keys": [{"key": "card/1"}]}`)
	require.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, status, line)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, _ := up.callAs(t, token, "NewTransactionId", `{}`)
		require.Equal(collect, http.StatusUnauthorized, status)
		var logs []byte
		for _, node := range up.StorageNodes {
			content, _ := os.ReadFile(node.Log)
			logs = append(logs, content...)
		}
		require.Regexp(collect, `permission denied.*search.*write key.*acl/7`, string(logs))
		require.Regexp(collect, `credential revoked.*search`, string(logs))
		require.NotContains(collect, string(logs), token)
	}, processTimeout, 100*time.Millisecond)
}

func TestLibraryHasOnlyTheRightsOfItsCredential(t *testing.T) {
	up, _ := startSearchService(t)
	client, err := jubilee.Open(up.Config, jubilee.Options{CredentialName: "search", DefaultTimeout: processTimeout / 2})
	require.NoError(t, err)
	defer client.Close()
	session, ctx := client.NewSession(), t.Context()
	watchErr := make(chan error, 2)
	go func() {
		for _, err := range session.WatchItems(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys("card/1")}) {
			watchErr <- err
		}
	}()
	require.NoError(t, <-watchErr)
	for _, err := range session.WatchItems(ctx, jubilee.ReadRequest{Keys: jubilee.SelectKeys("acl/7")}) {
		require.ErrorIs(t, err, jubilee.ErrPermissionDenied)
	}
	permittedWrite := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("outbox/1", nil)}}
	_, err = session.Commit(ctx, jubilee.CommitRequest{Writes: append(permittedWrite.Writes, jubilee.DeleteKey("acl/7"))})
	require.ErrorIs(t, err, jubilee.ErrPermissionDenied)
	require.ErrorIs(t, err, jubilee.ErrNotCommitted)
	require.ErrorContains(t, err, `credential search may not write key "acl/7"`)
	_, err = session.RunTransaction(ctx, jubilee.TransactionOptions{}, func(ctx context.Context, tx *jubilee.Transaction) error {
		_, _ = tx.GetItem(ctx, "acl/7")
		return tx.AddWrites(permittedWrite.Writes...)
	})
	require.ErrorIs(t, err, jubilee.ErrPermissionDenied)
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "outbox/1", "--credential=search").stdout, "is absent")
	require.Equal(t, "permission_denied", decodeObject(t, up.runClient(t, exitFailure, "", "get", "acl/7", "--credential=search", "--json").stderr)["code"])
	require.Contains(t, up.runFeed(t, exitFailure, "read", "all", "--start=snapshot", "--credential=search").stderr, "permission denied")

	for _, step := range []string{"begin", "switch", "finish"} { // The new certificate has the same rights.
		runBinary(t, exitSuccess, "", "rotate", "certificates", step, "--config", up.Config, fmt.Sprint("--timeout=", processTimeout/2))
	}
	up.runClient(t, exitFailure, "", "get", "acl/7", "--credential=search")
	committed, err := session.Commit(ctx, permittedWrite)
	require.NoError(t, err)

	up.runCredential(t, exitSuccess, "revoke", "search")
	_, err = session.Commit(ctx, permittedWrite)
	require.ErrorIs(t, err, jubilee.ErrPermissionDenied)
	_, err = session.GetOutcome(ctx, committed.ID)
	require.ErrorContains(t, err, "is revoked")
	up.runClient(t, exitSuccess, "", "put", "card/1", "secret")
	require.ErrorIs(t, <-watchErr, jubilee.ErrPermissionDenied)
}

func TestImportHasOnlyTheRightsOfItsCredential(t *testing.T) {
	up, _ := startSearchService(t)
	clientKey := filepath.Join(filepath.Dir(up.Config), "credentials", "client.key")
	require.NoError(t, os.Rename(clientKey, clientKey+".moved"))
	importLines := func(expectedExitCode int, lines string, flags ...string) processOutput {
		return up.runClient(t, expectedExitCode, lines, "import", append([]string{"-", "--credential=search", "--json", "--log-level=error"}, flags...)...)
	}
	importLines(exitSuccess, `{"key": "outbox/1", "value": "YQ=="}`, "--source=other")
	const deniedLine = `{"key": "card/1", "value": "YQ=="}`
	require.Equal(t, "permission_denied", decodeObject(t, importLines(exitFailure, deniedLine, "--source=other").stderr)["code"])
	require.Contains(t, importLines(exitFailure, `{"key": "outbox/2", "value": ""}`, "--source=old-export").stderr, "needs client.key")

	require.NoError(t, os.Rename(clientKey+".moved", clientKey))
	exported := up.runClient(t, exitSuccess, "", "export", "-").stdout
	require.Contains(t, exported, "outbox/1")
	require.NotRegexp(t, "card/1|outbox/2|progress", exported)
}

func TestCredentialCommandsNameTheCauseOfARefusal(t *testing.T) {
	up, _ := startSearchService(t)
	require.Contains(t, up.runCredential(t, exitUsage, "add", "other").stderr, "0 prefixes")
	require.Contains(t, up.runCredential(t, exitUsage, "add", "../ca", "--read=a").stderr, "credential name")
	require.Contains(t, up.runCredential(t, exitUsage, "add", "search", "--read=").stderr, "credential search exists")
	up.runClient(t, exitFailure, "", "get", "acl/7", "--credential=search") // The refused command has kept the certificate.
	up.runClient(t, exitSuccess, "", "get", "card/1", "--credential=search")
	require.Contains(t, up.runCredential(t, exitFailure, "revoke", "other").stderr, `"other" does not exist`)
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(up.Config), "credentials", "ca.key")))
	require.Contains(t, up.runCredential(t, exitUsage, "add", "other", "--read=a,b").stderr, "--token-only")
	up.runCredential(t, exitSuccess, "add", "other", "--read=a,b", "--read=", "--token-only")

	up.killCluster(t)
	up = startUp(t, filepath.Dir(up.Config))
	require.Regexp(t, `other +\w{16} +\["a,b" ""\] +\[\]\nsearch +\w{16} +\["card/"\] +\["outbox/"\]`, up.runCredential(t, exitSuccess, "list").stdout)
	up.runClient(t, exitSuccess, "", "get", "card/1", "--credential=search")
}
