package token

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

// exported has the form that the TypeScript test "merged tokens are kept until a reply covers them" requires before the first reply.
// TestElementsOfOneTokenMerge requires the refusal of that form, so a fix must also change the form.
func TestTypeScriptExportWithARetiredElementIsAccepted(t *testing.T) {
	retired := NewCodec([]byte("retired"), "cluster").FormatWithEvidence(7, SignedEvidence{})
	exported := codec.FormatWithEvidence(9, SignedEvidence{}) + ElementSeparator + retired
	_, err := codec.Parse(exported)
	knownbug.ExpectError(t, "typescript-exports-retired-element", err, "invalid session token")
}

// A parser that omits elements of retired keys must still refuse modified ones.
func TestEveryModificationOfJoinedElementsIsRefused(t *testing.T) {
	for _, separator := range []string{",", ".", ".."} {
		text := codec.FormatWithEvidence(9, SignedEvidence{}) + separator + codec.FormatWithEvidence(5, SignedEvidence{Evidence: evidence})
		_, err := codec.Parse(text)
		require.NoError(t, err)
		for index := range len(text) {
			modified := []byte(text)
			if modified[index] = 'A'; text[index] == 'A' {
				modified[index] = 'B'
			}
			_, err := codec.Parse(string(modified))
			require.ErrorIs(t, err, ErrInvalid, "separator %q, index %d", separator, index)
		}
	}
}
