import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import * as http2 from "node:http2";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";

export const packageDirectory = fileURLToPath(new URL("../..", import.meta.url));

export interface Cluster {
  readonly urls: [string, string];
  readonly apiToken: string;
  readonly directory: string;
  readonly binaryPath: string;
  stop(): Promise<void>;
}

export async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.kill("SIGTERM")) await once(child, "exit");
}

/** Returns a port that refuses connections until `t` ends: the local port of a connected socket, which no other process is given. */
export async function reserveClosedPort(t: TestContext): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const socket = connect({ host: "127.0.0.1", port: (server.address() as AddressInfo).port, localAddress: "127.0.0.1" });
  t.after(() => void (socket.destroy(), server.close()));
  await once(socket, "connect");
  return (socket.address() as AddressInfo).port;
}

/** Starts a further coordinator on a port that it chooses, and returns its address. */
export async function startCoordinator(t: TestContext, cluster: Cluster, ...flags: string[]): Promise<string> {
  const parameters = ["coordinator", "--config", `${cluster.directory}/data/cluster.yaml`, "--listen-address=127.0.0.1:0", "--log-format=json", ...flags];
  const coordinator = spawn(cluster.binaryPath, parameters, { stdio: ["ignore", "ignore", "pipe"] });
  t.after(() => stopProcess(coordinator));
  for await (const line of createInterface(coordinator.stderr)) {
    const record = JSON.parse(line) as { msg: string; listen_address: string };
    if (record.msg === "coordinator started") return record.listen_address;
  }
  throw new Error("jubilee coordinator exited before it started");
}

/** Runs `jubilee up`, with the executable in TEST_JUBILEE_BINARY or else one built from this checkout. */
export async function startCluster(...flags: string[]): Promise<Cluster> {
  const directory = mkdtempSync(join(tmpdir(), "jubilee-typescript-"));
  let binaryPath = process.env.TEST_JUBILEE_BINARY;
  if (binaryPath === undefined) {
    binaryPath = join(directory, "jubilee");
    execFileSync("go", ["build", "-o", binaryPath, "./cmd/jubilee"], { cwd: join(packageDirectory, "../..") });
  }
  const up = spawn(binaryPath, ["up", "--json", "--data-dir", directory + "/data", "--base-port=0", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  process.once("exit", () => up.kill("SIGTERM"));
  for await (const line of createInterface(up.stdout)) {
    const result = JSON.parse(line) as { api_token: string; coordinators: [{ url: string }, { url: string }] };
    const stop = async (): Promise<void> => {
      await stopProcess(up);
      rmSync(directory, { recursive: true });
    };
    return { urls: [result.coordinators[0].url, result.coordinators[1].url], apiToken: result.api_token, directory, binaryPath, stop };
  }
  throw new Error("jubilee up exited without a result");
}

export type ProxyMode = "forward" | "dropRequests" | "dropReplies" | "resetOnReply";

/** A TCP proxy in front of one coordinator. A change of `mode` applies to open connections too. */
export class FaultProxy {
  mode: ProxyMode = "forward";
  /** The number of chunks that a fault has discarded. */
  droppedCount = 0;
  url = "";
  readonly #sockets = new Set<Socket>();
  readonly #server = createServer({ noDelay: true }, (client) => this.#forwardConnection(client));

  constructor(private readonly targetUrl: string) {}

  async start(): Promise<this> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
    return this;
  }

  #forwardConnection(client: Socket): void {
    const server = connect({ host: "127.0.0.1", port: Number(new URL(this.targetUrl).port), noDelay: true });
    for (const [socket, other] of [[client, server], [server, client]] as const) {
      this.#sockets.add(socket);
      socket.on("error", () => undefined).on("close", () => other.destroy());
    }
    client.on("data", (chunk) => (this.mode === "dropRequests" ? this.droppedCount++ : server.write(chunk)));
    server.on("data", (chunk) => {
      // Only a result holds a session token, so HTTP/2 control frames pass and the request is executed.
      const isResult = /dAg[\w-]{98}/.test(chunk.toString("latin1"));
      if (!isResult || this.mode === "forward" || this.mode === "dropRequests") return void client.write(chunk);
      this.droppedCount++;
      if (this.mode === "resetOnReply") client.resetAndDestroy();
    });
  }

  /** Stops forwarding on the open connections without closing them, as a firewall that loses its state does. New connections work. */
  freezeConnections(): void {
    for (const socket of this.#sockets) socket.removeAllListeners("data").removeAllListeners("close");
  }

  /** Ends the fault, and the connections whose framing it has damaged. */
  heal(): void {
    this.mode = "forward";
    for (const socket of this.#sockets) socket.destroy();
    this.#sockets.clear();
  }

  close(): void {
    this.heal();
    this.#server.close();
  }
}

/**
 * Starts an HTTP/2 proxy that forwards each request, waits for the coordinator's reply, and calls `replaceReply` instead of forwarding that.
 * It forwards the replies of the first stream, which has a client's query of the cluster's time.
 */
export async function startHttpProxy(t: TestContext, targetUrl: string, replaceReply: (stream: http2.ServerHttp2Stream, contentType: string) => void): Promise<string> {
  const upstream = http2.connect(targetUrl);
  const server = http2.createServer().listen(0, "127.0.0.1");
  server.on("session", (session) => t.after(() => session.destroy()));
  let streamCount = 0;
  server.on("stream", (stream: http2.ServerHttp2Stream, headers) => {
    const request = upstream.request(headers).on("error", () => undefined);
    stream.on("error", () => undefined).pipe(request);
    if (++streamCount === 1) request.once("response", (replyHeaders) => (stream.respond(replyHeaders), request.pipe(stream)));
    else request.once("data", () => stream.destroyed || replaceReply(stream, headers["content-type"] ?? ""));
  });
  t.after(() => void (upstream.destroy(), server.close()));
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
