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
	knownbug.ExpectFailure(t, "typescript-exports-retired-element", func(t require.TestingT) { require.NoError(t, err) })
}
