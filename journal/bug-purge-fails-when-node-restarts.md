# `node purge` failed if a node restarted during its request

State: fixed.

- **Found by** a model testing the purge. It exited with 1 at once, although it should wait for nodes that are down. It never reported a false success.
- **Cause.** Any error of a node's request ended the command.
- **Fix.** The rounds start again, for all nodes, since the failed one may have sent them deleted data. The second error that one process replies with ends the command. On real processes 3 of 3 purges failed before, and 0 of 6 after.
- **Second find.** Lost connections counted as such errors at first, so a pause and then a restart of one node still ended it. Another model found that in 4 of 4 runs.
- **Cost.** A lasting error is reported 2 s and one round later.
- **Tests.** `TestFailedPurgeOfANodeIsRepeatedOncePerProcess`, `TestPurgeOutlastsRepeatedPausesOfANode`.
