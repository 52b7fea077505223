package httpserver

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxHeaderFrameCount bounds the CONTINUATION frames of one header, which may be empty.
const maxHeaderFrameCount = 64

// headerDecoder decodes header blocks into one buffer. Framer.ReadMetaHeaders also allocates and validates, which was a
// third of the cost of a refusal.
type headerDecoder struct {
	decoder                *hpack.Decoder
	fields                 headerFields
	fieldBytes, frameCount int
	endsStream, isComplete bool
}

func newHeaderDecoder() *headerDecoder {
	d := &headerDecoder{}
	d.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		if d.fieldBytes += int(field.Size()); d.fieldBytes <= maxHeaderBytes {
			d.fields = append(d.fields, field)
		}
	})
	d.decoder.SetMaxStringLength(maxHeaderBytes)
	return d
}

// decodeFrame ignores frames other than HEADERS and CONTINUATION, whose order the Framer has checked.
func (d *headerDecoder) decodeFrame(frame http2.Frame) error {
	var fragment []byte
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		*d = headerDecoder{decoder: d.decoder, fields: d.fields[:0], endsStream: frame.StreamEnded(), isComplete: frame.HeadersEnded()}
		fragment = frame.HeaderBlockFragment()
	case *http2.ContinuationFrame:
		fragment, d.isComplete = frame.HeaderBlockFragment(), frame.HeadersEnded()
	default:
		return nil
	}
	if _, err := d.decoder.Write(fragment); err != nil || d.isComplete && d.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if d.frameCount++; d.frameCount > maxHeaderFrameCount {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	return nil
}

// headerFields is the header of one request.
type headerFields []hpack.HeaderField

func (f headerFields) findValue(name string) string {
	for index := range f {
		if f[index].Name == name {
			return f[index].Value
		}
	}
	return ""
}

var (
	pseudoFieldNames = []string{":method", ":scheme", ":authority", ":path"}
	// http1FieldNames describe a connection, so HTTP/2 forbids them.
	http1FieldNames = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}
)

// newRequest returns a usable request even if the fields are not valid.
func (f headerFields) newRequest() (request http.Request, isValid bool) {
	request = http.Request{
		Method: f.findValue(":method"), RequestURI: f.findValue(":path"), Host: f.findValue(":authority"),
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(f)), ContentLength: -1,
	}
	location, err := url.ParseRequestURI(request.RequestURI)
	request.URL, isValid = cmp.Or(location, &url.URL{}), err == nil && request.Method != "" && f.findValue(":scheme") != "" && request.RequestURI[0] == '/'
	for index, field := range f {
		if isValid = isValid && httpguts.ValidHeaderFieldValue(field.Value); field.IsPseudo() {
			isValid = isValid && len(request.Header) == 0 && slices.Contains(pseudoFieldNames, field.Name) && f[:index].findValue(field.Name) == ""
			continue
		}
		isValid = isValid && httpguts.ValidHeaderFieldName(field.Name) && field.Name == strings.ToLower(field.Name) &&
			!slices.Contains(http1FieldNames, field.Name) && (field.Name != "te" || strings.EqualFold(field.Value, "trailers"))
		request.Header.Add(field.Name, field.Value)
	}
	if texts := request.Header["Content-Length"]; texts != nil {
		length, err := strconv.ParseUint(texts[0], 10, 63)
		request.ContentLength, isValid = int64(length), isValid && err == nil && len(texts) == 1
	}
	return request, isValid
}
