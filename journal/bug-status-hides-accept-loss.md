# `status` hid the remedy once a lost node ran at a new address

State: fixed.

Found by a model following the runbook for a lost majority. `status` advised only `set-address`, which cannot work for an empty node.

**Cause.** [An earlier fix](bug-moved-controller.md) took every node that runs at an unknown address for intact.

**Fix.** `status` cannot ask such a node, so it gives the remedy for both cases. With another node down, the second is the whole `accept-loss` command with `--new-address`.

**Test.** `TestOutageWithAMovedAndADownNodeNamesBothRemedies`.
