import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError } from "@connectrpc/connect";
import { Outcome, RejectionSchema } from "../src/generated/jubilee/v1/transaction_pb.js";
import * as jubilee from "../src/index.js";
import { FaultProxy, startCluster } from "./cluster.js";
import { type MockResponse, startMockCoordinator } from "./mock.js";

const cluster = await startCluster("--shards=4");
const options = { urls: cluster.urls, apiToken: cluster.apiToken, timeoutMs: 60_000 };
const client = new jubilee.Client(options);
after(() => cluster.stop());

const commitWrites = (...writes: jubilee.Write[]) => client.newSession().commit({ writes });
const decodeNumber = (item: jubilee.Item) => Number(item.value.toString());
const readNumbers = async (...keys: string[]) => (await client.newSession().read({ keys })).map(decodeNumber);

async function incrementValue(transaction: jubilee.Transaction, key: string): Promise<number> {
  const value = decodeNumber(await transaction.getItem(key)) + 1;
  transaction.addWrites(jubilee.putValue(key, String(value)));
  return value;
}

test("concurrent increments each apply once", async () => {
  const results = await Promise.all(Array.from({ length: 16 }, () => client.newSession().runTransaction((transaction) => incrementValue(transaction, "count"))));
  assert.deepEqual(results.map(({ result }) => result).sort((left, right) => left - right), Array.from({ length: 16 }, (_, index) => index + 1));
  const [item] = await client.newSession().read({ keys: ["count"] });
  assert.equal(item.version, results.find(({ result }) => result === 16)?.commit?.version);
});

test("concurrent transfers with sequential and parallel reads always see the same total", async () => {
  const keys = ["account/0", "account/1", "account/2"];
  await commitWrites(...keys.map((key) => jubilee.putValue(key, "100")));
  const totals = new Set<number>();
  await Promise.all(Array.from({ length: 12 }, (_, index) => client.newSession().runTransaction(async (transaction) => {
    const [source, target, other] = [0, 1, 2].map((offset) => keys[(index + offset) % keys.length]) as [string, string, string];
    const sourceBalance = decodeNumber(await transaction.getItem(source));
    const [targetItem, otherItem] = await Promise.all([transaction.getItem(target), transaction.getItem(other)]);
    totals.add(sourceBalance + decodeNumber(targetItem) + decodeNumber(otherItem));
    transaction.addWrites(jubilee.putValue(source, String(sourceBalance - 1)), jubilee.putValue(target, String(decodeNumber(targetItem) + 1)));
  })));
  assert.deepEqual([[...totals], await readNumbers(...keys)], [[300], [100, 100, 100]]);
});

const accessChecks: Record<string, (transaction: jubilee.Transaction) => Promise<boolean>> = {
  getField: async (transaction) => (await transaction.getField("acl", "carl")) !== undefined,
  getItem: async (transaction) => (await transaction.getItem("acl")).fields.has("carl"),
  "named fields": async (transaction) => (await transaction.getItem({ key: "acl", fields: ["carl"] })).fields.has("carl"),
  fieldRange: async (transaction) => (await transaction.getItem({ key: "acl", fieldRange: {} })).fields.has("carl"),
};
for (const [name, checkAccess] of Object.entries(accessChecks)) {
  test(`after an access check by ${name}, a closure never reads a card that follows the removal`, async () => {
    await commitWrites(jubilee.setField("acl", "carl", "guest"), jubilee.putValue("card", "welcome"));
    const cards: string[] = [];
    const outcome = await client.newSession().runTransaction(async (transaction) => {
      if (!(await checkAccess(transaction))) return "denied";
      await commitWrites(jubilee.deleteField("acl", "carl"));
      await commitWrites(jubilee.putValue("card", "confidential"));
      await transaction.getItem("card").then((card) => cards.push(card.value.toString()), () => undefined);
      return "allowed"; // The closure has caught the conflict.
    });
    assert.deepEqual([outcome, cards], [{ result: "denied", commit: undefined }, []]);
  });
}

test("a parallel read carries the conditions of the previous one, and only a repeated run reserves", async (t) => {
  const requests: [conditionCount: number, reservedId: string][] = [];
  const commitIds: string[] = [];
  const { url } = await startMockCoordinator(t, (call): MockResponse => {
    if (call.case === "commit") return commitIds.push(call.value.transactionId) === 1 ? { case: "error", value: { code: "aborted" } } : { case: "commit", value: {} };
    assert.ok(call.case === "read");
    requests.push([call.value.conditions.length, call.value.reserveForTransactionId]);
    return { case: "read", value: { items: call.value.keys.map(({ key }) => ({ key, version: "1" })) } };
  });
  await new jubilee.Client({ ...options, urls: [url] }).newSession().runTransaction((transaction) => Promise.all(["a", "b"].map((key) => incrementValue(transaction, key))));
  assert.deepEqual(requests, [[0, ""], [1, ""], [0, commitIds[1]], [1, commitIds[1]]]);
  assert.notEqual(commitIds[0], commitIds[1]);
});

test("a slow closure keeps its lock until its commit", async () => {
  let isWriting = true;
  const writer = (async () => {
    while (isWriting) await commitWrites(jubilee.addCounter("busy", "count", 1n));
  })();
  let runCount = 0;
  try {
    await client.newSession().runTransaction(async (transaction) => {
      await transaction.getItem("busy");
      // No lease without the run time lasts this long. The limit on the runs allows for a stalled host.
      assert.ok(++runCount <= 4, "the closure lost its lock in each run");
      await sleep(1200);
      transaction.addWrites(jubilee.setField("busy", "name", "value"));
    }, { timeoutMs: 30_000 });
  } finally {
    isWriting = false;
    await writer;
  }
});

test("a repeated run omits its duration for a coordinator that does not announce that field", async (t) => {
  const hasDuration: boolean[] = [];
  let commitCount = 0;
  const { url } = await startMockCoordinator(t, (call): MockResponse => {
    if (call.case === "commit") return ++commitCount === 1 ? { case: "error", value: { code: "failed_precondition" } } : { case: "commit", value: {} };
    assert.ok(call.case === "read");
    hasDuration.push(call.value.reserveDurationMs !== undefined);
    return { case: "read", value: { items: call.value.keys.map(({ key }) => ({ key, version: "1" })) } };
  });
  await new jubilee.Client({ ...options, urls: [url] }).newSession().runTransaction(async (transaction) => {
    await incrementValue(transaction, "a");
    await sleep(10);
  });
  assert.deepEqual(hasDuration, [false, false]);
});

test("a read is repeated without its duration if the coordinator behind its URL no longer accepts that field", async (t) => {
  let [commitCount, rejectionCount] = [0, 0];
  const mock = await startMockCoordinator(t, (call): MockResponse => {
    if (call.case === "commit") return ++commitCount === 1 ? { case: "error", value: { code: "failed_precondition" } } : { case: "commit", value: {} };
    assert.ok(call.case === "read");
    if (call.value.reserveDurationMs === undefined) return { case: "read", value: { items: call.value.keys.map(({ key }) => ({ key, version: "1" })) } };
    rejectionCount++;
    throw new ConnectError("unknown field", Code.InvalidArgument, {}, [{ desc: RejectionSchema, value: { code: "invalid_argument" } }]);
  });
  mock.announcesReserveDuration = true;
  await new jubilee.Client({ ...options, urls: [mock.url] }).newSession().runTransaction((transaction) => incrementValue(transaction, "a"));
  assert.deepEqual([commitCount, rejectionCount > 0], [2, true]);
});

test("a repeated run reserves the whole item of a partial read, except for getField", async (t) => {
  const reads: string[] = [];
  let commitCount = 0;
  const { url } = await startMockCoordinator(t, (call): MockResponse => {
    if (call.case === "commit") return ++commitCount === 1 ? { case: "error", value: { code: "failed_precondition" } } : { case: "commit", value: {} };
    assert.ok(call.case === "read");
    const { keys, reserveForTransactionId } = call.value;
    if (reserveForTransactionId !== "") reads.push(keys.map(({ key, fields, fieldRange }) => (fields.length > 0 || fieldRange ? `part of ${key}` : key)).join());
    return { case: "read", value: { items: keys.map(({ key }) => ({ key, version: "1" })) } };
  });
  await new jubilee.Client({ ...options, urls: [url] }).newSession().runTransaction(async (transaction) => {
    await transaction.getItems({ key: "a", fields: ["name"] }, { key: "b", fieldRange: {} }, "c");
    await transaction.getField("d", "name");
    transaction.addWrites(jubilee.deleteKey("e"));
  });
  assert.deepEqual(reads, ["a,b", "part of a,part of b,c", "part of d"]);
});

test("a conflict in a read that is not awaited causes no unhandled rejection", async () => {
  let runCount = 0;
  await client.newSession().runTransaction(async (transaction) => {
    await transaction.getItem("first");
    if (++runCount === 1) await commitWrites(jubilee.putValue("first", "changed"));
    for (const read of [transaction.getItem("second"), transaction.getItem("third"), transaction.getField("fourth", "name")]) await read;
  });
  assert.equal(runCount, 2);
});

test("getField conflicts only with a change of its field", async () => {
  for (const [changedField, expectedRunCount] of [["other", 1], ["name", 2]] as const) {
    let runCount = 0;
    await client.newSession().runTransaction(async (transaction) => {
      await transaction.getField("profile", "name");
      if (++runCount === 1) await commitWrites(jubilee.setField("profile", changedField, "changed"));
      transaction.addWrites(jubilee.putValue("greeting", ""));
    });
    assert.equal(runCount, expectedRunCount);
  }
});

test("a read after buffered writes equals the read after their commit", async () => {
  const key = "buffered";
  const writes = [
    jubilee.putItem(key, { value: "v", fields: { b: "1", c: "2" }, counters: { b: 3n } }), jubilee.deleteKey(key),
    jubilee.setField(key, "a", "x"), jubilee.deleteField(key, "b"), jubilee.addCounter(key, "b", -5n),
  ];
  const keys = [key, { key, fields: ["a", "b"] }];
  const describeItems = (items: jubilee.Item[]) => items.map((item) => JSON.stringify({ ...item, version: "" }));
  for (const first of writes) {
    for (const second of writes) {
      const session = client.newSession();
      const { result } = await session.runTransaction((transaction) => (transaction.addWrites(first, second), transaction.getItems(...keys)));
      assert.deepEqual(describeItems(result), describeItems(await session.read({ keys })), `${first.kind.case}, ${second.kind.case}`);
    }
  }
});

test("a failed closure, read, write or counter bound writes nothing, and is not repeated", async () => {
  const closureError = new Error("closure failed");
  const invalid = { name: "NotCommittedError", code: "invalid_argument" };
  const cases: [(transaction: jubilee.Transaction) => unknown, object][] = [
    [() => Promise.reject(closureError), closureError],
    [(transaction) => transaction.getItem("").catch(() => undefined), invalid],
    [(transaction) => transaction.getItem({ key: "unwritten", fieldRange: {} }), invalid],
    [(transaction) => transaction.addWrites(jubilee.putValue("", "")), invalid],
    [(transaction) => transaction.addWrites(jubilee.addCounterWithin("stock", "count", -1n, 0n, 9n)), { name: "NotCommittedError", code: "failed_precondition" }],
  ];
  for (const [failStep, expectedError] of cases) {
    let runCount = 0;
    await assert.rejects(client.newSession().runTransaction(async (transaction) => {
      runCount++;
      await incrementValue(transaction, "unwritten");
      await failStep(transaction);
    }), expectedError);
    assert.deepEqual([runCount, await readNumbers("unwritten")], [1, [0]]);
  }
});

test("a transaction copies its writes, and is unusable after its closure", async () => {
  const { result: finished } = await client.newSession().runTransaction((transaction) => {
    const value = Buffer.from("1");
    transaction.addWrites(jubilee.putValue("copied", value));
    value.write("2");
    return transaction;
  });
  assert.deepEqual(await readNumbers("copied"), [1]);
  assert.throws(() => finished.addWrites(jubilee.deleteKey("copied")), { code: "invalid_argument" });
  assert.throws(() => finished.getItem("copied"), { code: "invalid_argument" });
});

test("a commit whose reply is lost applies once", async (t) => {
  const proxy = await new FaultProxy(cluster.urls[0] as string).start();
  t.after(() => proxy.close());
  const proxyClient = new jubilee.Client({ ...options, urls: [proxy.url] });
  await proxyClient.newTransactionId("lost");
  const healTimer = setInterval(() => proxy.droppedCount > 0 && (proxy.mode = "forward"), 5);
  t.after(() => clearInterval(healTimer));
  let runCount = 0;
  await proxyClient.newSession().runTransaction(async (transaction) => {
    runCount++;
    await incrementValue(transaction, "lost");
    proxy.mode = "resetOnReply";
  });
  assert.deepEqual([proxy.droppedCount > 0, runCount, await readNumbers("lost")], [true, 1, [1]]);
});

for (const outcome of [Outcome.COMMITTED, Outcome.ABORTED]) {
  test(`an unknown outcome ends the call, and the next call settles it as ${Outcome[outcome]} before its closure`, async (t) => {
    const events: string[] = [];
    const { url } = await startMockCoordinator(t, (call): MockResponse => {
      events.push(String(call.case));
      return call.case === "settle" ? { case: "settle", value: { outcome } } : { case: "error", value: { code: "unauthenticated" } };
    });
    const session = new jubilee.Client({ ...options, urls: [url] }).newSession();
    await assert.rejects(session.runTransaction((transaction) => (events.push("run"), transaction.addWrites(jubilee.deleteKey("a")))), jubilee.OutcomeUnknownError);
    const nextCall = session.runTransaction(() => events.push("run"));
    await (outcome === Outcome.COMMITTED ? nextCall : assert.rejects(nextCall, { name: "NotCommittedError", code: "predecessor_aborted" }));
    assert.deepEqual([events, session.getUnknownCommits()], [["run", "commit", "settle", ...(outcome === Outcome.COMMITTED ? ["run"] : [])], []]);
  });
}

test("an aborted signal fails the next read, and the call", async () => {
  const controller = new AbortController();
  await assert.rejects(client.newSession().runTransaction(async (transaction) => {
    await incrementValue(transaction, "canceled");
    controller.abort();
    await transaction.getItem("other");
  }, { signal: controller.signal }), { name: "NotCommittedError", code: "canceled" });
});

test("a closure runs again if a counter bound fails for a limit that it has read before a change", { timeout: 120_000 }, async () => {
  for (let index = 0; index < 20; index++) {
    const [plan, team] = [`stale-plan/${index}`, `stale-team/${index}`];
    await commitWrites(jubilee.putValue(plan, "5"), jubilee.addCounter(team, "seats", 2n));
    const { result } = await client.newSession().runTransaction(async (transaction) => {
      const limit = decodeNumber(await transaction.getItem(plan));
      if (limit === 5) await commitWrites(jubilee.putValue(plan, "10"), jubilee.addCounter(team, "seats", 5n));
      transaction.addWrites(jubilee.addCounterWithin(team, "seats", 1n, 0n, BigInt(limit)));
      return limit;
    });
    assert.equal(result, 10);
  }
});
