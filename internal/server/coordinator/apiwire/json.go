package apiwire

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// This file maps the API's messages to and from the canonical form of protobuf JSON, about twice
// as fast as protojson, which handles base64 text rune by rune. It covers only the kinds of field
// that the API has. journal/coordinator-throughput.md has the measurements.

// jsonEncoder produces what protojson does with EmitDefaultValues.
type jsonEncoder struct {
	text []byte
	err  error
}

// appendSeparator appends a comma, unless the enclosing container is still empty.
func (e *jsonEncoder) appendSeparator() {
	if last := e.text[len(e.text)-1]; last != '{' && last != '[' {
		e.text = append(e.text, ',')
	}
}

func (e *jsonEncoder) appendString(text string) {
	var err error
	e.text, err = jsontext.AppendQuote(e.text, text)
	e.err = errors.Join(e.err, err)
}

func (e *jsonEncoder) appendName(name string) {
	e.appendSeparator()
	e.appendString(name)
	e.text = append(e.text, ':')
}

func (e *jsonEncoder) appendMessage(message protoreflect.Message) {
	e.text = append(e.text, '{')
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.HasPresence() && !message.Has(field) {
			continue
		}
		e.appendName(field.JSONName())
		switch value := message.Get(field); {
		case field.IsMap():
			e.appendMap(field.MapValue(), value.Map())
		case field.IsList():
			e.text = append(e.text, '[')
			for elementIndex := range value.List().Len() {
				e.appendSeparator()
				e.appendValue(field, value.List().Get(elementIndex))
			}
			e.text = append(e.text, ']')
		default:
			e.appendValue(field, value)
		}
	}
	e.text = append(e.text, '}')
}

func (e *jsonEncoder) appendMap(field protoreflect.FieldDescriptor, entries protoreflect.Map) {
	names := make([]string, 0, entries.Len())
	entries.Range(func(key protoreflect.MapKey, _ protoreflect.Value) bool {
		names = append(names, key.String())
		return true
	})
	slices.Sort(names)
	e.text = append(e.text, '{')
	for _, name := range names {
		e.appendName(name)
		e.appendValue(field, entries.Get(protoreflect.ValueOfString(name).MapKey()))
	}
	e.text = append(e.text, '}')
}

func (e *jsonEncoder) appendValue(field protoreflect.FieldDescriptor, value protoreflect.Value) {
	switch field.Kind() {
	case protoreflect.MessageKind:
		e.appendMessage(value.Message())
	case protoreflect.StringKind:
		e.appendString(value.String())
	case protoreflect.BytesKind:
		e.text = append(base64.StdEncoding.AppendEncode(append(e.text, '"'), value.Bytes()), '"')
	case protoreflect.BoolKind:
		e.text = strconv.AppendBool(e.text, value.Bool())
	case protoreflect.Int32Kind:
		e.text = strconv.AppendInt(e.text, value.Int(), 10)
	case protoreflect.Int64Kind:
		e.text = append(strconv.AppendInt(append(e.text, '"'), value.Int(), 10), '"')
	case protoreflect.EnumKind:
		if member := field.Enum().Values().ByNumber(value.Enum()); member != nil {
			e.appendString(string(member.Name()))
		} else {
			e.text = strconv.AppendInt(e.text, int64(value.Enum()), 10)
		}
	default:
		e.err = errors.New("field " + string(field.FullName()) + " has a kind with no JSON encoding")
	}
}

// jsonDecoder accepts a subset of what protojson does. Each method reports whether the input is in it.
type jsonDecoder struct{ jsontext.Decoder }

var jsonDecoders = sync.Pool{New: func() any { return new(jsonDecoder) }}

// decodeCanonicalJSON fills an empty message. After the result false, its content is undefined:
// data is invalid, or uses another form such as null, a snake_case name or unpadded base64.
func decodeCanonicalJSON(data []byte, message protoreflect.Message) bool {
	d := jsonDecoders.Get().(*jsonDecoder)
	defer jsonDecoders.Put(d)
	defer d.Reset(new(bytes.Buffer)) // Releases data.
	d.Reset(bytes.NewBuffer(data))
	return d.decodeMessage(message) && len(bytes.TrimLeft(data[d.InputOffset():], " \t\r\n")) == 0
}

// decodeContainer calls decodeElement until the delimiter that matches opening.
func (d *jsonDecoder) decodeContainer(opening, closing jsontext.Kind, decodeElement func() bool) bool {
	if token, err := d.ReadToken(); err != nil || token.Kind() != opening {
		return false
	}
	for d.PeekKind() != closing {
		if !decodeElement() {
			return false
		}
	}
	_, err := d.ReadToken()
	return err == nil
}

// decodeMessage relies on the Decoder to refuse duplicate names and invalid UTF-8.
func (d *jsonDecoder) decodeMessage(message protoreflect.Message) bool {
	return d.decodeContainer('{', '}', func() bool {
		name, err := d.ReadToken()
		if err != nil {
			return false
		}
		field := message.Descriptor().Fields().ByJSONName(name.String())
		switch {
		case field == nil || field.ContainingOneof() != nil && message.WhichOneof(field.ContainingOneof()) != nil:
			return false
		case field.IsMap():
			return d.decodeContainer('{', '}', func() bool { return d.decodeMapEntry(field.MapValue(), message.Mutable(field).Map()) })
		case field.IsList():
			list := message.Mutable(field).List()
			return d.decodeContainer('[', ']', func() bool { return d.decodeListElement(field, list) })
		case field.Kind() == protoreflect.MessageKind:
			return d.decodeMessage(message.Mutable(field).Message())
		}
		value, isCanonical := d.decodeScalar(field.Kind())
		if isCanonical {
			message.Set(field, value)
		}
		return isCanonical
	})
}

func (d *jsonDecoder) decodeMapEntry(field protoreflect.FieldDescriptor, entries protoreflect.Map) bool {
	name, isCanonical := d.decodeScalar(protoreflect.StringKind)
	if !isCanonical {
		return false
	}
	value, isCanonical := d.decodeScalar(field.Kind())
	if isCanonical {
		entries.Set(name.MapKey(), value)
	}
	return isCanonical
}

func (d *jsonDecoder) decodeListElement(field protoreflect.FieldDescriptor, list protoreflect.List) bool {
	if field.Kind() == protoreflect.MessageKind {
		return d.decodeMessage(list.AppendMutable().Message())
	}
	value, isCanonical := d.decodeScalar(field.Kind())
	if isCanonical {
		list.Append(value)
	}
	return isCanonical
}

func (d *jsonDecoder) decodeScalar(kind protoreflect.Kind) (protoreflect.Value, bool) {
	if kind == protoreflect.StringKind {
		token, err := d.ReadToken()
		if err != nil || token.Kind() != '"' {
			return protoreflect.Value{}, false
		}
		return protoreflect.ValueOfString(token.String()), true
	}
	text, err := d.ReadValue()
	isString := err == nil && text.Kind() == '"'
	switch {
	case err != nil:
	case kind == protoreflect.BytesKind && isString:
		value, err := base64.StdEncoding.AppendDecode([]byte{}, text[1:len(text)-1])
		return protoreflect.ValueOfBytes(value), err == nil
	case kind == protoreflect.BoolKind:
		return protoreflect.ValueOfBool(text.Kind() == 't'), text.Kind() == 't' || text.Kind() == 'f'
	case kind == protoreflect.Int32Kind:
		value, err := strconv.ParseInt(string(text), 10, 32)
		return protoreflect.ValueOfInt32(int32(value)), err == nil
	case kind == protoreflect.Int64Kind && isString:
		digits := string(text[1 : len(text)-1])
		value, _ := strconv.ParseInt(digits, 10, 64)
		return protoreflect.ValueOfInt64(value), strconv.FormatInt(value, 10) == digits
	}
	return protoreflect.Value{}, false
}
