import type * as http2 from "node:http2";
import { SingleSessionManager } from "./http2session.js";

/** In a request, it asks for an empty response every 4 s. A coordinator that sends those repeats it in the response. */
const heartbeatHeader = "jubilee-heartbeats";
const checkIntervalMs = 1000;
/** A stream fails after this many checks without data, so after 8 to 9 s. A pause of this process counts as one. */
const maxSilentChecks = 9;

/** Fails each stream whose coordinator is silent. A PING cannot show that, because an HTTP/2 proxy answers it itself. */
export class HeartbeatSessionManager extends SingleSessionManager {
  readonly #silentCheckCounts = new Map<http2.ClientHttp2Stream, number>();
  readonly #checkTimer = setInterval(() => this.#checkStreams(), checkIntervalMs).unref();

  override async request(method: string, path: string, headers: http2.OutgoingHttpHeaders): Promise<http2.ClientHttp2Stream> {
    const stream = await super.request(method, path, { ...headers, [heartbeatHeader]: "1" });
    this.#silentCheckCounts.set(stream, 0);
    return stream.on("close", () => this.#silentCheckCounts.delete(stream)).on("response", (responseHeaders) => {
      if (responseHeaders[heartbeatHeader] === undefined) this.#silentCheckCounts.delete(stream); // A coordinator of 0.5.0.
    });
  }

  /** Each part of a large response counts, so a slow link does not fail the stream. */
  override notifyResponseByteRead(stream: http2.ClientHttp2Stream): void {
    if (this.#silentCheckCounts.has(stream)) this.#silentCheckCounts.set(stream, 0);
  }

  override close(): void {
    clearInterval(this.#checkTimer);
    super.close();
  }

  #checkStreams(): void {
    for (const [stream, previousCount] of this.#silentCheckCounts) {
      const count = stream.readableLength > 0 ? 0 : previousCount + 1; // Unread data means that the consumer is slow.
      this.#silentCheckCounts.set(stream, count);
      if (count >= maxSilentChecks) stream.destroy(new Error(`no response or heartbeat for ${maxSilentChecks * checkIntervalMs} ms`));
    }
  }
}
