# A TypeScript session exports an element of a retired key

State: fixed.

Found by a model testing key rotations on real processes. Calls fail, and no data is wrong.

**Symptom.** After `rotate session-token-key finish`, a session merges a retired token and a newer valid one, and exports before any reply. Its own calls work, but HTTP, Go and the command line refuse the export.
1217076 exported only the newest token. A call before the export avoids the failure.

**Cause.** The client has no keys. It exports up to 8 unverified tokens, since [any may reveal a rollback](bug-merged-token-misses-rollback.md), and `Parse` refused a text with one invalid element.

**Attempt.** `Parse` skipped an invalid element if a valid one of the same token had at least its timestamp. That accepted the export, but also modified tokens, which the API promises to refuse: `TestElementsOfOneTokenMerge` failed.
Each skipped element would also read the key file. Exporting only the newest token would turn these failures into old reads.

**Fix.** An export with a merged element doubles its first period. In such a token of at most 8 elements, `Parse` omits those that no key authenticates,
provided that the first has the highest timestamp and an authentic one has it too. The session's own calls follow the same rule. Earlier parsers skip the empty element, and behave as before.
On real processes, HTTP and the command line refused 4 of 4 exports before, and none after.

**Safety.** Only authentic elements contribute to the result. It equals that of the token without the others, which its holder could always delete.

**Cost.** One more character, so at most 808. In a marked token, an altered element that a valid one supersedes is omitted instead of refused. Each omitted element reads the key file.

**Equal timestamps.** A read after `switch` signs a token with the new key, and need not raise its timestamp. If the retired copy was merged first, every call of the session failed.
The client now verifies all tokens after a refusal, and continues if a valid one has the highest timestamp.

**Tests.** `TestTypeScriptExportWithARetiredElementIsAccepted`, `TestRetiredElementIsRefusedUnlessItsExportSupersedesIt`. For equal timestamps: "a valid token supersedes an invalid one with an equal timestamp, in both orders" in `clients/typescript/test/token.test.ts`.
