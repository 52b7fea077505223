// Package peergroup connects the processes of a distributed benchmark or check. They authenticate
// each other with the cluster's client certificate, and exchange only data.
package peergroup

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

const (
	dialTimeout       = 5 * time.Second
	dialRetryInterval = 100 * time.Millisecond
	// closeTimeout bounds the wait for the peers to fetch the last messages and disconnect.
	closeTimeout = 5 * time.Second
)

// Options describes a group from the view of one process.
type Options struct {
	// Addresses has the host:port of every process, in the order of their indexes.
	Addresses []string
	Index     int
	// ListenAddress is the host:port to bind. Default: Addresses[Index].
	ListenAddress string
	// ConnectTimeout bounds the wait for a peer to start.
	ConnectTimeout time.Duration
}

// Group is one process's connections to its peers. It implements history.Peers. Call is safe for
// concurrent use.
type Group struct {
	options      Options
	listener     net.Listener
	server       *rpc.Server
	clientConfig *tls.Config
	outbox       *Outbox
	links        []link
	round        int
	// ctx ends in Close, and with it every connection.
	ctx       context.Context
	cancel    context.CancelFunc
	accepting sync.WaitGroup
	serving   sync.WaitGroup
}

// link is a connection that is opened on first use. A broken one stays broken.
type link struct {
	sync.Mutex
	client *rpc.Client
}

// Open listens for peers, and serves them the methods of services, as package net/rpc defines them.
func Open(config *topology.Config, options Options, services ...any) (*Group, error) {
	if options.Index < 0 || options.Index >= len(options.Addresses) {
		return nil, fmt.Errorf("process index %d is outside 0 to %d", options.Index, len(options.Addresses)-1)
	}
	identity, err := credentials.Load(config, credentials.Identity{Role: credentials.RoleClient})
	if err != nil {
		return nil, err
	}
	g := &Group{options: options, server: rpc.NewServer(), clientConfig: newClientConfig(identity), links: make([]link, len(options.Addresses))}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.outbox = &Outbox{ctx: g.ctx, mailboxes: map[MessageKey]chan []byte{}}
	for _, service := range append(services, g.outbox) {
		err = errors.Join(err, g.server.Register(service))
	}
	if err == nil {
		g.listener, err = tls.Listen("tcp", cmp.Or(options.ListenAddress, options.Addresses[options.Index]), identity.NewServerConfig())
	}
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	g.accepting.Go(g.acceptConnections)
	return g, nil
}

// newClientConfig accepts a server that has a client certificate of the cluster. Such a certificate
// names no host, so VerifyConnection replaces the default verification.
func newClientConfig(identity *credentials.Credentials) *tls.Config {
	config := identity.NewClientConfig(0)
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: config.RootCAs, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
		return err
	}
	return config
}

func (g *Group) acceptConnections() {
	for {
		connection, err := g.listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(g.ctx, func() { _ = connection.Close() })
		g.serving.Go(func() { g.server.ServeConn(connection) })
	}
}

// GetIndex returns the index of this process.
func (g *Group) GetIndex() int { return g.options.Index }

// GetCount returns the number of processes.
func (g *Group) GetCount() int { return len(g.links) }

func (g *Group) connectToPeer(ctx context.Context, peer int) (*rpc.Client, error) {
	link := &g.links[peer]
	link.Lock()
	defer link.Unlock()
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: g.clientConfig}
	for deadline := time.Now().Add(g.options.ConnectTimeout); link.client == nil; time.Sleep(dialRetryInterval) {
		connection, err := dialer.DialContext(ctx, "tcp", g.options.Addresses[peer])
		if err == nil {
			link.client = rpc.NewClient(connection)
			break
		}
		if _, isForeign := errors.AsType[x509.UnknownAuthorityError](err); isForeign || ctx.Err() != nil || time.Now().After(deadline) {
			return nil, err
		}
	}
	return link.client, nil
}

// Call calls a method of a service of peer. After an error, reply must not be used.
func (g *Group) Call(ctx context.Context, peer int, method string, arguments, reply any) error {
	client, err := g.connectToPeer(ctx, peer)
	if err == nil {
		select {
		case call := <-client.Go(method, arguments, reply, nil).Done:
			err = call.Error
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err != nil {
		return fmt.Errorf("call process %d at %s: %w", peer, g.options.Addresses[peer], err)
	}
	return nil
}

// Exchange sends outgoing[i] to peer i, and returns what each peer sent in its matching call. Each
// process fetches its messages, so the end of a peer is an error and not an endless wait.
func (g *Group) Exchange(ctx context.Context, outgoing [][]byte) ([][]byte, error) {
	g.round++
	incoming := make([][]byte, len(outgoing))
	fetches, ctx := errgroup.WithContext(ctx)
	for peer, message := range outgoing {
		if peer == g.options.Index {
			incoming[peer] = message
			continue
		}
		g.outbox.getMailbox(MessageKey{g.round, peer}) <- message
		fetches.Go(func() error {
			return g.Call(ctx, peer, "Outbox.FetchMessage", MessageKey{g.round, g.options.Index}, &incoming[peer])
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	return incoming, nil
}

// StopListening refuses new connections, which may be those of the next group at the same addresses.
func (g *Group) StopListening() {
	_ = g.listener.Close() // It fails only if it is closed.
	g.accepting.Wait()
}

// Close disconnects from the peers, and lets them finish their calls for up to closeTimeout.
func (g *Group) Close() {
	for index := range g.links {
		if client := g.links[index].client; client != nil {
			_ = client.Close() // Every reply that matters has arrived.
		}
	}
	if g.round == 0 { // No peer waits for a message, and one that starts now belongs to the next group.
		g.cancel()
	}
	g.StopListening()
	defer time.AfterFunc(closeTimeout, g.cancel).Stop()
	g.serving.Wait()
	g.cancel()
}

// Outbox holds the messages of Exchange until their receivers fetch them. It is exported for net/rpc.
type Outbox struct {
	ctx       context.Context
	mutex     sync.Mutex
	mailboxes map[MessageKey]chan []byte
}

// MessageKey identifies a message of Exchange at its sender.
type MessageKey struct{ Round, Receiver int }

func (o *Outbox) getMailbox(key MessageKey) chan []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.mailboxes[key] == nil {
		o.mailboxes[key] = make(chan []byte, 1)
	}
	return o.mailboxes[key]
}

// FetchMessage waits for the message with key.
func (o *Outbox) FetchMessage(key MessageKey, message *[]byte) error {
	select {
	case *message = <-o.getMailbox(key):
		return nil
	case <-o.ctx.Done():
		return errors.New("the process has ended")
	}
}
