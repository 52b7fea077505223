# A directory that was emptied while its node ran could not be opened again

State: fixed.

Found by a model testing the operator's procedures. The node rebuilt itself and voted, but every later start refused the directory, which had no identity file.

**Cause.** The lock and the identity were handled once per process. A reopening created `state` in whatever was at the path, even on another node's volume.

**Fix.** Each reopening checks the owner, takes the lock again if its file is gone, and creates a missing identity. The node then saves its placement table again. It also
looks for its identity every 0.5 s, so that it does not keep writing to deleted files. `bootstrap.json` is written again at the next start; until then the shards' data and the marker
in the credentials directory record the bootstrap.

**Tests.** `TestDirectoryThatIsEmptiedWhileTheNodeRunsOpensAgain`, `TestRunningNodeRefusesTheDirectoryOfAnotherNode`.
