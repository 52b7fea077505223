# An export with text and binary fields was not recognized

State: fixed.

- **Found** by a model testing the third fix of [retry-after-import-without-horizon](bug-retry-after-import-without-horizon.md) on real processes.
- **Symptom.** Each item with counters in a small export of 1217076 also had a text and a binary field. The import did not wait, and a retried addition applied twice in 3 of 3 runs.
- **Cause.** `parseLine` added the text fields to the decoded map of the binary ones, so the item no longer encoded to its line.
- **Fix.** It copies that map.
- **Cost.** One copy per line with binary fields. The time was not measured.
- **Later,** [`--source`](bug-retry-after-import-without-horizon.md#the-operator-states-the-source) replaced the recognition and its test.
