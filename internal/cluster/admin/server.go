package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
)

const (
	// MaxProfileDuration is the duration of the longest CPU profile.
	MaxProfileDuration = 10 * time.Minute
	// maxConcurrentRequests bounds the requests in progress on a node. Further ones fail.
	maxConcurrentRequests = 32
)

// Node is the storage node that a Server administers.
type Node interface {
	GetStatus(ctx context.Context, options *adminpb.StatusOptions) (*adminpb.NodeStatus, error)
	SetFaults(faults *adminpb.Faults) error
}

// Member is a Node that follows the placement table.
type Member interface {
	GetPlacement() *topology.Placement
	ChangeMembership(ctx context.Context, change *topologypb.Change) error
	Bootstrap(ctx context.Context, request *adminpb.BootstrapOptions) error
	ForceConfiguration(ctx context.Context, request *adminpb.ForcedConfiguration) error
}

// Server answers the requests on transport.ChannelAdmin, which the transport accepts only from
// administrators.
type Server struct {
	node     Node
	permits  chan struct{}
	requests sync.WaitGroup
}

// NewServer returns the Server of node.
func NewServer(node Node) *Server {
	return &Server{node: node, permits: make(chan struct{}, maxConcurrentRequests)}
}

// HandleRequest starts the request in payload and does not block. Closing connection cancels it.
func (s *Server) HandleRequest(connection *transport.Connection, payload []byte) {
	request := &adminpb.Request{}
	if err := request.UnmarshalVT(payload); err != nil {
		connection.Refuse(fmt.Errorf("decode admin request: %w", err))
		return
	}
	select {
	case s.permits <- struct{}{}:
	default:
		message := fmt.Sprintf("%d admin requests are in progress, which is the limit", maxConcurrentRequests)
		connection.Send(transport.ChannelAdmin, &adminpb.Reply{Error: message, IsRetryable: true}, 0)
		return
	}
	s.requests.Go(func() {
		reply, err := s.executeRequest(connection.GetContext(), request)
		<-s.permits
		if err != nil {
			reply = &adminpb.Reply{Error: err.Error(), IsRetryable: errors.Is(err, placement.ErrUnavailable)}
		}
		if member, isMember := s.node.(Member); isMember && member.GetPlacement().GetVersion() > request.PlacementVersion {
			reply.PlacementTable = member.GetPlacement().Encode()
		}
		connection.Send(transport.ChannelAdmin, reply, 0)
	})
}

// Wait returns when no request is in progress. The caller closes the transport first.
func (s *Server) Wait() { s.requests.Wait() }

func (s *Server) executeRequest(ctx context.Context, request *adminpb.Request) (reply *adminpb.Reply, err error) {
	reply = &adminpb.Reply{}
	switch body := request.Body.(type) {
	case *adminpb.Request_GetStatus:
		reply.Status, err = s.node.GetStatus(ctx, body.GetStatus)
	case *adminpb.Request_SetFaults:
		err = s.node.SetFaults(body.SetFaults)
	case *adminpb.Request_GetProfile:
		reply.Profile, err = collectProfile(ctx, body.GetProfile)
	case *adminpb.Request_Purge:
		err = errors.New("the node does not support a purge")
		if purger, isPurger := s.node.(Purger); isPurger {
			err = purger.Purge(ctx)
		}
	case *adminpb.Request_RaiseVersionState:
		err = s.raiseVersionState(ctx, body.RaiseVersionState)
	case *adminpb.Request_AcceptStoreLoss:
		err = errors.New("the node has no outside store")
		if acceptor, isAcceptor := s.node.(StoreLossAcceptor); isAcceptor {
			err = acceptor.AcceptStoreLoss(ctx, body.AcceptStoreLoss)
		}
	case *adminpb.Request_ChangeMembership:
		err = errors.New("the node does not support membership changes")
		if member, isMember := s.node.(Member); isMember {
			err = member.ChangeMembership(ctx, body.ChangeMembership)
		}
	case *adminpb.Request_Bootstrap:
		err = errors.New("the node does not support a bootstrap")
		if member, isMember := s.node.(Member); isMember {
			err = member.Bootstrap(ctx, body.Bootstrap)
		}
	case *adminpb.Request_ForceConfiguration:
		err = errors.New("the node does not support forced configurations")
		if member, isMember := s.node.(Member); isMember {
			err = member.ForceConfiguration(ctx, body.ForceConfiguration)
		}
	default:
		err = errors.New("admin request has no known body")
	}
	return reply, err
}

func collectProfile(ctx context.Context, options *adminpb.ProfileOptions) ([]byte, error) {
	var output bytes.Buffer
	if options.GetKind() != "cpu" {
		profile := pprof.Lookup(options.GetKind())
		if profile == nil {
			return nil, fmt.Errorf("profile kind %.40q is unknown, expected cpu, heap, allocs or goroutine", options.GetKind())
		}
		err := profile.WriteTo(&output, 0)
		return output.Bytes(), err
	}
	if err := pprof.StartCPUProfile(&output); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(options.DurationMs)*time.Millisecond, MaxProfileDuration))
	defer cancel()
	<-ctx.Done()
	pprof.StopCPUProfile()
	return output.Bytes(), nil
}
