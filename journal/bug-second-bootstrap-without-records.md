# Nodes that lost all their files form an empty cluster

State: open after an attempt.

- **Found** by a model reading the limits in the manual. Initial nodes that lose their data and the marker, as containers without volumes do, report saved keys as absent.
- **Cause.** They bootstrap by themselves. No file can prevent that, since their files then equal those of the first start. Only a required `jubilee node bootstrap` can.
- **Test.** `TestInitialNodesWithoutAnyRecordDoNotFormANewCluster` is expected to fail.
