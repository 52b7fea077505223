# Descending pages

## The problem

A review by a model could show an activity feed newest first only with inverted timestamps as names, and could not page backward.

## The design

A descending page is a page with one more flag. Its reply still lists the entries in ascending order, so nothing that searches or validates a state has changed. The library and the TypeScript client reverse what has an order.

An agent of 0.4.0 would ignore the flag and return the wrong page, so a client refuses it until the upgrade is finalized. A coordinator of 0.4.0 refuses the unknown field.

Two things are simpler than for an ascending page:

- **In a closure that writes, its condition is the item's version.** A range condition excludes its lower bound and includes its upper one, and a descending page needs the opposite. A new kind of condition would have changed guards and locks.
  The cost is a conflict with every write of the key. A page of the newest entries conflicts with each append anyway.
  The version of such a page may omit a write of another name (R1). The condition then fails, which costs only a run.
- **A repeated read gets the whole page,** and never a difference.

The profile `descending-pages` of the simulation reverses 70% of the pages of the profiles with pages, blocked fields, partial items and watches.
