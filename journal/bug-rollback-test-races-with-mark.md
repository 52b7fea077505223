# A lease test raced with the mark of a halt

State: fixed.

- **Found by** a model repeating the package: `TestRollbackWhileNoAgentRunsIsReportedOnce` failed in 6 of 500 runs.
- **Cause.** The test requires that each of three restarted nodes detects a rollback in its first read. The first node could mark the lease before another had read it.
  That node compares no saved position with a newer mark. It acquires no lease, and halts at the next mark or report. The test was wrong.
- **Fix.** Writes take 1 µs of virtual time until all three have read. The assertions are unchanged.
- **Test.** The same test then failed in none of 3,000 runs.
