import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, putValue } from "../src/index.js";
import { startCluster } from "./cluster.js";

test("a session continues from an export with an element of a retired key", { timeout: 120_000 }, async (t) => {
  const cluster = await startCluster("--shards=2");
  const client = new Client({ urls: [cluster.urls[0]], apiToken: cluster.apiToken, timeoutMs: 60_000 });
  t.after(() => (client.close(), cluster.stop()));
  const createToken = async (): Promise<string> => {
    const session = client.newSession();
    await session.commit({ writes: [putValue("key", "value")] });
    return session.getToken();
  };
  const isAccepted = (token: string): Promise<boolean> => client.newSession(token).read({ keys: ["key"] }).then(() => true, (error) => {
    assert.equal(error.code, "invalid_argument");
    return false;
  });
  const retired = await createToken();
  for (const step of ["begin", "switch", "finish"]) {
    execFileSync(cluster.binaryPath, ["rotate", "session-token-key", step, "--config", `${cluster.directory}/data/cluster.yaml`]);
  }
  while (await isAccepted(retired)) await sleep(100);
  const valid = await createToken();
  assert.ok(await isAccepted(client.newSession(`${retired},${valid}`).getToken()));
  assert.ok(!(await isAccepted(`${valid}.${retired.slice(0, -1)}${retired.endsWith("A") ? "B" : "A"}`)));
});

test("sessions that only watch renew the tokens of their earlier replies, one at a time", { timeout: 120_000 }, async (t) => {
  const cluster = await startCluster("--shards=2");
  const options = { urls: cluster.urls, apiToken: cluster.apiToken, timeoutMs: 60_000 };
  const [client, writer] = [new Client({ ...options, maxInFlight: 2 }), new Client(options)];
  t.after(() => (client.close(), writer.close(), cluster.stop()));
  const sessions = Array.from({ length: 30 }, () => client.newSession());
  const watches = sessions.map((session) => session.watchItems({ keys: ["key"] }));
  await Promise.all(watches.map((watch) => watch.next()));
  const firstElements = sessions.map((session) => session.getToken().split(".")[0]!);
  await Promise.all([...watches.map((watch) => watch.next()), writer.newSession().commit({ writes: [putValue("key", "value")] })]);
  while (sessions.some((session, index) => session.getToken().includes(firstElements[index]!))) await sleep(100, undefined, { signal: t.signal });
  await Promise.all(watches.map((watch) => watch.return()));
});
