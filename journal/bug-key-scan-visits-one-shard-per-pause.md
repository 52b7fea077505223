# Beside other calls, a key scan visited one shard per pause

State: fixed.

Found by a model testing clusters of 2,000 shards. With a round trip of 25 ms, a scan for 10 keys took 3.9 and 7.7 s on the idle cluster. Beside 600 reads/s it had found one key after 98 and 192 s.

**Cause.** Each page started with one shard, and doubled that with each round. The pause after a round counted toward the page's 250 ms. From 25 ms on, the first pause ended the page.

**Fix.** Keys are hashed, so one whole shard predicts the others. A page counts the keys of one, and then asks as many shards as should fill it, up to 128. The pause for the sample is added to that of the next round.
Each of those shards may return twice the expected keys plus 32, which bounds the waste after a wrong estimate.

| Rejected | Reason |
|---|---|
| Keep the width in the cursor | Coordinators of release 0.5.0 must accept it during an upgrade. |
| Do not count the pauses | A page could last for seconds, and lose its progress to the caller's deadline. |
| 256 shards at once | That may exceed the client's window for one node, which other calls share. |

**Result.** On four busy cores the script took 1.7 s on the idle cluster, and 12 s beside the reads. With 256 shards at once it took 1.3 and 6 s.

**Cost.** A page can last up to 1 s longer on a slow link. A scan for few keys sends up to 128 requests at once instead of 64.

**Tests.** `TestScanOfDistantBusyShardsTakesTimeInProportionToItsKeys` uses virtual time, and fails without the fix. `TestReproduction/size/key-scan-visits-one-shard-per-pause` runs the script.
