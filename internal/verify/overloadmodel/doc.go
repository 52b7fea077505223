// Package overloadmodel tests the client's flow control, tickets and relays together, under a processor cost, in simulated time.
// Its clients and agent hosts are the production ones. docs/internals/simulation.md describes it.
package overloadmodel
