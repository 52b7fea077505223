import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { Coordinator } from "../src/coordinator.js";
import { Client, putValue } from "../src/index.js";
import { reserveClosedPort, startCluster } from "./cluster.js";
import { type MockResponse, startMockCoordinator } from "./mock.js";

test("a generated ID needs no shard but that of the first key", async (t) => {
  const cluster = await startCluster("--shards=3", "--enable-fault-hooks");
  t.after(() => cluster.stop());
  await promisify(execFile)(cluster.binaryPath, ["set-faults", "--config", `${cluster.directory}/data/cluster.yaml`, "--node-ids", "1,2,3", '{"cut_off_shards": [0, 2]}']);
  const session = new Client({ urls: cluster.urls, apiToken: cluster.apiToken, timeoutMs: 30_000 }).newSession();
  const keysOfShardOne = ["card/0", "liste/é€10", "board/0123456789/0123456789/0123456789/6"];
  for (const key of keysOfShardOne) {
    for (let index = 0; index < 5; index++) await session.commit({ writes: [putValue(key, String(index))] });
    assert.equal((await session.read({ keys: [key] }))[0].value.toString(), "4");
  }
});

test("a commit that cannot learn the shard count is not committed", async (t) => {
  const session = new Client({ urls: [`http://127.0.0.1:${await reserveClosedPort(t)}`], apiToken: "token", timeoutMs: 100 }).newSession();
  await assert.rejects(session.commit({ writes: [putValue("key", "")] }), { name: "NotCommittedError" });
  assert.deepEqual(session.getUnknownCommits(), []);
});

test("calls that wait for an unavailable shard leave half of maxInFlight", { timeout: 30_000 }, async (t) => {
  const { url } = await startMockCoordinator(t, (call): MockResponse =>
    call.case === "read" && call.value.keys.length > 0 ? { case: "error", value: { code: "unavailable", unavailableShard: { shard: 3 } } } : { case: "read", value: { items: [] } });
  const client = new Client({ urls: [url], apiToken: "token", timeoutMs: 600_000, maxInFlight: 2 });
  t.after(() => client.close());
  const reads = [0, 1].map(() => client.newSession().read({ keys: ["down"] }));
  await assert.rejects(Promise.race(reads), { code: "unavailable", unavailableShard: 3 });
  const { mock: sentCalls } = t.mock.method(Coordinator.prototype, "sendCall");
  assert.deepEqual(await client.newSession().read({ keys: [] }), []);
  assert.equal(sentCalls.calls[0]?.arguments[1].timeoutMs, 250, "the last free slot is not held for a whole first attempt");
});
