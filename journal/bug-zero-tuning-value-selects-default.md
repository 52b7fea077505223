# A tuning value of 0 selects the default

State: fixed.

Found by a model reviewing the timing of 0.5.0: an experiment with `--tuning 'admission_interval: 0s'` had compared the default with itself.

**Cause.** An absent field and a zero are the same value of `tuning.Values`.

**Fix.** `--tuning` refuses 0. In `cluster.yaml` it still selects the default, as the manual of 0.5.0 says: refusing it would stop nodes and client programs with such a file during an upgrade. The manual now says how to get no delay.

**Test.** `TestTuningOnOneLineRejectsZero`.
