package main

import (
	"cmp"
	"slices"
)

// setHistory is everything that happened to one set.
type setHistory struct {
	reads []observation
	// writers and validators are the committed transactions that write the set, and that are
	// conditional on a read of it.
	writers    []*transaction
	validators []validation
}

type observation struct {
	*setRead
	call *call
}

type validation struct {
	transaction *transaction
	memberCount int
}

// setState is one observed state of a set. In the graph, its new members precede entryNode, and its
// readers are between entryNode and exitNode. The members of the next state follow exitNode.
type setState struct {
	first               observation
	register            *registerRead
	newMembers          []sequence
	entryNode, exitNode sequence
}

func (k *checker) checkSets(h *history) {
	sets := map[string]*setHistory{}
	getSet := func(key string) *setHistory {
		if sets[key] == nil {
			sets[key] = &setHistory{}
		}
		return sets[key]
	}
	for _, c := range h.calls {
		for index := range c.Sets {
			set := getSet(c.Sets[index].Key)
			set.reads = append(set.reads, observation{&c.Sets[index], c})
		}
	}
	for _, t := range h.transactions {
		if !k.isCommitted(t.Number) {
			continue
		}
		for _, key := range t.SetKeys {
			getSet(key).writers = append(getSet(key).writers, t)
		}
		for _, read := range t.Reads {
			getSet(read.Key).validators = append(getSet(read.Key).validators, validation{t, len(read.Members)})
		}
	}
	for _, set := range sets {
		k.checkRecency(set)
		if states := k.orderStates(set); states != nil {
			k.addWriteEdges(set, states)
		}
	}
	k.checkRealTimeOrder(h.calls, sets)
}

func containsMember(members []sequence, member sequence) bool {
	_, isFound := slices.BinarySearch(members, member)
	return isFound
}

// checkRecency checks that each read sees every commit that any call had shown before it started.
func (k *checker) checkRecency(set *setHistory) {
	for _, read := range set.reads {
		for _, t := range set.writers {
			if k.knownCommitted[t.Number] < read.call.Start && !containsMember(read.Members, t.Number) {
				k.addViolation("stale-read", "call %d misses %s in %q, which call %d had shown as committed",
					read.call.Number, formatJSON(t), read.Key, k.knownCommitted[t.Number])
				return
			}
		}
	}
}

// orderStates returns the observed states by size, or nil unless each is a superset of the previous one.
func (k *checker) orderStates(set *setHistory) []*setState {
	reads := slices.DeleteFunc(slices.Clone(set.reads), func(read observation) bool { return read.IsScan })
	slices.SortFunc(reads, func(a, b observation) int { return cmp.Compare(len(a.Members), len(b.Members)) })
	var states []*setState
	state := &setState{first: observation{&setRead{}, &call{}}}
	for _, read := range reads {
		previous := state.first
		if slices.ContainsFunc(previous.Members, func(member sequence) bool { return !containsMember(read.Members, member) }) {
			k.addViolation("forked-set", "calls %d and %d see incomparable states of %q", previous.call.Number, read.call.Number, read.Key)
			return nil
		}
		isNewState := states == nil || len(read.Members) > len(previous.Members)
		if states != nil && !read.IsUnversioned && !previous.IsUnversioned && isNewState == (read.Version == previous.Version) {
			k.addViolation("wrong-version", "calls %d and %d see versions of %q that contradict its content", previous.call.Number, read.call.Number, read.Key)
		}
		if isNewState {
			state = &setState{first: read, entryNode: k.graph.addNode(), exitNode: k.graph.addNode()}
			state.newMembers = slices.DeleteFunc(slices.Clone(read.Members), func(member sequence) bool { return containsMember(previous.Members, member) })
			k.graph.addEdge(state.entryNode, state.exitNode)
			states = append(states, state)
		}
		k.graph.addEdge(state.entryNode, read.call.Number)
		k.graph.addEdge(read.call.Number, state.exitNode)
		if read.Register != nil {
			k.checkRegister(state, read)
		}
	}
	return states
}

// checkRegister checks that the register holds the write of a member that can be the set's last.
func (k *checker) checkRegister(state *setState, read observation) {
	writer := read.Register.Writer
	isValid := len(read.Members) == 0 && writer == 0
	for _, member := range state.newMembers {
		t := k.transactions[member]
		if t == nil {
			continue
		}
		version, isVersionKnown := k.versionsByID[t.ID]
		isLast := (!isVersionKnown || read.IsUnversioned || version == read.Version) &&
			!slices.ContainsFunc(state.newMembers, func(other sequence) bool { return other > k.knownCommitted[member] })
		isValid = isValid || isLast && (t.DeletesRegister && writer == 0 || !t.DeletesRegister && writer == member && read.Register.Version == read.Version)
		if state.register == nil && writer != 0 && member != writer {
			k.graph.addEdge(member, writer)
		}
	}
	state.register = cmp.Or(state.register, read.Register)
	if !isValid || writer != state.register.Writer {
		k.addViolation("wrong-register", "call %d sees %+v with the newest members %v of %q", read.call.Number, *read.Register, state.newMembers, read.Key)
	}
}

// addWriteEdges puts each writer between the last state without it and the first with it, and each
// conditional transaction directly after the state that it read.
func (k *checker) addWriteEdges(set *setHistory, states []*setState) {
	indexesBySize := map[int]int{}
	for index, state := range states {
		indexesBySize[len(state.first.Members)] = index
		for _, member := range state.newMembers {
			k.graph.addEdge(member, state.entryNode)
			if index > 0 {
				k.graph.addEdge(states[index-1].exitNode, member)
			}
		}
	}
	last := states[len(states)-1]
	// unreadWriters is empty unless the run has ended before its final reads.
	var unreadWriters []sequence
	for _, t := range set.writers {
		if !containsMember(last.first.Members, t.Number) {
			k.graph.addEdge(last.exitNode, t.Number)
			unreadWriters = append(unreadWriters, t.Number)
		}
	}
	for _, validator := range set.validators {
		number, index := validator.transaction.Number, indexesBySize[validator.memberCount]
		k.graph.addEdge(states[index].entryNode, number)
		nextWriters := unreadWriters
		if index+1 < len(states) {
			nextWriters = states[index+1].newMembers
		}
		if !slices.Contains(nextWriters, number) {
			k.graph.addEdge(number, states[index].exitNode)
			continue
		}
		// It writes the set too, so it is the first of the next state's writers.
		for _, member := range nextWriters {
			if member != number {
				k.graph.addEdge(number, member)
			}
		}
	}
}

// graph has an edge from a to b if a precedes b in every serial order that keeps the guarantees.
type graph struct {
	successors map[sequence][]sequence
	// lastNode is the newest of the negative nodes, which are neither calls nor transactions.
	lastNode sequence
}

func (g *graph) addNode() sequence {
	g.lastNode--
	return g.lastNode
}

func (g *graph) addEdge(from, to sequence) { g.successors[from] = append(g.successors[from], to) }

// findCycle returns the nodes of one cycle, or nil.
func (g *graph) findCycle() []sequence {
	// isOnPath has an entry for each visited node.
	isOnPath := map[sequence]bool{}
	var path []sequence
	var visitNode func(sequence) []sequence
	visitNode = func(current sequence) []sequence {
		if isActive, isVisited := isOnPath[current]; isActive {
			return path[slices.Index(path, current):]
		} else if isVisited {
			return nil
		}
		isOnPath[current], path = true, append(path, current)
		for _, successor := range g.successors[current] {
			if cycle := visitNode(successor); cycle != nil {
				return cycle
			}
		}
		isOnPath[current], path = false, path[:len(path)-1]
		return nil
	}
	for start := range g.successors {
		if cycle := visitNode(start); cycle != nil {
			return cycle
		}
	}
	return nil
}
