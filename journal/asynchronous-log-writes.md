# Asynchronous log writes

## Problem

At 750 transactions/s per node, `boards` took 1,430 µs of node CPU per transaction, against 260 at the peak. A profile ledger gave 149 µs to the log's write and
`fdatasync`, and 239 to wake-ups, the scheduler and the poller. A sync takes 0.5 ms on this disk, which is above `max_sync_duration`. So each one was handed to another thread,
which then ran three more stages with cold caches.

## Options

Six nodes on an idle 32-core VM at 4,500/s. The variants were switches in one running cluster, and took turns for three rounds of 1 s. Cells are medians, and these runs were not checked.
All variants have one loop thread that [waits in the kernel](cycle-pacing.md). *Machine* is the CPU of the whole VM from `/proc/stat`, which samples ticks and so undercounts, but includes kernel workers.

| Sync | Interval, µs | Node CPU, µs | Machine, µs | Commit; read p50, ms |
|---|---|---|---|---|
| Unchanged | Adaptive | 1,445 | 1,650 | 7.1; 2.8 |
| On the loop's thread, buffered (another run; unchanged: 1,447 and 7.8; 3.1) | 1,000 | 725 | | 12.0; 6.3 |
| The same with one `O_DIRECT` and `O_DSYNC` write | 1,000 | 774 | | 12.5; 6.5 |
| That, with a second pass through all stages after the sync | 1,300 | 693 | 860 | 9.0; 4.4 |
| On another thread | 750 | 981 | 1,233 | 8.8; 3.7 |
| The same, and the loop handles the result | 750 | 886 | 1,125 | 9.1; 3.5 |
| **`io_submit`, with an eventfd in the loop's poller** | 0 | 919 | 1,059 | 5.7; 2.7 |
| | 500 | 792 | 897 | 7.2; 3.5 |
| | 750 | 691 | 955 | 8.3; 4.0 |
| | 1,000 | 622 | 740 | 9.6; 4.8 |
| The same, with at most one sync per millisecond | 400 | 774 | 845 | 7.4; 3.5 |

The plan was the third row, and it was wrong. One call instead of two saves nothing by itself, and a loop that waits for its disk delays every hop of every read. With 32 callers it gave
4,440 transactions/s, against 5,970 unchanged and 6,300 with `io_submit`. I did not try io_uring, because the table reads already use `io_submit`.

## Design and safety argument

The bytes of the log are unchanged. `Log.StartWrite` accepts only a frame that overwrites unused space of the active segment. Everything else takes the blocking path: growth of the file,
a new segment, a truncation, a relocation, a frame above 512 KiB, and a file system or kernel that refuses the call.

| Condition | Why | Mutation |
|---|---|---|
| The descriptor has `O_DSYNC`. | The completion then means what `fdatasync` meant. | `appender.sync` |
| Only a completion of the full length counts. | After a short or misaligned write, the blocking path writes and syncs the same frame. Any other error ends the log. | `appender.length` |
| All earlier frames are synced. | The write syncs only its own range. | `asyncWrite.position` |
| Every other write first waits for it. | Two writes of one page must not race, and frames must stay in order. | `asyncWrite.order` |
| The last partial page is rewritten with its synced bytes. | The page cache did the same, so a torn write is no worse. | `appender.partialPage` |

Entries become readable only at the completion. Reads still use the page cache, which Linux invalidates before and after a direct write, and each entry has a checksum.
The sync record is written after the completion and before the acknowledgment, as before.

`io_submit` can block, for example on a frozen file system. It is therefore an ordinary system call, which the collector does not wait for, and the loop's watchdog replaces the thread.
The write also bypasses the file system interface that detects a hung disk, so the log writer reports it to that detector itself.

## Cost

The log is no longer in the page cache. A follower that is behind the leader's tail in memory is served from the disk, through the existing read-ahead.
The simulations have no descriptors, so they cover only the blocking path.

## On real processes

With one node's ext4 frozen for 25 s under small commits, that node still answered `status`, reported its hung disk, and led no shard. All shards were serving.
A run of 60 s with `--faults kill,kill-all,pause,wipe,old-disk,partition` checked 33,629 transactions without a violation. A write that hangs in the device after `io_submit` has returned was not tested.

## A killed node keeps its sockets longer

`TestGivenUpDirectoriesExportEverySavedTransactionWhole` began to fail with this change. It killed `up` with its children, waited for `up` alone, and started new nodes, which found their ports and directories in use. The kernel destroys a process's asynchronous I/O contexts before it closes its files. From SIGKILL to the reset of a connection took 87, 61 and 68 ms, against 5, 7 and 7 ms for 0.4.0, in alternating runs on a busy host.

That order is also the safe one: the directory stays locked until the last submitted write has ended. The cost is that peers notice a crashed process about 60 ms later. A supervisor that waits for the process is not affected. The tests now wait for the nodes too (`killCluster`), and their assertions are unchanged.

The log now [uses io_uring](immediate-elections.md#io_uring-for-the-log) where the kernel permits it, which removes that delay.
