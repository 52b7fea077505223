# `putItem` of a class instance erased the item

State: fixed.

- **Symptom.** An instance whose content is in private fields or getters was stored as an empty item.
- **Cause.** The check for unknown properties sees only own enumerable ones, and such an instance has none.
- **Fix.** Content without `value`, `fields` and `counters` must be a plain object, as must a record of fields or counters without entries. Anything else is `invalid_argument`. Refusing all instances would break those that work.
- **Tests.** `clients/typescript/test/operations.test.ts`.
