# `putItem` omitted the entries of some maps

State: fixed.

- **Found by** a model testing the clients.
- **Symptom.** With a custom `ReadonlyMap`, or a `Map` of another `node:vm` context, the commit succeeded and stored no fields.
- **Cause.** Whatever failed `instanceof Map` was read by its properties, and had none. The same held for a promise, also in place of a request, its options or an item's content.
- **Fix.** Any iterable of pairs is a map. Wherever the client reads properties, it refuses a promise, an iterable and a primitive with `invalid_argument`. Valid calls pay nothing but that check.
- **Tests.** `clients/typescript/test/operations.test.ts`.
