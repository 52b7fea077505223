# Mutations that move with the code

## Problem

Each of the 433 mutations was a table row with a file name, a text that had to occur once in that file, and a replacement. They covered 86 files, and
297 concerned the agent. A rename or a move broke them, and nothing at the site showed that one existed. Each also compiled and linked its own test
executable. The full run of 8b23ec4e took 96 minutes of CPU time: 298 s with 24 workers on a busy machine.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| `if mutation.IsEnabled(name)` in the code, constant false in a release | The compiler checks it, and rename tools update it. But 433 wrong branches would stand between the correct ones, and a call counts toward the inlining budget of its caller |
| Tables that name a function and a path in its syntax tree | The code stays clean and files can move. A renamed function breaks the row, and an inserted statement silently redirects it |
| Mutations generated for every operator | They need no upkeep, but have no rule or detector, so each costs a full search, and someone must classify the survivors |
| Directive comments, which become run-time switches in an overlay | Chosen. A site costs one comment line, and a release contains nothing |

## Design

[The manual](../docs/internals/simulation.md#mutation-checks) lists the operators.

- **Operands have ordinals**, so a rename cannot affect them. The selector includes the total (`2 of 3`), so an added operand fails the quick test. Swapping two operands is not
  noticed unless the mutation then survives.
- **Instrumentation only inserts text** on both sides of a boolean expression or a statement. Sites nest, short-circuit evaluation is preserved, and no type information is needed.
  A generic `choose(isActive, a, b)` was rejected, because it evaluates both arguments, and many conditions call `waitFor...` functions with side effects.
- **A declaration is the exception.** `x := f()` cannot move into a branch, so it runs unchanged and an assignment follows. `C4.strictMin` replaced a `Tick` of the clock with a `Read`,
  which would then have had no effect. It now decrements the result.
- **`-run` instruments only the selected mutations**, so a directive that no longer compiles does not block the others.
- Detectors that several mutations share run once without a mutation.

About a third of the directives still contain Go text. A textual rename updates them, but a rename by type does not. The quick test notices a stale `OLD`;
a stale identifier in inserted code is a compiler error of the mutation run, not of the quick test.

## Conversion

A script tried the operators at each site, and kept the first whose syntax tree equalled that of the old edit, after boolean simplification. 32 mutations were rewritten individually, because
no operator matched or the result was hard to read. Two attempts failed: `fallthrough` cannot be wrapped in a branch, so `S7.horizon` inserts a `break`; and gofmt
turned three unindented directives into ordinary comments, which the test for orphans reported.

The same script was applied to 8b23ec4e. All 419 mutations with a detector gave the same evidence as before: the same failing test, or the same first seed, profile and violation.
The 14 redundant ones were not run.

| Full run, one of each | Mutations | CPU time | Elapsed |
|---|---|---|---|
| 8b23ec4e, text edits | 419 | 96.0 min | 298 s, 24 workers |
| 8b23ec4e, directives | 419 | 10.3 min | 144 s, 8 workers |
| At the conversion | 463 | 10.4 min | 90 s, 24 workers |

Seed searches are now 60% of the time, and six mutations that need 1,900 to 6,200 seeds take about half of that. Storing the failing seed in the table would save it only until the next change
of the protocol's message order. Scripted tests for those six would last.

## Tests

`TestInvalidDirectiveIsRefused` replaces `TestEditThatDoesNotMatchOnceIsRefused`, and includes both of its cases. `TestEveryMutationApplies` now also reports orphans, and
`TestEveryDetectorTestExists` a renamed detector, which used to appear as a survivor.
