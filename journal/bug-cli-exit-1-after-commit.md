# A committed transaction was reported as failed

State: fixed.

Found by a model testing the command line.

## Symptom

With standard output on a full disk, `commit --generate-id` committed, and exited with 1 without the ID. A script that repeats a failed command applied it twice.

## Cause

The error of the output was classified like an error of the commit.

## Fix

`put`, `delete`, `commit` and `settle` exit with 3 if they cannot write their result, and the error has the ID and its outcome. A script already settles or
retries that ID after 3. Exit code 0 would promise a result that is missing.

## Test

`TestCommandsReportWhatTheyCommitted`.
