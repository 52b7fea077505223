# A slow store stopped all commits

State: fixed.

Found by a model trying faults that users of similar systems have reported. With about 1 s per PostgreSQL commit, no transaction
committed in 30 s, and the leases changed about 200 times. Each of two causes sufficed.

- The ceiling was proposed 1 s ahead, so the clock had passed it when it was stored. If the last two writes of the shard record took
  more than a third of that, it is now ahead by three more such writes, at most 8 s. A higher ceiling is always safe (O2).
- A lease expired after 1 s without a visible renewal. The holder now stores the duration of its writes, and the others wait twice that much longer.

**Cost:** on such a store a takeover takes up to 6 s longer, and the successor's clock jumps further. A store that needs more than
3 s per write still counts as down.

Tests: `TestCeilingGetsAheadOfTheClockOnASlowStore` in `internal/protocol/agent`, and `TestSlowRenewalsKeepTheLease` in `internal/cluster/lease`.
