# One oversized burst makes a client refuse its ordinary bursts indefinitely

State: fixed.

0.5.0 has it.

Found by a model testing the flow control. One client started about 4,000 commits every 0.7 s. Each burst took 0.4 s, and none failed. After one burst of 9,000, the client refused 83 to 92% of the ordinary ones
until the run ended 21 s later, on an almost idle cluster. A pause of 3 s ends that. With bursts of 0.25 s it ended by itself, and with a period of 1.5 s after 10 s.
Among 48 other clients, every second burst of 5,000 had only 8 to 31 calls admitted.

**Cause.** While a client sheds, `tryShed` permits a wait of 100 ms divided by the severity, and each refusal extends the shedding by 2 s. Every burst exceeds that wait, so it renews the state.
Its refusals also raise the severity, which keeps the windows small and congested. The idle time between the bursts ends neither.

**Fix.** A call that arrives ends the shedding and resets the severity if no call waits, the cost in flight has fallen to a quarter, and nothing was refused for 16 mean gaps between refusals, and at least 100 ms.
A fixed quiet time would not do: one of 1,000 clients refuses only a few calls per second in an overload, and is idle by chance. Its gaps keep the 2 s.

**Tests.** `TestSheddingEndsBetweenPeriodicBursts` refused 6,357 of 8,000 calls without the fix. `TestReproduction/limits/periodic-bursts-stay-refused` passed 2 of 2 runs, with no refusal.
