# An etcd member whose syncs could not be verified was accepted

State: fixed.

- **Found by** a model reading the etcd adapter.
- **Problem.** Only `/metrics` reveals `--unsafe-no-fsync`. With `--listen-client-http-urls` the listed port serves only gRPC. The adapter logged a warning and used
  such a member, although a power failure loses its acknowledged writes.
- **Fix.** The cluster is refused, as for a member that does not reveal its version.
- **Rejected.** Refusing at the first failed request would let the crash of one member stop the cluster. Skipping only that member leaves it in the quorum.
  So the request is retried for 2 s, with a timeout of 7 s each, and the member must accept a write after each failure. The flags `hasWarned` and `hasSkippedSyncs` are gone.
- **Cost.** A safe member with a separate HTTP port is refused too. If `/metrics` fails for longer than those retries, service pauses until it answers.
- **Tests.** `TestMemberWithUnreadableMetricsIsRefused` failed before, on etcd with both flags. `TestTransientFailureOfMetricsIsRetried` and
  `TestCrashDuringVerificationDoesNotRefuseTheCluster` cover the retries. The fake member of the version test now serves metrics.
