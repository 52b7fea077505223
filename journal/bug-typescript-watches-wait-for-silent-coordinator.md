# A silent coordinator keeps TypeScript watches from a healthy one

State: fixed.

Found by a model reviewing [the pacing of reconnections](bug-typescript-watches-restart-together.md). A client had 4,000 watches and two URLs. One coordinator got SIGSTOP, and 25 s later the other restarted.
No watch resumed for 123 s, and all after 130 s. Release 0.5.0 took 20 s. The watches reported their interruption, and no data was wrong.

**Cause.** After a failure, each watch tries the next URL. An attempt there held one of the 64 permits for 2 s, so the queue advanced by 32 watches per second. Each second attempt waited behind all first ones.

**Fix.** A URL whose PINGs are unanswered for two intervals gets a new watch only while it has none, or while all URLs are in that state. An answer ends that. The same run then took 8 s. Each figure is of one run on a busy host.

**Cost.** One watch at a time still waits for the silent coordinator. The client of 0.5.0 has no such rule, and a coordinator's limit on starting watches now sends it to the silent URL repeatedly: it took 75 s.

**Test.** In `watch.test.ts`: "watches that reconnect leave a silent coordinator to one of them". Without the fix, all 200 watches waited there.
