# Backups fail on a file system whose inode numbers change with a rename

State: fixed. It was in no release.

Found by a model testing the fix of [export-publishes-foreign-partial-file](bug-export-publishes-foreign-partial-file.md), in 4 of 4 runs on mergerfs with `inodecalc=path-hash`. Every backup and export exited with 1.

**Cause.** After its rename, `Publish` required the inode number from before it.

**Fix.** That last check also accepts a file of the written size. The check of the inode just before the rename stays.

**Test.** `TestRenameMayChangeTheInodeButNotTheSize`.
