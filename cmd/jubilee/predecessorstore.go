package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"jubilee.example/jubilee"
)

// maxPredecessorFileCount bounds the files of a predecessorStore. Those of the oldest transaction IDs are removed first.
const maxPredecessorFileCount = 4096

// predecessorStore keeps the predecessors of commits that ended unknown, because another command may report their aborts
// and remove them from the session before the retry. Each is an empty file named "ID.PREDECESSOR". The files only extend errors.
type predecessorStore struct {
	// directory is empty if the user has no cache directory.
	directory string
}

func (s *sessionStore) getPredecessorStore() predecessorStore {
	if s.directory == "" {
		return predecessorStore{}
	}
	return predecessorStore{directory: strings.TrimSuffix(s.directory, ".d") + ".predecessors.d"}
}

// savePredecessors stores the elements of unknownIDs other than id as its predecessors.
func (s predecessorStore) savePredecessors(id jubilee.TransactionID, unknownIDs []jubilee.TransactionID) error {
	predecessorIDs := slices.DeleteFunc(slices.Clone(unknownIDs), func(other jubilee.TransactionID) bool { return other == id })
	if s.directory == "" || len(predecessorIDs) == 0 {
		return nil
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	for _, predecessorID := range predecessorIDs {
		if err := os.WriteFile(filepath.Join(s.directory, id.String()+"."+predecessorID.String()), nil, 0o600); err != nil {
			return err
		}
	}
	names, err := readDirectoryNames(s.directory)
	slices.Sort(names)
	for _, name := range names[:max(len(names)-maxPredecessorFileCount, 0)] {
		_ = os.Remove(filepath.Join(s.directory, name)) // A concurrent command may have removed it.
	}
	return err
}

// addAbortedPredecessors adds the stored predecessors of id that are aborted to commitErr, which matches ErrNotCommitted.
func (s predecessorStore) addAbortedPredecessors(ctx context.Context, session *jubilee.Session, id jubilee.TransactionID, commitErr error) error {
	names, err := readDirectoryNames(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; list the predecessors of transaction %s: %s", commitErr, id, err.Error())
	}
	aborted := &jubilee.PredecessorAbortedError{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		suffix, hasPrefix := strings.CutPrefix(name, id.String()+".")
		predecessorID, err := jubilee.ParseTransactionID(suffix)
		if !hasPrefix || err != nil || strings.Contains(commitErr.Error(), suffix) {
			continue
		}
		switch result, err := session.GetOutcome(ctx, predecessorID); {
		case err == nil && result.Outcome == jubilee.OutcomeAborted:
			aborted.IDs = append(aborted.IDs, predecessorID)
		case err != nil || result.Outcome != jubilee.OutcomeCommitted:
			commitErr = fmt.Errorf("%w; the session's earlier transaction %s may be aborted", commitErr, predecessorID)
		}
	}
	if len(aborted.IDs) == 0 {
		return commitErr
	}
	return fmt.Errorf("%w; %w", commitErr, aborted)
}
