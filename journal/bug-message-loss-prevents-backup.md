# Message loss prevented the backup of many shards

State: fixed.

Found by a model testing backups. With 400 shards, 600 commits/s and 5% of the messages lost, no commit failed. The backup exited with 1 after 33 to 35 s, in 3 of 3 runs: "the shards did not all accept it". With 2% it took 11 to 20 s instead of 2 s.

**Cause.** A barrier lasts at most 1 s, and must span two requests to every shard. A lost one was repeated only after 500 ms. `pinSnapshot` gave up after eight tries, whatever `--timeout` was.

**Fix.** In every round of small requests to all shards, the late ones get copies once half have finished: after 20 ms, and then at intervals that grow by a quarter (`backup/round.go`).
That needs no estimate of the round trip, and adds nothing while the whole cluster is slow. The agents already accept duplicates, so V6 is unchanged.

Tries continue until `--timeout`, and leave the commits 2 s between two barriers of 1 s. The lookahead grows beyond 1 s only if a shard has refused the pin, since a broken barrier gains nothing from it.

A longer barrier was rejected, because commits wait for it.

**Result.** On four busy cores, seven backups in two runs of the script took 4.9 to 9.4 s. One commit failed in the first run, and none in the second.

**Cost.** Up to half of the shards get copies, about ten in the first second. A cluster in which no barrier can hold, as with a round trip above 0.6 s, pauses its commits repeatedly for `--timeout` instead of eight times.

**Tests.** `TestBarrierOfManyShardsHoldsUnderMessageLoss` and `TestBarrierIsRepeatedUntilTheTimeout` use virtual time, and fail without the fix. `TestReproduction/backups/message-loss-prevents-backup` runs the script.
