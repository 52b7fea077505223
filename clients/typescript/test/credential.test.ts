import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { Client, deleteKey, JubileeError, NotCommittedError, OutcomeUnknownError, putValue } from "../src/index.js";
import { startCluster } from "./cluster.js";

const cluster = await startCluster("--shards=4");
after(() => cluster.stop());

function runCommand(...parameters: string[]): string {
  return execFileSync(cluster.binaryPath, [...parameters, "--json", "--config", `${cluster.directory}/data/cluster.yaml`], { encoding: "utf8" });
}

test("a denied call has no effect, and leaves the session usable", { timeout: 120_000 }, async (t) => {
  runCommand("feed", "create", "all");
  const apiToken = JSON.parse(runCommand("credential", "add", "search", "--read=card/", "--write=outbox/")).api_token;
  const client = new Client({ urls: cluster.urls, apiToken, timeoutMs: 60_000 });
  t.after(() => client.close());
  const [session, denial, writes] = [client.newSession(), { code: "permission_denied" }, [putValue("outbox/1", ""), deleteKey("acl/7")]];
  await assert.rejects(session.read({ keys: ["acl/7"] }), denial);
  await assert.rejects(session.watchItems({ keys: ["acl/7"] })[Symbol.asyncIterator]().next(), denial);
  await assert.rejects(client.scanChanges({ feed: "all" })[Symbol.asyncIterator]().next(), denial);
  await assert.rejects(session.commit({ writes }), (error) => error instanceof NotCommittedError && error.code === denial.code);
  await assert.rejects(session.commit({ writes, transactionId: await client.newTransactionId("outbox/1") }),
    (error) => error instanceof JubileeError && !(error instanceof OutcomeUnknownError) && error.code === denial.code);
  assert.deepEqual(session.getUnknownCommits(), []);
  assert.equal((await session.read({ keys: ["outbox/1"] }))[0].exists, false);
  await session.commit({ writes: [putValue("outbox/1", "")] });

  runCommand("credential", "revoke", "search");
  await assert.rejects(session.read({ keys: ["card/1"] }), { code: /permission_denied|unauthenticated/ });
});

test("a watch and a feed scan outlast the revocation of a replaced credential, but not of the current one", { timeout: 120_000 }, async (t) => {
  runCommand("feed", "create", "lists", "--prefix=list/");
  const addCredential = (name: string): string => JSON.parse(runCommand("credential", "add", name, "--read=list/", "--write=list/")).api_token;
  let [apiToken, loadedToken] = [addCredential("first"), ""];
  const client = new Client({ urls: cluster.urls, apiToken: () => (loadedToken = apiToken), timeoutMs: 60_000 });
  t.after(() => client.close());
  const watch = client.newSession().watchItems({ keys: ["list/1"] })[Symbol.asyncIterator]();
  const scan = client.scanChanges({ feed: "lists", follow: true })[Symbol.asyncIterator]();
  await Promise.all([watch.next(), scan.next()]);

  apiToken = addCredential("second");
  while (loadedToken !== apiToken) await client.newSession().read({ keys: [] });
  runCommand("credential", "revoke", "first");
  await client.newSession().commit({ writes: [putValue("list/1", "new")] });
  while (!(await watch.next()).value![0].exists);
  while ((await scan.next()).value!.transactions.length === 0);

  runCommand("credential", "revoke", "second");
  for (const stream of [watch, scan]) await assert.rejects(async () => { while (!(await stream.next()).done); }, { code: "permission_denied" });
});
