package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	tokenFilePrefix, unknownCommitFilePrefix = "token.", "unknown."
	// mergedCommitFilePrefix names an unknown commit that only a --session-token has added. It needs no waiver once it has expired.
	mergedCommitFilePrefix = "merged."
	// nonceSeparator follows the random prefix of a file name. The files of earlier releases have neither.
	nonceSeparator = "@"
	// maxTokenFileCount bounds the token files that one command creates, and the invalid ones that it keeps.
	maxTokenFileCount = 64
	// listingBufferBytes holds about 6,000 directory entries.
	listingBufferBytes = 1 << 20
)

// sessionStore keeps the session of successive commands in the user's cache directory. Each token and each
// unknown commit is the name of an empty file, so no command waits for a lock that a suspended one could hold.
//
// No name is created twice, and a command removes only files that it has loaded, after it has created its own.
// So a file is removed only by a command that has replaced its content by a later file, or resolved it.
type sessionStore struct {
	directory string
	// listedNames are the files that listFiles has found, even if another command has removed them since.
	listedNames []string
	// loadedNames are the files that loadSession has merged, except tokens of the next key, and those of selectExcessFiles. saveSession removes no others.
	loadedNames []string
	// loadedElements are the valid tokens in loadedNames.
	loadedElements []string
	// mergedIDs are the unknown commits that the session had before loadSession, and those of merged files.
	mergedIDs []jubilee.TransactionID
	// nextKeyCodec is the result of loadNextKeyCodec.
	nextKeyCodec *token.Codec
	running      runningCommit
}

// loadNextKeyCodec returns the codec of the key that a rotation has begun but not switched to in the credentials of config, or nil.
func loadNextKeyCodec(config *topology.Config) *token.Codec {
	source, err := credentials.LoadSessionTokenKeys(config)
	if err != nil { // jubilee.Open reports it.
		return nil
	}
	secrets := *source.GetCurrent()
	if next := secrets[len(secrets)-1]; !bytes.Equal(next, secrets[0]) {
		return token.NewCodec(next, config.ClusterID)
	}
	return nil
}

func (s *sessionStore) hasNextKey(element string) bool {
	if s.nextKeyCodec == nil {
		return false
	}
	_, err := s.nextKeyCodec.Parse(element)
	return err == nil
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
	names, err := readDirectoryNames(s.directory)
	isChanged, conversionErr := convertKilledCommits(s.directory, names)
	if isChanged {
		s.listedNames = append(s.listedNames, names...)
		names, err = readDirectoryNames(s.directory)
	}
	s.listedNames = slices.Compact(slices.Sorted(slices.Values(append(s.listedNames, names...))))
	return errors.Join(err, conversionErr)
}

// readDirectoryNames reads up to listingBufferBytes in one system call, during which no entry changes.
// os.ReadDir needs one per 8 KiB, and can miss both a file and its replacement.
func readDirectoryNames(path string) (names []string, _ error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	buffer := make([]byte, listingBufferBytes)
	for {
		byteCount, err := syscall.ReadDirent(int(directory.Fd()), buffer)
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return names, &fs.PathError{Op: "readdirent", Path: path, Err: err}
		case byteCount == 0:
			return names, nil
		default:
			_, _, names = syscall.ParseDirent(buffer[:byteCount], -1, names)
		}
	}
}

// loadSession merges the tokens and unknown commits that are stored, or were at an earlier listFiles, into session.
func (s *sessionStore) loadSession(clusterID string, session *jubilee.Session) error {
	err := s.listFiles(clusterID)
	s.mergedIDs = session.GetUnknownCommits()
	var invalidNames []string
	for _, name := range s.listedNames {
		if element, isToken := strings.CutPrefix(trimNonce(name), tokenFilePrefix); isToken {
			if session.MergeToken(jubilee.Token(element)) != nil {
				invalidNames = append(invalidNames, name)
				continue
			}
			if s.hasNextKey(element) { // Its replacement would have the old key, which other credentials may have retired.
				continue
			}
			s.loadedElements = append(s.loadedElements, element)
		} else if s.loadUnknownCommit(trimNonce(name), session) != nil {
			continue
		}
		s.loadedNames = append(s.loadedNames, name)
	}
	s.loadedNames = append(s.loadedNames, s.selectExcessFiles(invalidNames)...)
	return err
}

func (s *sessionStore) loadUnknownCommit(content string, session *jubilee.Session) error {
	text, isMerged := strings.CutPrefix(strings.TrimPrefix(content, unknownCommitFilePrefix), mergedCommitFilePrefix)
	id, err := jubilee.ParseTransactionID(text)
	if err != nil {
		return err
	}
	if isMerged {
		s.mergedIDs = append(s.mergedIDs, id)
	}
	return session.AddUnknownCommit(id)
}

func (s *sessionStore) hasLoaded(content string) bool {
	return slices.ContainsFunc(s.loadedNames, func(name string) bool { return trimNonce(name) == content })
}

// selectExcessFiles returns all but the newest maxTokenFileCount of invalidNames. The others stay, because
// a command with outdated credentials cannot distinguish a token of the new key from one of a retired key.
func (s *sessionStore) selectExcessFiles(invalidNames []string) []string {
	if len(invalidNames) <= maxTokenFileCount {
		return nil
	}
	modificationTimes := map[string]time.Time{}
	for _, name := range invalidNames {
		if info, err := os.Stat(filepath.Join(s.directory, name)); err == nil {
			modificationTimes[name] = info.ModTime()
		}
	}
	slices.SortFunc(invalidNames, func(a, b string) int { return modificationTimes[b].Compare(modificationTimes[a]) })
	return invalidNames[maxTokenFileCount:]
}

func trimNonce(name string) string { return name[strings.Index(name, nonceSeparator)+1:] }

// saveSession stores session. operationErr is the result of the command's call.
func (s *sessionStore) saveSession(session *jubilee.Session, operationErr error) error {
	for _, runStep := range s.planSave(session, operationErr) {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// planSave returns the file operations of saveSession: it creates the new files before it removes those that they replace.
func (s *sessionStore) planSave(session *jubilee.Session, operationErr error) (steps []func() error) {
	var createdContents, keptContents []string
	// The retry of an unknown commit needs its predecessors, even if a concurrent command has reported their aborts.
	hasOwnCommit := errors.Is(operationErr, jubilee.ErrOutcomeUnknown)
	for _, id := range session.GetUnknownCommits() {
		content := unknownCommitFilePrefix + id.String()
		if slices.Contains(s.mergedIDs, id) && !s.hasLoaded(content) {
			unsettled, isUnsettled := errors.AsType[*jubilee.UnsettledCommitError](operationErr)
			if isUnsettled && unsettled.ID == id && errors.Is(operationErr, writer.ErrPredecessorOutOfRange) && !hasOwnCommit {
				continue
			}
			content = mergedCommitFilePrefix + id.String()
		}
		if s.hasLoaded(content) && !hasOwnCommit { // A copy would undo a concurrent waiver or settlement.
			keptContents = append(keptContents, content)
		} else {
			createdContents = append(createdContents, content)
		}
	}
	if !errors.Is(operationErr, router.ErrHistoryLost) { // That error ends the stored session, which the user cannot replace.
		for _, element := range s.selectTokenElements(session.GetToken()) {
			createdContents = append(createdContents, tokenFilePrefix+element)
		}
	}
	nonce := rand.Text()
	for _, content := range createdContents {
		steps = append(steps, func() error {
			return os.WriteFile(filepath.Join(s.directory, nonce+nonceSeparator+content), nil, 0o600)
		})
	}
	for _, name := range s.loadedNames {
		if !slices.Contains(keptContents, trimNonce(name)) {
			steps = append(steps, func() error {
				if err := os.Remove(filepath.Join(s.directory, name)); !errors.Is(err, fs.ErrNotExist) {
					return err
				}
				return nil
			})
		}
	}
	return steps
}

// selectTokenElements splits exported, which can exceed the length of a file name.
// A token of the maximum size may omit unverified positions, so the result then has the loaded elements too.
func (s *sessionStore) selectTokenElements(exported jubilee.Token) (selected []string) {
	elements := strings.Split(string(exported), token.ElementSeparator)
	if len(elements) >= token.MaxElementCount {
		elements = append(elements, s.loadedElements...)
	}
	elements = slices.DeleteFunc(elements, token.IsUnknownCommitElement) // Each has a file of its own.
	for _, element := range elements {
		if len(selected) < maxTokenFileCount && !slices.Contains(selected, element) {
			selected = append(selected, element)
		}
	}
	return selected
}
