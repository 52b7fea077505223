package message

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// The numbers of PrepareRequest.keys and KeyPrepare.key.
const prepareKeysField, prepareKeyNameField = 2, 1

// iterateBytesFields yields the length-delimited fields of encoded, up to the first malformed one.
func iterateBytesFields(encoded []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for {
			number, wireType, length := protowire.ConsumeField(encoded)
			if length < 0 {
				return
			}
			if wireType == protowire.BytesType {
				_, _, tagLength := protowire.ConsumeTag(encoded)
				if value, _ := protowire.ConsumeBytes(encoded[tagLength:]); !yield(number, value) {
					return
				}
			}
			encoded = encoded[length:]
		}
	}
}

// CountPrepareElements returns the number of operations and conditions of an encoded Prepare, and 0 for another Message.
// It decodes none of them.
func CountPrepareElements(payload []byte) (elementCount int) {
	for bodyNumber, body := range iterateBytesFields(payload) {
		if bodyNumber != prepareField {
			continue
		}
		for number, key := range iterateBytesFields(body) {
			if number != prepareKeysField {
				continue
			}
			for keyFieldNumber := range iterateBytesFields(key) {
				if keyFieldNumber != prepareKeyNameField {
					elementCount++
				}
			}
		}
	}
	return elementCount
}
