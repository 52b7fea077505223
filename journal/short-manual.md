# A manual for a newcomer

## Problem

A model's review of 8b23ec4e as a user found that known issues were 1,670 of the README's 2,399 words, that "Limits" omitted the missing capabilities, and that
`library.md` explained closure restarts and placeholder versions before its first commit. It missed recipes for live updates, a search index, an activity feed, a large board and
a migration. Its own activity list, polled by name, silently skipped 103 of 9,770 events. The features of 0.5.0 then made the pages longer still.

The target: the pages for users and operators are no longer than at 8b23ec4e, new features included.

## What is counted

The set is `README.md`, `docs/*.md`, and the READMEs of the TypeScript client and the example board. It includes the pages on benchmarks, comparisons, results and known issues.
It excludes the changelog, the journal and `docs/internals/`. At 8b23ec4e, it excludes the eight pages that have since moved there whole: architecture, checker, network, protocol,
regression scenarios, request path, simulation and storage (20,833 words). Counting those would have met the target with no work.

```sh
cat README.md docs/*.md clients/typescript/README.md examples/board/README.md | wc -w
```

| Commit | Words in the set | README alone |
|---|---|---|
| 8b23ec4e | 45,110 | 2,399 |
| b4a4112a, with the new features | 48,792 | 903 |
| After this work, with the final figures | 43,031 | 1,115 |

**The target is met by moving internals, not by shorter prose.** At 8b23ec4e, the sections in the first row below had 4,734 words, and about 3,000 more have left `recovery.md` and `own-store.md`.
Without those, the set had about 37,400 words then, so the text that a user needs has grown by about 15%. That growth is the new features and the recipes.
The whole of `docs/`, with its internals, is longer than it was.

| Text | Decision |
|---|---|
| The constants of `tuning.md`, the protocol's glossary, the lists of tests and fixtures, the contention workloads, the design of the placement | Moved to `docs/internals/`. No user sets or runs any of them. The terms that errors and `status` print stay in `concepts.md`. |
| The rules and proofs of recovery, the evidence of outside stores, a coordinator's resets of stalled requests | Moved. Each user page keeps the effect, the limit and the operator's action. |
| The fault tables of `guarantees.md`, `recovery.md` and `known-issues.md` | They overlapped. The first now says what happens to the data, the second when a shard waits, and the third what goes undetected. |
| `benchmarks.md` and `comparisons.md` (4,800 words) | Kept in the set, although moving them was the cheapest way to the target. The deployment guide tells an operator to run `bench`. |
| Shorter sentences | Rejected. The pages were already too dense for a newcomer, and several paragraphs became longer. |

## Order

`library.md` now has a commit, a read, closures and outcomes before sessions, watches and overload. `api.md` has `Commit` and the errors before the streams. `backup.md` starts with its three commands,
`membership.md` with adding a node, `operations.md` with `status`, and `recovery.md` with the restart of one node.

## Recipes

[The page](../docs/recipes.md) quotes [examples/modeling](../examples/modeling), and a test fails if a quoted block differs from the code. The same five tests run in memory and, through `TestDocumentedRecipes`,
on the cluster of `jubilee up`, after the page's own `feed create`.

| Recipe | Choice |
|---|---|
| Live updates | A revision counter. A watch cannot follow references, a watch of the list misses edits of cards, and a watch of a large list is throttled. |
| Activity feed | One key per event. With the texts as fields, the review's list was full after 36,792 entries, and then failed whole commits. Referenced items also keep the page's order, which Go's map of fields does not. |
| Migration | A key scan with a stored cursor, and closures of 100 cards. The test edits a card between a closure's read and its commit, cancels the job, and resumes it. |

## Found on the way

- The changelog's section "Stored formats" for 0.5.0 was empty.
- Two errors of the command line named a heading of `recovery.md` that had been renamed. The link test reads only Markdown.
- The commands of `rotate` in `operations.md` lacked their configuration.
