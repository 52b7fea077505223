package backup

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

func TestMomentWithinAnOutageOfTheBackupHasARestorePoint(t *testing.T) {
	runWithRig(t, func(t *testing.T, r *continuousRig) {
		stop := r.startProcess(r.getAllShards())
		r.waitForPoint()
		stop()
		r.importLines(generateLines(1))
		time.Sleep(MaxPointAge + 5*time.Second)
		asOf := time.Now()
		time.Sleep(5 * time.Second)
		r.startProcess(r.getAllShards())
		r.requirePoint(r.waitForPoint(), generateLines(1))
		_, err := OpenDirectory(t.Context(), r.path, &asOf)
		knownbug.ExpectError(t, "no-restore-point-within-outage", err, "the backup has a gap")
	})
}
