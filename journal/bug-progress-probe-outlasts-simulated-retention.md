# The simulation's check of progress outlasted a retention of 15 ms

State: fixed.

Found by CI. The search for the mutation `C11.maxCommitTs` reached seed 4158 of the profile `delegation`, which failed without the mutation too. It was 1 of 12,000 seeds of that profile.

**Cause.** The check was wrong. That seed draws an ID retention of 15 ms, while the least that a cluster accepts is 5 s. The probe's read took 13 ms and its commit several more, so every ID expired before its transaction ended.
A new parameter had changed what each seed draws.

**Fix.** The check of contended progress already continues with IDs that expire later. The plain check now does so too, but only after a probe has both expired and taken longer than the retention. An ID that expires early still fails it.

**Test.** `jubilee simulate --seed 4158 --profile delegation`, at 87fc0f9c and after the change.
