# Review of copied clusters and of the rounds of feeds

A model that wrote neither change reviewed them at 8c09493c, and tested them on real processes on three cores of a busy host.

## [Sync records with addresses](bug-copy-with-shared-credentials-stops-original.md): reverted

Its argument says that a write at other addresses belongs to a separate cluster. But the hashes cover the text of an address, so host names for the same sockets count as other addresses.

Each run below changes `cluster.yaml` and `--data-dir`, acknowledges a write, stops the nodes and reverts both changes. A new client then reads. There is no reboot.

| Change | With the fix | Before it, at 427e9cde |
|---|---|---|
| All three nodes stop, and start on copied directories with host names. Clients keep their file. | **Old value** and a healthy status, 3 of 3 | The read fails, 3 of 3 |
| The same, followed by `node set-address` of all three | **Old value**, 2 of 2 | The read fails, 1 of 1 |
| The same with other ports instead of host names | **Old value**, 2 of 2 | The read fails, 1 of 1 |
| The same with unchanged addresses, as a control | The read fails | Not run |
| Host names, one node at a time | The read fails | Not run |
| Host names on two nodes | The read fails | The read fails |
| [Two wrong directories](bug-two-wrong-data-dirs-lose-write.md), the first with host names or `--listen-address` | The read fails | Not run |

Three old disks are outside the fault model, and 0.5.0 serves the old value in the first case too. No loss within the model was found.
But one reverted change of a configuration is a plausible mistake, and the bug that the fix removed is only an outage, which `--runtime-dir` avoids. So that bug is open again.
No release has written the file `addresses` or the longer records. Their compatibility, the fix's mutations and containers were therefore not tested.

## [Early copies in the rounds of feeds](bug-feed-create-times-out-under-loss.md): kept

An agent cannot tell a copy from a retransmission, which could already arrive at any time.

| Late copy | Why it is safe |
|---|---|
| Of a catalog | A shard accepts only a higher version, and shard 0 also compares the previous one (F1). |
| Of a barrier's first round | The agent returns the open or closed barrier of that ID, with its first deadline. A new owner, or one that has since closed 256 others, starts another pause within its budget. |
| Of its third round | The barrier is intact only with the owner and the timestamp of the first reply (F11). |
| Of a pin | A shard pins only above its clock (S1). A pin that follows its release lasts for one lease. |

Two clients created, read and deleted feeds 28 times on 30 shards, with 5% loss, 20% duplicates, delays of up to 400 ms and four pauses of a node. No deleted feed was listed, and each recreated one was readable.
The three reproductions of a feed's order passed once each.

| Load of 30 consumers on 15 shards, in received frames per second | Consumers of 427e9cde | With early copies |
|---|---|---|
| They start while one shard is cut off. All nodes, the first 10 s, two runs. | 527, 547 | 619, 620 |
| One node delays 75% of its messages by up to 300 ms. Its undelayed frames, three runs. | 320, 217, 267 | 255, 158, 278 |
| The other two nodes in those runs | 11,100, 12,025, 12,108 | 12,036, 11,842, 12,151 |
| The other two nodes if it delays all messages, two runs | 10,827, 9,681 | 11,184, 12,215 |

In virtual time, a silent shard gets a request 33 times in 65 s instead of 3 times.

No test failed without the wait for as long as the first half took, without the growth of the interval, or without the copies of a parked request. Two new tests detect all three.

[Slow pages](bug-feed-pages-are-slow-under-loss.md) stay open. They form no round, and a copy of a request whose reply is in transit makes the agent send up to 1 MiB again.
