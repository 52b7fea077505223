# Jitter on all links counts as overload

State: open.

Found by a model testing the network's changes on real processes. `set-faults` delayed every message by 0 to 70 ms. Of 400 calls/s of one client, 83% stayed refused for the 40 s of the run, and 90% at 8c5bf000.
At 0 to 150 ms and 600 calls/s, 96% were refused. A constant round trip of 300 ms is accepted after 10 s.

**Suspected cause.** The service time of a link is its least recent round trip, but the queueing is the mean excess over it.

No fix has been tried yet.

**Test.** None shows it.
