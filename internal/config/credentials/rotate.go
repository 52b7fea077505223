package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/config/topology"
)

// Step is one of the three steps of a rotation. Every process must have the files of one step before
// the next is taken. A step that was interrupted can be repeated.
type Step string

const (
	// StepBegin creates the new credential, and makes it accepted next to the old one.
	StepBegin Step = "begin"
	// StepSwitch puts the new credential to use.
	StepSwitch Step = "switch"
	// StepFinish ends the acceptance of the old credential.
	StepFinish Step = "finish"
)

// ErrStepOrder means that the previous step of a rotation has not been taken.
var ErrStepOrder = errors.New("rotation steps are out of order")

// nextAuthorityName names the key of the new CA between StepBegin and StepSwitch.
const nextAuthorityName = "ca-next"

func newStepOrderError(step, expected Step) error {
	return fmt.Errorf("%w: step is %q, expected %q", ErrStepOrder, step, expected)
}

// RotateAPIToken takes one step of replacing the API token, and returns the names of the changed files.
func RotateAPIToken(config *topology.Config, step Step) ([]string, error) {
	return rotateSecret(config.CredentialsDirectory, apiTokenFile, step)
}

// RotateSessionTokenKey is RotateAPIToken for the key of session tokens.
func RotateSessionTokenKey(config *topology.Config, step Step) ([]string, error) {
	return rotateSecret(config.CredentialsDirectory, sessionTokenKeyFile, step)
}

// rotateSecret lists the old and the new secret as accepted throughout, so each step takes effect through one file.
func rotateSecret(directory, name string, step Step) ([]string, error) {
	current, accepted, err := readSecretFiles(filepath.Join(directory, name))
	if err != nil {
		return nil, err
	}
	isBegun := len(accepted) > 0
	isSwitched := isBegun && current == accepted[len(accepted)-1]
	switch {
	case step == StepBegin && isSwitched:
		return nil, newStepOrderError(step, StepFinish)
	case step == StepBegin && isBegun:
		return []string{name + acceptedSuffix}, nil
	case step == StepBegin:
		return replaceFile(directory, name+acceptedSuffix, append([]byte(current+"\n"), generateSecret()...))
	case !isBegun:
		return getUnreportedFiles(directory, name, step, StepBegin)
	case step == StepSwitch:
		return replaceFile(directory, name, []byte(accepted[len(accepted)-1]+"\n"))
	case !isSwitched:
		return nil, newStepOrderError(step, StepSwitch)
	case name == sessionTokenKeyFile:
		if err := appendRetiredKey(directory, accepted[0]); err != nil {
			return nil, err
		}
		return finishRotation(directory, name, name+acceptedSuffix, nil, retiredKeysFile)
	default: // An empty file reaches other hosts by the same copy command as every other change.
		return finishRotation(directory, name, name+acceptedSuffix, nil)
	}
}

// appendRetiredKey adds key to retiredKeysFile, unless an interrupted StepFinish has added it.
func appendRetiredKey(directory, key string) error {
	keys, err := readSecretList(filepath.Join(directory, retiredKeysFile))
	if err != nil {
		return err
	}
	keys = slices.Compact(append(keys, key))
	_, err = replaceFile(directory, retiredKeysFile, []byte(strings.Join(keys[max(len(keys)-maxRetiredKeyCount, 0):], "\n")+"\n"))
	return err
}

// finishRotation replaces name, the file that completes StepFinish. Its result lists changedNames before it.
func finishRotation(directory, credential, name string, content []byte, changedNames ...string) ([]string, error) {
	changedNames = append(changedNames, name)
	if err := recordUnreportedFiles(directory, credential, StepFinish, changedNames...); err != nil {
		return nil, err
	}
	if _, err := replaceFile(directory, name, content); err != nil {
		return nil, err
	}
	return changedNames, nil
}

// RotateCertificates takes one step of replacing the CA and every certificate, and returns the names of
// the changed files. It does not need the key of the old CA. Before StepSwitch and StepFinish it calls
// checkCluster with the fingerprint of the new CA, and changes nothing if that fails. checkCluster
// returns the cluster's storage nodes and services, which receive certificates even if the directory has none for them.
func RotateCertificates(config *topology.Config, step Step, checkCluster func(fingerprint string) ([]Identity, error)) ([]string, error) {
	trusted, err := readAuthorities(config)
	if err != nil {
		return nil, err
	}
	directory, newest := config.CredentialsDirectory, trusted[len(trusted)-1]
	_, err = os.Stat(filepath.Join(directory, nextAuthorityName+keySuffix))
	isBegun, isSwitched := len(trusted) > 1, len(trusted) > 1 && errors.Is(err, fs.ErrNotExist)
	switch {
	case isSwitched && step != StepFinish:
		return getUnreportedFiles(directory, authorityName, step, StepFinish)
	case step == StepBegin && isBegun:
		return []string{authorityName + certificateSuffix}, nil
	case step == StepBegin:
		return addAuthority(config, trusted)
	case !isBegun:
		return getUnreportedFiles(directory, authorityName, step, StepBegin)
	case step == StepFinish && !isSwitched:
		return nil, newStepOrderError(step, StepSwitch)
	}
	// After an interrupted StepSwitch, checkCluster may lack a matching certificate and key.
	if err := installStagedFiles(directory); err != nil {
		return nil, err
	}
	members, err := checkCluster(getFingerprint(newest))
	if err != nil {
		return nil, err
	}
	if step == StepSwitch {
		return reissueCertificates(config, trusted, members)
	}
	return finishRotation(directory, authorityName, authorityName+certificateSuffix, encodeCertificate(newest.Raw))
}

func addAuthority(config *topology.Config, trusted authorities) ([]string, error) {
	files := fileSet{}
	next, err := files.issueCertificate(nextAuthorityName, nil, newAuthorityTemplate(config))
	if err != nil {
		return nil, err
	}
	// The key is durable before the certificate is listed.
	if _, err := replaceFile(config.CredentialsDirectory, nextAuthorityName+keySuffix, files[nextAuthorityName+keySuffix]); err != nil {
		return nil, err
	}
	bundle := append(encodeCertificate(trusted[0].Raw), encodeCertificate(next.Leaf.Raw)...)
	return replaceFile(config.CredentialsDirectory, authorityName+certificateSuffix, bundle)
}

func reissueCertificates(config *topology.Config, trusted authorities, members []Identity) ([]string, error) {
	directory := config.CredentialsDirectory
	nextKeyPath := filepath.Join(directory, nextAuthorityName+keySuffix)
	issuer, err := trusted.loadIssuer(nextKeyPath)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	// The first identity of a name counts: a file can have the ID of a revoked credential with the name of a member.
	identities := append(listIdentities(config), members...)
	for _, entry := range entries {
		identity, err := parseIdentityName(strings.TrimSuffix(entry.Name(), certificateSuffix))
		if err != nil || slices.ContainsFunc(identities, func(other Identity) bool { return other.String() == identity.String() }) {
			continue
		}
		if identity.ServiceName != "" {
			if identity, err = readServiceIdentity(filepath.Join(directory, entry.Name())); err != nil {
				return nil, err
			}
		}
		identities = append(identities, identity)
	}
	files := fileSet{}
	for _, identity := range identities {
		if files[identity.String()+keySuffix] != nil {
			continue
		}
		if _, err := files.issueCertificate(identity.String(), issuer, newTemplate(config, identity)); err != nil {
			return nil, err
		}
	}
	names, err := files.replaceFiles(directory)
	if err != nil {
		return nil, err
	}
	if err := recordUnreportedFiles(directory, authorityName, StepSwitch, names...); err != nil {
		return nil, err
	}
	return names, atomicfile.Rename(nextKeyPath, filepath.Join(directory, authorityName+keySuffix))
}
