# Components of the agent

## Problem

`Agent` had 276 methods in 55 files. Its state was grouped in 11 embedded structs, but nearly all methods belonged to `Agent`, so each could change everything, and no type had an invariant of its own.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Types with a pointer to the `Agent` | The method count falls, but each type can still change everything |
| Packages | `keyState`, `version`, `lock` and the requests refer to each other. That would export most of their fields |
| An interface for every dependency | Reading the clock and waking a task would become indirect calls on the path of every request |
| Types with pointers to lower components, and a function or small interface for upward calls | Chosen. The compiler limits what each can reach |

## Result

`Agent` has 130 methods in 36 files. `connectComponents` shows all dependencies. The components are values inside `Agent`, so one prefetch still covers those that a Flush uses.

| Components | Form |
|---|---|
| `executionContext`, `ownership`, `horizonTracker`, `storeQueue`, `keyCache` | Embedded, because almost every request uses them |
| `lockTable` with `lockAdmission`, `pinSet`, `intentLog`, `scanner`, `outcomeForwarder`, `purger`, `requestValidator` | Named fields |
| `collector`, with `statusCollector`, `preImageCollector` and `recordCollector` | A named field |

The 67 methods of the embedded types are still promoted to `Agent`, and other code still writes their fields, above all `proposedShard`. Requests, reads, status queries, the status cache and the loading and writing of keys remain methods of `Agent`.

## Checks

- The traces and path counts of 15 seeds in each of the 21 profile selections are identical before and after. The first comparison differed in every profile. The guess that protobuf's text format
  caused this was wrong: the first line of a trace prints three function addresses, which must be masked.
- All 463 mutations fail with the same test, or the same first seed and violation, as before.
- Timings on the overloaded machine were useless: seven pairs of `BenchmarkHotPut` had ratios from 0.85 to 1.43, with the median 0.96. Valgrind counted 0.3% to 0.4% more instructions for it and 0.5% for `BenchmarkCards`, without garbage collection, and the allocations are equal. Cache misses were not measured.
