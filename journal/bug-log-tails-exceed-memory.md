# The memory of each replica is outside the budget

State: open.

Found by models testing the bundled store and scale. Three nodes with 1,000 shards and `GOMEMLIMIT=384MiB` all reached about 650 MiB after 265 MiB of overwrites, and up to 812 MiB in a longer run. With 15 shards they stayed below 420 MiB. No cgroup was used.
With 4,000 shards and almost no data, such nodes refused 33, 54 and about 60% of 100 calls/s. With a budget of 3 GiB they refused none.

**Suspected cause.** Each replica keeps its last 128 entries or 1 MiB, even once they are applied everywhere (`storage/replicalog.go`). A heap profile confirmed that: 495 of 665 MB.
An idle replica also takes about 100 KB, for which the default caches do not allow.

No fix has been tried yet. Idea: divide one share of the budget among the tails, and subtract the replicas' memory from the caches.

**Tests.** `TestReproduction/storage/log-tails-exceed-memory` and `TestReproduction/limits/many-shards-exhaust-small-nodes` are expected to fail.
The figures are of 0.5.0. The last script needs an idle machine, and has not run on 0.5.1. The first showed the fault there, with 655 MiB.
