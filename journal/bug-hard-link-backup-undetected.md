# A restored backup of hard links was not recognized as a copy

State: fixed.

Suspected by a model, and then shown on three processes. `cp -al` backs up node 2's directory. Nodes 2 and 3 later acknowledge a write. Node 2 reboots with the backup, and node 3 with an empty disk.

**Cause.** The backup's `birth-time` is the original inode, so it has the birth time that it states. Deleting the original changes the same file times as `chown -R`.

**Fix.** A node keeps `birth-time` open while it replaces it. If that inode still has a link after the synced rename, the node overwrites its first byte, so the backup counts as a copy.

**Safety.** The node's own directory no longer has that inode, even after a crash. The rule only adds waiting, and only beside a voter that has lost its data.
A crash between the rename and the overwrite leaves the backup equal to [an image](bug-old-disk-and-second-loss.md).

| Three processes, three runs each | Before | After |
|---|---|---|
| Node 2 has the backup | The write is lost silently | The shard waits |
| Node 2 keeps its directory after the backup | Not run | The shard serves the write |

**Cost.** Two more opens per renewal, and one sync per backup. The node changes one file of such a backup.

**Tests.** `TestHardLinkBackupIsACopyOnceTheOriginalHasRun` and the mutation `copy.hardLink`.
