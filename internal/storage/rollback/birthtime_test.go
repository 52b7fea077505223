package rollback

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStallDuringTheRenewalOfTheBirthTimeIsNoCopy(t *testing.T) {
	t.Parallel()
	f := BirthTimeFile{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "birth-time")}
	require.NoError(t, f.replaceBirthTime(func(file vfs.File) []byte {
		time.Sleep(maxBirthTimeWriteDelay + 50*time.Millisecond)
		return []byte(getBirthTime(file))
	}))
	require.False(t, f.IsCopy())
	require.False(t, f.HasTimesOfCopy("", "", ""))
}
