package main

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/token"
)

const tokenFilePrefix, unknownCommitFilePrefix = "token.", "unknown."

// sessionStore keeps the session of successive commands in the user's cache directory. Each token and each
// unknown commit is the name of an empty file, so no command needs a lock that a suspended one could hold.
type sessionStore struct {
	directory string
	// listedNames are the files that listFiles has found, even if another command has removed them since.
	listedNames []string
	// loadedNames are the files that loadSession has merged. saveSession removes no others.
	loadedNames []string
}

// listFiles adds the present files to listedNames.
func (s *sessionStore) listFiles(clusterID string) error {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return err
	}
	s.directory = filepath.Join(cacheDirectory, "jubilee", url.PathEscape(clusterID)+".session.d")
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if !slices.Contains(s.listedNames, entry.Name()) {
			s.listedNames = append(s.listedNames, entry.Name())
		}
	}
	return err
}

// loadSession merges the tokens and unknown commits that are stored, or were at an earlier listFiles, into session.
func (s *sessionStore) loadSession(clusterID string, session *jubilee.Session) error {
	err := s.listFiles(clusterID)
	for _, name := range s.listedNames {
		if element, isToken := strings.CutPrefix(name, tokenFilePrefix); isToken {
			_ = session.MergeToken(jubilee.Token(element)) // A token of a retired key is invalid and is replaced.
		} else if id, err := jubilee.ParseTransactionID(strings.TrimPrefix(name, unknownCommitFilePrefix)); err != nil || session.AddUnknownCommit(id) != nil {
			continue
		}
		s.loadedNames = append(s.loadedNames, name)
	}
	return err
}

// saveSession creates the new files of session before it removes those that they replace.
func (s *sessionStore) saveSession(session *jubilee.Session) error {
	var names []string
	for _, id := range session.GetUnknownCommits() {
		names = append(names, unknownCommitFilePrefix+id.String())
	}
	for element := range strings.SplitSeq(string(session.GetToken()), token.ElementSeparator) { // A whole token can exceed the length of a file name.
		names = append(names, tokenFilePrefix+element)
	}
	for _, name := range names {
		if !slices.Contains(s.loadedNames, name) {
			if err := os.WriteFile(filepath.Join(s.directory, name), nil, 0o600); err != nil {
				return err
			}
		}
	}
	for _, name := range s.loadedNames {
		if !slices.Contains(names, name) {
			if err := os.Remove(filepath.Join(s.directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}
