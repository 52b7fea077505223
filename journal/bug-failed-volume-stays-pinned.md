# A node kept its failed volume open

State: fixed.

- **Found** by a model testing disk failures. After a file system had shut down and was detached, `e2fsck` refused it, and a new mount attached the failed instance again. The node needed a restart. No data was lost.
- **Cause.** The node kept its lock file and a handle of the directory open while it waited for the volume.
- **Fix.** It closes both once the path leads elsewhere, and recognizes the directory by its device and inode numbers.
- **Cost.** Another volume with the same numbers is accepted, like any empty or old disk. A directory that is renamed, and deleted only later, needs a restart. Detaching still needs `umount --lazy`.
- **Test.** `TestDetachedVolumeIsNotReplacedByItsMountPoint`.
