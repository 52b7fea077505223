package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// rotationLoad increments two counters atomically through the library, and reads them through a
// coordinator with the commit's session token. Any failed call fails the test.
type rotationLoad struct {
	apiClient   atomic.Pointer[apiclient.Client]
	commitCount atomic.Int64
	stop        func()
}

func startRotationLoad(t *testing.T, client *jubilee.Client, apiClient *apiclient.Client) *rotationLoad {
	load, isStopped, workers := &rotationLoad{}, &atomic.Bool{}, &sync.WaitGroup{}
	load.apiClient.Store(apiClient)
	load.stop = func() { isStopped.Store(true); workers.Wait() }
	t.Cleanup(load.stop)
	for worker := range 4 {
		first, second := fmt.Sprint("first/", worker), fmt.Sprint("second/", worker)
		workers.Go(func() {
			for session, expected := client.NewSession(), int64(1); !isStopped.Load(); expected++ {
				_, err := session.Commit(context.Background(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter(first, "n", 1), jubilee.AddCounter(second, "n", 1)}})
				if !assert.NoError(t, err) {
					return
				}
				reply, err := load.apiClient.Load().Read(context.Background(), connect.NewRequest(&jubileev1.ReadRequest{
					SessionToken: string(session.GetToken()), Keys: []*jubileev1.KeySelector{{Key: first}, {Key: second}},
				}))
				if !assert.NoError(t, err) || !assert.NoError(t, session.MergeToken(jubilee.Token(reply.Msg.SessionToken))) {
					return
				}
				assert.Equal(t, []int64{expected, expected}, []int64{reply.Msg.Items[0].Counters["n"], reply.Msg.Items[1].Counters["n"]})
				load.commitCount.Add(1)
			}
		})
	}
	return load
}

func (l *rotationLoad) waitForCommits(t *testing.T) {
	expected := l.commitCount.Load() + 50
	transporttest.WaitUntil(t, "the load continues", func() bool { return t.Failed() || l.commitCount.Load() >= expected })
}

func countInFile(t *testing.T, path, text string) int {
	return strings.Count(readTextFile(t, path), text)
}

func TestEveryCredentialRotatesUnderLoad(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, filepath.Join(t.TempDir(), "cluster"), "--shards=6", "--coordinators=1")
	cluster, err := topology.Load(up.Config)
	require.NoError(t, err)
	clientLog, err := os.Create(filepath.Join(t.TempDir(), "client.log"))
	require.NoError(t, err)
	defer clientLog.Close()
	client, err := jubilee.Open(up.Config, jubilee.Options{DefaultTimeout: processTimeout, Logger: newEnvironment(globalFlags{}, nil, nil, clientLog).Logger})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	newAPIClient := func() *apiclient.Client {
		options, err := apiclient.LoadClientOptions(cluster, cluster.Coordinators[0])
		require.NoError(t, err)
		options.UseStream = true
		apiClient := apiclient.NewClient(options)
		t.Cleanup(apiClient.Close)
		return apiClient
	}
	oldAPIClient, oldToken := newAPIClient(), client.NewSession().GetToken()
	load := startRotationLoad(t, client, oldAPIClient)

	for index, step := range []string{"begin", "switch", "finish"} {
		for _, kind := range []string{"certificates", "api-token", "session-token-key"} {
			runBinary(t, exitSuccess, "", "rotate", "--config", up.Config, "--timeout", processTimeout.String(), kind, step)
		}
		transporttest.WaitUntil(t, "the secrets are reloaded", func() bool {
			return min(countInFile(t, up.Coordinators[0].Log, "api-token.accepted"), countInFile(t, up.Coordinators[0].Log, "key.accepted"),
				countInFile(t, clientLog.Name(), "key.accepted")) > index
		})
		load.waitForCommits(t)
		if step == "switch" {
			_, err = client.ResumeSession(oldToken)
			require.NoError(t, err)
			load.apiClient.Store(newAPIClient())
			load.waitForCommits(t)
		}
	}
	load.stop()
	t.Logf("%d commits and reads during the rotations", load.commitCount.Load())

	_, err = client.ResumeSession(oldToken)
	require.ErrorIs(t, err, jubilee.ErrInvalidToken)
	newToken := client.NewSession().GetToken()
	_, err = client.ResumeSession(newToken + "." + oldToken) // As a TypeScript session exports them.
	require.NoError(t, err)
	_, err = load.apiClient.Load().Read(t.Context(), connect.NewRequest(&jubileev1.ReadRequest{SessionToken: string(newToken + "." + oldToken)}))
	require.NoError(t, err)
	_, err = oldAPIClient.NewTransactionId(t.Context(), connect.NewRequest(&jubileev1.NewTransactionIdRequest{}))
	require.ErrorContains(t, err, "API token", "the stream was open before the rotation")
}

func TestRetiredCertificateLosesItsConnection(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, filepath.Join(t.TempDir(), "cluster"), "--shards=3", "--coordinators=0")
	leaked, err := topology.Load(up.Config)
	require.NoError(t, err)
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(leaked.CredentialsDirectory)))
	currentAuthorityPath := filepath.Join(leaked.CredentialsDirectory, "ca.crt")
	leaked.CredentialsDirectory = copyDirectory
	rotate := func(exitCode int, arguments ...string) string {
		return runBinary(t, exitCode, "", append([]string{"rotate", "--config", up.Config, "certificates"}, arguments...)...).stderr
	}
	require.Contains(t, rotate(exitUsage, "finish"), `expected "begin"`)
	rotate(exitSuccess, "begin")
	rotate(exitSuccess, "switch")
	transporttest.WaitUntil(t, "the nodes have switched", func() bool {
		return min(countInFile(t, up.StorageNodes[0].Log, "credentials reloaded"), countInFile(t, up.StorageNodes[1].Log, "credentials reloaded"),
			countInFile(t, up.StorageNodes[2].Log, "credentials reloaded")) == 2
	})
	bundle, err := os.ReadFile(currentAuthorityPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(copyDirectory, "ca.crt"), bundle, 0o600))
	oldClient, err := credentials.Load(leaked, credentials.Identity{Role: credentials.RoleClient})
	require.NoError(t, err)
	network := transport.New(transport.Config{Cluster: leaked, Credentials: oldClient})
	defer network.Close()
	connection, err := network.Dial(t.Context(), 1, func(*transport.Connection, []transport.Frame) {})
	require.NoError(t, err)

	transporttest.WaitUntil(t, "finish names the client", func() bool {
		return strings.Contains(rotate(exitFailure, "finish", "--timeout=1s"), "node 1 has connections from [client] with certificates of the old CA")
	})
	require.NoError(t, connection.GetContext().Err())
	rotate(exitSuccess, "finish", "--force")
	transporttest.Receive(t, connection.GetContext().Done())
	_, err = network.Dial(t.Context(), 1, nil)
	require.ErrorContains(t, err, "unknown certificate authority")
	up.runClient(t, exitSuccess, "", "put", "card", "text")
}

func TestNewSecretsAreAcceptedBeforeTheirReload(t *testing.T) {
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=1", "--coordinators=1")
	cluster, err := topology.Load(up.Config)
	require.NoError(t, err)
	for _, step := range []credentials.Step{credentials.StepBegin, credentials.StepSwitch} {
		_, err = credentials.RotateAPIToken(cluster, step)
		require.NoError(t, err)
		_, err = credentials.RotateSessionTokenKey(cluster, step)
		require.NoError(t, err)
	}
	client, err := jubilee.Open(up.Config, jubilee.Options{})
	require.NoError(t, err)
	defer client.Close()
	options, err := apiclient.LoadClientOptions(cluster, cluster.Coordinators[0])
	require.NoError(t, err)
	apiClient := apiclient.NewClient(options)
	defer apiClient.Close()
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	_, err = apiClient.Read(ctx, connect.NewRequest(&jubileev1.ReadRequest{
		SessionToken: string(client.NewSession().GetToken()), Keys: []*jubileev1.KeySelector{{Key: "key"}},
	}))
	require.NoError(t, err)
}

func TestForcedSwitchIssuesCertificatesForAddedNodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--shards=1", "--coordinators=0")
	runBinary(t, exitSuccess, "", "node", "add", "--config", up.Config, transporttest.ReserveAddress(t))
	for _, name := range []string{"storage-4.crt", "storage-4.key"} { // Another host has issued them.
		require.NoError(t, os.Remove(filepath.Join(directory, "credentials", name)))
	}
	up.runClient(t, exitSuccess, "", "rotate", "certificates", "begin")
	signalNodes := func(signal syscall.Signal) {
		for _, node := range up.StorageNodes {
			require.NoError(t, syscall.Kill(node.PID, signal))
		}
	}
	signalNodes(syscall.SIGSTOP)
	require.Contains(t, up.runClient(t, exitFailure, "", "rotate", "certificates", "switch", "--force", "--timeout=1s").stderr, "no storage node answers")
	signalNodes(syscall.SIGCONT)
	require.Contains(t, up.runClient(t, exitSuccess, "", "rotate", "certificates", "switch", "--force").stdout, "storage-4.key")
}

func TestForcedSwitchOfAStoppedClusterIssuesTheRequestedCertificates(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--shards=1", "--coordinators=0")
	up.killCluster(t)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "credentials", "storage-4.crt"), nil, 0o600))
	up.runClient(t, exitSuccess, "", "rotate", "certificates", "begin")
	require.Contains(t, up.runClient(t, exitSuccess, "", "rotate", "certificates", "switch", "--force", "--timeout=5s").stdout, "storage-4.key")
}
