import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer, Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";
import { promisify } from "node:util";
import { Code, ConnectError } from "@connectrpc/connect";
import { RejectionSchema } from "../src/generated/jubilee/v1/transaction_pb.js";
import { Client, OutcomeUnknownError, putValue } from "../src/index.js";
import { type MockCoordinator, startMockCoordinator } from "./mock.js";

const request = { writes: [putValue("key", "")] };

async function connectClient(t: TestContext): Promise<[Client, MockCoordinator]> {
  const mock = await startMockCoordinator(t, () => ({ case: "commit", value: {} }));
  const client = new Client({ urls: [mock.url], apiToken: "token", timeoutMs: 30_000 });
  await client.newSession().commit(request);
  return [client, mock];
}

test("a call that follows GOAWAY on an idle connection throws nothing outside it", async (t) => {
  const [client, { sessions }] = await connectClient(t);
  for (let turnCount = 0; turnCount < 6; turnCount++) {
    await new Promise((resolve) => setTimeout(resolve, 200)); // The client's idle timer, which is shorter, ends its stream first.
    sessions.at(-1)?.goaway();
    for (let index = 0; index < turnCount; index++) await setImmediate();
    await client.newSession().commit(request);
  }
});

test("a call for which the coordinator rejects its whole stream fails alone", async (t) => {
  const mock = await startMockCoordinator(t, (call) => {
    if (call.case === "read") throw new ConnectError("unknown field", Code.InvalidArgument, {}, [{ desc: RejectionSchema, value: { code: "invalid_argument" } }]);
    return { case: "commit", value: {} };
  });
  const client = new Client({ urls: [mock.url], apiToken: "token", timeoutMs: 30_000 });
  t.after(() => client.close());
  await client.newSession().commit(request);
  const commits = Array.from({ length: 10 }, () => client.newSession().commit(request));
  await Promise.all([...commits, assert.rejects(client.newSession().read({ keys: ["key"] }), { code: "invalid_argument" })]);
});

test("large commits succeed after uploads were abandoned", async (t) => {
  const [client, mock] = await connectClient(t);
  const [controller, large] = [new AbortController(), { writes: [putValue("key", Buffer.alloc(4 << 20))] }];
  let streamCount = 0;
  t.mock.method(performance, "now", () => 1); // The connection is never silent for long, as with concurrent small calls.
  mock.onStalledStream = () => void (++streamCount === 4 && controller.abort());
  await Promise.all(Array.from({ length: 4 }, () => assert.rejects(client.newSession().commit(large, { signal: controller.signal }), OutcomeUnknownError)));
  mock.onStalledStream = undefined;
  await Promise.all(Array.from({ length: 4 }, () => client.newSession().commit(large, { signal: AbortSignal.timeout(30_000) })));
});

test("a connection is not destroyed in its caller's task, which may be a callback of nghttp2", async (t) => {
  const [client] = await connectClient(t);
  const { mock: destroyCalls } = t.mock.method(Socket.prototype, "destroy");
  client.close();
  await new Promise((resolve) => process.nextTick(resolve));
  assert.equal(destroyCalls.callCount(), 0);
  await setImmediate();
  assert.ok(destroyCalls.callCount() > 0);
});

test("the receive windows hold several MiB", async (t) => {
  const [, { sessions }] = await connectClient(t);
  assert.ok((sessions.at(-1)?.remoteSettings.initialWindowSize ?? 0) >= 4 << 20);
  assert.ok((sessions.at(-1)?.state.remoteWindowSize ?? 0) >= 4 << 20);
});

for (const ending of ["client.close()", "undefined"]) {
  test(`a connection that is never established lets a process exit after ${ending}`, async (t) => {
    const server = createServer((socket) => t.after(() => socket.on("error", () => undefined).destroy())).listen(0, "127.0.0.1");
    t.after(() => server.close());
    await once(server, "listening");
    const program = `
      const { Client } = await import(process.argv[1]);
      const client = new Client({ urls: [process.argv[2]], apiToken: "token", timeoutMs: 100 });
      await client.newSession().read({ keys: ["key"] }).catch(() => ${ending});`;
    const parameters = [new URL("../src/index.js", import.meta.url).href, `https://127.0.0.1:${(server.address() as AddressInfo).port}`];
    await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", program, ...parameters], { timeout: 30_000 });
  });
}

test("a busy client replaces its stream, so that a load balancer can move its calls", async (t) => {
  const [client, { sessions }] = await connectClient(t);
  let [streamCount, nowMs] = [0, performance.now()];
  sessions.at(-1)?.on("stream", () => streamCount++);
  t.mock.method(performance, "now", () => nowMs);
  for (let index = 0; index < 3; index++) {
    nowMs += 11_000;
    await client.newSession().commit(request);
  }
  assert.equal(streamCount, 3);
});
