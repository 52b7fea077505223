import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { putItem } from "../src/index.js";

test("putItem takes the entries of any map or record", () => {
  const expected = putItem("key", { fields: { ana: "editor" }, counters: { cards: 1n } });
  const view = <T>(name: string, value: T) => ({ [Symbol.iterator]: () => new Map([[name, value]]).entries() }) as unknown as ReadonlyMap<string, T>;
  for (const content of [
    { fields: view("ana", "editor"), counters: view("cards", 1n) },
    runInNewContext(`({ fields: new Map([["ana", "editor"]]), counters: new Map([["cards", 1n]]) })`),
    runInNewContext(`({ fields: { ana: "editor" }, counters: { cards: 1n } })`),
  ]) assert.deepEqual(putItem("key", content), expected);
});

test("putItem refuses content whose entries it would omit or misread", () => {
  for (const fields of [Promise.resolve({ ana: "editor" }), new Set(["ab"]), ["ab"], 7, "ana"]) {
    assert.throws(() => putItem("key", { fields } as never), { code: "invalid_argument" });
  }
  for (const content of [Promise.resolve({ value: "card" }), new Map([["ana", "editor"]]), 7]) {
    assert.throws(() => putItem("key", content as never), { code: "invalid_argument" });
  }
});
