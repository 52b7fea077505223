import * as http2 from "node:http2";
import * as net from "node:net";
import * as tls from "node:tls";

/** Node.js defaults to 64 KiB, which limits all replies together to that much per round trip. */
const receiveWindowBytes = 16 << 20;
/**
 * In effect no limit; `maxInFlight` bounds the memory. Node.js counts the unsent data of requests, also of those that were
 * reset, and above the limit it resets each new stream after its call has executed.
 */
const maxSessionMegabytes = 1 << 22;

function ignoreError(): void {}

/**
 * connect-node's session manager for one socket, which it never replaces. `Http2SessionManager` is unsuitable: it removes its
 * `error` listener while an error can still be emitted, and it cannot end a socket that is connecting.
 */
export class SingleSessionManager {
  readonly #socket: net.Socket;
  readonly #session: http2.ClientHttp2Session;
  readonly #connected: Promise<void>;
  /** Resolves with the peer's first limit of concurrent streams, or with undefined if the session ends before. */
  readonly streamLimit: Promise<number | undefined>;
  /** Returns the headers that depend on when a request is sent, which is only after the session has connected. */
  getSendTimeHeaders: (() => http2.OutgoingHttpHeaders) | undefined;

  constructor(readonly authority: string, caCertificate: string | Buffer | undefined) {
    const url = new URL(authority);
    const host = url.hostname.replace(/^\[|\]$/g, "");
    this.#socket = url.protocol === "http:"
      ? net.connect({ host, port: Number(url.port || 80) })
      : tls.connect({ host, port: Number(url.port || 443), servername: net.isIP(host) === 0 ? host : undefined, ca: caCertificate, ALPNProtocols: ["h2"] });
    this.#socket.on("error", ignoreError).unref(); // The timer of each call keeps the process alive.
    this.#session = http2.connect(authority, {
      createConnection: () => this.#socket, maxSessionMemory: maxSessionMegabytes, settings: { enablePush: false, initialWindowSize: receiveWindowBytes },
    });
    // The listeners stay. A later error reaches the calls through their streams.
    this.#connected = new Promise((resolve, reject) => {
      this.#session.on("connect", resolve).on("error", reject).on("close", () => reject(new Error("the connection is closed")));
    }).then(() => this.#session.setLocalWindowSize(receiveWindowBytes));
    this.#connected.catch(ignoreError);
    this.streamLimit = new Promise((resolve) => {
      this.#session.once("remoteSettings", ({ maxConcurrentStreams }) => resolve(maxConcurrentStreams ?? Infinity)).once("close", () => resolve(undefined));
    });
  }

  get isConnecting(): boolean {
    return this.#session.connecting;
  }

  /** True after an error or GOAWAY. Open streams may still complete. */
  get isClosed(): boolean {
    return this.#session.closed || this.#session.destroyed;
  }

  /** True after GOAWAY, while open streams continue. */
  get isDraining(): boolean {
    return this.#session.closed && !this.#session.destroyed;
  }

  async request(method: string, path: string, headers: http2.OutgoingHttpHeaders): Promise<http2.ClientHttp2Stream> {
    await this.#connected;
    return this.#session.request({ ...headers, ...this.getSendTimeHeaders?.(), ":method": method, ":path": path }).on("error", ignoreError);
  }

  /** Sends nothing before the session is connected, or after its end. */
  sendPing(onAnswer: () => void): void {
    if (!this.isConnecting && !this.#session.destroyed) this.#session.ping((error) => error ?? onAnswer());
  }

  notifyResponseByteRead(): void {}

  /**
   * A call can end inside a callback of nghttp2. If the session were destroyed there, Node.js would reenter nghttp2, which
   * corrupts its memory.
   */
  close(): void {
    setImmediate(() => {
      this.#session.destroy(new Error("the client closed the connection"));
      this.#socket.destroy();
    });
  }
}
