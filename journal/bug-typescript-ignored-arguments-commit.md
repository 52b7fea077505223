# The TypeScript client committed writes whose argument it had ignored

State: fixed.

- **Found by** a model testing the clients from JavaScript, without type checks.
- **Symptom.** An undefined `delta` added 0. `putItem` of an `ArrayBuffer` or `Blob`, or with fields in getters or an asynchronous iterator, erased the item's content. On real processes all 6 writes were acknowledged, and now all are refused.
- **Cause.** The encoder replaces an absent number by 0. [The check of records](bug-typescript-readonly-map-erases-fields.md) refused only promises and synchronous iterables.
- **Fix.** These are `invalid_argument`: a `delta` that is absent, blank, a boolean or an object, an asynchronous iterable, a built-in object without properties, and fields or counters with an inherited getter or enumerable property.
- **Tests.** `clients/typescript/test/operations.test.ts`.
