# Closures in the TypeScript client

**Problem.** A review by a model found that every TypeScript read-modify-write needed a handwritten retry loop, and that dependent reads had no common snapshot.

**Design.** `runTransaction` uses only `Read` and `Commit`, so coordinators keep no state for it, and those of 0.4.0 serve it.

- Each read carries a condition for every earlier read of the run, which the coordinator evaluates in the read's snapshot. If it succeeds, all results so far are those of that
  snapshot. Otherwise it returns no item, and the run is repeated, even if the closure caught the error. Reads of one run are queued, because two parallel ones would lack each other's conditions.
- The commit has the same conditions. The closure runs again only after `failed_precondition` or `aborted`, which are final for the ID. A lost reply is repeated under the
  same ID; an unknown outcome ends the call, and the session settles it before its next closure.
- A false condition aborts the ID, so each run has its own. Unlike in Go, a caller therefore cannot supply one.
- The first run takes no locks. Later ones reserve what they read. The API cannot release a reservation, so a repeated run that commits nothing holds its locks until their lease ends.

**A wrong guess.** I assumed that a reservation protects the version of a partial read. It locks only the selected names. The table has one caller's committed
closures in about 1.5 s, while four callers wrote other fields of the same key (`jubilee up`, 4 cores of a busy host, one run each).

| Read | Reserving the selection | Reserving the whole item first (chosen) |
|---|---|---|
| Named fields | 0, and a timeout after 64 runs | 85 |
| `fieldRange` | 0, and a timeout after 366 runs | 88 |
| Whole item | 55 | 61 |
| `getField` | 121, without a conflict | 137 |

Field conditions would avoid the extra read, but no condition states that a counter is absent, or that a range has no further name. `getField` needs neither, and uses them.

**Unhandled rejections.** A closure that starts two reads and awaits them in turn abandons the second at a conflict. Node.js ends the process on such a rejection, so the returned promises already have a handler.
