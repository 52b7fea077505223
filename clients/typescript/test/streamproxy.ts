import { once } from "node:events";
import * as http2 from "node:http2";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

export interface HeldStreams {
  /** Resolves once a response that is no heartbeat is being held. */
  waitForData(): Promise<void>;
  releaseFirstResponse(): void;
}

export interface StreamProxy {
  readonly url: string;
  getSessionCount(): number;
  /** Holds back the responses of the open calls of `Watch` and `ScanChanges`. Other and later calls work. */
  holdStreams(): HeldStreams;
  /** Holds back the responses of all later calls of `Watch` and `ScanChanges`. */
  holdLaterStreams(): void;
  getOpenStreamCount(): number;
  /** Returns the `performance.now()` of each call of `Watch` and `ScanChanges`. */
  listStartTimes(): number[];
  /** Resets the next `count` calls with REFUSED_STREAM, as a server does with those that cross its GOAWAY. */
  refuseStreams(count: number): void;
  /** Asks each client to use a new connection. Open calls continue. */
  sendGoaway(): void;
  /** Ends all calls, and sends later ones to `targetUrl`. */
  switchTarget(targetUrl: string): void;
}

interface ProxiedStream {
  readonly stream: http2.ServerHttp2Stream;
  readonly startTime: number;
  heldChunks?: Buffer[] | undefined;
}

const heartbeatBytes = 5;

/** Starts an HTTP/2 proxy, which answers PINGs itself. */
export async function startStreamProxy(t: TestContext, targetUrl: string, settings: http2.Settings = {}): Promise<StreamProxy> {
  const connectUpstream = (url: string) => http2.connect(url).on("error", () => undefined);
  let upstream = connectUpstream(targetUrl);
  let [isHoldingLaterStreams, refusalCount] = [false, 0];
  const [sessions, streams] = [[] as http2.ServerHttp2Session[], [] as ProxiedStream[]];
  const server = http2.createServer({ settings }).listen(0, "127.0.0.1").on("session", (session) => sessions.push(session));
  server.on("stream", (stream: http2.ServerHttp2Stream, headers) => {
    if (refusalCount-- > 0) return stream.on("error", () => undefined).close(http2.constants.NGHTTP2_REFUSED_STREAM);
    if (upstream.closed || upstream.destroyed) upstream = connectUpstream(targetUrl);
    const [request, proxied]: [http2.ClientHttp2Stream, ProxiedStream] = [upstream.request(headers).on("error", () => undefined), { stream, startTime: performance.now() }];
    if (/Watch|ScanChanges/.test(headers[":path"] ?? "")) {
      streams.push(proxied);
      if (isHoldingLaterStreams) proxied.heldChunks = [];
    }
    stream.on("error", () => undefined).on("close", () => request.close(http2.constants.NGHTTP2_CANCEL)).pipe(request);
    request.on("response", (replyHeaders) => stream.destroyed || stream.respond(replyHeaders)).on("close", () => stream.end());
    request.on("data", (chunk: Buffer) => proxied.heldChunks?.push(chunk) ?? stream.write(chunk));
  });
  const closeConnections = (): void => [...sessions, upstream].forEach((session) => session.destroy());
  t.after(() => void (closeConnections(), server.close()));
  await once(server, "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    getSessionCount: () => sessions.length,
    holdStreams: () => holdStreams([...streams]),
    holdLaterStreams: () => void (isHoldingLaterStreams = true),
    getOpenStreamCount: () => streams.filter(({ stream }) => !stream.destroyed).length,
    listStartTimes: () => streams.map(({ startTime }) => startTime),
    refuseStreams: (count) => void (refusalCount = count),
    sendGoaway: () => sessions.forEach((session) => session.close()),
    switchTarget: (url) => {
      closeConnections();
      targetUrl = url;
    },
  };
}

function holdStreams(streams: readonly ProxiedStream[]): HeldStreams {
  for (const proxied of streams) proxied.heldChunks = [];
  const listResponses = ({ heldChunks = [] }: ProxiedStream): Buffer[] => heldChunks.filter((chunk) => chunk.length > heartbeatBytes);
  return {
    waitForData: async () => {
      while (streams.every((proxied) => listResponses(proxied).length === 0)) await sleep(5);
    },
    releaseFirstResponse: () => {
      for (const proxied of streams) proxied.stream.write(listResponses(proxied)[0]!);
    },
  };
}
