# A TypeScript value shared its buffer with other results

State: fixed.

**Problem.** Values and fields were views of the reply message, which has the results of every session of the client that the coordinator answered together.
`value.buffer` exposed them, and a kept value retained them. 50 kept values of 10 bytes, each batched with another session's 1 MiB, retained 50.1 MiB, and now 0.0 MiB.
50 errors from such batches retained 0.0 MiB before and after, since they have only decoded strings. The strings of writes and conditions were views of Node's Buffer pool.

**Fix.** Each value, field and encoded string has its own `ArrayBuffer` of its exact size. A caller's own `Uint8Array` in a write is not copied.

| Nanoseconds per value, three runs | 5 bytes | 100 bytes | |
|---|---|---|---|
| A view | 190, 180, 123 | 123, 103, 85 | The bug |
| `Buffer.from(bytes)` | 202, 121, 117 | 193, 142, 138 | Rejected: below 4 KiB it shares the process's pool. |
| `Buffer.allocUnsafeSlow` and `set` | 138, 100, 89 | 636, 1,193, 896 | Chosen |

**Cost.** Calls per second against `jubilee up`, in alternating runs of 1.2 s on Node.js 20. The four cores were shared with other load, so the runs vary widely.
"After" includes [`toJSON`](bug-typescript-json-omits-fields.md).

| Request | Before | After | Median |
|---|---|---|---|
| Read 100 B, 256 callers | 12,529, 12,476, 11,686 | 7,569, 10,312, 11,909 | -17% |
| Read 1,000 values of 100 B | 102, 112, 133 | 69, 87, 106 | -23% |
| Read 8 values of 1 MiB | 24.8, 22.3, 20.7 | 18.9, 17.3, 24.7 | -15% |
| Read 50,000 fields | 4.1, 4.0, 4.5 | 3.6, 4.0, 4.1 | -2% |
| Commit 1,000 strings of 100 B | 47, 49, 66 | 56, 55, 57 | +13% |

**Tests.** `clients/typescript/test/item.test.ts`.
