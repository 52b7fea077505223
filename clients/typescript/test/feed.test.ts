import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { addCounter, type ChangeBatch, Client, deleteField, deleteKey, type JubileeError, putItem, putValue, setField } from "../src/index.js";
import { FaultProxy, startCluster } from "./cluster.js";

const cluster = await startCluster("--shards=4");
after(() => cluster.stop());

function runFeedCommand(...parameters: string[]): void {
  execFileSync(cluster.binaryPath, ["feed", ...parameters, "--config", `${cluster.directory}/data/cluster.yaml`]);
}

function newClient(t: TestContext, urls: string[] = cluster.urls, apiToken = cluster.apiToken): Client {
  const client = new Client({ urls, apiToken, timeoutMs: 60_000 });
  t.after(() => client.close());
  return client;
}

async function collectBatches(scan: AsyncIterable<ChangeBatch>): Promise<ChangeBatch[]> {
  const batches = [];
  for await (const batch of scan) batches.push(batch);
  return batches;
}

test("a feed has a snapshot, and then each kind of write", { timeout: 120_000 }, async (t) => {
  const client = newClient(t);
  const session = client.newSession();
  await session.commit({ writes: [putValue("a/old", "x")] });
  runFeedCommand("create", "a", "--prefix=a/");
  const snapshot = await collectBatches(client.scanChanges({ feed: "a", start: "snapshot" }));
  assert.deepEqual(snapshot.flatMap(({ items }) => items.map(({ key }) => key)), ["a/old"]);
  assert.equal(snapshot.at(-1)?.isSnapshotComplete, true);

  const first = await session.commit({ writes: [putItem("a/1", { value: "v", fields: { f: "w" } }), putValue("outside", "x"), deleteKey("a/old")] });
  await session.commit({ writes: [deleteField("a/1", "f"), addCounter("a/1", "n", -2n)] });
  const transactions = (await collectBatches(client.scanChanges({ feed: "a", cursor: snapshot.at(-1)?.cursor }))).flatMap((batch) => batch.transactions);
  assert.deepEqual([transactions[0]?.transactionId, transactions[0]?.version], [first.transactionId, first.version]);
  assert.deepEqual(transactions.map(({ changes }) => changes), [
    [{ kind: "put", key: "a/1", value: Buffer.from("v") }, { kind: "setField", key: "a/1", field: "f", value: Buffer.from("w") }, { kind: "delete", key: "a/old" }],
    [{ kind: "deleteField", key: "a/1", field: "f" }, { kind: "addCounter", key: "a/1", counter: "n", delta: -2n }],
  ]);
});

test("a scan continues from its cursor after its connection is closed", { timeout: 120_000 }, async (t) => {
  runFeedCommand("create", "b", "--prefix=b/");
  const proxy = await new FaultProxy(cluster.urls[0]).start();
  t.after(() => proxy.close());
  const [session, codes, keys] = [newClient(t).newSession(), [] as string[], [] as string[]];
  await session.commit({ writes: [setField("b/0", "f", "")] });
  for await (const batch of newClient(t, [proxy.url]).scanChanges({ feed: "b", follow: true }, { onInterruption: ({ code }) => codes.push(code) })) {
    if (batch.transactions.length === 0) continue;
    keys.push(...batch.transactions.flatMap(({ changes }) => changes.map(({ key }) => key)));
    if (keys.length >= 3) break;
    proxy.heal();
    await session.commit({ writes: [setField(`b/${keys.length}`, "f", "")] });
  }
  assert.deepEqual(keys, ["b/0", "b/1", "b/2"]);
  assert.equal(codes[0], "unavailable");
});

for (const statement of ["client.close()", "controller.abort()"]) {
  test(`a scan that is abandoned at a batch lets the process exit after ${statement}`, { timeout: 120_000 }, async () => {
    const feed = statement.split(".")[0]!;
    runFeedCommand("create", feed, `--prefix=${feed}/`);
    const script = `
      import { Client } from ${JSON.stringify(new URL("../src/index.js", import.meta.url).href)};
      const [client, controller] = [new Client(${JSON.stringify({ urls: cluster.urls, apiToken: cluster.apiToken })}), new AbortController()];
      console.log((await client.scanChanges({ feed: "${feed}", follow: true }, { signal: controller.signal }).next()).done);
      ${statement};`;
    const { stdout } = await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", script], { timeout: 30_000 });
    assert.equal(stdout, "false\n");
  });
}

test("a scan ends with the errors that a repetition would not change", { timeout: 120_000 }, async (t) => {
  const client = newClient(t);
  const hasCode = (code: string) => (error: JubileeError) => error.code === code;
  runFeedCommand("create", "c");
  const cursor = (await collectBatches(client.scanChanges({ feed: "c" }))).at(-1)?.cursor;
  await assert.rejects(client.scanChanges({ feed: "c", cursor: "x" }).next(), hasCode("invalid_argument"));
  await assert.rejects(client.scanChanges({ feed: "c", partition: { index: 2, count: 2 } }).next(), hasCode("invalid_argument"));
  await assert.rejects(newClient(t, cluster.urls, "wrong").scanChanges({ feed: "c" }).next(), hasCode("unauthenticated"));
  await assert.rejects(collectBatches(client.scanChanges({ feed: "c", follow: true }, { signal: AbortSignal.timeout(200) })), hasCode("canceled"));
  runFeedCommand("delete", "c");
  await assert.rejects(client.scanChanges({ feed: "c" }).next(), hasCode("not_found"));
  runFeedCommand("create", "c");
  await assert.rejects(client.scanChanges({ feed: "c", cursor }).next(), hasCode("out_of_range"));
});

test("the present is that of the call, also if its first attempts fail", { timeout: 120_000 }, async (t) => {
  runFeedCommand("create", "d", "--prefix=d/");
  const proxy = await new FaultProxy(cluster.urls[0]).start();
  t.after(() => proxy.close());
  proxy.mode = "dropRequests";
  const scan = collectBatches(newClient(t, [proxy.url]).scanChanges({ feed: "d", start: "present" }));
  await sleep(200);
  const { transactionId } = await newClient(t).newSession().commit({ writes: [putValue("d/1", "x")] });
  proxy.heal();
  const batches = await scan;
  assert.deepEqual(batches.flatMap((batch) => batch.transactions.map((transaction) => transaction.transactionId)), [transactionId]);
  assert.equal(batches.at(-1)?.isPartial, false);
  await newClient(t).newSession(batches.at(-1)!.sessionToken).commit({ writes: [deleteKey("d/1")] });
});

test("the present is that of the call, also if the loop begins after a commit", { timeout: 120_000 }, async (t) => {
  runFeedCommand("create", "e", "--prefix=e/");
  const client = newClient(t);
  const batches = client.scanChanges({ feed: "e", start: "present" });
  await sleep(40); // The age of the call omits the transit of its request.
  const { transactionId } = await client.newSession().commit({ writes: [putValue("e/1", "x")] });
  assert.deepEqual((await collectBatches(batches)).flatMap((batch) => batch.transactions.map((transaction) => transaction.transactionId)), [transactionId]);
});

test("a transaction that exceeds one response arrives whole", { timeout: 120_000 }, async (t) => {
  runFeedCommand("create", "wide", "--prefix=wide/");
  const [client, key] = [newClient(t), "wide/".padEnd(1000, "k")];
  const fields = Object.fromEntries(Array.from({ length: 70_000 }, (_, index) => [`f${index}`, ""]));
  const session = client.newSession();
  await session.commit({ writes: [putItem(key, { fields })] });
  await session.commit({ writes: [deleteKey(key)] });
  const transactions = (await collectBatches(client.scanChanges({ feed: "wide" }))).flatMap((batch) => batch.transactions);
  assert.deepEqual(transactions.map(({ changes }) => changes.length), [70_001, 1]);
  assert.equal(new Set(transactions[0]!.changes.map((change) => (change.kind === "setField" ? change.field : change.kind))).size, 70_001);
});
