package postgres_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/postgres"
)

func getAddress(t *testing.T, server *storeserver.Server) string {
	parsed, err := url.Parse(server.URL)
	require.NoError(t, err)
	return parsed.Host
}

func waitUntilWritable(t *testing.T, store kv.Store) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, executeOperation(store, kv.CompareAndSwap))
	}, waitTimeout, pollInterval)
}

// startProxy returns a configuration whose connections reach server through forwardInput.
func startProxy(t *testing.T, server *storeserver.Server, forwardInput func(upstream io.Writer, client io.Reader)) postgres.Config {
	address := getAddress(t, server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			upstream, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { client.Close(); upstream.Close() })
			go func() { _, _ = io.Copy(client, upstream) }()
			go forwardInput(upstream, client)
		}
	}()
	config := newConfig(server)
	config.Servers[0].URL = strings.Replace(server.URL, address, listener.Addr().String(), 1)
	return config
}

// startStalledWrite returns when the server holds the row lock of "key" and awaits the rest of the batch,
// which a proxy forwards only after resume is closed. The proxy's kernel keeps answering TCP keepalives.
func startStalledWrite(t *testing.T, server *storeserver.Server, valueBytes int, resume <-chan struct{}) <-chan error {
	const forwardedBytes = 32 << 10
	config := startProxy(t, server, func(upstream io.Writer, client io.Reader) {
		_, _ = io.CopyN(upstream, client, forwardedBytes)
		<-resume
		_, _ = io.Copy(upstream, client)
	})
	completion := make(chan error, 1)
	openStore(t, config).Submit(0, kv.Batch{Operations: []kv.Operation{
		{Kind: kv.CompareAndSwap, Key: "key", Value: []byte("stalled")},
		{Kind: kv.CompareAndSwap, Key: "large", ExpectedVersion: 1, Value: bytes.Repeat([]byte("x"), valueBytes)},
	}}, func(_ []kv.Result, err error) { completion <- err })
	waitUntilTransactionAge(t, server, 200*time.Millisecond)
	return completion
}

func waitUntilTransactionAge(t *testing.T, server *storeserver.Server, age time.Duration) {
	query := fmt.Sprintf(`SELECT count(*) FROM pg_stat_activity
		WHERE backend_xid IS NOT NULL AND wait_event = 'ClientRead' AND xact_start < now() - interval '%d ms'`, age.Milliseconds())
	require.Eventually(t, func() bool { return server.ExecuteSQL(query) == "1" }, waitTimeout, pollInterval)
}

func TestLocksOfAnUnresponsiveAgentAreReleased(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	successor := openStore(t, newConfig(server))
	completion := startStalledWrite(t, server, 64<<10, t.Context().Done())
	waitUntilWritable(t, successor)
	require.Equal(t, "0", server.ExecuteSQL("SELECT length(value) FROM jubilee WHERE key = 'key'"))
	require.ErrorIs(t, <-completion, kv.ErrUnavailable)
}

// The transaction_timeout of this write is 36 s, so only the successor can end it earlier, as in a release without that setting.
func TestSuccessorTerminatesTheSessionOfAnUnresponsiveAgent(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server, resume := storeserver.StartPostgres(t), make(chan struct{})
	defer close(resume)
	successor := openStore(t, newConfig(server))
	completion := startStalledWrite(t, server, 30<<20, resume)
	waitUntilWritable(t, successor)
	require.Empty(t, completion, "the stalled call has reached its timeout")
}

func TestLargeWriteMayOutlastTheDefaultTransactionTimeout(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server, resume := storeserver.StartPostgres(t), make(chan struct{})
	completion := startStalledWrite(t, server, 30<<20, resume)
	waitUntilTransactionAge(t, server, 6*time.Second)
	close(resume)
	require.NoError(t, <-completion)
}

func TestBlockedWriteLeavesNoBackendWaiting(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	store := openStore(t, newConfig(server))
	holder, err := pgx.Connect(t.Context(), server.URL+"&password="+server.Password)
	require.NoError(t, err)
	_, err = holder.Exec(t.Context(), "BEGIN; INSERT INTO jubilee (shard, key, value) VALUES (0, 'key', '')")
	require.NoError(t, err)
	require.ErrorIs(t, executeOperation(store, kv.CompareAndSwap), kv.ErrUnavailable)
	require.Eventually(t, func() bool { return server.ExecuteSQL("SELECT count(*) FROM pg_locks WHERE NOT granted") == "0" }, waitTimeout, pollInterval)
	require.NoError(t, holder.Close(t.Context()))
	waitUntilWritable(t, store)
}

func TestFailoverFromAReadOnlyHostToAPromotedStandby(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	openStore(t, newConfig(primary))
	standby := primary.StartStandby()
	config := newConfig(primary)
	config.CreatesTable, config.AllowAsynchronousStandbys = false, true
	config.Servers[0].URL = fmt.Sprintf("postgres://postgres@%s,%s/postgres?sslmode=disable&target_session_attrs=read-write", getAddress(t, primary), getAddress(t, standby))
	running := openStore(t, config)

	changeSetting(t, primary, "default_transaction_read_only", "on")
	started := openStore(t, config) // An agent must start while no host is writable.
	err := executeOperation(started, kv.Get)
	require.ErrorContains(t, err, "is read-only")
	require.ErrorContains(t, err, "is a standby")
	require.NotErrorIs(t, err, kv.ErrMisconfigured)

	standby.ExecuteSQL("SELECT pg_promote()")
	waitUntilWritable(t, running)
	waitUntilWritable(t, started)
	require.Equal(t, "1", standby.ExecuteSQL("SELECT count(*) FROM jubilee WHERE key = 'key'"))
}

func TestStandbysAreCheckedIfTheServerWasUnavailableAtOpen(t *testing.T) {
	t.Parallel()
	primary := storeserver.StartPostgres(t)
	config := newConfig(primary)
	openStore(t, config)
	primary.StartStandby()
	require.Eventually(t, func() bool { return primary.ExecuteSQL("SELECT count(*) FROM pg_stat_replication") == "1" }, waitTimeout, pollInterval)
	changeSetting(t, primary, "default_transaction_read_only", "on")
	config.CreatesTable = false
	store := openStore(t, config)
	changeSetting(t, primary, "default_transaction_read_only", "off")
	require.ErrorContains(t, executeOperation(store, kv.Get), "synchronous_standby_names is empty")
}

func TestServerAcceptsLibpqParameters(t *testing.T) {
	t.Parallel()
	config := newConfig(storeserver.StartPostgres(t))
	config.Servers[0].URL += "&hostaddr=127.0.0.1&keepalives=1&keepalives_idle=30&tcp_user_timeout=9000&gssencmode=disable&load_balance_hosts=random" +
		"&sslcompression=0&ssl_min_protocol_version=TLSv1.2&fallback_application_name=boards&client_encoding=auto&connect_timeout=20"
	require.NoError(t, executeOperation(openStore(t, config), kv.CompareAndSwap))
	config.Servers[0].URL += "&target_session_attrs=standby"
	requireRefusal(t, config, "target_session_attrs")
}
