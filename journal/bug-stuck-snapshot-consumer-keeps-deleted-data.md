# A stuck consumer of one prefix prevents the purge of all keys

State: fixed.

Found by a model testing feeds. A consumer of `card/` stopped reading within its snapshot, and kept renewing its pins. A pin kept the old states of all keys, and `node purge` waited for it until its timeout.

| Option | Verdict |
|---|---|
| The consumer stops renewing when no batch is taken | Needs a fixed timeout for slow consumers, and does not bind earlier clients. |
| A purge ends every pin of a feed | Restarts consumers whose snapshots keep nothing that was deleted. |
| A pin keeps only the feed's keys, and ends once the feed has deleted a later change | Chosen. The script's purge takes 12 s. |

## Safety

- A feed's prefix never changes, and its scans list only that prefix. No other reader can scan or renew such a pin. So nobody needs the other keys.
- A state that the pin keeps was replaced by a write under the prefix, above the pin. That write is in the feed. So the feed's retention, size and purge also bound the pin.
- A purge now trims the feeds first. If trimmedTs then has not passed a pin, no key of the feed changed between the pin and the purge, and the pin keeps nothing that the purge must remove.
- Pre-images outside the prefix, which agents of 0.5.0 have stored, are deleted although the pin exists.

## Cost

A snapshot now fails as soon as the feed has deleted a later change of a shard. Before, its cursor expired right after the snapshot. So a consumer that wants only the snapshot also needs a retention that covers it.
A purge no longer waits for a running snapshot whose keys have changed. The consumers' 10 s precede the purge's scans instead of overlapping them.

Tests: `TestPinOfAFeedKeepsOnlyTheKeysOfTheFeed`, `TestPinOfAFeedServesNoOtherReader`, `TestPinOfAFeedEndsWithTheRetentionOfTheChangesAfterIt` and `TestPurgeEndsThePinOfAFeedOnlyIfThatKeepsReplacedData`.
