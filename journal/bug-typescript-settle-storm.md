# A TypeScript session with many unknown commits stopped its client

State: fixed.

Found by a model testing the clients.

## Symptom

200 callers shared a session, and the only coordinator was down for 3 s. In the next 20 s no commit succeeded, and the reads of other sessions failed too.

## Cause

Every commit sent its own `settle` for every unknown ID. The 40,000 requests exceeded `maxInFlight`, and a commit with one refused request discarded the aborts that it had learned.

## Fix

Commits share one request per ID, 64 at a time, and the session stores each outcome. A commit waits for a shared request only until its own deadline or signal, and
sends the next request if the sender gives up. One error [reports all aborts](bug-aborted-predecessors-fail-commits.md).
After the same outage, 7,224 commits succeeded, 200 failed with `predecessor_aborted`, and no read failed. The cost is a round trip per 64 unknown commits.

## Test

`clients/typescript/test/predecessor.test.ts`, which counts the requests.
