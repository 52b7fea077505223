import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Outcome } from "../src/generated/jubilee/v1/transaction_pb.js";
import { Client, putValue } from "../src/index.js";
import { type MockResponse, startMockCoordinator } from "./mock.js";

/** Returns a token of format version 2, without a valid MAC. */
function createToken(timestamp: number): string {
  const bytes = Buffer.alloc(75, 2);
  bytes.writeBigUInt64BE(BigInt(timestamp), 1);
  return bytes.toString("base64url");
}

const createReply = (sessionToken: string): MockResponse => ({ case: "read", value: { sessionToken } });

/** `sentTokens` has the elements of the token of each read. */
async function startSession(t: TestContext, answerRead: (tokens: string[]) => MockResponse) {
  const sentTokens: string[][] = [];
  const { url } = await startMockCoordinator(t, (call) => {
    const tokens = call.case === "read" ? call.value.sessionToken.split(",") : [];
    sentTokens.push(tokens);
    return answerRead(tokens);
  });
  return { session: new Client({ urls: [url], apiToken: "token", timeoutMs: 60_000 }).newSession(), sentTokens };
}

test("merged tokens are kept until a reply covers them", async (t) => {
  const { session, sentTokens } = await startSession(t, () => createReply(createToken(9)));
  session.mergeToken(`${createToken(1)},${createToken(3)}`);
  assert.equal(session.getToken(), `${createToken(3)}.${createToken(1)}`);
  const read = session.read({ keys: [] });
  session.mergeToken(createToken(2));
  await read;
  await session.read({ keys: [] });
  assert.deepEqual(sentTokens, [[3, 1].map(createToken), [9, 2].map(createToken)]);
  assert.equal(session.getToken(), createToken(9));
});

test("every element of a reply's token is kept, also after an error without a token", async (t) => {
  const joined = `${createToken(2)}.${createToken(1)}`;
  const { session } = await startSession(t, ([first]) => (first === "" ? createReply(joined) : { case: "error", value: { code: "invalid_argument" } }));
  await session.read({ keys: [] });
  await assert.rejects(session.read({ keys: [] }), { code: "invalid_argument" });
  assert.equal(session.getToken(), joined);
});

test("an invalid token fails a call only if it has the highest timestamp", async (t) => {
  const refusal: MockResponse = { case: "error", value: { code: "invalid_argument", message: "sessionToken: invalid session token" } };
  const { session } = await startSession(t, (tokens) => (tokens.every((token) => token === createToken(2)) ? createReply(createToken(2)) : refusal));
  session.mergeToken(`${createToken(1)},${createToken(2)}`);
  await session.read({ keys: [] });
  assert.equal(session.getToken(), createToken(2));
  session.mergeToken(createToken(3));
  await assert.rejects(session.read({ keys: [] }), { code: "invalid_argument" });
});

test("an invalid token does not displace the valid ones", async (t) => {
  const refusal: MockResponse = { case: "error", value: { code: "invalid_argument", message: "sessionToken: invalid session token" } };
  const { session, sentTokens } = await startSession(t, (tokens) => (tokens.includes(createToken(2)) ? refusal : createReply(createToken(9))));
  session.mergeToken([1, 2, 3, 4].map(createToken).join(","));
  await session.read({ keys: ["key"] });
  assert.deepEqual(sentTokens.at(-1), [4, 1, 3].map(createToken));
  assert.equal(session.getToken(), createToken(9));
});

test("a valid token supersedes an invalid one with an equal timestamp, in both orders", async (t) => {
  const refusal: MockResponse = { case: "error", value: { code: "invalid_argument", message: "sessionToken: invalid session token" } };
  const [valid, retired] = [createToken(2), `${createToken(2).slice(0, -1)}x`];
  for (const merged of [`${retired},${valid}`, `${valid},${retired}`]) {
    const { session, sentTokens } = await startSession(t, (tokens) => (tokens.includes(retired) ? refusal : createReply(valid)));
    session.mergeToken(merged);
    await session.read({ keys: ["key"] });
    assert.deepEqual(sentTokens.at(-1), [valid]);
    assert.equal(session.getToken(), valid);
  }
});

test("a later token does not supersede one whose history is lost", async (t) => {
  const message = "sessionToken: invalid session token: the cluster has lost a part of the session's history";
  const refusal: MockResponse = { case: "error", value: { code: "invalid_argument", message } };
  const [lost, later] = [createToken(1), createToken(2)];
  const { session } = await startSession(t, (tokens) => (tokens.includes(lost) ? refusal : createReply(later)));
  session.mergeToken(`${lost},${later}`);
  await assert.rejects(session.read({ keys: ["key"] }), { code: "invalid_argument" });
  assert.ok(session.getToken().includes(lost));
});

test("a failed call keeps the tokens that its reply may omit", async (t) => {
  const truncatedToken = Array.from({ length: 8 }, (_, index) => createToken(100 - index)).join(".");
  const failure: MockResponse = { case: "error", value: { code: "invalid_argument", sessionToken: truncatedToken } };
  const { session, sentTokens } = await startSession(t, () => (sentTokens.length <= 3 ? failure : createReply(truncatedToken)));
  const merged = Array.from({ length: 20 }, (_, index) => createToken(index));
  session.mergeToken(merged.join(","));
  for (let count = 0; count < 3; count++) await assert.rejects(session.read({ keys: [] }), { code: "invalid_argument" });
  await session.read({ keys: [] });
  assert.deepEqual(new Set(sentTokens[3]), new Set([...merged, ...truncatedToken.split(".")]));
  await session.read({ keys: [] });
  assert.deepEqual(sentTokens[4], truncatedToken.split("."));
});

test("a commit that its settlement finds committed extends the token", async (t) => {
  const { url } = await startMockCoordinator(t, (call) => call.case === "settle"
    ? { case: "settle", value: { outcome: Outcome.COMMITTED, version: "0000000000000007", sessionToken: createToken(7) } }
    : { case: "error", value: { code: "invalid_argument" } });
  const session = new Client({ urls: [url], apiToken: "token", timeoutMs: 60_000 }).newSession();
  await session.commit({ writes: [putValue("key", "")] });
  assert.equal(session.getToken(), createToken(7));
});

test("overlapping calls leave a bounded number of tokens", async (t) => {
  let timestamp = 0;
  const { session, sentTokens } = await startSession(t, () => createReply(createToken(++timestamp)));
  await Promise.all(Array.from({ length: 100 }, () => session.read({ keys: [] })));
  assert.match(session.getToken(), /^[\w.-]{807}$/, "a cookie, URL or header must hold it without escaping");
  await session.read({ keys: [] });
  assert.equal(sentTokens[100]?.length, 8);
  assert.equal(sentTokens[100]?.[0], createToken(100));
});

test("tokens above the limit of one request are sent with the next", async (t) => {
  const { session, sentTokens } = await startSession(t, () => createReply(createToken(999)));
  session.mergeToken(Array.from({ length: 1000 }, (_, index) => createToken(index)).join(","));
  assert.equal(session.getToken().split(".").length, 8);
  await session.read({ keys: [] });
  await session.read({ keys: [] });
  assert.ok(sentTokens.every((tokens) => tokens.join(",").length <= 64 << 10));
  assert.equal(new Set(sentTokens.flat()).size, 1000);
});

test("a reply of another cluster does not supersede the session's own token, also after an export", async (t) => {
  const refusal: MockResponse = { case: "error", value: { code: "invalid_argument", message: "sessionToken: invalid session token" } };
  const [oldClusterToken, newClusterToken] = [createToken(1), createToken(2)];
  const firstReplies = [oldClusterToken, newClusterToken];
  const answerRead = (tokens: string[]) => (tokens.join().includes(oldClusterToken) ? refusal : createReply(firstReplies.shift() ?? newClusterToken));
  const { session } = await startSession(t, answerRead);
  await Promise.all([session.read({ keys: [] }), session.read({ keys: [] })]);
  await assert.rejects(session.read({ keys: ["key"] }), { code: "invalid_argument" });
  const { session: importer } = await startSession(t, answerRead);
  importer.mergeToken(newClusterToken);
  importer.mergeToken(session.getToken());
  await assert.rejects(importer.read({ keys: ["key"] }), { code: "invalid_argument" });
});

test("the replies to many overlapping calls do not displace a token of a replaced cluster", async (t) => {
  const refusal: MockResponse = { case: "error", value: { code: "invalid_argument", message: "sessionToken: invalid session token" } };
  const oldClusterToken = createToken(1);
  for (const elementCount of [1, 8]) {
    let timestamp = 0;
    const createNextToken = () => Array.from({ length: timestamp === 0 ? 1 : elementCount }, () => createToken(++timestamp)).reverse().join(".");
    const { session } = await startSession(t, (tokens) => (tokens.includes(oldClusterToken) ? refusal : createReply(createNextToken())));
    await Promise.all(Array.from({ length: 20 }, () => session.read({ keys: [] })));
    assert.equal(session.getToken().includes(oldClusterToken), elementCount === 1);
    await assert.rejects(session.read({ keys: ["key"] }), { code: "invalid_argument" });
  }
});
