# A TypeScript session exports an element of a retired key

State: open after an attempt.

Found by a model testing key rotations on real processes. Calls fail, and no data is wrong.

**Symptom.** After `rotate session-token-key finish`, a session merges a retired token and a newer valid one, and exports before any reply. Its own calls work, but HTTP, Go and the command line refuse the export.
1217076 exported only the newest token. A call before the export avoids the failure.

**Cause.** The client has no keys. It exports up to 8 unverified tokens, since [any may reveal a rollback](bug-merged-token-misses-rollback.md), and `Parse` refuses a text with one invalid element.

**Attempt.** `Parse` skipped an invalid element if a valid one of the same token had at least its timestamp. That accepted the export, but also modified tokens, which the API promises to refuse: `TestElementsOfOneTokenMerge` failed.
Each skipped element would also read the key file. Exporting only the newest token would turn these failures into old reads.

**Second attempt.** The client marked an unverified export by a doubled period, and `Parse` skipped invalid elements only there. That [accepted modified exports](bug-marked-token-accepts-modification.md), and was reverted.

**Left to try.** Keep retired keys in the credentials, only to recognize their elements.

**Fixed part.** A read after `switch` signs a token with the new key, and need not raise its timestamp. If the retired copy was merged first, every call of the session failed.
The client now verifies all tokens after a refusal, and continues if a valid one has the highest timestamp.

**Tests.** `TestTypeScriptExportWithARetiredElementIsAccepted` is expected to fail. For the fixed part: "a valid token supersedes an invalid one with an equal timestamp, in both orders" in `clients/typescript/test/token.test.ts`.
