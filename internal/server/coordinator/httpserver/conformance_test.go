package httpserver

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/summerwind/h2spec/config"
	"github.com/summerwind/h2spec/generic"
	"github.com/summerwind/h2spec/hpack"
	"github.com/summerwind/h2spec/http2"
	"github.com/summerwind/h2spec/spec"
)

// inapplicableCases has the reason for each. h2spec follows RFC 7540, and the server its successor, RFC 9113.
var inapplicableCases = map[string]string{
	"http2/3.5/2":   "a connection without the preface is HTTP/1.1 on this port",
	"http2/5.1/8":   "RFC 9113 lets an endpoint discard frames on a closed stream",
	"http2/5.1/11":  "RFC 9113 lets an endpoint discard frames on a closed stream",
	"http2/5.3.1/1": "RFC 9113 has no stream dependencies",
	"http2/5.3.1/2": "RFC 9113 has no stream dependencies",
}

// halfClosedCases send DATA on a half-closed stream. Their handler must not reply, since that closes the stream.
var halfClosedCases = map[string]bool{"http2/5.1/5": true, "http2/6.1/2": true}

func TestHTTP2PassesH2spec(t *testing.T) {
	address := netip.MustParseAddrPort(startServer(t).address)
	options := config.Config{Host: address.Addr().String(), Port: int(address.Port()), Path: "/text", Timeout: testTimeout, MaxHeaderLen: 4000}
	var runGroup func(group *spec.TestGroup)
	runGroup = func(group *spec.TestGroup) {
		for index, test := range append(group.Tests, group.StrictTests...) {
			name := fmt.Sprint(group.ID(), "/", index+1)
			t.Run(name, func(t *testing.T) {
				if reason := inapplicableCases[name]; reason != "" {
					t.Skip(reason)
				}
				t.Parallel()
				options := options
				if halfClosedCases[name] {
					options.Path = "/wait"
				}
				connection, err := spec.Dial(&options)
				require.NoError(t, err)
				defer connection.Close()
				require.NoError(t, test.Run(&options, connection), test.Desc)
			})
		}
		for _, child := range group.Groups {
			runGroup(child)
		}
	}
	for _, group := range []*spec.TestGroup{generic.Spec(), http2.Spec(), hpack.Spec()} {
		runGroup(group)
	}
}
