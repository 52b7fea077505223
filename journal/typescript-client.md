# The TypeScript client's transport

## Problem

A client must never report "not committed" for a commit that may have happened. The obvious design, one unary call of the generated
Connect client per request, does exactly that: connect-node 2.1 maps `ECONNRESET` to the code `aborted` and an HTTP/2
`ENHANCE_YOUR_CALM` to `resource_exhausted` (`node-error.js`). In our API both mean "had no effect".

## Options

1. Unary calls, trusting a code only if the reply has the session token header.
2. The `Execute` stream. A verdict is a `CallError` inside a message, so everything that the transport throws is an unknown outcome.

`npm run benchmark` alternates the two, three runs of 0.7 s each, with one Node.js 20 process and one coordinator. The machine was a
32-core VM at a load average near 30, so only large ratios mean anything. Calls per second:

| Call | Callers | Stream | Unary |
|---|---|---|---|
| commit, 100 B | 1 | 170, 238, 274 | 163, 173, 231 |
| read, 100 B | 1 | 394, 851, 793 | 317, 545, 436 |
| commit, 100 B | 256 | 17,966, 8,488, 6,490 | 3,677, 1,370, 1,393 |
| read, 100 B | 256 | 23,400, 14,571, 25,699 | 3,060, 2,535, 3,307 |
| commit, 1,000 keys | 1 | 62, 95, 51 | 48, 101, 54 |
| read, 1,000 keys | 1 | 116, 141, 90 | 129, 120, 69 |
| commit, 8 x 1 MiB | 1 | 4.9, 8.6, 7.0 | 6.5, 12.7, 15.3 |
| read, 8 x 1 MiB | 1 | 8.5, 12.5, 13.9 | 9.0, 14.3, 16.7 |
| commit, 50,000 fields | 1 | 4.1, 5.1, 4.7 | 5.7, 5.7, 6.1 |
| read, 50,000 fields | 1 | 5.3, 5.6, 5.8 | 8.8, 8.3, 8.0 |

We chose the stream: it is safe by construction and 5 to 8 times faster under concurrency. It loses on large inputs. An 8 MiB commit
spends about a quarter of its 84 ms in buffer copies and garbage collection, since the request is encoded once for all attempts and
then copied into the stream's message. Large reads pay for the conversion to a `Map`. Replacing `Object.entries` there by a loop moved
the ratio to unary from 0.52 to 0.67. Removing one of the copies of a commit gained nothing measurable.

**"Safe by construction" was wrong.** The client still trusted two codes of an error that ended the stream: `unauthenticated`, and
`invalid_argument` for a large request. A proxy's status 401 gives the first, and connect-node reports a truncated reply as the second, both
after the commit may have executed. The client now trusts only the coordinator's `Rejection` detail. A test proxy forwards the commit and then replaces its reply.

## A silent connection loss

Every attempt used the one HTTP/2 session, until connect-node's PING gave up on it after 15 to 25 s, which exceeds a call's timeout. A
short PING timeout would end a healthy session whose PING waits behind a request of 16 MiB. The client instead replaces a connection when a
call fails after 1.5 s with no result for any call. The old connection stays open until its calls end, so a wrong guess costs one handshake.

## Order of fields

The fields of an item are a protobuf map, which arrives in any order, so a page of `a` to `f` iterated as `defabc`. The test of page order
sorted its result before comparing it, and so could not fail. The client now sorts names, by their bytes only if one has a surrogate pair.

## Session tokens

Treating tokens as opaque needs a set of the tokens of overlapping calls, all sent with the next call. That is unbounded, and passes
the 64 KiB limit at about 1,770 calls. The client instead reads the timestamp of format version 1 and keeps the highest token. A new
token format therefore needs a change in `token.ts`.

## What failed

- `uuid`'s `v7()` is monotonic. After the test of a clock that runs a day ahead, every later ID of the process stayed a day ahead. The
  client now passes `msecs`, which makes the generator stateless.
- Removing the settling, the record of an unknown attempt, or the comparison of tokens fails 5, 9 and 1 tests.
