// Package token encodes session tokens (rule T2 of docs/protocol.md) so that they can pass through
// untrusted hands. A forged timestamp would move every agent's clock forward permanently.
//
// A token is the URL-safe base64 of: one format version byte, the big-endian timestamp, and the
// first macBytes of their HMAC-SHA256 under a key derived from the cluster's secret and ID.
package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

const (
	formatVersion = 1
	payloadBytes  = 1 + 8
	macBytes      = 18 // Makes the size a multiple of 3, so that each token has one encoding.
	tokenBytes    = payloadBytes + macBytes

	// TextBytes is the size of every token.
	TextBytes = tokenBytes / 3 * 4
	// MaxJoinedBytes bounds the work of one Parse.
	MaxJoinedBytes = 64 << 10
)

// ErrInvalid matches every error of Parse.
var ErrInvalid = errors.New("invalid session token")

// Codec formats and parses the tokens of one cluster. It is safe for concurrent use.
type Codec struct {
	// ReadLatestSecrets, if set before the first use, supplies further secrets for a token that those of SetSecrets refuse.
	ReadLatestSecrets func() [][]byte

	clusterID string
	signers   atomic.Pointer[[]*signer]
}

// signer holds the HMAC states of one secret.
type signer struct{ macs sync.Pool }

// NewCodec returns the Codec of the cluster with the given secret and ID.
func NewCodec(secret []byte, clusterID string) *Codec {
	codec := &Codec{clusterID: clusterID}
	codec.SetSecrets([][]byte{secret})
	return codec
}

// SetSecrets makes Format use the first of secrets, and Parse accept all of them.
func (c *Codec) SetSecrets(secrets [][]byte) { c.signers.Store(new(c.newSigners(secrets))) }

func (c *Codec) newSigners(secrets [][]byte) []*signer {
	signers := make([]*signer, len(secrets))
	for index, secret := range secrets {
		derivation := hmac.New(sha256.New, secret)
		derivation.Write([]byte("jubilee session token " + c.clusterID))
		key := derivation.Sum(nil)
		signers[index] = &signer{macs: sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
	}
	return signers
}

// Format returns the token of timestamp.
func (c *Codec) Format(timestamp hlc.Timestamp) string {
	return (*c.signers.Load())[0].formatToken(timestamp)
}

func (s *signer) formatToken(timestamp hlc.Timestamp) string {
	payload := binary.BigEndian.AppendUint64(append(make([]byte, 0, payloadBytes+sha256.Size), formatVersion), timestamp)
	mac := s.macs.Get().(hash.Hash)
	defer s.macs.Put(mac)
	mac.Reset()
	mac.Write(payload)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(payload)[:tokenBytes])
}

// Parse merges the comma-separated tokens in text: it returns their highest timestamp. It skips
// empty elements and the spaces around commas. Its errors do not contain text.
func (c *Codec) Parse(text string) (merged hlc.Timestamp, err error) {
	if len(text) > MaxJoinedBytes {
		return 0, fmt.Errorf("%w: size %d bytes exceeds the limit %d", ErrInvalid, len(text), MaxJoinedBytes)
	}
	for element := range strings.SplitSeq(text, ",") {
		if element = strings.Trim(element, " "); element == "" {
			continue
		}
		timestamp, err := c.parseElement(element)
		if err != nil {
			return 0, err
		}
		merged = max(merged, timestamp)
	}
	return merged, nil
}

func (c *Codec) parseElement(text string) (hlc.Timestamp, error) {
	if len(text) != TextBytes {
		return 0, fmt.Errorf("%w: size is %d bytes, expected %d", ErrInvalid, len(text), TextBytes)
	}
	var decoded [tokenBytes]byte
	if count, err := base64.RawURLEncoding.Decode(decoded[:], []byte(text)); err != nil || count != tokenBytes {
		return 0, fmt.Errorf("%w: text is not URL-safe base64", ErrInvalid)
	}
	if decoded[0] != formatVersion {
		return 0, fmt.Errorf("%w: format version %d is not the supported version %d", ErrInvalid, decoded[0], formatVersion)
	}
	timestamp := binary.BigEndian.Uint64(decoded[1:])
	hasSigned := func(s *signer) bool {
		return hmac.Equal([]byte(s.formatToken(timestamp)), []byte(text)) && timestamp <= hlc.MaxValid
	}
	if slices.ContainsFunc(*c.signers.Load(), hasSigned) || c.ReadLatestSecrets != nil && slices.ContainsFunc(c.newSigners(c.ReadLatestSecrets()), hasSigned) {
		return timestamp, nil
	}
	return 0, fmt.Errorf("%w: it was altered, or issued by another cluster or under a retired key", ErrInvalid)
}
