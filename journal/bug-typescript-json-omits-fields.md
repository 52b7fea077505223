# `JSON.stringify` omitted an item's fields and counters

State: fixed.

- **Found by** a model acting as a new user. Both became `{}`, as every `Map` does.
- **Fix.** Each of the two maps has a `toJSON` that is not enumerable. A field has the JSON of a `Buffer`, as the value always had. A counter is a decimal string, since a number would round above 2^53.
- **Rejected.** A method of the item would miss `{ ...item }` and `item.fields`. A subclass of `Map` would fail users' `deepStrictEqual` with a plain map.
- **Cost.** About 0.4 to 0.5 µs per item.
- **Tests.** `clients/typescript/test/item.test.ts`.
