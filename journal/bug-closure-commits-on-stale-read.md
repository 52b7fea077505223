# In five simulated runs, a closure committed although what it had read had changed

State: not reached.

- **Found by** `jubilee simulate --seeds 1000000` at 5b5d9bfb. The protocol of bbd341e had no violation in as many seeds.
- **Symptom.** The serializability check fails for seeds 302458 and 793318 (profile `pages`), 342191 (`real-time`), 814694 (`delegation`) and 912282 (`counters`).
  `jubilee simulate --seed 302458 --profile pages --trace` replays the first. No history of real processes has shown it.
- **Cause.** Unknown. A fault of the simulation's checker is not excluded.
- **Test.** `TestClosuresOfFiveSeedsAreSerializable` is expected to fail.
