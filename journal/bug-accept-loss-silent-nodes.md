# Silent nodes made `accept-loss` count healthy ones as down

State: fixed.

- **Found** by a model testing recovery. With 64 silent nodes, the command refused, and advised giving up a healthy disk.
- **Cause.** A status round had 3 s, and asked 64 nodes at a time, so later nodes were never asked. `status` and `wait-stoppable` share that code.
- **Fix.** A query stops counting toward that limit after 100 ms. `accept-loss` also discards a round that its own `--timeout` has cut short.
- **Cost.** One open connection per silent node. Each 64 silent nodes delay the later queries by 100 ms.
- **Test.** `TestSilentNodesDoNotDelayTheQueryOfAnother`.
