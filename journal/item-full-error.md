# An error for a full item

**Problem.** A review by a model appended fields of 200 B to one key, in commits that also wrote a card. After 36,792 entries the whole commit
failed with a plain `ErrInvalidArgument`. A program could not distinguish a full list, which it can split, from a malformed request.

**Choice.** `ItemFullError` has the key, the limit and its unit, and matches `ErrItemFull` and `ErrInvalidArgument`. API codes and exit codes are
unchanged; the API adds the detail `ItemFull`. An unknown outcome does not match it, like every cause that states that nothing was written.

| Option for the agent's reply | Result |
|---|---|
| A new `Failure.Reason` | A writer of 0.4.0 would not treat it as invalid, so it would need the version gate. |
| A new field in `Failure` | Agents of 0.4.0 do not set it, so a second mechanism would be needed during an upgrade. |
| The suffix of `Failure.Detail` (chosen) | 0.4.0 already sends it, with `Failure.Key`. One mechanism serves both releases, and no message changes. A test fixes the text. |

Keys and names appear quoted and earlier in the detail, so they cannot produce the suffix (`TestCounterOverflowIsNotItemFull`).
A coordinator of 0.4.0 sends no detail, so its callers get only `invalid_argument` and the message.

**The metric.** The exact maximum over all stored items needs a scan, or a stored index that every write maintains. But only a write brings an item closer to a limit, and the
agent knows the size and the entry count when it folds one. So it keeps the maximum of two windows of 5 minutes, in constant space. An idle large item is not reported until
its next write, a shrunk one stays for up to 10 minutes, and a new leader starts from 0. A restore stores items without folding, so they too appear at their next write.
