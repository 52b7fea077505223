# The previous cluster's API token read the new cluster

State: fixed.

- **Found** by a model testing the network. After `cluster.yaml` named another cluster whose `api-token` was missing, the coordinator served that cluster's data for the old token.
- **Cause.** The library and the server followed the file independently, with different conditions. The reverse was possible too: if the credentials directory was replaced at the same path, the server loaded the new cluster's token while its client used the old cluster.
- **Fix.** The coordinator pins its client to the cluster ID and credentials directory of its tokens, so both change only together, and it logs why a change is pending. A secret is not loaded from a directory whose CA belongs to another cluster. It has no cost.
- **Tests.** `TestAPITokenOpensOnlyItsOwnCluster`, `TestSourceIgnoresTheSecretsOfAnotherCluster`.
- **Rerun.** The original case passed 6 times. In one more run the coordinator was not listening, and its log was not kept. That case does not wait for its start, and one that starts after the change exits for the missing token.
