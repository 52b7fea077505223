import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { v7 as generateUuidV7 } from "uuid";
import { Client, putValue, type Session } from "../src/index.js";
import { formatUnknownElement } from "../src/unknownelement.js";
import { FaultProxy, type ProxyMode, startCluster } from "./cluster.js";

const cluster = await startCluster("--shards=4");
after(() => cluster.stop());

const client = new Client({ urls: cluster.urls, apiToken: cluster.apiToken, timeoutMs: 60_000 });
const newPut = (key: string) => ({ writes: [putValue(key, "")] });
const hasKey = async (key: string) => (await client.newSession().read({ keys: [key] }))[0].exists;

/** Continues `session` as the next request does with a cookie. */
function transferSession(session: Session): Session {
  assert.match(session.getToken(), /^[\w.-]{0,807}$/);
  return client.newSession(session.getToken());
}

/** Returns a session with `count` commits that got no reply. Its client has an earlier reply only if `isConnected`. */
async function loseCommits(t: TestContext, mode: ProxyMode, count = 1, isConnected = true): Promise<{ session: Session; ids: string[] }> {
  const proxy = await new FaultProxy(cluster.urls[0]).start();
  t.after(() => proxy.close());
  const session = new Client({ urls: [proxy.url], apiToken: cluster.apiToken, timeoutMs: 60_000 }).newSession();
  if (isConnected) await session.commit(newPut("first"));
  proxy.mode = mode;
  const [controller, ids] = [new AbortController(), Array.from({ length: count }, () => generateUuidV7())];
  const rejections = ids.map((transactionId) => assert.rejects(session.commit({ ...newPut("removal"), transactionId }, { signal: controller.signal }), { name: "OutcomeUnknownError" }));
  while (proxy.droppedCount === 0) await sleep(5);
  controller.abort();
  await Promise.all(rejections);
  return { session, ids };
}

function runCommand(...parameters: string[]): { message?: string; session_token: string } {
  const env = { ...process.env, XDG_CACHE_HOME: `${cluster.directory}/${generateUuidV7()}` };
  const { stdout, stderr } = spawnSync(cluster.binaryPath, [...parameters, "--json", "--config", `${cluster.directory}/data/cluster.yaml`], { env, encoding: "utf8" });
  return JSON.parse(stdout || stderr.replace(/^time=.*\n/gm, "")) as { message?: string; session_token: string };
}

test("a token carries a commit without a reply, until its abort is reported", async (t) => {
  const { session, ids } = await loseCommits(t, "dropRequests");
  const reader = transferSession(session);
  await reader.read({ keys: ["removal"] });
  const poster = transferSession(reader);
  await assert.rejects(poster.runTransaction((transaction) => transaction.addWrites(putValue("card/1", ""))), { code: "predecessor_aborted", abortedTransactionIds: ids });
  assert.equal(await hasKey("card/1"), false);
  await transferSession(poster).commit(newPut("other"));
});

test("a commit follows the committed unknown commit of its token", async (t) => {
  const poster = transferSession((await loseCommits(t, "dropReplies")).session);
  assert.equal(poster.getToken().length, 201);
  await poster.commit(newPut("other"));
  assert.equal(poster.getToken().length, 100);
});

test("the tokens of unknown commits are interchangeable with those of Go", async (t) => {
  const { session, ids } = await loseCommits(t, "dropRequests");
  const goToken = runCommand("get", "removal", "--session-token", session.getToken()).session_token;
  await assert.rejects(client.newSession(goToken).commit(newPut("card/2")), { code: "predecessor_aborted", abortedTransactionIds: ids });
  const withoutKey = (await loseCommits(t, "dropRequests", 1, false)).session;
  assert.match(runCommand("put", "card/2", "", "--session-token", withoutKey.getToken()).message ?? "", /could not list/);
});

test("a token that cannot list its unknown commits fails one request", async (t) => {
  for (const { session } of [await loseCommits(t, "dropRequests", 8), await loseCommits(t, "dropRequests", 1, false)]) {
    const poster = transferSession(transferSession(session));
    await assert.rejects(poster.commit(newPut("card/3")), { code: "unsettled_commit", message: /could not list/ });
    assert.doesNotMatch(await transferSession(poster).commit(newPut("other")).then(() => "", String), /could not list/);
  }
  assert.equal(await hasKey("card/3"), false);
});

test("an expired ID in a token fails one request", async () => {
  const [session, transactionId] = [client.newSession(), generateUuidV7({ msecs: Date.now() - 30 * 86_400_000 })];
  await session.commit(newPut("first"));
  await assert.rejects(session.commit({ ...newPut("removal"), transactionId }), { name: "OutcomeUnknownError" });
  const poster = transferSession(session);
  await assert.rejects(poster.commit(newPut("card/4")), { code: "unsettled_commit" });
  assert.deepEqual([session.getUnknownCommits(), poster.getUnknownCommits()], [[transactionId], []]);
  await transferSession(poster).commit(newPut("other"));
  await poster.commit(newPut("other"));
});

test("a forged element aborts nothing, and is neither listed nor signed", async () => {
  const victimId = await client.newTransactionId();
  const forged = formatUnknownElement(victimId, new Uint8Array(32));
  const session = client.newSession(forged);
  assert.deepEqual([session.getUnknownCommits(), session.getToken()], [[], forged]);
  await assert.rejects(session.commit(newPut("card/5")), { code: "unsettled_commit" });
  assert.deepEqual([session.getUnknownCommits(), session.getToken()], [[], ""]);
  assert.equal((await session.getOutcome(victimId)).outcome, "undecided");
});

test("a client whose commits all have the caller's IDs gets the key", async () => {
  const session = new Client({ urls: cluster.urls, apiToken: cluster.apiToken, timeoutMs: 60_000 }).newSession();
  const transactionId = generateUuidV7({ msecs: 1000 });
  await assert.rejects(session.commit({ ...newPut("removal"), transactionId }), { name: "OutcomeUnknownError" });
  const isNamed = () => session.getToken().split(".").some((element) => Buffer.from(element, "base64url").toString("hex").includes(transactionId.replaceAll("-", "")));
  for (const deadline = performance.now() + 60_000; !isNamed(); await sleep(5)) assert.ok(performance.now() < deadline);
});
