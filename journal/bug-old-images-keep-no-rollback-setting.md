# Images from the time of `--assume-no-disk-rollback` served after it was turned off

State: fixed. An image that includes the record directory needs a step of the operator.

Found by a model testing the bundled store of 0.5.0, on five processes.

**Effect.** Two disks are imaged with three replicas and the setting. The operator changes to five replicas, or drains one of the two, and turns the setting off. Both images are restored, and start first.
They served a removed member, and acknowledged a write that then vanished.

**Cause.** The setting was stored only in the configuration on the data disk, and the two images were a quorum of that configuration.

| Option | Verdict |
|---|---|
| Also require a flag of the process | Rejected. Turning the setting off would need a restart of all nodes, and nothing would check that. |
| Require the [durable record](bug-damaged-log-tail-loses-write.md) outside the data directory | Chosen. |

**Fix.** The log write that stores a configuration without the setting deletes the shard's record, and so does the deletion of a replica. `node configure` reports success after that write.
An image then has no record, and waits for all its voters. While the setting is on, the record proves the image old. This adds no cost to that of the record.

**What remains.** Two images of whole machines have their records. They equal the same machines after a power loss that the third does not survive, where the setting promises to serve.
So no rule can refuse them, and the operator must delete the record files before the start.

**Tests.** `TestTwoImagesFromTheTimeOfTheSettingDoNotServe`, with the mutation `durable.deletion`.
The detector of `intact.position` is now `TestImageFromAnEarlierPeriodOfTheSettingIsNotTrusted`, since an image from before any period has no record either.
