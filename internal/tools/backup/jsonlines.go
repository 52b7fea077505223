package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

// maxLineBytes admits the largest item with every byte escaped to 6 bytes, and every name in both fields and counters.
const maxLineBytes = 14 * record.MaxItemBytes

// jsonItem is one line. Bytes that are not valid UTF-8 are in the base64 members.
type jsonItem struct {
	Key          jsonText               `json:"key"`
	Value        *jsonText              `json:"value,omitzero"`
	ValueBase64  []byte                 `json:"value_base64,omitzero"`
	Fields       map[string]jsonText    `json:"fields,omitempty"`
	FieldsBase64 map[string][]byte      `json:"fields_base64,omitempty"`
	Counters     map[string]jsonCounter `json:"counters,omitempty"`
	// IDHorizon is in the first and the last line of an export, as their last member. It is above the time of every transaction ID in the snapshot (S10).
	IDHorizon time.Time `json:"id_horizon,omitzero"`
}

// jsonText is a string that, unlike a Go string, is not decoded from null.
type jsonText string

func (t *jsonText) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != '"' {
		return errors.New("expected a JSON string")
	}
	*t = jsonText(token.String())
	return nil
}

// jsonCounter is written as a string, which keeps all 64 bits in every JSON parser, and read as either.
type jsonCounter int64

func (c jsonCounter) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(c), 10), nil }

func (c *jsonCounter) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	value, err := strconv.ParseInt(token.String(), 10, 64)
	if err != nil {
		return errors.New("expected a 64-bit integer in decimal digits")
	}
	*c = jsonCounter(value)
	return nil
}

func formatLines(items []*record.Item) ([]byte, error) {
	var lines bytes.Buffer
	for _, item := range items {
		if err := json.MarshalWrite(&lines, newJSONItem(item), json.Deterministic(true)); err != nil {
			return nil, fmt.Errorf("encode key %q: %w", item.Key, err)
		}
		lines.WriteByte('\n')
	}
	return lines.Bytes(), nil
}

func newJSONItem(item *record.Item) *jsonItem {
	line := &jsonItem{Key: jsonText(item.Key)}
	if !utf8.Valid(item.Value) {
		line.ValueBase64 = item.Value
	} else if len(item.Value) > 0 || len(item.Entries) == 0 {
		line.Value = new(jsonText(item.Value))
	}
	for _, entry := range item.Entries {
		if entry.HasField && utf8.Valid(entry.Field) {
			setElement(&line.Fields, entry.Name, jsonText(entry.Field))
		} else if entry.HasField {
			setElement(&line.FieldsBase64, entry.Name, entry.Field)
		}
		if entry.HasCounter {
			setElement(&line.Counters, entry.Name, jsonCounter(entry.Counter))
		}
	}
	return line
}

func setElement[Value any](elements *map[string]Value, name string, value Value) {
	if *elements == nil {
		*elements = map[string]Value{}
	}
	(*elements)[name] = value
}

// parseLine decodes one line into a zero item, and returns its put. Its errors contain no value.
func (item *jsonItem) parseLine(line []byte) (jubilee.Write, error) {
	if line[0] != '{' {
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return jubilee.Write{}, errors.New("expected JSON text, not binary data; extract an archive first, and decompress any format but gzip")
		}
		return jubilee.Write{}, errors.New(`expected one JSON object per line, such as {"key":"a","value":"b"}, with no enclosing array, header or comment`)
	}
	if err := json.Unmarshal(line, item, json.RejectUnknownMembers(true)); err != nil {
		if bytes.Contains(line, []byte("}\r")) {
			return jubilee.Write{}, errors.New("lines must end with LF or CRLF, not with CR alone")
		}
		return jubilee.Write{}, explainJSONError(err)
	}
	value, fields := item.ValueBase64, item.FieldsBase64
	switch {
	case item.Value != nil && value != nil:
		return jubilee.Write{}, errors.New("value and value_base64 exclude each other")
	case item.Value != nil:
		value = []byte(*item.Value)
	case value == nil && item.Fields == nil && fields == nil && item.Counters == nil:
		return jubilee.Write{}, errors.New(`the item has no value, fields or counters; an empty item has "value":""`)
	}
	for name, field := range fields {
		if _, isText := item.Fields[name]; isText || field == nil {
			return jubilee.Write{}, fmt.Errorf("field %.100q of fields_base64 is null, or is also in fields", name)
		}
	}
	for name, text := range item.Fields {
		setElement(&fields, name, []byte(text))
	}
	var counters map[string]int64
	for name, counter := range item.Counters {
		setElement(&counters, name, int64(counter))
	}
	put := jubilee.PutItem(string(item.Key), value, fields, counters)
	if isProgressItem(put) {
		return jubilee.Write{}, fmt.Errorf("key %q is reserved for the progress of an import or restore", put.Key)
	}
	return put, refuseNullMembers(line)
}

// refuseNullMembers checks a valid line for the members that a jsonItem decodes as absent.
func refuseNullMembers(line []byte) error {
	if !bytes.Contains(line, []byte("null")) {
		return nil
	}
	var members map[string]jsontext.Value
	err := json.Unmarshal(line, &members)
	for name, value := range members {
		if value.Kind() == 'n' {
			return fmt.Errorf("member %q is null; omit it instead", name)
		}
	}
	return err
}

// explainJSONError rewords the library's errors, which name Go types and can quote a value.
func explainJSONError(err error) error {
	if syntactic, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("the JSON object does not end on this line")
		}
		return fmt.Errorf("invalid JSON at byte %d: %w", syntactic.ByteOffset+1, syntactic.Err)
	}
	semantic, isSemantic := errors.AsType[*json.SemanticError](err)
	switch {
	case !isSemantic:
		return err
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("member %.100q is not one of key, value, value_base64, fields, fields_base64, counters", semantic.JSONPointer.LastToken())
	case semantic.Err != nil:
		return fmt.Errorf("member %.100q: %w", string(semantic.JSONPointer), semantic.Err)
	default:
		return fmt.Errorf("member %.100q has the wrong JSON type", string(semantic.JSONPointer))
	}
}
