# A TypeScript session exports an element of a retired key

State: fixed.

Found by a model testing key rotations on real processes. Calls fail, and no data is wrong.

**Symptom.** After `rotate session-token-key finish`, a session merges a retired token and a newer valid one, and exports before any reply. Its own calls work, but HTTP, Go and the command line refuse the export.
1217076 exported only the newest token. A call before the export avoids the failure.

**Cause.** The client has no keys. It exports up to 8 unverified tokens, since [any may reveal a rollback](bug-merged-token-misses-rollback.md), and `Parse` refuses a text with one invalid element.

**Attempt.** `Parse` skipped an invalid element if a valid one of the same token had at least its timestamp. That accepted the export, but also modified tokens, which the API promises to refuse: `TestElementsOfOneTokenMerge` failed.
Each skipped element would also read the key file. Exporting only the newest token would turn these failures into old reads.

**Second attempt.** The client marked an unverified export by a doubled period, and `Parse` skipped invalid elements only there. That [accepted modified exports](bug-marked-token-accepts-modification.md), and was reverted.

**Fix.** `rotate session-token-key finish` keeps the last 8 retired keys in `session-token.key.retired`. `Parse` omits an element that one of them has signed, if a valid element [of the same token](bug-rotation-admits-lost-session.md) has at least its timestamp.
An unknown commit of a retired key counts as one expired ID, so the next commit fails, as it does in TypeScript. [The safety argument](../docs/internals/protocol/tokens.md) is that the holder could have omitted the element itself.
The keys are in a new file, because 0.5.0 would refuse a marked line in `session-token.key.accepted`, and then keep accepting the old key.

**Cost.** One more file to copy. A process without it, or of an earlier release, refuses such a token as before. So does every process for a key that an earlier release has retired.
Each retired element reads the key files once. A token that no key has signed fails at its first such element.

**On real processes,** with the TypeScript client and a rotation: the export got HTTP 400 and exit code 2 before, and 200 and 0 after. The retired token alone and a modified export are still refused.

**An earlier part.** A read after `switch` signs a token with the new key, and need not raise its timestamp. If the retired copy was merged first, every call of the session failed.
The client now verifies all tokens after a refusal, and continues if a valid one has the highest timestamp.

**Tests.** `TestTypeScriptExportWithARetiredElementIsAccepted`, `TestRetiredElementThatNoValidOneSupersedesIsRefused`, `TestUnknownCommitOfARetiredKeyCountsAsOmitted` and `TestEveryModificationOfJoinedElementsIsRefused`.
The first failed without the fix, and the others without the clause that each concerns. `TestFinishListsTheLastRetiredKeys` covers the file, and `TestEveryCredentialRotatesUnderLoad` a running client and coordinator. For the earlier part: "a valid token supersedes an invalid one with an equal timestamp, in both orders" in `clients/typescript/test/token.test.ts`.
