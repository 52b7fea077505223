# No part of an unknown outcome's error matched its overload

State: fixed.

- **Found by** a model comparing errors with the manual, which said that an error matches its cause.
- **Symptom.** The retry of an unknown commit was refused for overload. Neither the error nor the `Cause` of its `OutcomeUnknownError` matched `ErrOverloaded`.
- **Cause.** [An unknown outcome hides](bug-error-causes-missing.md) the classes that state that nothing was written. It hid them inside `Cause`, and the manual omitted the rule.
- **Fix.** `Cause` matches them, and `Unwrap` hides them. The manual states both.
- **Rejected.** The error itself must not match `ErrOverloaded`. Programs of 1217076 may test that first, and repeat the writes under a new ID. `TestRefusedRetryOfUnknownCommitStaysUnknown` checks that.
- **Test.** `TestOnlyTheCauseOfAnUnknownOutcomeMatchesOverload`.
