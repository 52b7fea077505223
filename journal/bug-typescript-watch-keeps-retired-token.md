# A TypeScript session with a watch cannot commit after a key rotation

State: fixed.

0.5.0 does not have it.

Found by a model [reviewing the fix for displaced tokens](review-of-clock-and-token-fixes.md#second-review), on real processes. A session watched a key that changed throughout a rotation of the session token key.
After `finish`, its commit failed with `invalid_argument`. It succeeded with the clients of 0.5.0 and of 427e9cde, and in sessions that made calls during the rotation.

**Cause.** A stream sends the session's tokens once, so its snapshots accumulate like the replies to overlapping calls. The session [keeps the oldest](bug-typescript-replies-displace-token.md) until a call has sent it, and that one had the retired key.

**Fix.** 10 s after a snapshot, a session with several replies sends their tokens in an empty read, whose reply replaces them. A client runs one such read at a time.

| Rejected option | Reason |
|---|---|
| A snapshot's token replaces the previous one of its stream | The session still failed with a second, idle watch, or after one commit. |
| Discard a reply of a retired key beside a valid snapshot | A stream outlasts `finish`, and then issues tokens of the new key. So [a rotation would admit a lost session](bug-rotation-admits-lost-session.md) again. |

Because [a stream outlasts `finish`](bug-watch-outlasts-key-rotation.md), the procedure that ends every session now stops the coordinators.

**Safety.** The read is one that the application could make. If the cluster refuses a token, the session keeps it. After a rotation without a pause, the commit was still refused.

**Cost.** At most one empty read per 10 s and watch, and none while its keys are unchanged. A refused session also verifies each of its tokens. Unlike in 0.5.0, `finish` must follow the first snapshot after `switch` by over 10 s, and the watch must last that long.

**Test.** "sessions that only watch renew the tokens of their earlier replies, one at a time" in `rotation.test.ts` fails without the read, and without its queue.
