// Package apiclient calls a coordinator over JSON, gRPC or a stream, for benchmarks and tests.
package apiclient

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// ClientOptions configures NewClient.
type ClientOptions struct {
	URL      string
	APIToken string
	// UseJSON selects JSON over HTTP/1.1 instead of gRPC.
	UseJSON bool
	// UseHTTP2 makes UseJSON use HTTP/2.
	UseHTTP2 bool
	// UseStream sends gRPC calls through the method Execute.
	UseStream bool
	// RootCAs verifies the coordinator of an https URL.
	RootCAs *x509.CertPool
}

func (o ClientOptions) newTLSConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: o.RootCAs}
}

// LoadClientOptions returns the options that reach node, a coordinator of config, over gRPC.
func LoadClientOptions(config *topology.Config, node topology.Node) (options ClientOptions, err error) {
	options.URL = "http://" + node.Address
	if !topology.IsLoopback(node.GetListenAddress()) {
		options.URL = "https://" + node.Address
		if options.RootCAs, err = credentials.LoadAuthority(config); err != nil {
			return options, err
		}
	}
	options.APIToken, err = credentials.LoadAPIToken(config)
	return options, err
}

// Connect returns a client of node, a coordinator of config. via is "json", "grpc" for the method Execute, or "grpc-unary".
func Connect(config *topology.Config, node topology.Node, via string) (*Client, error) {
	options, err := LoadClientOptions(config, node)
	options.UseJSON, options.UseStream = via == "json", via == "grpc"
	switch {
	case err != nil:
		return nil, err
	case via == "grpc-unary":
		return NewNativeClient(options)
	case options.UseJSON || options.UseStream:
		return NewClient(options), nil
	}
	return nil, fmt.Errorf("via %q is not json, grpc or grpc-unary", via)
}

// Client calls one coordinator. It is safe for concurrent use.
type Client struct {
	jubileev1connect.TransactionServiceClient
	transport *http.Transport
}

// NewClient returns a client that connects on demand.
func NewClient(options ClientOptions, connectOptions ...connect.ClientOption) *Client {
	transport := &http.Transport{
		Protocols:           &http.Protocols{},
		TLSClientConfig:     options.newTLSConfig(),
		MaxIdleConnsPerHost: 4096,
		// A typical JSON request or reply then takes one system call.
		ReadBufferSize: 16 << 10, WriteBufferSize: 16 << 10,
	}
	isHTTP2 := options.UseHTTP2 || !options.UseJSON
	transport.Protocols.SetHTTP1(!isHTTP2)
	transport.Protocols.SetHTTP2(isHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	protocol := connect.WithGRPC()
	if options.UseJSON {
		protocol = connect.WithCodec(apiwire.JSON)
	}
	httpClient := authorizingClient{transport, "Bearer " + options.APIToken}
	service := jubileev1connect.NewTransactionServiceClient(httpClient, options.URL, protocol, connect.WithClientOptions(connectOptions...))
	if options.UseStream {
		service = &streamClient{TransactionServiceClient: service}
	}
	return &Client{TransactionServiceClient: service, transport: transport}
}

// authorizingClient adds the header Authorization to each request. It follows no redirects.
type authorizingClient struct {
	transport     *http.Transport
	authorization string
}

func (c authorizingClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", c.authorization)
	return c.transport.RoundTrip(request)
}

// Close ends the stream or the connection of grpc-go, if there is one, and closes the connections that carry no call.
func (c *Client) Close() {
	switch service := c.TransactionServiceClient.(type) {
	case *streamClient:
		service.closeStream()
	case *nativeClient:
		_ = service.connection.Close() // It fails only if it is repeated.
	}
	c.transport.CloseIdleConnections()
}
