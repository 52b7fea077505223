import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { v7 as generateUuidV7 } from "uuid";
import * as jubilee from "../src/index.js";
import { startCluster, startCoordinator } from "./cluster.js";

const cluster = await startCluster("--shards=4");
const options = { urls: cluster.urls, apiToken: cluster.apiToken, timeoutMs: 60_000 };
const client = new jubilee.Client(options);
after(() => cluster.stop());

test("a read authorizes and fetches in one snapshot", async () => {
  const manager = client.newSession();
  const contractor = client.newSession();
  const request = { conditions: [jubilee.requireFieldExists("acl/7", "carl")], keys: ["card/1", "absent"] } as const;
  const { version } = await manager.commit({ writes: [jubilee.setField("acl/7", "carl", "guest"), jubilee.putValue("card/1", "hi")] });
  const [card, absent] = await contractor.read(request);
  assert.deepEqual([card.value.toString(), card.version, absent.exists], ["hi", version, false]);
  const tokenBefore = contractor.getToken();

  await manager.commit({ writes: [jubilee.deleteField("acl/7", "carl")] });
  await client.newSession(manager.getToken()).commit({ writes: [jubilee.putValue("card/1", "secret")] });
  await assert.rejects(contractor.read(request), {
    code: "failed_precondition", failedCondition: { index: 0, key: "acl/7", field: "carl", afterTransactionId: "" },
  });
  assert.notEqual(contractor.getToken(), tokenBefore);
});

test("each condition holds in one state and fails in the other", async () => {
  const session = client.newSession();
  const { version } = await session.commit({ writes: [jubilee.putItem("c", { fields: { a: "1" } }), jubilee.putValue("d", ""), jubilee.deleteKey("d")] });
  for (const [holding, failing] of [
    [jubilee.requireVersion("c", version), jubilee.requireVersion("d", version)],
    [jubilee.requireKeyExists("c"), jubilee.requireKeyExists("d")],
    [jubilee.requireKeyAbsent("d"), jubilee.requireKeyAbsent("c")],
    [jubilee.requireFieldEquals("c", "a", "1"), jubilee.requireFieldEquals("c", "a", "2")],
    [jubilee.requireFieldExists("c", "a"), jubilee.requireFieldExists("c", "b")],
    [jubilee.requireFieldAbsent("c", "b"), jubilee.requireFieldAbsent("c", "a")],
  ] as const) {
    await session.commit({ conditions: [holding] });
    await assert.rejects(session.commit({ conditions: [failing] }), { name: "NotCommittedError", code: "failed_precondition" });
  }
});

test("a counter condition guards a read and a commit with all 64 bits", async () => {
  const [session, value] = [client.newSession(), 2n ** 62n + 1n];
  await session.commit({ writes: [jubilee.addCounter("stock", "count", value)] });
  const conditions = [jubilee.requireCounterEquals("stock", "count", value)];
  const request = { conditions, writes: [jubilee.addCounter("stock", "count", -1n)] };
  assert.equal((await session.read({ conditions, keys: ["stock"] }))[0].counters.get("count"), value);
  await session.commit(request);
  const failure = { code: "failed_precondition", failedCondition: { index: 0, key: "stock", field: "count", afterTransactionId: "" } };
  await assert.rejects(session.commit(request), { name: "NotCommittedError", ...failure });
  await assert.rejects(session.read({ conditions, keys: ["stock"] }), failure);
  await assert.rejects(session.commit({ conditions: [jubilee.requireCounterEquals("stock", "absent", 0n)] }), { code: "failed_precondition" });
  await assert.rejects(session.commit({ conditions: [jubilee.requireCounterEquals("stock", "count", 1n << 63n)] }), { code: "invalid_argument" });
  assert.throws(() => jubilee.requireCounterEquals("stock", "count", undefined as unknown as bigint), { code: "invalid_argument" });
});

test("unusual names and 64-bit counters survive, and pages follow byte order", async () => {
  const session = client.newSession();
  const names = ["10", "9", "__proto__", "toString", "\ufeffa", "\uffff", "\u{1f600}", "\u{1f601}", "\u{1f602}"];
  const fields = new Map(names.map((name) => [name, Buffer.from(name)]));
  const counters = new Map([["9", 2n ** 62n + 1n]]);
  await session.commit({ writes: [jubilee.putItem("names", { value: Uint8Array.of(0, 255), fields, counters })] });
  const [item, part] = await session.read({ keys: ["names", { key: "names", fields: ["10", "constructor"] }] });
  assert.deepEqual([item.value, item.fields, item.counters], [Buffer.of(0, 255), fields, counters]);
  assert.deepEqual([...part.fields.keys()], ["10"]);
  for (const limit of [1, 2, 7]) {
    const actual: string[] = [];
    for (let startAfter: string | undefined = ""; startAfter !== undefined && actual.length <= names.length; ) {
      const [page]: [jubilee.Item] = await session.read({ keys: [{ key: "names", fieldRange: { startAfter, limit } }] });
      actual.push(...page.fields.keys());
      startAfter = page.nextStartAfter;
    }
    assert.deepEqual(actual, names);
  }
});

test("fields and counters iterate in name order, however they are selected", async () => {
  const session = client.newSession();
  const names = ["10", "9", ..."abcdef"];
  await session.commit({ writes: names.toReversed().flatMap((name) => [jubilee.setField("order", name, ""), jubilee.addCounter("order", name, 1n)]) });
  for (const item of await session.read({ keys: ["order", { key: "order", fieldRange: {} }, { key: "order", fields: names.toReversed() }] })) {
    assert.deepEqual([[...item.fields.keys()], [...item.counters.keys()]], [names, names]);
  }
});

test("concurrent bounded additions fill a quota exactly", async () => {
  const writes = [jubilee.addCounter("tickets", "count", 1n), jubilee.addCounterWithin("seats", "taken", 1n, 0n, 3n)];
  const results = await Promise.allSettled(Array.from({ length: 8 }, () => client.newSession().commit({ writes })));
  assert.equal(results.filter((result) => result.status === "fulfilled").length, 3);
  await assert.rejects(client.newSession().commit({ writes }), {
    name: "NotCommittedError", failedCondition: { index: 1, key: "seats", field: "taken", afterTransactionId: "", isCounterBound: true },
  });
  assert.equal((await client.newSession().read({ keys: ["tickets"] }))[0].counters.get("count"), 3n);
  assert.throws(() => jubilee.addCounterWithin("seats", "taken", 1n, 0n, undefined as unknown as bigint), { code: "invalid_argument" });
});

test("an ID commits once and has one outcome", async () => {
  const session = client.newSession();
  const request = { transactionId: await client.newTransactionId("once"), writes: [jubilee.addCounter("once", "count", 1n)] };
  assert.deepEqual(await session.getOutcome(request.transactionId), { outcome: "undecided" });
  const [{ version }] = await Promise.all([session.commit(request), session.commit(request)]);
  assert.deepEqual(await session.settle(request.transactionId), { outcome: "committed", version });
  assert.equal((await session.read({ keys: ["once"] }))[0].counters.get("count"), 1n);
  await assert.rejects(session.commit({ ...request, writes: [jubilee.deleteKey("once")] }), { name: "NotCommittedError", code: "already_exists" });

  const transactionId = generateUuidV7();
  assert.deepEqual(await session.settle(transactionId), { outcome: "aborted" });
  await assert.rejects(session.commit({ ...request, transactionId }), { name: "NotCommittedError", code: "aborted" });
  await assert.rejects(session.commit({ afterTransactionIds: [transactionId], writes: request.writes }), { code: "failed_precondition" });
  const expiredId = generateUuidV7({ msecs: 1 });
  await assert.rejects(session.commit({ ...request, transactionId: expiredId }), { name: "OutcomeUnknownError", code: "out_of_range" });
  assert.deepEqual(session.getUnknownCommits(), [expiredId]);
});

test("concurrent updates with reservations lose none", async () => {
  const session = client.newSession();
  await assert.rejects(session.read({ keys: ["number"], reserveForTransactionId: "1" }), { code: "invalid_argument" });
  await Promise.all(Array.from({ length: 16 }, async () => {
    for (;;) {
      const transactionId = await client.newTransactionId("number");
      const [item] = await session.read({ keys: ["number"], reserveForTransactionId: transactionId });
      const writes = [jubilee.putValue("number", String(Number(item.value.toString()) + 1))];
      try {
        return await session.commit({ transactionId, conditions: [jubilee.requireVersion("number", item.version)], writes });
      } catch (error) {
        assert.ok(error instanceof jubilee.NotCommittedError && error.code === "failed_precondition", String(error));
      }
    }
  }));
  assert.equal((await session.read({ keys: ["number"] }))[0].value.toString(), "16");
});

test("a wrong local clock does not prevent a commit", async (t) => {
  const wrongTime = Date.now() + 86_400_000;
  t.mock.method(Date, "now", () => wrongTime);
  const { transactionId } = await client.newSession().commit({ writes: [jubilee.putValue("clock", "")] });
  assert.ok(parseInt(transactionId.replace("-", "").slice(0, 12), 16) < wrongTime);
});

test("merging tokens keeps the newest", async () => {
  const session = client.newSession();
  const others = Array.from({ length: 300 }, () => client.newSession());
  const results = await Promise.all(others.map((other, index) => other.commit({ writes: [jubilee.putValue(`many/${index}`, "")] })));
  session.mergeToken(others.map((other) => other.getToken()).join(","));
  const newestIndex = results.findIndex(({ version }) => results.every((other) => other.version <= version));
  assert.equal(session.getToken().split(".")[0], others[newestIndex]?.getToken());
  await session.read({ keys: ["many/0"] });
  assert.equal(session.getToken().length, 100);
});

test("an exported token of several elements continues a session, also beside an invalid one", async () => {
  const session = client.newSession();
  await Promise.all([0, 1, 2].map((index) => session.commit({ writes: [jubilee.putValue(`overlapping/${index}`, "")] })));
  const token = session.getToken();
  assert.equal(encodeURIComponent(token), token);
  const reply = await fetch(`${cluster.urls[0]}/jubilee.v1.TransactionService/Read`, {
    method: "POST", body: "{}", headers: { "Authorization": `Bearer ${cluster.apiToken}`, "Content-Type": "application/json", "Jubilee-Session-Token": token },
  });
  assert.equal(reply.status, 200, await reply.text());
  const resumed = client.newSession(`${token},Ag${"A".repeat(98)}`);
  assert.ok((await resumed.read({ keys: ["overlapping/0"] }))[0].exists);
  assert.equal(resumed.getToken().length, 100);
});

test("a commit copies its buffers, and carries 15 MiB", async () => {
  const session = client.newSession();
  const value = Buffer.alloc(1 << 20, 7);
  const keys = Array.from({ length: 15 }, (_, index) => `large/${index}`);
  const commit = session.commit({ writes: keys.map((key) => jubilee.putValue(key, value)) });
  value.fill(0);
  await commit;
  assert.deepEqual((await session.read({ keys })).map((item) => item.value.equals(Buffer.alloc(1 << 20, 7))), keys.map(() => true));
});

test("bad input is refused, and is not committed", async () => {
  const session = client.newSession();
  const writes = [jubilee.putValue("refused", "")];
  const refusal = { name: "NotCommittedError", code: "invalid_argument" };
  await assert.rejects(session.commit({ writes, condition: [] } as jubilee.CommitRequest), refusal);
  await assert.rejects(session.commit({ writes: [...writes, jubilee.addCounter("k", "n", 1n << 63n)] }), refusal);
  for (const byteCount of [2 << 20, 40 << 20]) {
    await assert.rejects(session.commit({ writes: [...writes, jubilee.putValue("k", Buffer.alloc(byteCount))] }), refusal);
  }
  await assert.rejects(client.newSession("AQ" + "A".repeat(34)).commit({ writes }), refusal);
  await assert.rejects(session.commit({ transactionId: "1", writes }), { ...refusal, name: "JubileeError" });
  await assert.rejects(session.commit({ writes }, { signal: AbortSignal.abort() }), { ...refusal, code: "canceled", transactionId: "" });
  await assert.rejects(new jubilee.Client({ ...options, apiToken: "wrong" }).newSession().commit({ writes }), { name: "NotCommittedError", code: "unauthenticated" });
  await assert.rejects(new jubilee.Client({ ...options, apiToken: "wrong" }).newSession().commit({ transactionId: generateUuidV7(), writes }), { name: "OutcomeUnknownError", code: "unauthenticated" });
  for (const makeMistake of [
    () => client.newSession("cookie"),
    () => jubilee.putValue("\ud800", ""),
    () => jubilee.putValue("k", undefined as unknown as string),
    () => new jubilee.Client({ ...options, urls: [] }),
    () => new jubilee.Client({ ...options, urls: ["http://coordinator.invalid"] }),
    () => new jubilee.Client({ ...options, timeoutMs: 0 }),
  ]) {
    assert.throws(makeMistake, { code: "invalid_argument" });
  }
  assert.equal((await session.read({ keys: ["refused"] }))[0].exists, false);
});

test("a mistake in fieldRange is refused, and does not select another page", async () => {
  for (const fieldRange of [{ startafter: "m" }, { startAfter: "\ud800" }, undefined]) {
    await assert.rejects(client.newSession().read({ keys: [{ key: "k", fieldRange } as jubilee.KeyRead] }), { code: "invalid_argument" });
  }
});

test("an empty list of fields does not select the whole item", async () => {
  await assert.rejects(client.newSession().read({ keys: [{ key: "k", fields: [] }] }), { code: "invalid_argument" });
});

test("an error quotes no credentials of a URL", () => {
  for (const url of ["http://user:hunter2@coordinator.invalid", "https://user:hunter2@"]) {
    assert.throws(() => new jubilee.Client({ ...options, urls: [url] }), (error: Error) => /URL/.test(error.message) && !error.message.includes("hunter2"));
  }
});

test("calls beyond maxInFlight are refused", async () => {
  const session = new jubilee.Client({ ...options, maxInFlight: 1 }).newSession();
  const first = session.read({ keys: ["k"] });
  await assert.rejects(session.read({ keys: ["k"] }), { code: "resource_exhausted" });
  await first;
  await session.read({ keys: ["k"] });
});

test("a client follows its credential functions", async (t) => {
  const urls = [`https://${await startCoordinator(t, cluster, "--tls")}`];
  let caCertificate = "";
  let getToken = (): string => "outdated";
  const client = new jubilee.Client({ urls, apiToken: () => getToken(), caCertificate: () => caCertificate, timeoutMs: 60_000 });
  const readKey = (timeoutMs?: number) => client.newSession().read({ keys: ["tls"] }, { timeoutMs });
  await assert.rejects(readKey(300), { code: "unavailable" });
  caCertificate = readFileSync(`${cluster.directory}/data/credentials/ca.crt`, "utf8");
  await assert.rejects(readKey(), { code: "unauthenticated" });
  getToken = () => cluster.apiToken;
  await sleep(1100);
  await readKey();
  getToken = () => readFileSync(`${cluster.directory}/missing`, "utf8");
  await sleep(1100);
  await readKey();
});

test("TLS requires the cluster's certificate authority", async (t) => {
  const urls = [`https://${await startCoordinator(t, cluster, "--tls")}`];
  const trusting = new jubilee.Client({ ...options, urls, caCertificate: readFileSync(`${cluster.directory}/data/credentials/ca.crt`) });
  await trusting.newSession().commit({ writes: [jubilee.putValue("tls", "")] });
  await assert.rejects(new jubilee.Client({ ...options, urls, timeoutMs: 1000 }).newSession().read({ keys: ["tls"] }), { code: "unavailable" });
});

test("a commit beyond an item's limit names the key and the limit", async () => {
  const session = client.newSession();
  const fields = new Map(Array.from({ length: 8 }, (_, index) => [String(index), Buffer.alloc((1 << 20) - 1)]));
  await session.commit({ writes: [jubilee.putItem("full", { fields })] });
  await assert.rejects(session.commit({ writes: [jubilee.setField("full", "f", "")] }), {
    name: "NotCommittedError", code: "invalid_argument", itemFull: { key: "full", limit: 8 << 20, unit: "bytes" },
  });
});

test("a read follows an index to more keys than a request may name", async () => {
  const session = client.newSession();
  const names = Array.from({ length: 1500 }, (_, index) => String(index).padStart(4, "0"));
  await session.commit({ writes: [
    jubilee.putItem("index", { fields: new Map(names.map((name) => [name, "1499"])) }), jubilee.putValue("entry/1499", "last"),
  ] });
  const [whole, page, plain] = await session.read({ keys: [
    { key: "index", referencedKeyPrefix: "entry/" },
    { key: "index", fieldRange: { limit: 2 }, referencedKeyPrefix: "entry/", referencesByValue: true },
    "index",
  ] });
  assert.deepEqual(whole.referencedItems?.map((item) => item.key), names.map((name) => `entry/${name}`));
  assert.deepEqual(whole.referencedItems?.filter((item) => item.exists).map((item) => item.value.toString()), ["last"]);
  assert.deepEqual(page.referencedItems?.map((item) => item.value.toString()), ["last", "last"]);
  assert.equal(plain.referencedItems, undefined);
  await assert.rejects(session.read({ keys: [{ key: "index", referencedKeyPrefix: "" }] }), { code: "invalid_argument" });
  await assert.rejects(session.runTransaction((tx) => tx.getItem({ key: "index", referencedKeyPrefix: "entry/" })), { code: "invalid_argument" });
});

test("partitions of a key scan have each key once", async () => {
  const expected = Array.from({ length: 3000 }, (_, index) => `scanned/${String(index).padStart(4, "0")}`);
  for (let start = 0; start < expected.length; start += 1000) {
    await client.newSession().commit({ writes: expected.slice(start, start + 1000).map((key) => jubilee.putValue(key, "")) });
  }
  const keys = [];
  for (const index of [0, 1]) {
    let cursor: string | undefined;
    const request = { prefix: "scanned/", partition: { index, count: 2 } };
    for await (const page of client.scanKeys(request)) {
      keys.push(...page.keys);
      ({ cursor } = page);
      break;
    }
    for await (const page of client.scanKeys({ ...request, cursor })) keys.push(...page.keys);
  }
  assert.deepEqual(keys.sort(), expected);
  await assert.rejects(client.scanKeys({ prefix: "", cursor: "x" }).next(), { code: "invalid_argument" });
  await assert.rejects(client.scanKeys({} as jubilee.ScanKeysRequest).next(), { code: "invalid_argument" });
});

test("descending pages have each name once, from the highest", async () => {
  const session = client.newSession();
  await session.commit({ writes: [jubilee.putItem("log", { fields: { a: "", b: "", d: "", e: "" }, counters: { c: 1n } })] });
  const pages = [];
  for (let startAfter: string | undefined = ""; startAfter !== undefined; ) {
    const read = { key: "log", fieldRange: { startAfter: startAfter as string, limit: 3, isDescending: true } };
    const page: jubilee.Item = (await session.read({ keys: [read] }))[0];
    pages.push([...page.fields.keys(), ...page.counters.keys()].join(""));
    startAfter = page.nextStartAfter;
  }
  assert.deepEqual(pages, ["edc", "ba"]);
});
