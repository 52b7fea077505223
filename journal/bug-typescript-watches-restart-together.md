# All watches of a TypeScript client reconnect at once

State: open.

Found by a model testing watches and change feeds. A server had 15,000 idle watches, and opened one more per second. At the connection's maximum age it got 6,891 interruptions and 15,082 unchanged results. Its event loop blocked for 6.9 s, and it took up to 1,854 MiB.
That recurs every 1 to 2 minutes. With `--max-connection-age=1h` none of it happened.

**Suspected cause.** After a GOAWAY the client destroys the session, and every watch reconnects without a delay (`watch.ts`).

No fix has been tried yet. Idea: move the watches gradually, and omit unchanged results.

**Test.** `TestReproduction/changes/typescript-watches-restart-together` is expected to fail.
The figures above are of 0.5.0. Two runs of 0.5.1 on four cores of a busy host had no unchanged results, but 35,534 and 58,678 interruptions, blocks of 4.2 and 13 s, and up to 2,708 MiB.
On busy cores, 0.5.0 had 21,211 and 29,041 interruptions, and blocks of 8.6 and 15.7 s.
In two alternating pairs on the same four busy cores, 0.5.0 had 38,354 and 28,355 interruptions and up to 2,628 MiB, and 0.5.1 had 48,934 and 6,871, and up to 2,397 MiB. That shows no difference.
