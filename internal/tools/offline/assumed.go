package offline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// parseAssumedAttempts maps the ID/NONCE of each ID/NONCE[@VERSION] to its commitTs, or to 0 without a version.
func parseAssumedAttempts(texts []string) (map[string]hlc.Timestamp, error) {
	attempts, isAssumed := map[string]hlc.Timestamp{}, map[string]bool{}
	for _, text := range texts {
		name, versionText, hasVersion := strings.Cut(text, "@")
		id, _, _ := strings.Cut(name, "/")
		if isAssumed[id] {
			return nil, fmt.Errorf("--assume-committed names transaction %s twice, but at most one attempt commits", id)
		}
		version, err := jubilee.ParseVersion(versionText)
		if hasVersion && (err != nil || version == 0 || version.IsUnknown()) {
			return nil, fmt.Errorf("--assume-committed names %q, which does not end in a version that `jubilee settle --json` prints", text)
		}
		isAssumed[id], attempts[name] = true, hlc.Timestamp(version)
	}
	return attempts, nil
}

// boundedWrite is a committed write of a key. Its commit timestamp is from CommitTs to maxCommitTs.
type boundedWrite struct {
	item.Write
	maxCommitTs hlc.Timestamp
	// assumedName is set if the timestamp is unknown.
	assumedName string
}

// assumeVersion sets the timestamps of w, the write of the undecided version, if the attempt name is assumed.
func (s *Source) assumeVersion(name string, version *record.Version, w *boundedWrite) error {
	switch commitTs, isAssumed := s.assumedAttempts[name]; {
	case !isAssumed:
	case commitTs == 0:
		w.CommitTs, w.maxCommitTs, w.assumedName = version.PrepareTs, cmp.Or(version.MaxCommitTs, hlc.MaxValid), name
	case commitTs < version.PrepareTs: // G2
	case version.MaxCommitTs != 0 && commitTs > version.MaxCommitTs:
		return fmt.Errorf("--assume-committed gives %s the version %s, but that attempt cannot have committed so late", name, jubilee.Version(commitTs))
	default:
		w.CommitTs, w.maxCommitTs = commitTs, commitTs
	}
	return nil
}

// isOrderUnknown reports whether w and other may have committed in either order, with different results.
func (w *boundedWrite) isOrderUnknown(other *boundedWrite) bool {
	if w == other || w.CommitTs > other.maxCommitTs || other.CommitTs > w.maxCommitTs {
		return false
	}
	return slices.ContainsFunc(w.Operations, func(x *record.Operation) bool {
		return slices.ContainsFunc(other.Operations, func(y *record.Operation) bool {
			isWhole := func(kind record.Operation_Kind) bool {
				return kind == record.Operation_PUT || kind == record.Operation_DELETE
			}
			isSum := x.Kind == record.Operation_ADD_COUNTER && y.Kind == record.Operation_ADD_COUNTER
			return isWhole(x.Kind) || isWhole(y.Kind) || x.Name == y.Name && !isSum
		})
	})
}

// addUnorderedKey lists key for each assumed attempt whose position among writes is unknown and matters.
func (r *Report) addUnorderedKey(key string, writes []*boundedWrite) {
	for _, write := range writes {
		//mutation:offline.assumedOrder false 2 of 2
		if write.assumedName != "" && slices.ContainsFunc(writes, write.isOrderUnknown) {
			r.UnorderedKeys[write.assumedName] = append(r.UnorderedKeys[write.assumedName], key)
		}
	}
}

func (r *Report) removeAssumedAttempts(attempts map[string]hlc.Timestamp) error {
	for name := range attempts {
		if r.UndecidedKeys[name] == nil {
			return fmt.Errorf("--assume-committed names %q, which is not the ID/NONCE of an undecided attempt", name)
		}
		delete(r.UndecidedKeys, name)
	}
	return nil
}
