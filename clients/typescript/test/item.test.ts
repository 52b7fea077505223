import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, putItem, requireFieldEquals, setField } from "../src/index.js";
import { type MockResponse, startMockCoordinator } from "./mock.js";

/** Returns a client whose reads get items that are filled with their key, or fail if they have a condition. */
async function startClient(t: TestContext): Promise<Client> {
  const { url } = await startMockCoordinator(t, (call): MockResponse => {
    assert.ok(call.case === "read");
    if (call.value.conditions.length > 0) return { case: "error", value: { code: "failed_precondition", failedCondition: { key: "acl" } } };
    const items = call.value.keys.map(({ key }) => ({
      key, exists: true, version: "7", value: Buffer.from(key), counters: { cards: 2n ** 63n - 1n },
      fields: { toJSON: Buffer.from(key), empty: Buffer.alloc(0), large: Buffer.alloc(5000, key) },
    }));
    return { case: "read", value: { items } };
  });
  const client = new Client({ urls: [url], apiToken: "token" });
  t.after(() => client.close());
  return client;
}

/** Returns the byte arrays that are reachable from `value`, also through properties that are not enumerable. */
function findByteArrays(value: unknown): Uint8Array[] {
  if (value instanceof Uint8Array) return [value];
  if (typeof value !== "object" || value === null) return [];
  const children = value instanceof Map ? [...value.values()] : Reflect.ownKeys(value).map((name) => Reflect.get(value, name));
  return children.flatMap(findByteArrays);
}

function assertOwnBuffers(value: unknown, expectedCount: number): void {
  const arrays = findByteArrays(value);
  assert.deepEqual(arrays.map((array) => array.buffer.byteLength), arrays.map((array) => array.length));
  assert.deepEqual([arrays.length, new Set(arrays.map((array) => array.buffer)).size], [expectedCount, expectedCount]);
}

test("the results and errors of sessions that share a reply hold only their own bytes", async (t) => {
  const client = await startClient(t);
  const results = await Promise.allSettled([
    client.newSession().read({ keys: ["public", "other"] }),
    client.newSession().read({ keys: ["confidential"] }),
    client.newSession().read({ keys: ["denied"], conditions: [requireFieldEquals("acl", "carl", "guest")] }),
  ]);
  const texts = results.map((result) => (result.status === "fulfilled" ? result.value.map((item) => item.value).join() : result.reason.code));
  assert.deepEqual(texts, ["public,other", "confidential", "failed_precondition"]);
  assertOwnBuffers(results, 12);
});

test("writes and conditions keep their strings out of the Buffer pool", () => {
  assertOwnBuffers([putItem("key", { value: "a", fields: { ana: "b" } }), setField("key", "ana", "c"), requireFieldEquals("key", "ana", "d")], 4);
});

test("JSON.stringify keeps the fields and counters of an item", async (t) => {
  const [item] = await (await startClient(t)).newSession().read({ keys: ["a"] });
  const value = { type: "Buffer", data: [97] };
  const fields = { empty: { type: "Buffer", data: [] }, large: Buffer.alloc(5000, "a").toJSON(), toJSON: value };
  const expected = { key: "a", exists: true, version: "7", value, fields, counters: { cards: "9223372036854775807" } };
  assert.deepEqual(JSON.parse(JSON.stringify([item, { ...item }, item.fields])), [expected, expected, fields]);
  assert.deepEqual(item.counters, new Map([["cards", 2n ** 63n - 1n]]));
  assert.deepEqual(structuredClone(item).counters, item.counters);
});
