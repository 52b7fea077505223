# `node add` of a leaving node's address added nothing

State: fixed.

Found by a model testing membership. The command exited with 0 and named the leaving node's ID. That node was then removed.

**Cause.** Any member with the address made the command count as a repetition. `node replace` accepted a leaving or draining successor in the same way.

**Fix.** Both refuse unless that member is active, and name the two remedies. A script that repeats `node add` after a `drain` now gets exit code 2.

**Test.** `TestAdditionOfAnInactiveNodeIsRefused`.
