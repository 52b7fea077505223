# All watches of a TypeScript client reconnect at once

State: fixed.

Found by a model testing watches and change feeds. A server had 15,000 idle watches, and opened one more per second. At the connection's maximum age it got 6,891 interruptions and 15,082 unchanged results. Its event loop blocked for 6.9 s, and it took up to 1,854 MiB.
That recurs every 1 to 2 minutes. With `--max-connection-age=1h` none of it happened.

**Cause.** A call of `Watch` on an old connection got GOAWAY. The client then repeated all watches of that connection without a bound, as it did after a coordinator's restart.

**Fix.**

- `Watch` no longer expires its connection, unless no node answers the coordinator or it has just refused a watch at `--max-watches`. That helps earlier clients too.
  Moving the watches gradually was rejected on paper: 100,000 watches would cost 1,100 reads per second for ever.
- The client has 64 reconnections in progress (`reconnections.ts`). A stream on a retired connection keeps delivering until its turn, and its heartbeats keep that connection open.
- Starting watches get a quarter of a coordinator's capacity for calls, for any number of clients.

**Result.** The reproduction has no interruption and no unchanged result. For a restart, 10 clients had 10,000 watches each, and shared four busy cores with the cluster. Each row is one run.

| Design | Watches that resumed | Failed reads of another caller |
|---|---|---|
| 128 attempts that count for at most 250 ms, and no limit at the coordinator | 10,700 after 149 s | 16 of 38 |
| 64 attempts that count for at most 2 s, and that limit. Chosen. | All after 83 s, of which the restart took 22 s | 0 of 499 |

With the short timeout, the attempts arrived faster than the coordinator served them. It then missed its heartbeats, and the resumed watches failed again.

**Cost.** A load balancer of connections no longer moves one that has only watches. A burst of over 256 new watches per CPU of a coordinator, or over 2,048, gets `resource_exhausted`.
The loss of a connection still ends all its streams at once, which blocked a client of that run for up to 7.6 s.

**Tests.** `TestWatchesExpireTheirConnectionOnlyAfterARefusal`, `TestStartingWatchesLeaveCapacityForCalls` and `TestReproduction/changes/typescript-watches-restart-together`.
In `watch.test.ts`: "a watch stays on a connection beyond its maximum age", and "the watches of a retired (lost) connection start 64 streams without a response at a time".
"a watch leaves an expired connection without an interruption" needed the GOAWAY that is gone. "a watch leaves a retired connection without an interruption" replaces it, with the GOAWAY of a proxy.
