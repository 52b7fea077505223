package backup

import (
	"fmt"
	"time"
)

// The first and the last line of an export with several lines have an id_horizon, whose nanoseconds tell them apart.
// So an import detects a truncated export, and earlier releases, which refuse unknown members, still import a whole one.
// Only the milliseconds of an id_horizon bound IDs, and the Unix epoch bounds none.
const (
	firstLineNanoseconds = 1
	lastLineNanoseconds  = 2
)

// plainLineEnd ends a line without id_horizon.
const plainLineEnd = "}\n"

var errExportTruncated = fmt.Errorf("%w: the export is truncated: it has its first line, whose id_horizon ends in 000001Z, but not its last; "+
	"export again, or if you have removed lines on purpose, shorten that id_horizon to milliseconds", ErrInvalidInput)

// tagIDHorizon takes the zero time for an export, or a line, that cannot bound its IDs.
func tagIDHorizon(idHorizon time.Time, nanoseconds time.Duration) time.Time {
	return time.UnixMilli(max(idHorizon.UnixMilli(), 0)).UTC().Add(nanoseconds)
}

// tagLastLine leaves the only line of an export untagged.
func tagLastLine(idHorizon time.Time, isOnlyLine bool) time.Time {
	if isOnlyLine {
		return idHorizon
	}
	return tagIDHorizon(idHorizon, lastLineNanoseconds)
}

// formatLineEnd returns what follows the item in a line with idHorizon. Its length is constant.
func formatLineEnd(idHorizon time.Time) string {
	return fmt.Sprintf(`,"id_horizon":%q`, idHorizon.UTC().Format("2006-01-02T15:04:05.000000000Z")) + plainLineEnd
}

// countOpenExports returns 1 for the first line of an export, -1 for its last, and 0 for any other. The sum over
// whole exports is 0, in any order of the lines.
func countOpenExports(idHorizon time.Time) int {
	switch idHorizon.Nanosecond() % int(time.Millisecond) {
	case firstLineNanoseconds:
		return 1
	case lastLineNanoseconds:
		return -1
	}
	return 0
}
