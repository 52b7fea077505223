package apiwire

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The codecs differ from those of Connect in refusing unknown fields: a condition that the
// coordinator does not understand must never be ignored.

// MaxListElements bounds the memory of decoding, which turns an element of 2 bytes into a struct of
// about 80. The library's request size limit admits fewer elements, but applies only after decoding.
const MaxListElements = 1 << 20

var errTooManyElements = fmt.Errorf("the lists of the request exceed the limit of %d elements", MaxListElements)

// Format is JSON or binary protobuf.
type Format interface {
	connect.Codec
	MarshalAppend(buffer []byte, message any) ([]byte, error)
	Decode(data []byte, message proto.Message, admitElements func(count int) error) error
}

func admitAllElements(int) error { return nil }

// JSON is the format protobuf JSON.
var JSON Format = jsonCodec{}

type jsonCodec struct{}

func (jsonCodec) Name() string { return "json" }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend includes default values, so that an absent key has `"exists": false`.
func (jsonCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	// Growing a large text step by step would copy it several times.
	encoder := jsonEncoder{text: slices.Grow(buffer, proto.Size(message.(proto.Message))/2*3)}
	encoder.appendMessage(message.(proto.Message).ProtoReflect())
	return encoder.text, encoder.err
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	return DecodeJSON(data, message.(proto.Message))
}

// jsonErrorPattern matches the position in a protojson error and, for the kinds of error that name a
// field, the text before any quoted input value.
var jsonErrorPattern = regexp.MustCompile(`\((line \d+:\d+)\): ` +
	`(unknown field .*|duplicate field .*|duplicate map key .*|error parsing .*|invalid value for \w+ field \w+|invalid UTF-8)?`)

// DecodeJSON parses a request strictly. Its errors contain no value of the request.
func DecodeJSON(data []byte, message proto.Message) error {
	return jsonCodec{}.Decode(data, message, admitAllElements)
}

// Decode first passes an upper bound of the number of list elements and map entries to admitElements.
func (jsonCodec) Decode(data []byte, message proto.Message, admitElements func(count int) error) error {
	separatorCount := bytes.Count(data, []byte(","))
	if separatorCount > MaxListElements && countArraySeparators(data) > MaxListElements {
		return errTooManyElements
	}
	if err := admitElements(min(separatorCount, MaxListElements)); err != nil {
		return err
	}
	if proto.Reset(message); decodeCanonicalJSON(data, message.ProtoReflect()) {
		return nil
	}
	err := protojson.Unmarshal(data, message)
	if err == nil {
		return nil
	}
	match := jsonErrorPattern.FindStringSubmatch(err.Error())
	switch {
	case match == nil:
		return errors.New("JSON is empty or incomplete")
	case match[2] == "":
		return fmt.Errorf("JSON %s: syntax error or value of the wrong type", match[1])
	}
	return fmt.Errorf("JSON %s: %.200s", match[1], strings.ToValidUTF8(match[2], "?"))
}

// countArraySeparators returns the number of commas between array elements in JSON text.
func countArraySeparators(data []byte) (count int) {
	var isArrayStack uint64 // One bit per open container. No request is 64 levels deep.
	isInString := false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[':
			isArrayStack = isArrayStack<<1 | 1
		case character == '{':
			isArrayStack <<= 1
		case character == ']' || character == '}':
			isArrayStack >>= 1
		case character == ',':
			count += int(isArrayStack & 1)
		}
	}
	return count
}

// Binary is the binary format of protobuf.
var Binary Format = binaryCodec{}

type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect encode into its pooled buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (c binaryCodec) Unmarshal(data []byte, message any) error {
	return c.Decode(data, message.(proto.Message), admitAllElements)
}

// Decode first passes the number of list elements and map entries to admitElements.
func (binaryCodec) Decode(data []byte, request proto.Message, admitElements func(count int) error) error {
	var elementCount int
	if err := validateWireFormat(data, request.ProtoReflect().Descriptor(), &elementCount); err != nil {
		return err
	}
	if err := admitElements(elementCount); err != nil {
		return err
	}
	return proto.Unmarshal(data, request)
}

// validateWireFormat refuses what proto.Unmarshal would skip: unknown fields, fields of the wrong
// wire type, and all but the last member of a oneof. Requests have only varint and length-delimited
// fields, no recursive type, and at most one oneof per message. It adds list elements to elementCount.
func validateWireFormat(data []byte, descriptor protoreflect.MessageDescriptor, elementCount *int) error {
	hasOneofMember := false
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return fmt.Errorf("%s: %w", descriptor.Name(), protowire.ParseError(length))
		}
		field := descriptor.Fields().ByNumber(number)
		if field == nil || wireType != getWireType(field.Kind()) {
			return fmt.Errorf("%s has no field number %d of wire type %d", descriptor.Name(), number, wireType)
		}
		if field.Cardinality() == protoreflect.Repeated {
			if *elementCount++; *elementCount > MaxListElements {
				return errTooManyElements
			}
		}
		if oneof := field.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
			if hasOneofMember {
				return fmt.Errorf("oneof %s is set twice", oneof.FullName())
			}
			hasOneofMember = true
		}
		if field.Kind() == protoreflect.MessageKind {
			_, _, tagLength := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagLength:])
			if err := validateWireFormat(content, field.Message(), elementCount); err != nil {
				return err
			}
		}
		data = data[length:]
	}
	return nil
}

func getWireType(kind protoreflect.Kind) protowire.Type {
	if kind == protoreflect.MessageKind || kind == protoreflect.StringKind || kind == protoreflect.BytesKind {
		return protowire.BytesType
	}
	return protowire.VarintType
}
