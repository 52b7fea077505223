package agenthost

import (
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// InProcess is a Host that runs the agents of all shards, for clients in the same process.
type InProcess struct {
	*Host

	mutex       sync.RWMutex // Held for reading while a Receiver runs.
	receivers   map[agent.Address]router.Receiver
	lastAddress agent.Address
}

// NewInProcess starts an agent for every shard. It sets config.Outbox and config.Loop itself. Agents answer
// NOT_OWNER until they have taken their shard.
func NewInProcess(config Config) *InProcess {
	cluster := &InProcess{receivers: map[agent.Address]router.Receiver{}}
	config.Outbox, config.Loop = inProcessOutbox{cluster}, eventloop.New(tuning.Values{})
	cluster.Host = New(config)
	for shard := range config.ShardCount {
		cluster.StartAgent(shard)
	}
	return cluster
}

// Close discards every agent, and waits for those that are running.
func (p *InProcess) Close() { p.config.Loop.Close() }

// Connect returns a Router for one client. receiver is never called on the goroutine that sends.
func (p *InProcess) Connect(receiver router.Receiver) router.Router {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastAddress++
	p.receivers[p.lastAddress] = receiver
	return inProcessRouter{cluster: p, address: p.lastAddress}
}

type inProcessOutbox struct{ cluster *InProcess }

// SendRequest drops request: only a shard that was stopped has no agent in the Host.
func (inProcessOutbox) SendRequest(*message.Message, bool) {}

func (o inProcessOutbox) SendReply(to agent.Address, reply *message.Message) {
	o.cluster.mutex.RLock()
	defer o.cluster.mutex.RUnlock()
	if receiver := o.cluster.receivers[to]; receiver != nil {
		receiver.ReceiveReplies([]*message.Message{reply})
	}
}

type inProcessRouter struct {
	cluster *InProcess
	address agent.Address
}

// Send reports a refusal as a failure to send, after which the writer repeats request. But a writer that can wait for
// a reservation needs the refusal itself (C14).
func (r inProcessRouter) Send(request *message.Message, _ bool) bool {
	canReserve := request.GetPrepare().GetCanReserve() || request.GetStatus().GetReservation() != nil
	refusals := r.cluster.Deliver(r.address, []*message.Message{request})
	if len(refusals) > 0 && canReserve {
		go inProcessOutbox{r.cluster}.SendReply(r.address, refusals[0])
		return true
	}
	return len(refusals) == 0
}

func (inProcessRouter) GetLeader(int) (topology.NodeID, time.Duration) { return 0, 0 }

func (r inProcessRouter) Close() error {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	delete(r.cluster.receivers, r.address)
	return nil
}
