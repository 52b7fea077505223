package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

// slowLookupLifetime is how long the result of a lookup that outlasted its dial replaces further lookups.
const slowLookupLifetime = 30 * time.Second

// dialTCP connects within DeadPeerTimeout. A lookup can take longer: by default, the resolver asks the second name
// server after 5 s. Such a lookup is therefore completed in the background, for the next dials.
func (t *Transport) dialTCP(ctx context.Context, address string) (connection net.Conn, err error) {
	dialer := net.Dialer{Timeout: t.config.DeadPeerTimeout, KeepAlive: tcpKeepaliveInterval, Resolver: t.resolver}
	host, port, _ := net.SplitHostPort(address)
	if entry, isResolved := t.slowLookups.Load(host); isResolved {
		hostAddresses := *entry.(*[]string)
		dialer.Timeout /= time.Duration(len(hostAddresses))
		for _, hostAddress := range hostAddresses {
			if connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(hostAddress, port)); err == nil {
				break
			}
		}
		return connection, err
	}
	connection, err = dialer.DialContext(ctx, "tcp", address)
	if lookupError, isLookupError := errors.AsType[*net.DNSError](err); isLookupError && lookupError.IsTimeout {
		t.startGoroutine(func() {
			if hostAddresses, err := t.resolver.LookupHost(t.ctx, host); err == nil {
				t.slowLookups.Store(host, &hostAddresses)
				time.AfterFunc(slowLookupLifetime, func() { t.slowLookups.CompareAndDelete(host, &hostAddresses) })
			}
		})
	}
	return connection, err
}

// SelectListenAddress returns node.GetListenAddress, unless that is by default a host name that resolves to loopback only on
// this host, as in the hosts file of Debian. It then returns all interfaces.
func SelectListenAddress(node topology.Node, cluster *topology.Config, lookupIP func(host string) ([]net.IP, error)) string {
	host, port, _ := net.SplitHostPort(node.Address)
	if node.ListenAddress != "" || topology.IsLoopback(node.Address) {
		return node.GetListenAddress()
	}
	clusterAddresses := slices.Clone(cluster.Seeds)
	for _, peer := range cluster.StorageNodes {
		clusterAddresses = append(clusterAddresses, peer.Address)
	}
	isRemote := func(address string) bool {
		host, _, _ := net.SplitHostPort(address)
		addresses, _ := lookupIP(host) // A name that does not resolve yet counts as remote.
		return !slices.ContainsFunc(addresses, net.IP.IsLoopback)
	}
	if ownAddresses, _ := lookupIP(host); slices.ContainsFunc(ownAddresses, net.IP.IsLoopback) && slices.ContainsFunc(clusterAddresses, isRemote) {
		return net.JoinHostPort("", port)
	}
	return node.Address
}
