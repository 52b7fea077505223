import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Outcome } from "../src/generated/jubilee/v1/transaction_pb.js";
import { Client, OutcomeUnknownError, putValue } from "../src/index.js";
import { getIdTime } from "../src/transactionid.js";
import { reserveClosedPort } from "./cluster.js";
import { type MockResponse, startMockCoordinator } from "./mock.js";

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

/** Starts a coordinator that commits the IDs within 10 minutes of `clusterTime`, and records the IDs of all commits. */
async function startRangeCheckingCoordinator(t: TestContext): Promise<{ url: string; clusterTime: number; committedIds: string[]; refusedIds: string[] }> {
  const state = { url: "", clusterTime: Date.now(), committedIds: [] as string[], refusedIds: [] as string[] };
  ({ url: state.url } = await startMockCoordinator(t, (call) => {
    assert.ok(call.case === "commit" || call.case === "getOutcome");
    const isValid = Math.abs(getIdTime(call.value.transactionId) - state.clusterTime) <= 600_000;
    if (call.case === "getOutcome") return { case: "getOutcome", value: { outcome: isValid ? Outcome.UNDECIDED : Outcome.EXPIRED } };
    (isValid ? state.committedIds : state.refusedIds).push(call.value.transactionId);
    return isValid ? committed : newError("out_of_range");
  }, () => state.clusterTime));
  return state;
}

for (const clockErrorMs of [-3_600_000, 3_600_000, -600_001, 601_000]) {
  test(`with a clock error of ${clockErrorMs} ms, each commit has one ID`, async (t) => {
    const coordinator = await startRangeCheckingCoordinator(t);
    t.mock.method(Date, "now", () => coordinator.clusterTime + clockErrorMs);
    const session = newSession(coordinator.url);
    for (let index = 0; index < 2; index++) await session.commit(request);
    assert.deepEqual([coordinator.committedIds.length, coordinator.refusedIds], [2, []]);
  });
}

for (const clockStepMs of [3_600_000, 600_001, -601_000, -3_600_000]) {
  test(`after a step of ${clockStepMs} ms in the cluster's time and with a stopped coordinator, a sent ID is not replaced, and the next has the new time`, async (t) => {
    const coordinator = await startRangeCheckingCoordinator(t);
    let elapsedMs = 0;
    t.mock.method(performance, "now", () => elapsedMs);
    t.mock.method(Date, "now", () => elapsedMs);
    t.mock.method(Math, "random", () => 0); // The query of the time goes to the first URL, and the commit to the second.
    const client = new Client({ urls: [coordinator.url, `http://127.0.0.1:${await reserveClosedPort(t)}`], apiToken: "token", timeoutMs: 60_000 });
    await client.newTransactionId();
    elapsedMs = 5000;
    coordinator.clusterTime += elapsedMs + clockStepMs;
    const session = client.newSession();
    await assert.rejects(session.commit(request), { name: "OutcomeUnknownError", code: "out_of_range" });
    assert.deepEqual([coordinator.committedIds.length, coordinator.refusedIds.length], [0, 1]);
    assert.deepEqual(session.getUnknownCommits(), coordinator.refusedIds);
    for (let index = 0; index < 2; index++) await client.newSession().commit(request);
    assert.deepEqual([coordinator.committedIds.length, coordinator.refusedIds.length], [2, 1]);
  });
}

for (const isRepeatedByProxy of [false, true]) {
  test(`a committed ID that expires before ${isRepeatedByProxy ? "a proxy" : "the client"} repeats it is not replaced`, async (t) => {
    const committedIds: string[] = [];
    let clusterTime = Date.now();
    const { url } = await startMockCoordinator(t, (call) => {
      if (call.case !== "commit") return { case: "getOutcome", value: { outcome: Outcome.EXPIRED } };
      if (committedIds.includes(call.value.transactionId)) return newError("out_of_range");
      if (committedIds.push(call.value.transactionId) > 1) return committed;
      clusterTime += 3_600_000; // The client's host is suspended, and misses the reply.
      return newError(isRepeatedByProxy ? "out_of_range" : "unavailable");
    }, () => clusterTime);
    await assert.rejects(newSession(url).commit(request), { name: "OutcomeUnknownError", code: "out_of_range" });
    assert.equal(committedIds.length, 1);
  });
}

test("an ID has the cluster's time after a suspension of 30 s", async (t) => {
  const coordinator = await startRangeCheckingCoordinator(t);
  t.mock.method(performance, "now", () => 1);
  t.mock.method(Date, "now", () => coordinator.clusterTime);
  const session = newSession(coordinator.url);
  await session.commit(request);
  coordinator.clusterTime += 30_000;
  assert.equal(getIdTime((await session.commit(request)).transactionId), coordinator.clusterTime);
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
