package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A release that ignored the stored mark would remove the version as that of a delayed CAS (G6, G11).
func TestStoredMarkIsRead(t *testing.T) {
	const fixture = "\x01\x3a\x0b\x11\x04\x00\x00\x00\x00\x00\x00\x00\x30\x01"
	var data Data
	require.NoError(t, Decode([]byte(fixture), &data))
	require.EqualValues(t, 4, data.Versions[0].PrepareTs)
	require.True(t, data.Versions[0].IsMarked)
}
