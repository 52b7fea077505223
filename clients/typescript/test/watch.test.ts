import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer, Socket } from "node:net";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { addCounter, Client, deleteField, type Item, type JubileeError, putValue, requireFieldExists, setField } from "../src/index.js";
import { FaultProxy, startCluster, startCoordinator } from "./cluster.js";
import { startStreamProxy } from "./streamproxy.js";

const cluster = await startCluster("--shards=4");
after(() => cluster.stop());

function newClient(t: TestContext, urls: string[] = cluster.urls, apiToken = cluster.apiToken): Client {
  const client = new Client({ urls, apiToken, timeoutMs: 60_000 });
  t.after(() => client.close());
  return client;
}

async function waitForVersion(watch: AsyncGenerator<[Item], void>, version: string): Promise<void> {
  while ((await watch.next()).value?.[0].version !== version);
}

test("the watch of a removed contractor ends without the later card", { timeout: 120_000 }, async (t) => {
  const [manager, contractor] = [newClient(t).newSession(), newClient(t).newSession()];
  const draft = await manager.commit({ writes: [setField("acl", "carl", "guest"), putValue("card", "draft")] });
  const watch = contractor.watchItems({ conditions: [requireFieldExists("acl", "carl")], keys: ["card"] });
  await waitForVersion(watch, draft.version);
  assert.notEqual(contractor.getToken(), "");
  const { version } = await manager.commit({ writes: [putValue("card", "final")] });
  await waitForVersion(watch, version);
  await manager.commit({ writes: [deleteField("acl", "carl")] });
  await manager.commit({ writes: [putValue("card", "confidential")] });
  await assert.rejects(async () => {
    for await (const [card] of watch) assert.equal(card.version, version);
  }, (error: JubileeError) => error.code === "failed_precondition" && error.failedCondition?.key === "acl");
});

for (const fault of ["heal", "freezeConnections"] as const) {
  test(`a watch continues after its connection is ${fault === "heal" ? "closed" : "silently lost"}`, { timeout: 120_000 }, async (t) => {
    const proxy = await new FaultProxy(cluster.urls[0]).start();
    t.after(() => proxy.close());
    const codes: string[] = [];
    const watch = newClient(t, [proxy.url]).newSession().watchItems({ keys: [fault] }, { onInterruption: ({ code }) => codes.push(code) });
    await watch.next();
    proxy[fault]();
    await waitForVersion(watch, (await newClient(t).newSession().commit({ writes: [putValue(fault, "new")] })).version);
    assert.equal(codes[0], "unavailable");
  });
}

test("a watch stays on a connection beyond its maximum age", { timeout: 120_000 }, async (t) => {
  const client = newClient(t, [`http://${await startCoordinator(t, cluster, "--max-connection-age=1s")}`]);
  const watch = client.newSession().watchItems({ keys: ["expiry"] }, { onInterruption: (error) => assert.fail(error) });
  await watch.next();
  await sleep(1100);
  await client.newSession().watchItems({ keys: ["other"] }).next(); // The request of another method would get GOAWAY.
  const next = watch.next();
  await sleep(3000); // A replacement of the stream would repeat the state.
  const { version } = await newClient(t).newSession().commit({ writes: [putValue("expiry", "new")] });
  assert.equal((await next).value?.[0].version, version);
});

test("a watch leaves a retired connection without an interruption", { timeout: 120_000 }, async (t) => {
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  const watch = newClient(t, [proxy.url]).newSession().watchItems({ keys: ["goaway"] }, { onInterruption: (error) => assert.fail(error) });
  await watch.next();
  proxy.sendGoaway();
  await watch.next(); // The next stream repeats the state.
  assert.equal(proxy.getSessionCount(), 2);
});

for (const cause of ["retired", "lost"]) {
  test(`the watches of a ${cause} connection start 64 streams without a response at a time`, { timeout: 120_000 }, async (t) => {
    const [proxy, watchCount] = [await startStreamProxy(t, cluster.urls[0]), 200];
    const client = newClient(t, [proxy.url]);
    const watches = Array.from({ length: watchCount }, () => client.newSession().watchItems({ keys: ["pacing"] }));
    for (let index = 0; index < watchCount; index += 100) await Promise.all(watches.slice(index, index + 100).map((watch) => watch.next()));
    const previousCount = proxy.listStartTimes().length;
    const connect = t.mock.method(Socket.prototype, "connect");
    proxy.holdLaterStreams();
    if (cause === "retired") proxy.sendGoaway();
    else proxy.switchTarget(cluster.urls[0]);
    let startTime = performance.now();
    // The first attempt opens a socket, so it starts after the last check that finds none.
    for (; connect.mock.callCount() === 0; await sleep(1)) startTime = performance.now();
    while (proxy.listStartTimes().length < previousCount + watchCount) await sleep(10);
    const durationMs = proxy.listStartTimes().at(-1)! - startTime;
    assert.ok(durationMs >= 3 * 1900, `4 groups of streams started within ${durationMs} ms`);
  });
}

test("watches that reconnect leave a silent coordinator to one of them", { timeout: 120_000 }, async (t) => {
  const [proxy, watchCount] = [await startStreamProxy(t, cluster.urls[0]), 200];
  const silentServer = createServer((socket) => socket.on("error", () => undefined).resume()).listen(0, "127.0.0.1");
  t.after(() => silentServer.close());
  await once(silentServer, "listening");
  const silentUrl = `http://127.0.0.1:${(silentServer.address() as AddressInfo).port}`;
  const client = newClient(t, [proxy.url, silentUrl]);
  const delayedIndexes = new Set<number>();
  const watches = Array.from({ length: watchCount }, (_, index) =>
    client.newSession().watchItems({ keys: ["silence"] }, { onInterruption: ({ message }) => message.includes(`${silentUrl}:`) && delayedIndexes.add(index) }));
  await Promise.all(watches.map((watch) => watch.next()));
  assert.ok(delayedIndexes.size > 1, "no watch has tried the silent coordinator");
  delayedIndexes.clear();
  proxy.switchTarget(cluster.urls[0]);
  await Promise.all(watches.map((watch) => watch.next()));
  assert.ok(delayedIndexes.size < watchCount / 10, `${delayedIndexes.size} watches have waited for the silent coordinator`);
});

test("watches beyond the stream limit of a connection get their snapshots", { timeout: 120_000 }, async (t) => {
  const proxy = await startStreamProxy(t, cluster.urls[0], { maxConcurrentStreams: 10 });
  const client = newClient(t, [proxy.url]);
  await Promise.all(Array.from({ length: 25 }, () => client.newSession().watchItems({ keys: ["limit"] }, { onInterruption: (error) => assert.fail(error) }).next()));
  assert.equal(proxy.getSessionCount(), 3);
});

test("a watch reports a discarded snapshot whose replacement is late", { timeout: 120_000 }, async (t) => {
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  const [session, other] = [newClient(t, [proxy.url]).newSession(), newClient(t).newSession()];
  const watch = session.watchItems({ keys: ["late"] }, { onInterruption: (error) => assert.fail(error.message) });
  await watch.next();
  const held = proxy.holdStreams();
  proxy.holdLaterStreams();
  await other.commit({ writes: [putValue("late", "discarded")] });
  await held.waitForData();
  await session.commit({ writes: [putValue("late", "own")] });
  const next = watch.next();
  held.releaseFirstResponse();
  await assert.rejects(next, { message: /no snapshot as new as the session/ });
});

test("a watch and a feed scan report an outage in which each of their connections is retired", { timeout: 120_000 }, async (t) => {
  execFileSync(cluster.binaryPath, ["feed", "create", "retired", "--prefix=retired", "--config", `${cluster.directory}/data/cluster.yaml`]);
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  const [client, interruptedCalls] = [newClient(t, [proxy.url]), new Set<string>()];
  const watch = client.newSession().watchItems({ keys: ["retired"] }, { onInterruption: () => interruptedCalls.add("watch") });
  const scan = client.scanChanges({ feed: "retired", follow: true }, { onInterruption: () => interruptedCalls.add("scan") });
  await Promise.all([watch.next(), scan.next()]);
  proxy.holdStreams();
  proxy.holdLaterStreams();
  const ends = [watch, scan].map((results) => assert.rejects(async () => {
    while (!(await results.next()).done);
  }, { code: "canceled" }));
  for (let count = 0; count < 30 && interruptedCalls.size < 2; count++) {
    await sleep(1000);
    proxy.sendGoaway();
  }
  client.close();
  await Promise.all(ends);
  assert.deepEqual([...interruptedCalls].sort(), ["scan", "watch"]);
});

test("a watch keeps the stream of a discarded snapshot until the next stream has delivered one", { timeout: 120_000 }, async (t) => {
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  const [session, other, streamCounts] = [newClient(t, [proxy.url]).newSession(), newClient(t).newSession(), [] as number[]];
  const watch = session.watchItems({ keys: ["handover"] });
  await watch.next();
  for (const isHeld of [false, true]) {
    const previousToken = session.getToken();
    await other.commit({ writes: [putValue("handover", "discarded")] });
    while (session.getToken() === previousToken) await sleep(5);
    if (isHeld) proxy.holdLaterStreams();
    const next = watch.next();
    if (isHeld) next.catch(() => undefined);
    else await next;
    for (let count = 0; count < 500 && proxy.getOpenStreamCount() !== (isHeld ? 2 : 1); count++) await sleep(10);
    streamCounts.push(proxy.getOpenStreamCount());
  }
  assert.deepEqual(streamCounts, [1, 2]);
});

test("a watch reports only a repeated refusal of its stream", { timeout: 120_000 }, async (t) => {
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  let interruptionCount = 0;
  const watch = newClient(t, [proxy.url]).newSession().watchItems({ keys: ["refusal"] }, { onInterruption: () => interruptionCount++ });
  const interruptionCounts = [];
  for (const refusalCount of [1, 1, 3]) {
    proxy.refuseStreams(refusalCount);
    proxy.sendGoaway();
    await watch.next();
    interruptionCounts.push(interruptionCount);
  }
  assert.deepEqual(interruptionCounts, [0, 0, 2]);
});

test("a slow loop gets no snapshot from before an interruption", { timeout: 120_000 }, async (t) => {
  const proxy = await new FaultProxy(cluster.urls[0]).start();
  t.after(() => proxy.close());
  const client = newClient(t, [proxy.url]);
  const session = client.newSession();
  let isInterrupted = false;
  const watch = session.watchItems({ keys: ["slow"] }, { onInterruption: () => (isInterrupted = true) });
  await watch.next();
  const firstToken = session.getToken();
  await newClient(t).newSession().commit({ writes: [putValue("slow", "unread")] });
  while (session.getToken() === firstToken) await sleep(10);
  proxy.close();
  while (!isInterrupted) await sleep(10);
  const next = watch.next();
  setTimeout(() => client.close(), 100);
  await assert.rejects(next, { code: "canceled" });
});

test("a watch ends with its cause", { timeout: 120_000 }, async (t) => {
  const [client, controller] = [newClient(t), new AbortController()];
  await assert.rejects(client.newSession().watchItems({ keys: [""] }).next(), { code: "invalid_argument" });
  await assert.rejects(newClient(t, cluster.urls, "wrong-api-token-0123456789").newSession().watchItems({ keys: ["a"] }).next(), { code: "unauthenticated" });
  const [aborted, closed] = [client.newSession().watchItems({ keys: ["a"] }, { signal: controller.signal }), client.newSession().watchItems({ keys: ["a"] })];
  await Promise.all([aborted.next(), closed.next()]);
  controller.abort();
  await assert.rejects(aborted.next(), { code: "canceled", message: "watch: the signal is aborted" });
  client.close();
  await assert.rejects(closed.next(), { code: "canceled", message: "watch: the client is closed" });
});

for (const state of ["in flight", "received"]) {
  test(`a watch has its session's own write, although an earlier snapshot is ${state}`, { timeout: 120_000 }, async (t) => {
    const proxy = await startStreamProxy(t, cluster.urls[0]);
    const [session, other, key] = [newClient(t, [proxy.url]).newSession(), newClient(t).newSession(), `own-write/${state}`];
    await other.commit({ writes: [setField(key, "carl", "guest")] });
    const watch = session.watchItems({ keys: [key] });
    await watch.next();
    const [firstToken, held] = [session.getToken(), proxy.holdStreams()];
    await other.commit({ writes: [setField(key, "ana", "admin")] });
    await held.waitForData();
    if (state === "received") held.releaseFirstResponse();
    while (state === "received" && session.getToken() === firstToken) await sleep(5);
    await session.commit({ writes: [deleteField(key, "carl")] });
    const next = watch.next();
    if (state === "in flight") held.releaseFirstResponse();
    assert.deepEqual([...(await next).value![0].fields.keys()], ["ana"]);
  });
}

test("a slow loop gets a state that is not older than its request", { timeout: 120_000 }, async (t) => {
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  const [session, other] = [newClient(t, [proxy.url]).newSession(), newClient(t).newSession()];
  const watch = session.watchItems({ keys: ["recent"] });
  await watch.next();
  const firstToken = session.getToken();
  await other.commit({ writes: [putValue("recent", "skipped")] });
  while (session.getToken() === firstToken) await sleep(5);
  proxy.holdStreams();
  const { version } = await other.commit({ writes: [putValue("recent", "latest")] });
  assert.equal((await watch.next()).value?.[0].version, version);
  assert.equal(proxy.getSessionCount(), 1);
});

test("a watch and a feed scan notice a silent coordinator behind a proxy that answers pings", { timeout: 120_000 }, async (t) => {
  execFileSync(cluster.binaryPath, ["feed", "create", "silent", "--prefix=silent", "--config", `${cluster.directory}/data/cluster.yaml`]);
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  const client = newClient(t, [proxy.url]);
  const messages: string[] = [];
  const options = { onInterruption: ({ message }: JubileeError) => messages.push(message) };
  const [watch, scan] = [client.newSession().watchItems({ keys: ["silent"] }, options), client.scanChanges({ feed: "silent", follow: true }, options)];
  await Promise.all([watch.next(), scan.next()]);
  proxy.holdStreams();
  // These two stay healthy. The first is idle, and the loop of the second is slow.
  const healthyOptions = { onInterruption: (error: JubileeError) => assert.fail(error) };
  const idle = client.newSession().watchItems({ keys: ["idle"] }, healthyOptions);
  const slow = client.scanChanges({ feed: "silent", follow: true }, healthyOptions);
  t.after(() => Promise.all([scan.return(), slow.return()]));
  await Promise.all([idle.next(), slow.next(), sleep(3000)]);
  const { version } = await newClient(t).newSession().commit({ writes: [putValue("silent", "new")] });
  const waitForTransaction = async (batches: typeof scan): Promise<void> => {
    while ((await batches.next()).value?.transactions[0]?.version !== version);
  };
  await Promise.all([waitForVersion(watch, version), waitForTransaction(scan)]);
  assert.deepEqual(messages.map((message) => /no response or heartbeat/.test(message)), [true, true]);
  await sleep(2000);
  await waitForTransaction(slow);
  await waitForVersion(idle, (await client.newSession().commit({ writes: [putValue("idle", "new")] })).version);
});

test("a watch reports a switch to another cluster and continues, while the commits of its session are refused", { timeout: 120_000 }, async (t) => {
  const restored = await startCluster("--shards=2");
  t.after(() => restored.stop());
  const proxy = await startStreamProxy(t, cluster.urls[0]);
  let apiToken = cluster.apiToken;
  const client = new Client({ urls: [proxy.url], apiToken: () => apiToken, timeoutMs: 60_000 });
  t.after(() => client.close());
  const [session, codes] = [client.newSession(), new Set<string>()];
  const watch = session.watchItems({ keys: ["switch"] }, { onInterruption: ({ code }) => codes.add(code) });
  await waitForVersion(watch, (await session.commit({ writes: [putValue("switch", "lost")] })).version);
  proxy.switchTarget(restored.urls[0]);
  while (!codes.has("unauthenticated")) await sleep(10);
  apiToken = restored.apiToken;
  assert.equal((await watch.next()).value?.[0].exists, false);
  assert.ok(codes.has("invalid_argument"));
  await waitForVersion(watch, (await client.newSession().commit({ writes: [putValue("switch", "new")] })).version);
  assert.equal((await session.read({ keys: ["switch"] }))[0].value.toString(), "new");
  await assert.rejects(session.commit({ writes: [putValue("switch", "confidential")] }), { code: "invalid_argument" });
});

test("the watches and calls of one session never go backward beside another writer", { timeout: 120_000 }, async (t) => {
  const [session, other, keys] = [newClient(t).newSession(), newClient(t).newSession(), ["order/a", "order/b"]];
  const writes = keys.map((key) => addCounter(key, "count", 1n));
  const controller = new AbortController();
  const writer = (async () => {
    while (!controller.signal.aborted) await other.commit({ writes });
  })();
  let newestVersion = "";
  const observeVersion = (version: string): void => {
    assert.ok(version >= newestVersion, `version ${version} follows ${newestVersion}`);
    newestVersion = version;
  };
  const watches = keys.map((key) => session.watchItems({ keys: [key] }));
  const steps = [
    ...watches.map((watch) => async () => (await watch.next()).value![0].version),
    async () => (await session.read({ keys: [keys[0]!] }))[0].version,
    async () => (await session.commit({ writes })).version,
  ];
  try {
    // The digits of the numbers in base 4 contain every sequence of three steps.
    for (let number = 0; number < 64; number++) for (const digit of number.toString(4).padStart(3, "0")) observeVersion(await steps[Number(digit)]!());
  } finally {
    controller.abort();
  }
  await writer;
});
