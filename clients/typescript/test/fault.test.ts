import assert from "node:assert/strict";
import { constants, type ServerHttp2Stream } from "node:http2";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport, createGrpcTransport } from "@connectrpc/connect-node";
import { v7 as generateUuidV7 } from "uuid";
import { RejectionSchema, TransactionService } from "../src/generated/jubilee/v1/transaction_pb.js";
import { addCounter, Client, type CommitRequest, OutcomeUnknownError, putValue, type Session } from "../src/index.js";
import { FaultProxy, type ProxyMode, reserveClosedPort, startCluster, startHttpProxy } from "./cluster.js";

const cluster = await startCluster("--shards=4");
after(() => cluster.stop());

function newClient(urls: string[]): Client {
  return new Client({ urls, apiToken: cluster.apiToken, timeoutMs: 60_000 });
}

/** Returns a client that has the cluster's time and shard count, so that the next fault hits a commit and not that query. */
async function connectClient(urls: string[]): Promise<Client> {
  const client = newClient(urls);
  await client.newTransactionId();
  return client;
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
    const session = (await connectClient([proxy.url, cluster.urls[1]])).newSession();
    proxy.mode = mode;
    await session.commit(newIncrement(mode));
    await session.commit(newIncrement(mode)); // One of two consecutive calls starts at the proxy.
    assert.ok(proxy.droppedCount > 0);
    assert.equal(await readCount(mode), 2n);
  });

  const isCommitted = mode !== "dropRequests";
  test(`${mode}: the session settles its unknown commit before its next commit`, async (t) => {
    const proxy = await startProxy(t, cluster.urls[0]);
    const session = (await connectClient([proxy.url])).newSession();
    const transactionId = await loseCommit(proxy, session, mode, `settle/${mode}`);
    if (!isCommitted) {
      const failure = { name: "NotCommittedError", code: "predecessor_aborted", abortedTransactionIds: [transactionId] };
      const post = { ...newIncrement("card"), transactionId: generateUuidV7() };
      await Promise.all([post, newIncrement("card")].map((request) => assert.rejects(session.commit(request), failure)));
      await assert.rejects(session.commit(post), { name: "NotCommittedError", code: "aborted" });
      assert.equal(await readCount("card"), 0n);
    }
    const next = await session.commit(newIncrement("next"));
    assert.deepEqual(session.getUnknownCommits(), []);
    const first = await newClient(cluster.urls).newSession().getOutcome(transactionId);
    assert.equal(first.outcome, isCommitted ? "committed" : "aborted");
    assert.ok(first.outcome !== "committed" || first.version < next.version);
    assert.equal(await readCount(`settle/${mode}`), isCommitted ? 1n : 0n);
  });

  test(`${mode}: the caller's retry applies once, and a refused retry stays unknown`, async (t) => {
    const proxy = await startProxy(t, cluster.urls[0]);
    const session = (await connectClient([proxy.url])).newSession();
    const key = `retry/${mode}`;
    const request = { ...newIncrement(key), transactionId: (await loseCommit(proxy, session, mode, key)).toUpperCase() };
    await assert.rejects(session.commit(request, { signal: AbortSignal.abort() }), OutcomeUnknownError);
    await session.commit(request);
    assert.deepEqual(session.getUnknownCommits(), []);
    assert.equal(await readCount(key), 1n);
  });
}

test("a first commit whose query of the cluster's time is lost is not committed, and the next one repeats the query", async (t) => {
  const proxy = await startProxy(t, cluster.urls[0]);
  const session = newClient([proxy.url]).newSession();
  proxy.mode = "dropRequests";
  await assert.rejects(session.commit(newIncrement("first"), { timeoutMs: 200 }), { name: "NotCommittedError", transactionId: "" });
  proxy.heal();
  await session.commit(newIncrement("first"));
  assert.equal(await readCount("first"), 1n);
});

test("an abort fails one commit, unless another result has reported it", async (t) => {
  const committed = { ...newIncrement("reported"), transactionId: generateUuidV7() };
  await newClient(cluster.urls).newSession().commit(committed);
  for (const reportAbort of [
    (session: Session, id: string) => session.settle(id),
    (session: Session, id: string) => assert.rejects(session.commit({ ...newIncrement("reported"), afterTransactionIds: [id] }), { code: "failed_precondition" }),
    async (session: Session) => {
      await session.commit(committed);
      await assert.rejects(session.commit(newIncrement("reported")), { code: "predecessor_aborted" });
    },
  ]) {
    const proxy = await startProxy(t, cluster.urls[0]);
    const session = (await connectClient([proxy.url])).newSession();
    await reportAbort(session, await loseCommit(proxy, session, "dropRequests", "reported"));
    await session.commit(newIncrement("next"));
  }
  assert.equal(await readCount("reported"), 1n);
});

test("a commit does not start while an earlier one cannot be settled", async (t) => {
  const proxy = await startProxy(t, cluster.urls[0]);
  const session = (await connectClient([proxy.url])).newSession();
  proxy.mode = "resetOnReply";
  await assert.rejects(session.commit(newIncrement("removal"), { timeoutMs: 500 }), { name: "OutcomeUnknownError", code: "unavailable" });
  await assert.rejects(session.commit(newIncrement("post"), { timeoutMs: 500 }), { name: "NotCommittedError", code: "unsettled_commit" });
  assert.equal(await readCount("post"), 0n);
});

test("an expired unknown commit blocks the session until it is waived", async (t) => {
  const proxy = await startProxy(t, cluster.urls[0]);
  const session = (await connectClient([proxy.url])).newSession();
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
  const client = newClient([`http://127.0.0.1:${await reserveClosedPort(t)}`, ...proxies.map((proxy) => proxy.url)]);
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
  const client = await connectClient([proxy.url]);
  proxy.mode = "dropReplies";
  const rejection = assert.rejects(client.newSession().commit(newIncrement("closed")), { name: "OutcomeUnknownError", code: "canceled" });
  await waitUntil(() => proxy.droppedCount > 0);
  client.close();
  await rejection;
});

test("the attempt after a silent connection loss uses a new connection", async (t) => {
  const proxy = await startProxy(t, cluster.urls[0]);
  const session = (await connectClient([proxy.url])).newSession();
  await session.commit(newIncrement("silent"));
  proxy.freezeConnections();
  // Calls with short timeouts add up to the same evidence as a long one. The last ones may already succeed.
  const readBriefly = () => session.read({ keys: ["silent"] }, { timeoutMs: 500 });
  await assert.rejects(readBriefly(), { code: "unavailable" });
  for (let index = 0; index < 3; index++) await Promise.allSettled([readBriefly()]);
  t.mock.timers.enable({ apis: ["setTimeout"] }); // No timeout can now end an attempt on the old connection.
  await session.commit(newIncrement("silent"), { signal: AbortSignal.timeout(30_000) });
  t.mock.timers.reset();
  assert.equal(await readCount("silent"), 2n);
});

const replyFaults: Record<string, (stream: ServerHttp2Stream, contentType: string) => void> = {
  "status 401": (stream) => stream.respond({ ":status": 401 }, { endStream: true }),
  "status 429": (stream) => stream.respond({ ":status": 429 }, { endStream: true }),
  "ENHANCE_YOUR_CALM": (stream) => stream.close(constants.NGHTTP2_ENHANCE_YOUR_CALM),
  "a truncated message": (stream, contentType) => {
    stream.respond({ ":status": 200, "content-type": contentType });
    stream.end(Uint8Array.of(0, 0, 0, 0, 9, 1));
  },
};

for (const [name, replaceReply] of Object.entries(replyFaults)) {
  test(`${name} from a proxy, in place of a commit's result, is an unknown outcome`, async (t) => {
    const controller = new AbortController();
    let replyCount = 0;
    const url = await startHttpProxy(t, cluster.urls[0], (stream, contentType) => (++replyCount === 1 ? replaceReply(stream, contentType) : controller.abort()));
    const writes = [addCounter(name, "count", 1n), putValue("large", Buffer.alloc(300 << 10))];
    await assert.rejects(newClient([url]).newSession().commit({ writes }, { signal: controller.signal }), OutcomeUnknownError);
    assert.equal(await readCount(name), 1n);
  });
}

for (const [protocol, createTransport] of Object.entries({
  "Connect over HTTP/1.1": (baseUrl: string) => createConnectTransport({ baseUrl, httpVersion: "1.1" }),
  "Connect over HTTP/2": (baseUrl: string) => createConnectTransport({ baseUrl, httpVersion: "2" }),
  "gRPC": (baseUrl: string) => createGrpcTransport({ baseUrl }),
})) {
  test(`${protocol}: a generated client tells a reset connection from an aborted ID by the Rejection detail`, async (t) => {
    const proxy = await startProxy(t, cluster.urls[0]);
    const service = createClient(TransactionService, createTransport(proxy.url));
    const options = { headers: { Authorization: `Bearer ${cluster.apiToken}` } };
    const commitIncrement = (transactionId: string) => service.commit({ transactionId, writes: [addCounter(protocol, "count", 100n)] }, options);
    const getRejections = (transactionId: string) => commitIncrement(transactionId).then(
      () => assert.fail("the commit succeeded"),
      (error: unknown) => ConnectError.from(error).findDetails(RejectionSchema).map(({ code, isFinal }) => ({ code, isFinal })),
    );
    const [abortedId, committedId] = [generateUuidV7(), generateUuidV7()];
    await service.settle({ transactionId: abortedId }, options);
    assert.deepEqual(await getRejections(abortedId), [{ code: "aborted", isFinal: true }]);
    proxy.mode = "resetOnReply";
    assert.deepEqual(await getRejections(committedId), []);
    proxy.heal();
    await commitIncrement(committedId);
    assert.equal(await readCount(protocol), 100n);
  });
}
