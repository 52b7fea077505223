# A node rebuilt in the mount point of its detached volume

State: fixed.

- **Found** by a model testing history IDs and the bootstrap permit. Three volumes were detached in turn, and mounted again later. 40 of 60 acknowledged keys were absent.
- **Cause.** [A reopening](bug-emptied-directory-blocks-restart.md) initialized whatever empty directory was at the path.
- **Fix.** The process keeps its directory open, and compares its device and inode with the path's every 0.5 s and before each reopening. It accepts another one only if the first has been deleted.
- **Cost.** A replacement volume, or one that returns with another device number, needs a restart of the node.
- **Tests.** `TestDetachedVolumeIsNotReplacedByItsMountPoint`, `TestDeletedDirectoryIsCreatedAgain`.
