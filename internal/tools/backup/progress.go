package backup

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/access"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	// progressKeyPrefix begins the key of the progress item of an unfinished import or restore. Its
	// field startedField always exists, and each numbered field is the position that one partition has reached.
	progressKeyPrefix = access.ProgressKeyPrefix
	startedField      = "started"
)

var progressKeyPattern = regexp.MustCompile("^" + progressKeyPrefix + "(import|import/[^/]+|restore)/[0-9a-f]{64}$")

func formatProgressKey(operation string, digest []byte) string {
	return fmt.Sprintf("%s%s/%x", progressKeyPrefix, operation, digest)
}

func newStartedWrite(progressKey string) jubilee.Write {
	return jubilee.SetField(progressKey, startedField, time.Now().UTC().AppendFormat(nil, time.RFC3339))
}

// isProgressItem requires the exact form, because applications can commit other items under progressKeyPrefix.
func isProgressItem(put jubilee.Write) bool {
	if !strings.HasPrefix(put.Key, progressKeyPrefix) {
		return false
	}
	_, err := time.Parse(time.RFC3339, string(put.Fields[startedField]))
	return err == nil && len(put.Value)+len(put.Counters) == 0 && progressKeyPattern.MatchString(put.Key)
}

func isProgressRecord(item *record.Item) bool {
	return strings.HasPrefix(item.Key, progressKeyPrefix) && isProgressItem(newPut(item))
}

func removeProgressItems(items []*record.Item) []*record.Item {
	return slices.DeleteFunc(items, isProgressRecord)
}
