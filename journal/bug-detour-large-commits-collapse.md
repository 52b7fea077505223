# Large commits failed over a detour

State: fixed.

Found by a model testing the network. Over a detour with 100 Mbit/s, 0 of 6 commits of 7 MiB succeeded, against 49 of 49 directly.

Relayed messages bypassed the queue of large messages, so each retransmission was sent in full. The detour's pings waited behind them, so it expired, which caused further copies.

Every hop of a relayed message now uses that queue, with the rules of direct messages. Rounds of pings do not count while a large frame on their connection makes progress. The detour then did 49 of 49.

**Cost:** a relay copies a large message once more. During large transfers, a broken detour is replaced up to 5 s later.

Tests: `TestDetourSendsNoCopyOfAQueuedLargeRequest` and `TestDetourOutlastsALargeTransferButNotAFailure` in `internal/network/relay`.
