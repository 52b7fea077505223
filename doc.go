// Package jubilee is the client of a Jubilee cluster: atomic multi-key transactions, in causal
// order, over a sharded key-value store. The client runs the commit protocol itself.
//
// [Open] one [Client] per process, and use a [Session] per user or request. A session reads its own
// writes and never reads backward in time; its [Token] carries that order to other processes.
//
// # Authorize and fetch in one snapshot
//
// Reading an access list and then, in a second read, the data that it protects leaks: the second
// snapshot can hold data that was written after the reader lost access. Put the check in the read:
//
//	result, err := session.Read(ctx, jubilee.ReadRequest{
//		Conditions: []jubilee.Condition{jubilee.RequireFieldExists("acl/7", "ana")},
//		Keys:       jubilee.SelectKeys("card/1", "card/2"),
//	})
//
// or make both reads inside [Session.RunReadOnly].
//
// # Outcomes
//
// [Session.Commit] and [Session.RunTransaction] return nil only for a committed transaction. An
// error that matches [ErrOutcomeUnknown] is not a failure: retry with the same ID, or call
// [Session.Settle]. Package jubileetest runs a cluster in memory and can inject that outcome.
package jubilee
