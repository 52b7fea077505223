# Shards on a full PostgreSQL were reported as serving

State: fixed.

Found by a model testing the connectors to outside stores. With the table's volume full, no call succeeded, and `status --check` exited with 0.

The status showed only the lease, whose renewals fit in their page. Now a shard whose batches have kept failing for 3 s is reported as not
serving, with the last error, on every outside store. An idle shard is reported from its first refused write on.

Test: `TestBatchThatKeepsFailingIsReported` in `internal/cluster/lease`.
