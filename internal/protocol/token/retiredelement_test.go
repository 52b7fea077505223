package token

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatRetiredToken(timestamp uint64) string {
	return NewCodec([]byte("retired"), "cluster").FormatWithEvidence(timestamp, SignedEvidence{})
}

// The texts have the form that the TypeScript test "merged tokens are kept until a reply covers them" requires before the first reply.
func TestTypeScriptExportWithARetiredElementIsAccepted(t *testing.T) {
	newest, older := codec.FormatWithEvidence(9, SignedEvidence{}), codec.FormatWithEvidence(5, SignedEvidence{Evidence: evidence})
	for _, exported := range []string{
		newest + ".." + formatRetiredToken(7) + "." + older,
		formatRetiredToken(9) + ".." + newest + "." + older,
		newest + "." + strings.Repeat("."+formatRetiredToken(7), MaxElementCount-1) + "," + older,
	} {
		timestamp, actual, err := codec.ParseWithEvidence(nil, exported)
		require.NoError(t, err)
		require.EqualValues(t, 9, timestamp)
		require.Len(t, actual, 2)
		require.Equal(t, evidence, actual[1].Evidence)
	}
}

func TestRetiredElementIsRefusedUnlessItsExportSupersedesIt(t *testing.T) {
	valid := codec.FormatWithEvidence(9, SignedEvidence{})
	for name, text := range map[string]string{
		"newest is retired":       formatRetiredToken(10) + ".." + valid,
		"second is newer":         valid + ".." + formatRetiredToken(10),
		"first timestamp lowered": formatRetiredToken(0) + ".." + valid,
		"all are retired":         formatRetiredToken(0) + ".." + formatRetiredToken(0),
		"marker in another token": valid + ".." + valid + "," + formatRetiredToken(7),
		"truncated":               valid + ".." + valid[:99],
		"too many elements":       valid + "." + strings.Repeat("."+formatRetiredToken(7), MaxElementCount),
	} {
		_, err := codec.Parse(text)
		require.ErrorIs(t, err, ErrInvalid, name)
	}
}
