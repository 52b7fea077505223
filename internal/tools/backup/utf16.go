package backup

import (
	"encoding/binary"
	"fmt"
	"unicode"
	"unicode/utf16"

	"golang.org/x/text/transform"
)

// utf16Validator copies UTF-16, and fails where a decoder would substitute U+FFFD.
type utf16Validator struct {
	transform.NopResetter
	order        binary.ByteOrder
	newlineCount int64
}

// Transform implements transform.Transformer.
func (v *utf16Validator) Transform(destination, source []byte, isAtEnd bool) (writtenBytes, readBytes int, err error) {
	for readBytes < len(source) {
		character, size := v.decodeCharacter(source[readBytes:])
		switch {
		case size == 0 && !isAtEnd && len(source)-readBytes < 4:
			return readBytes, readBytes, transform.ErrShortSrc
		case size == 0:
			return readBytes, readBytes, fmt.Errorf("%w: line %d: invalid UTF-16: an unpaired surrogate or an odd number of bytes", ErrInvalidInput, v.newlineCount+1)
		case readBytes+size > len(destination):
			return readBytes, readBytes, transform.ErrShortDst
		case character == '\n':
			v.newlineCount++
		}
		readBytes += copy(destination[readBytes:], source[readBytes:readBytes+size])
	}
	return readBytes, readBytes, nil
}

// decodeCharacter returns the size 0 unless source begins with a whole, valid character.
func (v *utf16Validator) decodeCharacter(source []byte) (character rune, size int) {
	if len(source) < 2 {
		return 0, 0
	}
	if character = rune(v.order.Uint16(source)); !utf16.IsSurrogate(character) {
		return character, 2
	}
	if len(source) >= 4 {
		if character = utf16.DecodeRune(character, rune(v.order.Uint16(source[2:]))); character != unicode.ReplacementChar {
			return character, 4
		}
	}
	return 0, 0
}
