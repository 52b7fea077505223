# A distant continuous backup of 2,000 shards falls behind

State: open.

Found by a model testing clusters of 2,000 shards. With a round trip of 60 ms to an idle cluster, successive points were 37, 74 and 101 s old when they appeared, and in a second run 26 to 77 s. With 100 shards they were 3 to 4 s old.
With 70 ms and `--concurrency 4`, no mark was stored in 120 s, in 2 of 2 runs. Its lease expired every 35 s, and the process kept running.

**Suspected cause.** At most 8 shards' logs are copied at a time, each with two sequential requests per interval (`backup/logfile.go`). By calculation, one process falls behind from 40 ms at 2,000 shards.
A mark's pins last 30 s, and are not renewed while it scans the IDs of all shards (`backup/publisher.go`).

No fix has been tried yet. Idea: bound the bytes in progress instead of the shards, and renew the pins.

**Tests.** `TestReproduction/size/continuous-backup-falls-behind` and `TestReproduction/size/restore-point-lease-expires-in-id-scan` are expected to fail.
The figures are of 0.5.0. The scripts need an idle machine, and have not run on 0.5.1.
