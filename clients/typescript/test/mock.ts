import { once } from "node:events";
import * as http2 from "node:http2";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import { v7 as generateUuidV7 } from "uuid";
import * as api from "../src/generated/jubilee/v1/transaction_pb.js";

export type MockResponse = NonNullable<MessageInitShape<typeof api.CallResultSchema>["response"]>;

export interface MockCoordinator {
  readonly url: string;
  readonly sessions: http2.ServerHttp2Session[];
  announcesReserveDuration?: boolean;
  /** While it is set, each new stream goes to it, and is not read. */
  onStalledStream?: ((request: http2.Http2ServerRequest) => void) | undefined;
}

/** Starts a server whose `Execute` answers `newTransactionId` with an ID of the time `getClusterTime()`, and each other call with the result of `answerCall`. */
export async function startMockCoordinator(t: TestContext, answerCall: (request: api.Call["request"]) => MockResponse, getClusterTime: () => number = Date.now): Promise<MockCoordinator> {
  const getResponse = (request: api.Call["request"]): MockResponse =>
    request.case === "newTransactionId" ? { case: request.case, value: { transactionId: generateUuidV7({ msecs: getClusterTime() }), shardCount: 4 } } : answerCall(request);
  const serveRequest = connectNodeAdapter({
    routes: (router) => router.rpc(api.TransactionService.method.execute, async function* (messages, { responseHeader }) {
      if (mock.announcesReserveDuration) responseHeader.set("Jubilee-Reserve-Duration", "1");
      for await (const { calls } of messages) yield { results: calls.map(({ callId, request }) => ({ callId, response: getResponse(request) })) };
    }),
  });
  const server = http2.createServer((request, response) => (mock.onStalledStream ?? serveRequest)(request, response)).listen(0, "127.0.0.1");
  await once(server, "listening");
  const mock: MockCoordinator = { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, sessions: [] };
  server.on("session", (session) => mock.sessions.push(session));
  t.after(() => void (server.close(), mock.sessions.forEach((session) => session.destroy())));
  return mock;
}
