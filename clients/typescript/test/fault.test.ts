import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { v7 as generateUuidV7 } from "uuid";
import { addCounter, Client, type CommitRequest, OutcomeUnknownError, type Session } from "../src/index.js";
import { FaultProxy, findFreePort, type ProxyMode, startCluster } from "./cluster.js";

const cluster = await startCluster("--shards=4");
after(() => cluster.stop());

function newClient(urls: string[]): Client {
  return new Client({ urls, apiToken: cluster.apiToken, timeoutMs: 60_000 });
}

async function startProxy(t: TestContext, url: string): Promise<FaultProxy> {
  const proxy = await new FaultProxy(url).start();
  t.after(() => proxy.close());
  return proxy;
}

function newIncrement(key: string): CommitRequest {
  return { writes: [addCounter(key, "count", 1n)] };
}

async function readCount(key: string): Promise<bigint> {
  return (await newClient(cluster.urls).newSession().read({ keys: [key] }))[0].counters.get("count") ?? 0n;
}

async function waitUntil(isDone: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = performance.now() + 60_000; !(await isDone()); await sleep(10)) assert.ok(performance.now() < deadline);
}

/** Makes a commit lose its request or its reply, cancels it, and returns its ID. */
async function loseCommit(proxy: FaultProxy, session: Session, mode: ProxyMode, key: string): Promise<string> {
  proxy.mode = mode;
  const controller = new AbortController();
  const failure = session.commit(newIncrement(key), { signal: controller.signal }).catch((error: unknown) => error);
  await waitUntil(() => proxy.droppedCount > 0);
  controller.abort();
  const error = await failure;
  proxy.heal();
  assert.ok(error instanceof OutcomeUnknownError, String(error));
  assert.deepEqual(session.getUnknownCommits(), [error.transactionId]);
  return error.transactionId;
}

for (const mode of ["resetOnReply", "dropReplies", "dropRequests"] as const) {
  test(`${mode}: the commit moves to another coordinator and applies once`, async (t) => {
    const proxy = await startProxy(t, cluster.urls[0]);
    proxy.mode = mode;
    const session = newClient([proxy.url, cluster.urls[1]]).newSession();
    await session.commit(newIncrement(mode));
    await session.commit(newIncrement(mode)); // One of two consecutive calls starts at the proxy.
    assert.ok(proxy.droppedCount > 0);
    assert.equal(await readCount(mode), 2n);
  });

  const isCommitted = mode !== "dropRequests";
  test(`${mode}: the session settles its unknown commit before its next commit`, async (t) => {
    const proxy = await startProxy(t, cluster.urls[0]);
    const session = newClient([proxy.url]).newSession();
    const transactionId = await loseCommit(proxy, session, mode, `settle/${mode}`);
    const next = await session.commit(newIncrement("next"));
    assert.deepEqual(session.getUnknownCommits(), []);
    const first = await newClient(cluster.urls).newSession().getOutcome(transactionId);
    assert.equal(first.outcome, isCommitted ? "committed" : "aborted");
    assert.ok(first.outcome !== "committed" || first.version < next.version);
    assert.equal(await readCount(`settle/${mode}`), isCommitted ? 1n : 0n);
  });

  test(`${mode}: the caller's retry applies once, and a refused retry stays unknown`, async (t) => {
    const proxy = await startProxy(t, cluster.urls[0]);
    const session = newClient([proxy.url]).newSession();
    const key = `retry/${mode}`;
    const request = { ...newIncrement(key), transactionId: (await loseCommit(proxy, session, mode, key)).toUpperCase() };
    await assert.rejects(session.commit(request, { signal: AbortSignal.abort() }), OutcomeUnknownError);
    await session.commit(request);
    assert.deepEqual(session.getUnknownCommits(), []);
    assert.equal(await readCount(key), 1n);
  });
}

test("a commit does not start while an earlier one cannot be settled", async (t) => {
  const proxy = await startProxy(t, cluster.urls[0]);
  const session = newClient([proxy.url]).newSession();
  proxy.mode = "resetOnReply";
  await assert.rejects(session.commit(newIncrement("removal"), { timeoutMs: 500 }), { name: "OutcomeUnknownError", code: "unavailable" });
  await assert.rejects(session.commit(newIncrement("post"), { timeoutMs: 500 }), { name: "NotCommittedError", code: "unsettled_commit" });
  assert.equal(await readCount("post"), 0n);
});

test("an expired unknown commit blocks the session until it is waived", async (t) => {
  const proxy = await startProxy(t, cluster.urls[0]);
  const session = newClient([proxy.url]).newSession();
  const transactionId = generateUuidV7({ msecs: 1 });
  proxy.mode = "dropRequests";
  await assert.rejects(session.commit({ ...newIncrement("expired"), transactionId }, { timeoutMs: 200 }), OutcomeUnknownError);
  proxy.heal();
  await assert.rejects(session.commit(newIncrement("expired")), { code: "unsettled_commit", message: /expired/ });
  session.waiveUnknownCommit(transactionId);
  await session.commit(newIncrement("expired"));
  assert.equal(await readCount("expired"), 1n);
});

test("concurrent commits apply once each while connections break and a coordinator is down", async (t) => {
  const proxies = await Promise.all(cluster.urls.map((url) => startProxy(t, url)));
  const client = newClient([`http://127.0.0.1:${await findFreePort()}`, ...proxies.map((proxy) => proxy.url)]);
  let commitCount = 0;
  await Promise.all(Array.from({ length: 32 }, async () => {
    const session = client.newSession();
    for (let index = 0; index < 25; index++) {
      await session.commit(newIncrement("shared"));
      if (++commitCount % 40 === 0) proxies[(commitCount / 40) % 2]?.heal();
    }
  }));
  assert.equal(await readCount("shared"), 800n);
});

test("close ends a commit in progress as unknown", async (t) => {
  const proxy = await startProxy(t, cluster.urls[0]);
  proxy.mode = "dropReplies";
  const client = newClient([proxy.url]);
  const rejection = assert.rejects(client.newSession().commit(newIncrement("closed")), { name: "OutcomeUnknownError", code: "canceled" });
  await waitUntil(() => proxy.droppedCount > 0);
  client.close();
  await rejection;
});
