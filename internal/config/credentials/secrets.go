package credentials

import (
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	apiTokenFile        = "api-token"
	sessionTokenKeyFile = "session-token.key"
	// acceptedSuffix names the optional file with further accepted secrets, one per line.
	acceptedSuffix = ".accepted"
	// retiredKeysFile is optional, and lists the last maxRetiredKeyCount keys of session tokens, one per line.
	retiredKeysFile    = sessionTokenKeyFile + ".retired"
	maxRetiredKeyCount = 8

	secretBytes       = 32
	minAPITokenLength = 16
)

// Secrets holds the current secret, followed by those that are also accepted during a rotation.
type Secrets [][]byte

// FindIndex returns the lowest index of candidate, or -1. Its duration does not depend on the content.
func (s Secrets) FindIndex(candidate string) int {
	for index, secret := range s {
		if subtle.ConstantTimeCompare([]byte(candidate), secret) == 1 {
			return index
		}
	}
	return -1
}

// LoadAPITokens reads the bearer tokens of the coordinator API.
func LoadAPITokens(config *topology.Config) (*Source[Secrets], error) {
	return loadSecrets(config, apiTokenFile, func(text, path string) ([]byte, error) {
		if len(text) < minAPITokenLength {
			return nil, fmt.Errorf("API token in %s has %d characters, below the minimum %d", path, len(text), minAPITokenLength)
		}
		return []byte(text), nil
	})
}

// LoadAPIToken reads the token that a caller of the coordinator API sends.
func LoadAPIToken(config *topology.Config) (string, error) {
	tokens, err := LoadAPITokens(config)
	if err != nil {
		return "", err
	}
	return string((*tokens.GetCurrent())[0]), nil
}

// LoadSessionTokenKeys reads the 32-byte HMAC keys that authenticate session tokens.
func LoadSessionTokenKeys(config *topology.Config) (*Source[Secrets], error) {
	return loadSecrets(config, sessionTokenKeyFile, parseSessionTokenKey)
}

// LoadRetiredSessionTokenKeys reads the keys that rotations have retired. They authenticate nothing, and only identify their tokens.
func LoadRetiredSessionTokenKeys(config *topology.Config) (*Source[Secrets], error) {
	path := filepath.Join(config.CredentialsDirectory, retiredKeysFile)
	return newSource(func() (*Secrets, error) {
		lines, err := readSecretList(path)
		if err != nil {
			return nil, err
		}
		keys := make(Secrets, len(lines))
		for index, text := range lines {
			if keys[index], err = parseSessionTokenKey(text, path); err != nil {
				return nil, err
			}
		}
		return &keys, nil
	}, path)
}

func parseSessionTokenKey(text, path string) ([]byte, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != secretBytes {
		return nil, fmt.Errorf("session token key in %s is not %d hexadecimal digits", path, 2*secretBytes)
	}
	return key, nil
}

func loadSecrets(config *topology.Config, name string, parse func(text, path string) ([]byte, error)) (*Source[Secrets], error) {
	path := filepath.Join(config.CredentialsDirectory, name)
	return newSource(func() (*Secrets, error) {
		current, accepted, err := readSecretFiles(path)
		if err != nil {
			return nil, err
		}
		// The directory may have been replaced by that of another cluster. A caller of the API may have no ca.crt.
		if _, err := readAuthorities(config); errors.Is(err, errClusterMismatch) {
			return nil, err
		}
		secrets, sourcePath := make(Secrets, 1+len(accepted)), path
		for index, text := range append([]string{current}, accepted...) {
			if secrets[index], err = parse(text, sourcePath); err != nil {
				return nil, err
			}
			sourcePath = path + acceptedSuffix
		}
		return &secrets, nil
	}, path, path+acceptedSuffix)
}

func readSecretFiles(path string) (current string, accepted []string, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", nil, fmt.Errorf("load credentials: %w", err)
	}
	accepted, err = readSecretList(path + acceptedSuffix)
	return strings.TrimSpace(string(content)), accepted, err
}

// readSecretList returns the non-empty lines of an optional file.
func readSecretList(path string) (secrets []string, _ error) {
	list, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	for line := range strings.Lines(string(list)) {
		if line = strings.TrimSpace(line); line != "" {
			secrets = append(secrets, line)
		}
	}
	return secrets, nil
}

// NewFixedSecrets returns a Source that holds secret and has no files.
func NewFixedSecrets(secret string) *Source[Secrets] {
	source, _ := newSource(func() (*Secrets, error) { return &Secrets{[]byte(secret)}, nil })
	return source
}
