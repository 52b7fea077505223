package credentials

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

var (
	storageIdentity = Identity{Role: RoleStorage, NodeID: 1}
	clientIdentity  = Identity{Role: RoleClient}
)

func newTestConfig() *topology.Config {
	return topology.NewConfig(3, time.Minute, []string{"a:1", "b:1", "c:1"}, []string{"api.example:1", "192.0.2.1:1"})
}

func initializeTestCluster(t *testing.T) *topology.Config {
	t.Helper()
	path, err := InitializeCluster(t.TempDir(), newTestConfig())
	require.NoError(t, err)
	config, err := topology.Load(path)
	require.NoError(t, err)
	return config
}

func loadIdentity(t *testing.T, config *topology.Config, identity Identity) *Credentials {
	t.Helper()
	credentials, err := Load(config, identity)
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the server's view of a handshake over loopback, and the errors of both sides.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer serverSocket.Close()
	clientResult := make(chan error)
	go func() { clientResult <- tls.Client(clientSocket, clientConfig).Handshake() }()
	server := tls.Server(serverSocket, serverConfig)
	err = errors.Join(server.Handshake(), <-clientResult)
	return server.ConnectionState(), err
}

func TestHandshakeIdentifiesEachRoleUnderWrongClocks(t *testing.T) {
	config := initializeTestCluster(t)
	now := time.Now()
	for _, identity := range []Identity{clientIdentity, {Role: RoleAdmin}, {Role: RoleStorage, NodeID: 3}} {
		for _, clock := range []time.Time{now, now.AddDate(-1, 0, -1), now.AddDate(1, 0, 1), time.Unix(0, 0), now.AddDate(100, 0, 0)} {
			serverConfig := loadIdentity(t, config, storageIdentity).NewServerConfig()
			clientConfig := loadIdentity(t, config, identity).NewClientConfig(1)
			serverConfig.Time = func() time.Time { return clock }
			clientConfig.Time = serverConfig.Time
			state, err := runHandshake(t, serverConfig, clientConfig)
			require.NoError(t, err, "%s at %s", identity, clock)
			require.EqualValues(t, tls.VersionTLS13, state.Version)
			actual, err := GetPeerIdentity(state)
			require.NoError(t, err)
			require.Equal(t, identity, actual)
			require.GreaterOrEqual(t, state.PeerCertificates[0].NotBefore.Unix(), int64(0), "rustls refuses a date before 1970")
		}
	}
}

func TestHandshakeRefusesWrongPeers(t *testing.T) {
	config, otherConfig := initializeTestCluster(t), initializeTestCluster(t)
	server, client := loadIdentity(t, config, storageIdentity), loadIdentity(t, config, clientIdentity)
	withCertificate := func(credentials *Credentials) *tls.Config {
		clientConfig := client.NewClientConfig(1)
		clientConfig.Certificates, clientConfig.GetClientCertificate = nil, nil
		if credentials != nil {
			clientConfig.Certificates = []tls.Certificate{credentials.GetCurrent().certificate}
		}
		return clientConfig
	}
	for name, pair := range map[string][2]*tls.Config{
		"other node":                        {server.NewServerConfig(), client.NewClientConfig(2)},
		"server of another cluster":         {loadIdentity(t, otherConfig, storageIdentity).NewServerConfig(), client.NewClientConfig(1)},
		"client certificate on a server":    {client.NewServerConfig(), client.NewClientConfig(1)},
		"client of another cluster":         {server.NewServerConfig(), withCertificate(loadIdentity(t, otherConfig, clientIdentity))},
		"coordinator certificate as client": {server.NewServerConfig(), withCertificate(loadIdentity(t, config, Identity{Role: RoleCoordinator}))},
		"no client certificate":             {server.NewServerConfig(), withCertificate(nil)},
	} {
		state, err := runHandshake(t, pair[0], pair[1])
		require.Error(t, err, name)
		_, err = GetPeerIdentity(state)
		require.Error(t, err, name)
	}
}

func TestCoordinatorCertificateCoversItsHosts(t *testing.T) {
	config := initializeTestCluster(t)
	serverConfig := loadIdentity(t, config, Identity{Role: RoleCoordinator}).NewCoordinatorConfig()
	authority, err := LoadAuthority(config)
	require.NoError(t, err)
	for host, isCovered := range map[string]bool{"api.example": true, "192.0.2.1": true, "localhost": true, "other.example": false} {
		_, err := runHandshake(t, serverConfig, &tls.Config{RootCAs: authority, ServerName: host})
		require.Equal(t, isCovered, err == nil, "%s: %v", host, err)
	}
}

func TestFilesArePrivateAndEachRoleNeedsOnlyItsOwn(t *testing.T) {
	config := initializeTestCluster(t)
	paths, err := filepath.Glob(filepath.Join(config.CredentialsDirectory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 19)
	ignorePatterns, err := os.ReadFile(filepath.Join(config.CredentialsDirectory, ".gitignore"))
	require.NoError(t, err)
	require.Equal(t, "*\n", string(ignorePatterns))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode(), path)
		if !slices.Contains([]string{"ca.crt", "storage-1.crt", "storage-1.key"}, info.Name()) {
			require.NoError(t, os.Remove(path))
		}
	}
	loadIdentity(t, config, storageIdentity)
	_, err = Load(config, clientIdentity)
	require.ErrorContains(t, err, "client.crt")
}

func TestLoadRefusesMisplacedFiles(t *testing.T) {
	config, otherConfig := initializeTestCluster(t), initializeTestCluster(t)
	replaceIdentity := func(source *topology.Config, name string) {
		for _, suffix := range []string{certificateSuffix, keySuffix} {
			require.NoError(t, os.Rename(filepath.Join(source.CredentialsDirectory, name+suffix),
				filepath.Join(config.CredentialsDirectory, "storage-1"+suffix)))
		}
	}
	replaceIdentity(config, "storage-2")
	_, err := Load(config, storageIdentity)
	require.ErrorContains(t, err, `has identity "storage-2", expected "storage-1"`)

	replaceIdentity(otherConfig, "storage-1")
	_, err = Load(config, storageIdentity)
	require.ErrorContains(t, err, "unknown authority")

	config.CredentialsDirectory = otherConfig.CredentialsDirectory
	_, err = Load(config, clientIdentity)
	require.ErrorContains(t, err, `belongs to cluster "`+otherConfig.ClusterID)
}

func TestSecretsAreValidatedWithoutBeingQuoted(t *testing.T) {
	config := initializeTestCluster(t)
	key, err := LoadSessionTokenKeys(config)
	require.NoError(t, err)
	require.Len(t, (*key.GetCurrent())[0], secretBytes)
	token, err := LoadAPIToken(config)
	require.NoError(t, err)
	otherToken, err := LoadAPIToken(initializeTestCluster(t))
	require.NoError(t, err)
	require.NotEqual(t, token, otherToken)

	for _, name := range []string{apiTokenFile, sessionTokenKeyFile} {
		require.NoError(t, os.WriteFile(filepath.Join(config.CredentialsDirectory, name), []byte("hunter2\n"), 0o600))
	}
	_, tokenErr := LoadAPIToken(config)
	_, keyErr := LoadSessionTokenKeys(config)
	for _, err := range []error{tokenErr, keyErr} {
		require.Error(t, err)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestInitializeClusterOverwritesNothing(t *testing.T) {
	config := initializeTestCluster(t)
	directory := filepath.Dir(config.CredentialsDirectory)
	_, err := InitializeCluster(directory, newTestConfig())
	require.ErrorIs(t, err, fs.ErrExist)
	require.NoError(t, os.Remove(filepath.Join(directory, topology.FileName)))
	_, err = InitializeCluster(directory, newTestConfig())
	require.ErrorIs(t, err, fs.ErrExist)
	loadIdentity(t, config, clientIdentity)
}
