package token

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

var unknownID = record.NewID(1_800_000_000_000, 5, 6)

func signAsCaller(c *Codec, payload []byte) string {
	return base64.RawURLEncoding.EncodeToString(newSigner(c.GetCallerKey()).appendMAC(payload))
}

func TestEveryModificationOfAnUnknownCommitIsRefused(t *testing.T) {
	for element, expected := range map[string]record.ID{
		codec.AppendUnknownCommits("", []record.ID{unknownID})[1:]:                  unknownID,
		signAsCaller(codec, newUnknownCommitPayload(callerSignedMarker, unknownID)): unknownID,
		base64.RawURLEncoding.EncodeToString(unsignedOmission):                      OmittedID,
	} {
		history, err := codec.ParseHistory(nil, element)
		require.NoError(t, err)
		require.Equal(t, History{UnknownIDs: []record.ID{expected}}, history)
		decoded, err := base64.RawURLEncoding.DecodeString(element)
		require.NoError(t, err)
		for bit := range 8 * len(decoded) {
			decoded[bit/8] ^= 1 << (bit % 8)
			_, err := codec.Parse(base64.RawURLEncoding.EncodeToString(decoded))
			require.ErrorIs(t, err, ErrInvalid, "bit %d", bit)
			decoded[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestCallerKeySignsOnlyUnknownCommitsOfItsCluster(t *testing.T) {
	withTimestamp := newUnknownCommitPayload(callerSignedMarker, unknownID)
	withTimestamp[4] = 1
	for _, element := range []string{
		signAsCaller(codec, newPayload(1, 7)), signAsCaller(codec, withTimestamp),
		signAsCaller(codec, newUnknownCommitPayload(callerSignedMarker, record.ID{High: 1})),
		signAsCaller(NewCodec([]byte("other"), codec.GetClusterID()), newUnknownCommitPayload(callerSignedMarker, unknownID)),
	} {
		_, err := codec.Parse(element)
		require.ErrorIs(t, err, ErrInvalid)
	}
}

// 0.4.0 and 0.5.0 make these calls, and ignore the evidence of a shard that their cluster lacks.
func TestEarlierReleasesIgnoreAnUnknownCommit(t *testing.T) {
	decoded, err := decodeElement(strings.TrimPrefix(codec.AppendUnknownCommits("", []record.ID{unknownID}), ElementSeparator))
	require.NoError(t, err)
	payload, key, err := codec.verifyMAC(decoded)
	require.NoError(t, err)
	elements := codec.appendDecodedEvidence(nil, payload[headerBytes:], key)
	require.Len(t, elements, 1)
	require.EqualValues(t, 1<<31-1, elements[0].Shard)
}
