# Beside other calls, a key scan visits one shard per pause

State: open.

Found by a model testing clusters of 2,000 shards. With a round trip of 25 ms, a scan for 10 keys took 3.9 and 7.7 s on the idle cluster. Beside 600 reads/s it had found one key after 98 and 192 s. By calculation it needs 8 to 17 minutes.

**Suspected cause.** Each page starts with a width of one shard, and the pause counts toward the page's 250 ms (`keyscan/keyscan.go`). From 25 ms on, the first pause ends the page, so the width never grows.

No fix has been tried yet. Idea: keep the width between pages, and do not count the pause.

**Test.** `TestReproduction/size/key-scan-visits-one-shard-per-pause` is expected to fail.
The figures are of 0.5.0. The script needs an idle machine, and has not run on 0.5.1.
