import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { addCounter, addCounterWithin, putItem } from "../src/index.js";

test("putItem takes the entries of any map or record", () => {
  const expected = putItem("key", { fields: { ana: "editor" }, counters: { cards: 1n } });
  const view = <T>(name: string, value: T) => ({ [Symbol.iterator]: () => new Map([[name, value]]).entries() }) as unknown as ReadonlyMap<string, T>;
  for (const content of [
    { fields: view("ana", "editor"), counters: view("cards", 1n) },
    runInNewContext(`({ fields: new Map([["ana", "editor"]]), counters: new Map([["cards", 1n]]) })`),
    runInNewContext(`({ fields: { ana: "editor" }, counters: { cards: 1n } })`),
    { fields: Object.assign(Object.create(null), { ana: "editor" }), counters: new (class { cards = 1n; })() },
    new (class { fields = { ana: "editor" }; get counters() { return { cards: 1n }; } })(),
  ]) assert.deepEqual(putItem("key", content), expected);
});

test("putItem refuses content whose entries it would omit or misread", () => {
  class Members {
    get ana() { return "editor"; }
  }
  for (const fields of [Promise.resolve({ ana: "editor" }), new Set(["ab"]), ["ab"], 7, "ana", new Date(), new Members(), Object.create({ ana: "editor" }), (async function* () {})()]) {
    assert.throws(() => putItem("key", { fields } as never), { code: "invalid_argument" });
  }
  for (const content of [Promise.resolve({ value: "card" }), new Map([["ana", "editor"]]), 7, new ArrayBuffer(1), new Blob(["card"])]) {
    assert.throws(() => putItem("key", content as never), { code: "invalid_argument" });
  }
});

test("an addition refuses an absent delta", () => {
  for (const delta of [undefined, null, "", false, []] as never[]) {
    assert.throws(() => addCounter("key", "cards", delta), { code: "invalid_argument" });
    assert.throws(() => addCounterWithin("key", "cards", delta, 0n, 9n), { code: "invalid_argument" });
  }
});

test("putItem refuses a class instance of which it would store nothing", () => {
  class Card {
    readonly #text = "agenda";
    getText() { return this.#text; }
  }
  for (const content of [new Card(), new (class { get text() { return "agenda"; } })(), Object.create({ text: "agenda" }), { fields: new Card() }, { counters: new Card() }]) {
    assert.throws(() => putItem("key", content as never), { code: "invalid_argument" });
  }
  for (const empty of [{}, Object.create(null), runInNewContext("({})")]) assert.deepEqual(putItem("key", empty), putItem("key", { fields: empty }));
  assert.deepEqual(putItem("key", new (class { get value() { return "agenda"; } })()), putItem("key", { value: "agenda" }));
});
