import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { v7 as generateUuidV7 } from "uuid";
import { Outcome } from "../src/generated/jubilee/v1/transaction_pb.js";
import { Client, OutcomeUnknownError, putValue, type Session } from "../src/index.js";
import { type MockResponse, startMockCoordinator } from "./mock.js";

const request = { writes: [putValue("key", "")] };
const newOutcome = (outcome: Outcome): MockResponse => ({ case: "settle", value: { outcome } });
const newError = (code: string): MockResponse => ({ case: "error", value: { code } });

/** Returns a session in which `unknownCount` commits have failed with `code`. Its coordinator commits every other ID. */
async function startSession(t: TestContext, unknownCount: number, code: string, answerSettle: (id: string) => MockResponse): Promise<{ session: Session; ids: string[] }> {
  const ids = Array.from({ length: unknownCount }, () => generateUuidV7());
  const { url } = await startMockCoordinator(t, (call) => {
    if (call.case === "settle") return answerSettle(call.value.transactionId);
    return call.case === "commit" && ids.includes(call.value.transactionId) ? newError(code) : { case: "commit", value: { version: "1" } };
  });
  const session = new Client({ urls: [url], apiToken: "token", timeoutMs: 60_000 }).newSession();
  await Promise.all(ids.map((transactionId) => assert.rejects(session.commit({ ...request, transactionId }), OutcomeUnknownError)));
  assert.deepEqual(session.getUnknownCommits(), ids);
  return { session, ids };
}

for (const [name, reply] of Object.entries({ "has expired": newOutcome(Outcome.EXPIRED), "is from the future": newError("out_of_range") })) {
  test(`a commit whose ID ${name} blocks its session until it is waived`, async (t) => {
    const { session, ids } = await startSession(t, 1, "out_of_range", () => reply);
    await Promise.all([0, 1].map(() => assert.rejects(session.commit(request), { name: "NotCommittedError", code: "unsettled_commit" })));
    for (const id of ids) session.waiveUnknownCommit(id);
    await session.commit(request);
  });
}

test("overlapping commits settle each unknown commit once, and report all aborts in one error", async (t) => {
  let settleCount = 0;
  const { session, ids } = await startSession(t, 200, "unauthenticated", () => (settleCount++, newOutcome(Outcome.ABORTED)));
  t.mock.timers.enable({ apis: ["setTimeout"] }); // An attempt that times out on a slow host is sent again.
  await Promise.all(ids.map(() => assert.rejects(session.commit(request), { code: "predecessor_aborted", abortedTransactionIds: ids })));
  await session.commit(request);
  assert.equal(settleCount, ids.length);
});

test("an abort is stored until an error names it", async (t) => {
  const outcomes = [Outcome.ABORTED, Outcome.ABORTED];
  const { session, ids } = await startSession(t, 3, "unauthenticated", () => newOutcome(outcomes.shift() ?? Outcome.EXPIRED));
  await assert.rejects(session.commit(request), { code: "unsettled_commit" });
  session.waiveUnknownCommit(ids[2]!);
  await assert.rejects(session.commit({ ...request, afterTransactionIds: ids.slice(1, 2) }), { code: "failed_precondition" });
  await assert.rejects(session.commit(request), { abortedTransactionIds: ids.slice(0, 1) });
  await session.commit(request);
});

test("commits that share a settle request keep their own timeout and signal", async (t) => {
  let reply = newError("unavailable");
  const { session } = await startSession(t, 1, "unauthenticated", () => reply);
  const controller = new AbortController();
  const firstRejection = assert.rejects(session.commit(request, { signal: controller.signal }), { code: "unsettled_commit" });
  const lastCommit = session.commit(request);
  await assert.rejects(session.commit(request, { timeoutMs: 10 }), { code: "unsettled_commit" });
  await assert.rejects(session.commit(request, { signal: AbortSignal.abort() }), { code: "unsettled_commit" });
  controller.abort();
  await firstRejection;
  reply = newOutcome(Outcome.COMMITTED);
  await lastCommit;
  assert.deepEqual(session.getUnknownCommits(), []);
});

test("a failed after ID also lists the other aborted commits", async (t) => {
  const { session, ids } = await startSession(t, 2, "unauthenticated", () => newOutcome(Outcome.ABORTED));
  await assert.rejects(session.commit({ ...request, afterTransactionIds: ids.slice(1) }), { code: "failed_precondition", abortedTransactionIds: ids.slice(0, 1) });
});

test("a retry fails for an abort that its first call could not report", async (t) => {
  const post = { ...request, transactionId: generateUuidV7() };
  let postReply = newError("out_of_range");
  const { session, ids } = await startSession(t, 1, "unauthenticated", (id) => (id === post.transactionId ? postReply : newOutcome(Outcome.ABORTED)));
  const otherRejection = assert.rejects(session.commit(request), { code: "predecessor_aborted" });
  await assert.rejects(session.commit(post), OutcomeUnknownError);
  await otherRejection;
  postReply = newOutcome(Outcome.ABORTED);
  await assert.rejects(session.commit(post), { name: "NotCommittedError", code: "predecessor_aborted", abortedTransactionIds: ids });
});

test("a commit that is canceled while it aborts its own ID is unknown, and its retry fails", async (t) => {
  const post = { ...request, transactionId: generateUuidV7() };
  const controller = new AbortController();
  const { session, ids } = await startSession(t, 1, "unauthenticated", (id) => {
    if (id !== post.transactionId || controller.signal.aborted) return newOutcome(Outcome.ABORTED);
    controller.abort();
    return newError("unavailable");
  });
  const otherRejection = assert.rejects(session.commit(request), { code: "predecessor_aborted" });
  await assert.rejects(session.commit(post, { signal: controller.signal }), OutcomeUnknownError);
  await otherRejection;
  await assert.rejects(session.commit(post), { name: "NotCommittedError", code: "predecessor_aborted", abortedTransactionIds: ids });
});

test("the retry of an ID that another commit has settled names its aborted predecessor", async (t) => {
  const [removalId, postId] = [generateUuidV7(), generateUuidV7()];
  let postReply = newError("unauthenticated");
  const { url } = await startMockCoordinator(t, (call) => {
    if (call.case === "settle") return call.value.transactionId === postId ? postReply : newOutcome(Outcome.ABORTED);
    return newError(call.case === "commit" && call.value.transactionId === postId ? "aborted" : "unauthenticated");
  });
  const session = new Client({ urls: [url], apiToken: "token", timeoutMs: 60_000 }).newSession();
  for (const transactionId of [removalId, postId]) await assert.rejects(session.commit({ ...request, transactionId }), OutcomeUnknownError);
  postReply = newOutcome(Outcome.ABORTED);
  await assert.rejects(session.commit(request), { abortedTransactionIds: [removalId, postId] });
  await assert.rejects(session.commit({ ...request, transactionId: postId }), { name: "NotCommittedError", code: "aborted", abortedTransactionIds: [removalId] });
  assert.deepEqual(session.getUnknownCommits(), []);
});

for (const reporter of ["commit", "settle"] as const) {
  test(`a closure fails if a ${reporter} reports the abort of a predecessor while it runs`, async (t) => {
    const transactionId = generateUuidV7();
    const { url } = await startMockCoordinator(t, (call) => {
      if (call.case === "settle") return newOutcome(Outcome.ABORTED);
      return call.case === "commit" && call.value.transactionId === transactionId ? newError("unauthenticated") : { case: "commit", value: { version: "1" } };
    });
    const session = new Client({ urls: [url], apiToken: "token", timeoutMs: 60_000 }).newSession();
    await assert.rejects(session.runTransaction(async (transaction) => {
      await assert.rejects(session.commit({ ...request, transactionId }), OutcomeUnknownError);
      if (reporter === "commit") await assert.rejects(session.commit(request), { code: "predecessor_aborted" });
      else await session.settle(transactionId);
      transaction.addWrites(...request.writes);
    }), { name: "NotCommittedError", code: "predecessor_aborted", abortedTransactionIds: [transactionId] });
    await session.runTransaction((transaction) => transaction.addWrites(...request.writes));
  });
}
