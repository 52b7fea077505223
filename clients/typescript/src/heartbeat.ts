import type * as http2 from "node:http2";
import { SingleSessionManager } from "./http2session.js";

/** In a request, it asks for an empty response every 4 s. A coordinator that sends those repeats it in the response. */
const heartbeatHeader = "jubilee-heartbeats";
const checkIntervalMs = 1000;
/** A stream fails after this many checks without data, so after 8 to 9 s. A pause of this process counts as one. */
const maxSilentChecks = 9;

/** A flags byte and a 32-bit length. A heartbeat consists of only these, all 0. */
const envelopePrefixBytes = 5;

/** Follows the boundaries of the messages of a response. */
export class EnvelopeScanner {
  #prefixOffset = 0;
  /** The length so far within a prefix, and after it the bytes of the message that are still to come. */
  #remainingBytes = 0;

  /** Takes the next `chunk`, and reports whether it consists of whole heartbeats. */
  scanChunk(chunk: Uint8Array): boolean {
    if (this.#prefixOffset + this.#remainingBytes === 0 && chunk.length % envelopePrefixBytes === 0 && chunk.every((byte) => byte === 0)) return true;
    for (let offset = 0; offset < chunk.length; ) {
      if (this.#prefixOffset === 0 && this.#remainingBytes > 0) {
        const byteCount = Math.min(this.#remainingBytes, chunk.length - offset);
        [offset, this.#remainingBytes] = [offset + byteCount, this.#remainingBytes - byteCount];
        continue;
      }
      if (this.#prefixOffset > 0) this.#remainingBytes = this.#remainingBytes * 256 + chunk[offset]!;
      [offset, this.#prefixOffset] = [offset + 1, (this.#prefixOffset + 1) % envelopePrefixBytes];
    }
    return false;
  }
}

/** Fails each stream whose coordinator is silent. A PING cannot show that, because an HTTP/2 proxy answers it itself. */
export class HeartbeatSessionManager extends SingleSessionManager {
  readonly #silentCheckCounts = new Map<http2.ClientHttp2Stream, number>();
  readonly #checkTimer = setInterval(() => this.#checkStreams(), checkIntervalMs).unref();
  /** Set by each part of a response, on any stream. The owner resets it. */
  hasReceivedData = false;

  override async request(method: string, path: string, headers: http2.OutgoingHttpHeaders): Promise<http2.ClientHttp2Stream> {
    const stream = await super.request(method, path, { ...headers, [heartbeatHeader]: "1" });
    this.#silentCheckCounts.set(stream, 0);
    this.#interceptHeartbeats(stream);
    return stream.on("close", () => this.#silentCheckCounts.delete(stream)).on("response", (responseHeaders) => {
      if (responseHeaders[heartbeatHeader] === undefined) this.#silentCheckCounts.delete(stream); // A coordinator of 0.5.0.
    });
  }

  /**
   * Each part of a response counts as progress, so a slow link does not fail the stream. Heartbeats end here, because a message
   * costs connect-node about 150 µs of CPU time.
   */
  #interceptHeartbeats(stream: http2.ClientHttp2Stream): void {
    const [push, envelopes] = [stream.push.bind(stream), new EnvelopeScanner()];
    stream.push = (chunk: Buffer | null): boolean => {
      this.hasReceivedData = true;
      if (this.#silentCheckCounts.has(stream)) this.#silentCheckCounts.set(stream, 0);
      return (chunk !== null && envelopes.scanChunk(chunk)) || push(chunk);
    };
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
