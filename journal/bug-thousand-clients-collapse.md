# The goodput collapses under 1,005 clients

State: open.

Found by a model measuring overload on one machine of 32 cores. 42 nodes and 1,005 clients got 17,000, 34,000 and 17,000 transactions/s, for 15 s each. The worst 3 s completed 1, 4 and 23% of 17,000/s, and 50, 30 and 21% of the calls failed without a refusal.
At most 49 calls were refused. The commit p50 was 2.8 to 4.2 s from 5 s after the overload, and about 0.1 s at half of each rate. The clients share the nodes' cores.

**Suspected cause.** Work whose deadline has passed is still executed, and calls are admitted late and more than once. Tickets and synchronized rounds add messages when the nodes are slowest.

**Tried.** An experiment capped the backoff of tickets, and gave ordinary reads no synchronized rounds. The worst 3 s were then 1, 34 and 37%, so that does not suffice. No other fix has been tried yet.

**Test.** `TestReproduction/overload/many-clients-collapse` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
