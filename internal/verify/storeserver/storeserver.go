// Package storeserver runs real PostgreSQL, etcd and S3 servers on loopback, for tests. It finds them in
// PATH. A test is skipped if its server is missing, unless REQUIRE_STORE_SERVERS is set.
package storeserver

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

const (
	startTimeout = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	// nobodyID is the user and group that run PostgreSQL if the caller is root, which it refuses.
	nobodyID = 65534
)

// Server is one server process, which ends with its test.
type Server struct {
	// URL has no password.
	URL      string
	Password string

	t          *testing.T
	directory  string
	arguments  []string
	credential *syscall.Credential
	// crashSignal ends the server and its children with no checkpoint.
	crashSignal syscall.Signal
	isReady     func(context.Context) bool
	command     *exec.Cmd
}

// skipUnlessRequired ends a test for which the installed servers do not suffice.
func skipUnlessRequired(t *testing.T, reason string) {
	require.Empty(t, os.Getenv("REQUIRE_STORE_SERVERS"), "REQUIRE_STORE_SERVERS is set, and %s", reason)
	t.Skip(reason)
}

func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		skipUnlessRequired(t, err.Error())
	}
	return path
}

func newServer(t *testing.T, crashSignal syscall.Signal) *Server {
	directory, err := os.MkdirTemp("", "jubilee-store-") // Another user cannot reach t.TempDir.
	require.NoError(t, err)
	s := &Server{t: t, directory: directory, crashSignal: crashSignal}
	t.Cleanup(func() {
		s.Crash()
		require.NoError(t, os.RemoveAll(directory))
	})
	return s
}

// StartEtcd starts a cluster of one member, with etcd's defaults except for flags.
func StartEtcd(t *testing.T, flags ...string) *Server {
	address := transporttest.ReserveAddress(t)
	return startEtcd(t, address, address, flags)
}

// StartEtcdWithHTTPAddress is StartEtcd for a member that serves only gRPC at its URL, and HTTP at httpAddress.
func StartEtcdWithHTTPAddress(t *testing.T, httpAddress string, flags ...string) *Server {
	return startEtcd(t, transporttest.ReserveAddress(t), httpAddress, append(flags, "--listen-client-http-urls=http://"+httpAddress))
}

func startEtcd(t *testing.T, address, httpAddress string, flags []string) *Server {
	path := findProgram(t, "etcd")
	s, peerURL := newServer(t, syscall.SIGKILL), "http://"+transporttest.ReserveAddress(t)
	s.URL, s.arguments = "etcd://"+address, slices.Concat([]string{
		path, "--listen-client-urls", "http://" + address, "--advertise-client-urls", "http://" + address,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default=" + peerURL,
	}, flags)
	s.isReady = func(ctx context.Context) bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+httpAddress+"/health", nil)
		response, err := http.DefaultClient.Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	s.Start()
	return s
}

// StartPostgres starts a primary, with PostgreSQL's defaults except for settings of the form name=value.
func StartPostgres(t *testing.T, settings ...string) *Server {
	s := newPostgres(t, rand.Text(), settings)
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "password"), []byte(s.Password), 0o644))
	s.runTool("initdb", "--pgdata=data", "--username=postgres", "--auth=scram-sha-256", "--pwfile=password", "--locale=C", "--no-sync")
	s.Start()
	return s
}

// StartStandby starts a streaming standby of the PostgreSQL primary s. It skips the test on a release older
// than 17.5, most of which the adapter refuses if they have synchronous standbys.
func (s *Server) StartStandby() *Server {
	if s.ExecuteSQL("SELECT current_setting('server_version_num')::integer < 170005") == "t" {
		skipUnlessRequired(s.t, "tests with a standby need PostgreSQL 17.5 or later")
	}
	standby := newPostgres(s.t, s.Password, nil)
	standby.runTool("pg_basebackup", "--dbname", s.URL, "--pgdata=data", "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
	standby.Start()
	return standby
}

func newPostgres(t *testing.T, password string, settings []string) *Server {
	path := findProgram(t, "postgres")
	s, address := newServer(t, syscall.SIGQUIT), transporttest.ReserveAddress(t)
	_, port, _ := net.SplitHostPort(address)
	s.URL, s.Password = fmt.Sprintf("postgres://postgres@%s/postgres?sslmode=disable", address), password
	s.arguments = []string{path, "-D", "data", "-p", port, "-h", "127.0.0.1", "-k", ""}
	for _, setting := range settings {
		s.arguments = append(s.arguments, "-c", setting)
	}
	if os.Geteuid() == 0 {
		s.credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		require.NoError(t, os.Chown(s.directory, nobodyID, nobodyID))
	}
	s.isReady = func(ctx context.Context) bool {
		connection, err := s.connect(ctx)
		return err == nil && connection.Close(ctx) == nil
	}
	return s
}

func (s *Server) connect(ctx context.Context) (*pgx.Conn, error) {
	return pgx.Connect(ctx, s.URL+"&password="+s.Password)
}

// ExecuteSQL runs each statement on a PostgreSQL server, and returns the first value of the last one.
func (s *Server) ExecuteSQL(statements ...string) (value string) {
	connection, err := s.connect(s.t.Context())
	require.NoError(s.t, err)
	defer connection.Close(s.t.Context())
	for _, statement := range statements {
		result := connection.PgConn().ExecParams(s.t.Context(), statement, nil, nil, nil, nil).Read()
		require.NoError(s.t, result.Err)
		if len(result.Rows) > 0 {
			value = string(result.Rows[0][0])
		}
	}
	return value
}

func (s *Server) newCommand(arguments []string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env = s.directory, []string{"PGPASSWORD=" + s.Password}
	command.SysProcAttr = newProcessAttributes(s.credential, s.crashSignal)
	return command
}

func (s *Server) runTool(name string, arguments ...string) {
	output, err := s.newCommand(append([]string{findProgram(s.t, name)}, arguments...)).CombinedOutput()
	require.NoError(s.t, err, "%s: %s", name, output)
}

// Start starts a server that has crashed, and waits until it serves.
func (s *Server) Start() {
	logPath := filepath.Join(s.directory, "server.log")
	log, err := os.Create(logPath)
	require.NoError(s.t, err)
	defer log.Close()
	command := s.newCommand(s.arguments)
	command.Stdout, command.Stderr = log, log
	require.NoError(s.t, command.Start())
	s.command = command
	ctx, cancel := context.WithTimeout(s.t.Context(), startTimeout)
	defer cancel()
	for !s.isReady(ctx) {
		if ctx.Err() != nil {
			output, _ := os.ReadFile(logPath)
			s.t.Fatalf("%s did not serve within %s:\n%s", s.arguments[0], startTimeout, output)
		}
		time.Sleep(pollInterval)
	}
}

// Crash ends a running server with no orderly shutdown.
func (s *Server) Crash() {
	if s.command != nil {
		require.NoError(s.t, s.command.Process.Signal(s.crashSignal))
		_ = s.command.Wait() // The signal causes an error status.
		s.command = nil
	}
}
