import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Coordinator } from "../src/coordinator.js";
import { CallResultSchema } from "../src/generated/jubilee/v1/transaction_pb.js";
import { Client, JubileeError, putValue } from "../src/index.js";
import type { Attempt } from "../src/stream.js";
import { startMockCoordinator } from "./mock.js";

const largeRequest = { writes: [putValue("key", Buffer.alloc(8 << 20))] };

for (const [timeoutMs, durationMs, lostCount] of [[10_000, 5500, 0], [10_000, 100, 2], [6000, 3500, 0], [60_000, 33_000, 0]] as const) {
  test(`a call of ${durationMs} ms succeeds within ${timeoutMs} ms after ${lostCount} lost attempts`, async (t) => {
    let [elapsedMs, attemptCount] = [0, 0];
    t.mock.method(performance, "now", () => elapsedMs);
    t.mock.method(Coordinator.prototype, "sendCall", async (_: unknown, attempt: Attempt) => {
      if (++attemptCount > lostCount && attempt.timeoutMs > durationMs) return create(CallResultSchema, { response: { case: "read", value: {} } });
      elapsedMs += attempt.timeoutMs;
      throw new JubileeError("unavailable", `no reply within ${attempt.timeoutMs} ms`);
    });
    await new Client({ urls: ["http://127.0.0.1:1"], apiToken: "token", timeoutMs }).newSession().read({ keys: [] });
  });
}

test("large requests wait while 16 MiB are unsent, and small ones pass", async (t) => {
  const mock = await startMockCoordinator(t, () => ({ case: "commit", value: {} }));
  const client = new Client({ urls: [mock.url], apiToken: "token", timeoutMs: 60_000 });
  await client.newTransactionId();
  let resumeUploads = (): void => undefined;
  const [resumed, { sendCall }] = [new Promise<void>((resolve) => (resumeUploads = resolve)), Coordinator.prototype];
  t.mock.method(Coordinator.prototype, "sendCall", async function (this: Coordinator, ...parameters: Parameters<typeof sendCall>) {
    if (parameters[0].data.length > 1000) await resumed;
    return sendCall.apply(this, parameters);
  });
  const commits = [0, 1, 2, 3].map(() => client.newSession().commit(largeRequest));
  await Promise.all([
    assert.rejects(client.newSession().commit(largeRequest, { timeoutMs: 300 }), { name: "NotCommittedError", code: "deadline_exceeded" }),
    assert.rejects(client.newSession().commit(largeRequest, { signal: AbortSignal.timeout(100) }), { name: "NotCommittedError", code: "canceled" }),
  ]);
  await client.newSession().commit({ writes: [putValue("key", "")] });
  resumeUploads();
  await Promise.all(commits);
});

test("a large request that only waits for its result delays no other", { timeout: 60_000 }, async (t) => {
  const mock = await startMockCoordinator(t, () => ({ case: "commit", value: {} }));
  const client = new Client({ urls: [mock.url], apiToken: "token", timeoutMs: 60_000 });
  await client.newTransactionId();
  t.mock.timers.enable({ apis: ["setTimeout"] }); // No attempt times out.
  let streamCount = 0;
  mock.onStalledStream = (request) => void (streamCount++, request.resume());
  const commits = [0, 1, 2, 3].map(() => assert.rejects(client.newSession().commit(largeRequest), { code: "canceled" }));
  while (streamCount < commits.length && !t.signal.aborted) await setImmediate();
  t.mock.timers.reset();
  client.close();
  await Promise.all(commits);
});
