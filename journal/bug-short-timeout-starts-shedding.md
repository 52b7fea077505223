# A few calls with a short timeout got the others refused

State: fixed.

**Symptom.** On throttled nodes, two reads per second and client with a timeout of 100 ms made 16 clients refuse 15 to 24% of their calls with a timeout of 10 s.

**Cause.** A call with a short timeout is rightly refused at a short queue. But each refusal started the *shedding* of the whole client, in which no call may wait long.

**Fix.** Shedding is a state per class of timeouts, each a factor of 2 wide. A refusal affects its own class and the shorter ones.

| Rejected option, not built | Reason |
|---|---|
| Only calls with the default timeout start shedding | An application whose timeouts are all short would never shed. |
| One state, which stores the timeout of the last refusal | A short timeout would end the shedding of the long ones, or prolong it. |

**Test.** `TestRefusalOfAShortTimeoutDoesNotRefuseLongerOnes`. Before the fix, 158 of its 500 calls with the default timeout were refused; now none is.
On real, throttled nodes, none of 25,956 calls beside such reads was refused, in three runs of 10 s. Later on that host, 0.4.0 refused only 1.6%.
