package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// startSlowNameServer returns a resolver that maps every name to 127.0.0.1 after delay.
func startSlowNameServer(t *testing.T, delay time.Duration) *net.Resolver {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			var message dnsmessage.Message
			byteCount, source, err := socket.ReadFrom(buffer)
			if err != nil || message.Unpack(buffer[:byteCount]) != nil {
				return
			}
			message.Response, message.Authoritative = true, true
			if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}
				message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
			}
			reply, _ := message.Pack()
			time.AfterFunc(delay, func() { _, _ = socket.WriteTo(reply, source) })
		}
	}()
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}}
}

func TestLookupThatOutlastsEachDialCompletes(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const dialTimeout = 200 * time.Millisecond
	cluster := transporttest.NewCluster(t, 3, 3)
	startNode(t, cluster, 1)
	client := startClient(t, cluster, withDeadPeerTimeout(dialTimeout))
	client.resolver = startSlowNameServer(t, 3*dialTimeout)
	_, port, _ := net.SplitHostPort(cluster.Config.StorageNodes[0].Address)
	transporttest.WaitUntil(t, "a dial succeeds", func() bool {
		_, err := client.DialSeed(t.Context(), "storage.test.:"+port, func(*Connection, []Frame) {})
		return err == nil
	})
}

func TestHostNameThatIsLoopbackOnlyLocallyBindsAllInterfaces(t *testing.T) {
	lookupIP := func(host string) ([]net.IP, error) {
		if host == "unknown" {
			return nil, &net.DNSError{IsNotFound: true}
		}
		return []net.IP{net.ParseIP(map[string]string{"db1": "127.0.1.1", "db2": "192.0.2.2", "alias": "127.0.0.1"}[host])}, nil
	}
	for _, test := range []struct {
		node                  topology.Node
		peerAddress, expected string
	}{
		{topology.Node{Address: "db1:1"}, "db2:1", ":1"},
		{topology.Node{Address: "db1:1"}, "unknown:1", ":1"},
		{topology.Node{Address: "db1:1"}, "alias:2", "db1:1"},
		{topology.Node{Address: "db2:1"}, "db2:2", "db2:1"},
		{topology.Node{Address: "localhost:1"}, "db2:1", "localhost:1"},
		{topology.Node{Address: "db1:1", ListenAddress: "db1:1"}, "db2:1", "db1:1"},
	} {
		require.Equal(t, test.expected, SelectListenAddress(test.node, &topology.Config{Seeds: []string{test.peerAddress}}, lookupIP), test)
	}
}
