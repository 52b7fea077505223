# Opening a large board in one snapshot

The rule is R8 of [read.md](../docs/internals/protocol/read.md).

## The problem

A review by a model built a board backend on 0.4.0. The manual's closure failed from 999 cards, since a closure made at most 1,000 reads. With one closure per page, 38 of 42 opens of 5,000 cards
missed or repeated a card at 50 writes/s. Pages that were conditional on a revision counter took about 1 s and 14 attempts at 150 writes/s, and in TypeScript 1 of 56 attempts succeeded.

## The design

The reader follows the index, not the agent: the cards are on other shards, so an agent would only forward the same requests. No message changed, and the feature works with nodes of 0.4.0.

A closure restarts when its index changes, because it has seen the old state. A read that follows the index by itself has shown nothing yet. It replaces the index's state, and fetches only the keys that are new.

The manual's ordered list has the position as a field's name and the card as its value, so both can be the reference. Counters are not followed, which leaves room for a count in the index.

**Safety.** The final snapshot has a lookup for each key that its index refers to, because the lookups are completed before every round, including the step that finds no round necessary.
A later lookup is a later read of a closure (R5, V3) whose earlier lookups are prefetched and unexposed. It needs the watermarks of all shards from before the first round, which such a read now saves too.
A synchronized round reads all lookups, whether they have a state or not, so V5 applies unchanged. Lookups that the index no longer refers to stay, which can only add rounds.

One trap: a split read completes its synchronized round with a second part (V5), and a round for new keys must not replace that. That second part has since been [removed](bug-whole-items-exceed-load-budget.md).

**A bug of the first version.** A closure that followed an index twice missed its session's write of a referenced key in between, because only requested keys were checked against the token (R5).
I found it while reading 6 reports in 40,000 seeds of the profile `references`. The four that I traced were the oracle's mistake: a closure read a key that an earlier state of its index had referred to, and got it from its snapshot,
as it may for any prefetched key. The oracle then accepted any later key from the snapshot.

A later model repeated those 40,000 seeds, and traced all six: 1912, 14973, 16846, 18960, 31462 and 39497 of the parent of f6caa757. Each had that cause. An earlier read of the same run had fetched the key, and the omitted commit was acknowledged
after that read had started. The oracle now exempts only a key that such a read has fetched, and requires every commit from before that read. It accepts those six seeds.

## Options

`go run ./internal/verify/boardload`: 5,000 cards of 600 B, 15 shards, three nodes and both clients on four cores of a busy host. Each of 150 commits/s writes the index, and a third of them replace a card. Medians of 3 s, in ms.

| Variant | Idle | Busy | Rounds when busy |
|---|---|---|---|
| Two dependent reads in a closure, with the higher limit | 20 | 67 | 6 to 16 |
| References, with the ordinary rules | 14 | 37 | 2 to 11 |
| Synchronized after two rounds | 13, 14 | 25, 30 | mostly 4 |
| The cards are always fetched in a synchronized round | 19, 19 | 18, 20 | 2 or 3 |

An ordinary validation of 5,000 keys takes about 5 ms, and nearly always meets a new write. The last variant meets the target only by making idle reads slower, and it would pause writers for every open.
So the kept design takes it only if the index was written in the last 100 ms, and otherwise the third. Both apply above 1,000 keys, which no earlier read had.

On an idle machine of 32 cores, six runs of the kept design took 11.9 to 14.0 ms idle and 18.6 to 21.6 ms busy: 1.39 to 1.82 times as long, with no failure. The busy p90 was 25 to 35 ms, and the commits took 3.3 to 3.8 ms.
The closure took 18 to 22 ms idle, and 50 to 65 ms busy.

**Edits that leave the index alone** (`-edits-only`) took 1.76, 1.95 and 2.05 times the idle time on a busy host, since each open first tried an ordinary round. A client now remembers the 256 indexes whose latest read
met an item of the last 100 ms, and synchronizes those at once. That gave 1.22, 1.47 and 1.49. The first open of such a board still takes three rounds.

Single runs on the busy host: 50,000 cards took 169 ms idle and 325 ms busy. At 1,000 writes/s, 5,000 cards took 110 ms, probably because each round waits for the pause intervals of the previous one (V5). No call failed.

Two smaller changes: a repeated read now asks for a difference also if the item has only a value, and the searches for an equal selection and for a shard's view use tables above 64 lookups. They were quadratic.

## Not built

A watch refuses references. It would register thousands of keys, and send the whole board after each change.
