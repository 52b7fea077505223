# The first merge after a catch-up opened hundreds of runs

State: fixed.

Found by a model testing the storage engine. A node with a budget of 384 MiB reached 651 MiB after it had missed 440 MiB of overwrites.

**Cause.** Merges waited during the recovery while the flushes continued. The merge of all runs then held a file and the largest record of each.

**Fix.** A merge reads at most 80 newer runs, whose largest blocks take at most 32 MiB unless there are only two. A merge of all first merges groups of that size.
The wait for the recovery ends once a shard has more than 64 runs.

**Cost.** A merge reads the indexes of its newer runs once more. Values above 0.4 MiB can be rewritten more often.

**Test.** `TestMergeOfManyRunsHasBoundedInputs`.
