package token

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

// newRotatedCodecs returns the codecs of one cluster after and before a rotation of its key.
func newRotatedCodecs() (current, retired *Codec) {
	current = NewCodec([]byte("current"), "cluster")
	current.ReadRetiredSecrets = func() [][]byte { return [][]byte{[]byte("earlier"), []byte("retired")} }
	return current, NewCodec([]byte("retired"), "cluster")
}

// The token has the form that the TypeScript test "merged tokens are kept until a reply covers them" requires before the first reply.
func TestTypeScriptExportWithARetiredElementIsAccepted(t *testing.T) {
	current, retired := newRotatedCodecs()
	valid := current.FormatWithEvidence(9, SignedEvidence{})
	expected, err := current.ParseHistory(nil, valid)
	require.NoError(t, err)
	for _, timestamp := range []uint64{7, 9} {
		superseded := retired.FormatWithEvidence(timestamp, SignedEvidence{Evidence: evidence})
		for _, exported := range []string{valid + ElementSeparator + superseded, superseded + ElementSeparator + valid} {
			actual, err := current.ParseHistory(nil, exported)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestRetiredElementThatNoValidOneSupersedesIsRefused(t *testing.T) {
	current, retired := newRotatedCodecs()
	ids := []record.ID{record.NewID(1, 2, 3)}
	for name, text := range map[string]string{
		"alone":                    retired.Format(0),
		"newer":                    current.Format(9) + "." + retired.Format(10) + "." + retired.Format(1),
		"before another token":     retired.Format(1) + "," + current.Format(9),
		"after another token":      current.Format(9) + "," + retired.Format(0),
		"newer within its token":   current.Format(9) + "," + current.Format(5) + "." + retired.Format(7),
		"beside an unknown commit": current.AppendUnknownCommits(retired.Format(0), ids),
		"only an unknown commit":   retired.AppendUnknownCommits("", ids),
		"of another cluster":       current.Format(9) + "." + NewCodec([]byte("retired"), "other").Format(1),
	} {
		_, err := current.Parse(text)
		require.ErrorIs(t, err, ErrInvalid, name)
	}
}

// A retired key may have leaked, so its ID must not be settled. The next commit must not ignore it either.
func TestUnknownCommitOfARetiredKeyCountsAsOmitted(t *testing.T) {
	current, retired := newRotatedCodecs()
	actual, err := current.ParseHistory(nil, retired.AppendUnknownCommits(current.Format(9), []record.ID{record.NewID(1, 2, 3), record.NewID(1, 2, 4)}))
	require.NoError(t, err)
	require.Equal(t, History{Timestamp: 9, UnknownIDs: []record.ID{OmittedID}}, actual)
}

// A parser that omits elements of retired keys must still refuse modified ones.
func TestEveryModificationOfJoinedElementsIsRefused(t *testing.T) {
	current, retired := newRotatedCodecs()
	for _, separator := range []string{",", ".", ".."} {
		text := current.FormatWithEvidence(9, SignedEvidence{}) + separator + current.FormatWithEvidence(5, SignedEvidence{Evidence: evidence}) +
			ElementSeparator + retired.FormatWithEvidence(5, SignedEvidence{Evidence: evidence})
		_, err := current.Parse(text)
		require.NoError(t, err)
		for index := range len(text) {
			modified := []byte(text)
			if modified[index] = 'A'; text[index] == 'A' {
				modified[index] = 'B'
			}
			_, err := current.Parse(string(modified))
			require.ErrorIs(t, err, ErrInvalid, "separator %q, index %d", separator, index)
		}
	}
}
