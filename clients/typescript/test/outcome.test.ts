import assert from "node:assert/strict";
import { test } from "node:test";
import { v7 as generateUuidV7 } from "uuid";
import { Outcome } from "../src/generated/jubilee/v1/transaction_pb.js";
import { Client, OutcomeUnknownError, putValue } from "../src/index.js";
import { getIdTime } from "../src/transactionid.js";
import { reserveClosedPort } from "./cluster.js";
import { disableIdPlacement, type MockResponse, startMockCoordinator } from "./mock.js";

disableIdPlacement();

const request = { writes: [putValue("key", "")] };
const committed: MockResponse = { case: "commit", value: { version: "1" } };
const newError = (code: string): MockResponse => ({ case: "error", value: { code } });
const newSession = (...urls: string[]) => new Client({ urls, apiToken: "token", timeoutMs: 60_000 }).newSession();

for (const code of ["resource_exhausted", "unauthenticated", "invalid_argument"]) {
  test(`${code} may answer a proxy's second copy, so the outcome is unknown`, async (t) => {
    const controller = new AbortController();
    const session = newSession((await startMockCoordinator(t, () => newError(code))).url);
    t.mock.method(Math, "random", () => (controller.abort(), 0)); // The call ends in its first backoff.
    await assert.rejects(session.commit(request, { signal: controller.signal }), OutcomeUnknownError);
    assert.equal(session.getUnknownCommits().length, 1);
  });
}

test("a refused commit succeeds if its first copy has committed", async (t) => {
  const { url } = await startMockCoordinator(t, (call) => (call.case === "settle" ? { case: "settle", value: { outcome: Outcome.COMMITTED, version: "7" } } : newError("invalid_argument")));
  assert.equal((await newSession(url).commit(request)).version, "7");
});

for (const [clockErrorMs, expectedCount] of [[-3_600_000, 2], [3_600_000, 2], [-600_001, 0]] as const) {
  test(`with a clock error of ${clockErrorMs} ms and a stopped coordinator, an ID is replaced only if it was never valid`, async (t) => {
    const clusterTime = Date.now();
    let [commitCount, refusalCount] = [0, 0];
    const { url } = await startMockCoordinator(t, (call) => {
      if (call.case !== "commit" && call.case !== "getOutcome") return { case: "newTransactionId", value: { transactionId: generateUuidV7({ msecs: clusterTime }) } };
      const isValid = Math.abs(getIdTime(call.value.transactionId) - clusterTime) <= 600_000;
      if (call.case === "getOutcome") return { case: "getOutcome", value: { outcome: isValid ? Outcome.UNDECIDED : Outcome.EXPIRED } };
      return isValid ? (commitCount++, committed) : (refusalCount++, newError("out_of_range"));
    });
    t.mock.method(Math, "random", () => 0); // The first call goes to the first URL.
    t.mock.method(Date, "now", () => clusterTime + clockErrorMs);
    const session = newSession(`http://127.0.0.1:${await reserveClosedPort(t)}`, url);
    if (expectedCount === 0) await assert.rejects(session.commit(request), { name: "OutcomeUnknownError", code: "out_of_range" });
    for (let index = 0; index < expectedCount; index++) await session.commit(request);
    assert.deepEqual([commitCount, refusalCount], [expectedCount, 1]);
  });
}

test("known bug typescript-future-id-replaced: a delayed copy does not apply a commit twice", async (t) => {
  const [clusterTime, receivedIds] = [Date.now(), new Set<string>()];
  const { url } = await startMockCoordinator(t, (call) => {
    if (call.case !== "commit") return { case: "newTransactionId", value: { transactionId: generateUuidV7({ msecs: clusterTime }) } };
    receivedIds.add(call.value.transactionId); // A copy of each commits once the cluster's time has reached it.
    return getIdTime(call.value.transactionId) > clusterTime + 600_000 ? newError("out_of_range") : committed;
  });
  t.mock.method(Date, "now", () => clusterTime + 601_000);
  await newSession(url).commit(request);
  assert.throws(() => assert.equal(receivedIds.size, 1), "the bug is fixed: remove the expected failure");
});

test("a reply renews a token of the same timestamp", async (t) => {
  const [oldToken, sessionToken] = ["AQ".padEnd(35, "A") + "B", "AQ".padEnd(35, "A") + "C"];
  const session = newSession((await startMockCoordinator(t, () => ({ case: "read", value: { sessionToken } }))).url);
  session.mergeToken(oldToken);
  await session.read({ keys: [] });
  session.mergeToken(oldToken);
  assert.equal(session.getToken(), sessionToken);
});

test("a coordinator is avoided after it fails a call that another one serves", async (t) => {
  let failureCount = 0;
  const cutOff = await startMockCoordinator(t, () => (failureCount++, newError("unavailable")));
  const session = newSession(cutOff.url, (await startMockCoordinator(t, () => committed)).url);
  t.mock.method(performance, "now", () => 1); // The avoidance does not end.
  for (let index = 0; index < 10; index++) await session.commit(request);
  assert.equal(failureCount, 1);
});
