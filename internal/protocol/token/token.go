// Package token encodes session tokens (rule T2 of docs/internals/protocol.md) so that they can pass through
// untrusted hands. A forged timestamp would move every agent's clock forward permanently.
//
// A token is the URL-safe base64 of: one format version byte, the big-endian timestamp, in version 2 a continuity.Evidence or an unknown commit, and the
// first macBytes of their HMAC-SHA256 under a key derived from the cluster's secret and ID.
package token

import (
	"cmp"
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

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

const (
	headerBytes   = 1 + 8
	evidenceBytes = 48
	macBytes      = 18 // Makes both sizes multiples of 3, so that each token has one encoding.
	maxTokenBytes = headerBytes + evidenceBytes + macBytes
	deferredFlag  = 1 << 31 // Encodes IsDeferred in the shard number.

	// TextBytes is the size of every token of format version 1.
	TextBytes = (headerBytes + macBytes) / 3 * 4
	// EvidenceTextBytes is that of version 2.
	EvidenceTextBytes = maxTokenBytes / 3 * 4
	// MaxJoinedBytes bounds the work of one Parse.
	MaxJoinedBytes = 64 << 10
	// ElementSeparator joins the elements of one exported token. Unlike a comma, it needs no escaping in a cookie or URL.
	ElementSeparator = "."
	// MaxElementCount bounds the elements of one exported token.
	MaxElementCount = 8
)

// ErrInvalid matches every error of Parse.
var ErrInvalid = errors.New("invalid session token")

var errNotAuthentic = fmt.Errorf("%w: it was altered, or issued by another cluster or under a retired key", ErrInvalid)

// Codec formats and parses the tokens of one cluster. It is safe for concurrent use.
type Codec struct {
	// ReadLatestSecrets, if set before the first use, supplies further secrets for a token that those of SetSecrets refuse.
	ReadLatestSecrets func() [][]byte
	// ReadRetiredSecrets, if set before the first use, supplies the secrets that distinguish an element of a retired key from a modified one.
	ReadRetiredSecrets func() [][]byte

	clusterID string
	signers   atomic.Pointer[[]*signer]
}

// keyedMAC is a reusable HMAC state.
type keyedMAC struct {
	hash.Hash
	key []byte
}

// macPool serves all signers, because each sync.Pool takes one global mutex after every garbage collection.
var macPool = sync.Pool{New: func() any { return new(keyedMAC) }}

// signer signs with one secret.
type signer struct {
	key []byte
	// id is equal in all signers of one secret.
	id uint32
	// caller signs with callerKey, the result of GetCallerKey.
	caller    *signer
	callerKey []byte
}

// History is the content of merged tokens.
type History struct {
	Timestamp  hlc.Timestamp
	Evidence   []SignedEvidence
	UnknownIDs []record.ID
}

// SignedEvidence is the evidence of one token, and the key whose retirement ends it.
type SignedEvidence struct {
	continuity.Evidence
	// Key is zero for the current key of the Codec.
	Key Key
}

// Key is an opaque reference to one secret of a Codec.
type Key struct{ signer *signer }

// DiffersFrom reports whether k and other refer to different secrets. It is false if one is zero.
func (k Key) DiffersFrom(other Key) bool {
	return k.signer != nil && other.signer != nil && k.signer.id != other.signer.id
}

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
		s := newSigner(deriveKey(secret, "jubilee session token "+c.clusterID))
		s.callerKey = deriveKey(secret, "jubilee unknown commit "+c.clusterID)
		s.caller, signers[index] = newSigner(s.callerKey), s
	}
	return signers
}

func deriveKey(secret []byte, purpose string) []byte {
	derivation := hmac.New(sha256.New, secret)
	derivation.Write([]byte(purpose))
	return derivation.Sum(nil)
}

func newSigner(key []byte) *signer {
	keyDigest := sha256.Sum256(key)
	return &signer{key: key, id: binary.BigEndian.Uint32(keyDigest[:])}
}

// GetCurrentKey returns the key that Format uses now.
func (c *Codec) GetCurrentKey() Key { return Key{(*c.signers.Load())[0]} }

// GetClusterID returns the ID that NewCodec received.
func (c *Codec) GetClusterID() string { return c.clusterID }

// Format returns the token of timestamp in format version 1.
func (c *Codec) Format(timestamp hlc.Timestamp) string {
	return c.signPayload(newPayload(1, timestamp), Key{})
}

// FormatWithEvidence returns a token of format version 2.
func (c *Codec) FormatWithEvidence(timestamp hlc.Timestamp, e SignedEvidence) string {
	if e.IsDeferred {
		e.Shard |= deferredFlag
	}
	payload := newPayload(2, timestamp)
	for _, word := range [...]uint64{e.TableVersion, uint64(e.Shard)<<32 | uint64(e.LeaderID), e.HistoryID, e.Generation, e.Term, e.CommitIndex} {
		payload = binary.BigEndian.AppendUint64(payload, word)
	}
	return c.signPayload(payload, e.Key)
}

func decodeEvidence(encoded []byte) (e continuity.Evidence) {
	getWord := func(index int) uint64 { return binary.BigEndian.Uint64(encoded[8*index:]) }
	e.TableVersion, e.Shard, e.LeaderID = getWord(0), uint32(getWord(1)>>32), uint32(getWord(1))
	e.HistoryID, e.Generation, e.Term, e.CommitIndex = getWord(2), getWord(3), getWord(4), getWord(5)
	e.Shard, e.IsDeferred = e.Shard&^deferredFlag, e.Shard&deferredFlag != 0
	return e
}

// newPayload returns a slice with the capacity for appendMAC.
func newPayload(formatVersion byte, timestamp hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, headerBytes+evidenceBytes+sha256.Size), formatVersion), timestamp)
}

func (c *Codec) signPayload(payload []byte, key Key) string {
	return base64.RawURLEncoding.EncodeToString(cmp.Or(key.signer, (*c.signers.Load())[0]).appendMAC(payload))
}

func (s *signer) appendMAC(payload []byte) []byte {
	mac := macPool.Get().(*keyedMAC)
	defer macPool.Put(mac)
	if !hmac.Equal(mac.key, s.key) {
		*mac = keyedMAC{hmac.New(sha256.New, s.key), s.key}
	}
	mac.Reset()
	mac.Write(payload)
	return mac.Sum(payload)[:len(payload)+macBytes]
}

// Parse merges the tokens in text, which commas or ElementSeparator join: it returns their highest timestamp. It skips
// empty elements, the spaces around them, and those of a retired key that a valid one of their token supersedes. Its errors do not contain text.
func (c *Codec) Parse(text string) (hlc.Timestamp, error) {
	merged, _, err := c.ParseWithEvidence(nil, text)
	return merged, err
}

// ParseWithEvidence is Parse, and appends the evidence of each token of format version 2 to evidence.
func (c *Codec) ParseWithEvidence(evidence []SignedEvidence, text string) (hlc.Timestamp, []SignedEvidence, error) {
	merged, err := c.ParseHistory(evidence, text)
	return merged.Timestamp, merged.Evidence, err
}

// ParseHistory is ParseWithEvidence, and also returns the unknown commits.
func (c *Codec) ParseHistory(evidence []SignedEvidence, text string) (History, error) {
	merged := History{Evidence: evidence}
	if len(text) > MaxJoinedBytes {
		return History{}, fmt.Errorf("%w: size %d bytes exceeds the limit %d", ErrInvalid, len(text), MaxJoinedBytes)
	}
	for token := range strings.SplitSeq(text, ",") {
		var err error
		timestamp := merged.Timestamp
		merged.Timestamp = 0 // Another token must not supersede a retired element: a rotation ends the sessions of a lost history.
		if merged, err = c.mergeToken(merged, token); err != nil {
			return History{}, err
		}
		merged.Timestamp = max(merged.Timestamp, timestamp)
	}
	return merged, nil
}

// mergeToken returns merged with the elements of token, which has no comma.
func (c *Codec) mergeToken(merged History, token string) (History, error) {
	var retired retiredElements
	hasValidTimestamp := false
	for element := range strings.SplitSeq(token, ElementSeparator) {
		if element = strings.Trim(element, " "); element == "" {
			continue
		}
		decoded, err := decodeElement(element)
		if err != nil {
			return History{}, err
		}
		if err := c.mergeElement(&merged, decoded); err == nil {
			hasValidTimestamp = hasValidTimestamp || !isUnknownCommit(decoded)
		} else if retired.addElement(c, element) != nil {
			return History{}, err
		}
	}
	return retired.mergeInto(merged, hasValidTimestamp)
}

// mergeElement adds a result of decodeElement to merged, unless it is not authentic.
func (c *Codec) mergeElement(merged *History, decoded []byte) error {
	if isUnknownCommit(decoded) {
		id, err := c.verifyUnknownCommit(decoded)
		if err == nil {
			merged.UnknownIDs = append(merged.UnknownIDs, id)
		}
		return err
	}
	payload, key, err := c.verifyMAC(decoded)
	if err != nil {
		return err
	}
	if merged.Timestamp = max(merged.Timestamp, binary.BigEndian.Uint64(payload[1:])); len(payload) > headerBytes {
		merged.Evidence = c.appendDecodedEvidence(merged.Evidence, payload[headerBytes:], key)
	}
	return nil
}

// decodeElement returns the bytes of one token, with the capacity for appendMAC.
func decodeElement(text string) ([]byte, error) {
	formatVersion := 1 + slices.Index([]int{TextBytes, EvidenceTextBytes}, len(text))
	if formatVersion == 0 {
		return nil, fmt.Errorf("%w: size is %d bytes, expected %d or %d", ErrInvalid, len(text), TextBytes, EvidenceTextBytes)
	}
	decoded := make([]byte, len(text)/4*3, maxTokenBytes+sha256.Size)
	if count, err := base64.RawURLEncoding.Decode(decoded, []byte(text)); err != nil || count != len(decoded) {
		return nil, fmt.Errorf("%w: text is not URL-safe base64", ErrInvalid)
	}
	if int(decoded[0]) != formatVersion {
		return nil, fmt.Errorf("%w: format version %d is not the supported version %d", ErrInvalid, decoded[0], formatVersion)
	}
	return decoded, nil
}

// verifyMAC returns the signed bytes of a result of decodeElement, and their key.
func (c *Codec) verifyMAC(decoded []byte) (payload []byte, key Key, _ error) {
	payload = decoded[:len(decoded)-macBytes]
	receivedMAC := [macBytes]byte(decoded[len(payload):]) // A copy, since appendMAC overwrites the original.
	key, isFound := c.findKey(func(s *signer) bool {
		return hmac.Equal(s.appendMAC(payload)[len(payload):], receivedMAC[:]) && binary.BigEndian.Uint64(payload[1:]) <= hlc.MaxValid
	})
	if isFound {
		return payload, key, nil
	}
	return nil, Key{}, errNotAuthentic
}

// findKey searches the secrets of SetSecrets, and then those of ReadLatestSecrets.
func (c *Codec) findKey(isMatch func(*signer) bool) (_ Key, isFound bool) {
	signers := *c.signers.Load()
	index := slices.IndexFunc(signers, isMatch)
	if index < 0 && c.ReadLatestSecrets != nil {
		signers = c.newSigners(c.ReadLatestSecrets())
		index = slices.IndexFunc(signers, isMatch)
	}
	if index < 0 {
		return Key{}, false
	}
	return Key{signers[index]}, true
}
