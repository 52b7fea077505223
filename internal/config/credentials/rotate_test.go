package credentials

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var allSteps = []Step{StepBegin, StepSwitch, StepFinish}

func acceptCluster(string) ([]Identity, error) {
	return []Identity{{Role: RoleStorage, NodeID: 7}}, nil
}

func TestOnlyAdjacentCertificateStepsInteroperate(t *testing.T) {
	config := initializeTestCluster(t)
	require.NoError(t, os.Remove(filepath.Join(config.CredentialsDirectory, "ca.key")), "a rotation does not need the old key")
	servers, clients := []*Credentials{loadIdentity(t, config, storageIdentity)}, []*Credentials{loadIdentity(t, config, clientIdentity)}
	for _, step := range allSteps {
		_, err := RotateCertificates(config, step, acceptCluster)
		require.NoError(t, err)
		servers, clients = append(servers, loadIdentity(t, config, storageIdentity)), append(clients, loadIdentity(t, config, clientIdentity))
	}
	for serverStep, server := range servers {
		for clientStep, client := range clients {
			_, err := runHandshake(t, server.NewServerConfig(), client.NewClientConfig(1))
			require.Equal(t, max(serverStep-clientStep, clientStep-serverStep) <= 1, err == nil, "server %d, client %d: %v", serverStep, clientStep, err)
		}
	}
	loadIdentity(t, config, Identity{Role: RoleStorage, NodeID: 7})
	require.NoError(t, IssueStorageCertificate(config, 8))
	loadIdentity(t, config, Identity{Role: RoleStorage, NodeID: 8})
}

func TestStepsOutOfOrderChangeNothing(t *testing.T) {
	config := initializeTestCluster(t)
	for name, rotate := range map[string]func(Step) ([]string, error){
		"certificates":      func(step Step) ([]string, error) { return RotateCertificates(config, step, acceptCluster) },
		"API token":         func(step Step) ([]string, error) { return RotateAPIToken(config, step) },
		"session token key": func(step Step) ([]string, error) { return RotateSessionTokenKey(config, step) },
	} {
		refusedSteps := [][]Step{{StepSwitch, StepFinish}, {StepFinish}, {StepBegin}}
		for index := range 2 * len(allSteps) {
			paths, _ := filepath.Glob(filepath.Join(config.CredentialsDirectory, "*"))
			files := &Source[int]{paths: paths}
			expected := files.hashFiles()
			for _, refused := range refusedSteps[index%3] {
				_, err := rotate(refused)
				require.ErrorIs(t, err, ErrStepOrder, "%s: %s before %s", name, refused, allSteps[index%3])
			}
			require.Equal(t, expected, files.hashFiles())
			changed, err := rotate(allSteps[index%3])
			require.NoError(t, err, name)
			repeated, err := rotate(allSteps[index%3])
			require.NoError(t, err, "%s: %s was interrupted before its report", name, allSteps[index%3])
			require.Equal(t, changed, repeated)
			require.NoError(t, MarkReported(config.CredentialsDirectory, allSteps[index%3], changed))
		}
	}
}

func TestFinishListsTheLastRetiredKeys(t *testing.T) {
	config := initializeTestCluster(t)
	retiredKeys, err := LoadRetiredSessionTokenKeys(config)
	require.NoError(t, err)
	var expected Secrets
	for range maxRetiredKeyCount + 1 {
		keys, err := LoadSessionTokenKeys(config)
		require.NoError(t, err)
		expected = append(expected, (*keys.GetCurrent())[0])
		var changed []string
		for _, step := range allSteps {
			changed, err = RotateSessionTokenKey(config, step)
			require.NoError(t, err)
		}
		require.Equal(t, []string{"session-token.key.retired", "session-token.key.accepted"}, changed)
	}
	require.Equal(t, expected[1:], *retiredKeys.ReadLatest())
}

func TestFailedClusterCheckKeepsTheCertificates(t *testing.T) {
	config := initializeTestCluster(t)
	before := loadIdentity(t, config, clientIdentity).GetCurrent()
	_, err := RotateCertificates(config, StepBegin, nil)
	require.NoError(t, err)
	errNotReady := errors.New("not ready")
	_, err = RotateCertificates(config, StepSwitch, func(string) ([]Identity, error) { return nil, errNotReady })
	require.ErrorIs(t, err, errNotReady)
	require.True(t, before.HasSameCertificate(loadIdentity(t, config, clientIdentity).GetCurrent()))
}

func TestSourceLoadsOnlyStableAndValidFiles(t *testing.T) {
	config := initializeTestCluster(t)
	tokens, err := LoadAPITokens(config)
	require.NoError(t, err)
	original, path := tokens.GetCurrent(), filepath.Join(config.CredentialsDirectory, apiTokenFile)
	for _, partial := range []string{"0123456789abcdef", "0123456789abcdef01", "short"} {
		require.NoError(t, os.WriteFile(path, []byte(partial), 0o600))
		_, err = tokens.pollFiles()
		require.NoError(t, err)
	}
	_, err = tokens.pollFiles()
	require.ErrorContains(t, err, "has 5 characters")
	require.Same(t, original, tokens.GetCurrent())

	require.NoError(t, os.WriteFile(path, []byte("0123456789abcdef\r\n"), 0o600))
	require.NoError(t, os.WriteFile(path+acceptedSuffix, []byte("\r\nfedcba9876543210\r\n"), 0o600))
	for range 2 {
		_, err = tokens.pollFiles()
		require.NoError(t, err)
	}
	require.Equal(t, &Secrets{[]byte("0123456789abcdef"), []byte("fedcba9876543210")}, tokens.GetCurrent())
}

func TestSwitchInterruptedBetweenCertificateAndKeyCanBeRepeated(t *testing.T) {
	config := initializeTestCluster(t)
	_, err := RotateCertificates(config, StepBegin, nil)
	require.NoError(t, err)
	keyPath := filepath.Join(config.CredentialsDirectory, "admin.key")
	require.NoError(t, errors.Join(os.Rename(keyPath, keyPath+".old"), os.Mkdir(keyPath, 0o700))) // The rename of this key fails.
	_, err = RotateCertificates(config, StepSwitch, acceptCluster)
	require.ErrorContains(t, err, "admin.key")
	require.NoError(t, errors.Join(os.Remove(keyPath), os.Rename(keyPath+".old", keyPath)))

	_, err = RotateCertificates(config, StepSwitch, func(string) ([]Identity, error) {
		_, err := Load(config, Identity{Role: RoleAdmin})
		return nil, err
	})
	require.NoError(t, err)
	remainingPaths, _ := filepath.Glob(filepath.Join(config.CredentialsDirectory, ".rotation*"))
	require.Empty(t, remainingPaths)
}

func TestSourceIgnoresTheSecretsOfAnotherCluster(t *testing.T) {
	config, otherConfig := initializeTestCluster(t), initializeTestCluster(t)
	tokens, err := LoadAPITokens(config)
	require.NoError(t, err)
	original := tokens.GetCurrent()
	require.NoError(t, errors.Join(os.RemoveAll(config.CredentialsDirectory), os.Symlink(otherConfig.CredentialsDirectory, config.CredentialsDirectory)))
	for range 2 {
		_, err = tokens.pollFiles()
	}
	require.ErrorIs(t, err, errClusterMismatch)
	require.Same(t, original, tokens.ReadLatest())
}

func TestInterruptedIssueOfAStorageCertificateCanBeRepeated(t *testing.T) {
	config := initializeTestCluster(t)
	keyPath := filepath.Join(config.CredentialsDirectory, "storage-9.key")
	require.NoError(t, os.Mkdir(keyPath+".tmp", 0o700)) // The write of the key fails.
	require.Error(t, IssueStorageCertificate(config, 9))
	require.FileExists(t, filepath.Join(config.CredentialsDirectory, "storage-9.crt"))
	require.NoError(t, os.Remove(keyPath+".tmp"))
	require.NoError(t, IssueStorageCertificate(config, 9))
	loadIdentity(t, config, Identity{Role: RoleStorage, NodeID: 9})
}

func TestCertificateIsIssuedAfterAnInterruptedOne(t *testing.T) {
	config := initializeTestCluster(t)
	addService := func(name string) error {
		writeFiles, err := IssueServiceCertificate(config, name, 1)
		require.NoError(t, err)
		_, err = writeFiles()
		return err
	}
	keyPath := filepath.Join(config.CredentialsDirectory, "service-first.key")
	require.NoError(t, os.Mkdir(keyPath, 0o700)) // The rename of this key fails.
	require.Error(t, addService("first"))
	require.NoError(t, os.Remove(keyPath))

	require.NoError(t, addService("second"))
	for _, name := range []string{"first", "second"} {
		loadIdentity(t, config, Identity{Role: RoleClient, ServiceName: name})
	}
}
