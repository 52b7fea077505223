# Consumers take the pins of backups

State: fixed.

Found by two models, testing backups and the manual's recipes. With three consumers in their snapshots, a base took the fourth pin, and no restore point followed. Six consumers that started together got four pins, and a backup failed.

All readers shared four pins, and a continuous backup needs two during a base. The consumers' limit was checked when a request arrived, but the pin was added in a later step.

Reserving two of the four would have lowered the documented number of consumers. So consumers now have three pins, and backups and exports have four others. One function checks both limits when it adds the pin.
A mark that starts no base may be a fifth. If a base is refused, the backup creates such a mark instead.

A shard can now have eight pins instead of four. Each stores one pre-image per written key, for a consumer only under its prefix. Agents of earlier releases keep their limit of four.

Tests: `TestConsumersAndBackupsHaveSeparateLimitsOfPins` and `TestRestorePointsContinueWhileExportsHaveAllPins`.

With the exact limit, six simultaneous consumers each took the last pins of some shards. In one of nine rounds, all were refused. A consumer that only some shards refuse now releases its pins,
and tries again after a random delay, up to four times. `TestConsumersThatStartTogetherUseAllThreePins` fails without that.
