import assert from "node:assert/strict";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, deleteField, type Item, type JubileeError, putValue, requireFieldExists, setField } from "../src/index.js";
import { FaultProxy, startCluster, startCoordinator } from "./cluster.js";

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

test("a watch leaves an expired connection without an interruption", { timeout: 120_000 }, async (t) => {
  const client = newClient(t, [`http://${await startCoordinator(t, cluster, "--max-connection-age=1s")}`]);
  const codes: string[] = [];
  const watch = client.newSession().watchItems({ keys: ["expiry"] }, { onInterruption: ({ code }) => codes.push(code) });
  await watch.next();
  await sleep(1100);
  await client.newSession().watchItems({ keys: ["other"] }).next(); // Its request gets the GOAWAY.
  await watch.next(); // The next stream repeats the state.
  assert.deepEqual(codes, []);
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
