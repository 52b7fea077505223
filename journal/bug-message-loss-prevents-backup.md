# Message loss prevents the backup of many shards

State: open.

Found by a model testing backups. With 400 shards, 600 commits/s and 5% of the messages lost, no commit failed. The backup exited with 1 after 33 to 35 s, in 3 of 3 runs: "the shards did not all accept it". With 2% it took 11 to 20 s instead of 2 s.

**Suspected cause.** A barrier lasts at most 1 s, and must span two requests to every shard. A lost one is repeated only after 500 ms. `pinSnapshot` gives up after eight tries, whatever `--timeout` is (`backup/snapshot.go`).

No fix has been tried yet. Idea: retransmit those requests after a few round trips, and keep trying until `--timeout`.

**Test.** `TestReproduction/backups/message-loss-prevents-backup` is expected to fail.
The figures above are of 0.5.0. On 0.5.1 it showed the fault in 2 of 2 runs alone. Beside two other scripts on four cores, its one backup succeeded after 23 s, so it runs alone.
