# Two quick tests failed on two cores without root

State: fixed.

Found by running the README's `go test ./...` in a fresh clone of 3a693a25, as an unprivileged user on two cores. CI runs as root on 32 cores, and passed both.

- **`TestWritePeriodFollowsTheCostOfSending`** failed 300 of 300 runs. It declared its loop a small machine, but kept the host's spare cores, a combination that the product never has.
  Overlapping cycles then gave a utilization of 0.69, and its limit was 0.72. A small machine has 0.75. The test now has no spare cores on any host, and requires 0.75 with pacing and 0.9 without, each within 0.001.
- **`TestSilentConnectionClosesAtOnceIfItsHostDoesNotAcknowledge`** discarded segments with a socket filter, which this kernel refuses to an unprivileged user. It now sets `IP_MINTTL`, and still waits until the sender's kernel retransmits.

The product is unchanged. A model that wrote neither edit broke the product in 19 ways, and the new tests failed wherever the old ones did.
