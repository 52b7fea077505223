# A restore sent each large batch several times over a slow link

State: fixed.

0.5.0 has it too, and 0.4.0 does not.

Found by a model repeating the case of [an earlier bug](bug-restore-slow-link.md). The items had 4 MiB each, and the host was busy.

| Link and items | 0.4.0 | 0.5.0 | Before the fix | After |
|---|---|---|---|---|
| A proxy of 100 Mbit/s, 440 MiB | | 164 s, 1,946 MiB | 151 s, 1,786 MiB | 40 s, 440 MiB, twice |
| A token bucket of 100 Mbit/s, 100 MiB | 13 s, 134 MiB | 19 s, 205 MiB | 16 s, 171 MiB; 23 s, 255 MiB | 10 s, 104 MiB |
| The same, with a node killed after 3 s | | | 14 s, 143 MiB | 10 s, 104 MiB |
| A token bucket of 25 Mbit/s, 100 MiB | | | 193 s, 573 MiB | 49 s, 142 MiB |

**Cause.** Since 0.5.0, a restore sends its items without a transaction, through `Cluster.sendRequest`. That repeated every request after 500 ms, whatever its size. The copies then delayed the next batch beyond its own timeout.
Passing the writer's [rule for uploads](bug-slow-link-repeats-uploads.md) through the restore's router changed nothing, because no writer sends these requests.

**Fix.** A request of 64 KiB or more also waits for its transfer at 20 Mbit/s. Each timeout halves that rate, up to three times. The addition is at most a quarter of `--timeout`.

**Cost.** A lost batch of 512 KiB is repeated after 0.7 s instead of 0.5 s, and after up to 2.2 s in a longer outage.

**Test.** `TestCopiesOfALargeRequestWaitForItsTransfer` failed without the fix.
