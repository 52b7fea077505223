import type { UnknownField } from "@bufbuild/protobuf";
import { type Client, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { SingleSessionManager } from "./http2session.js";
import { type Attempt, batchBytes, CallStream } from "./stream.js";

/** Below the timeout of a first attempt, so that the second attempt already uses a new connection. */
const maxSilenceMs = 1500;

/**
 * One HTTP/2 session. It detects a silent loss from the absence of results. A PING would wait behind a large
 * request on a slow link, so its timeout could not be short.
 */
export class Connection {
  readonly #headers: Headers;
  readonly #sessionManager: SingleSessionManager;
  readonly #service: Client<typeof api.TransactionService>;
  #stream: CallStream | undefined;
  #callCount = 0;
  /** The `performance.now()` of the first call since the last result. */
  #silenceStartTime: number | undefined;
  #isUnresponsive = false;

  constructor(url: string, headers: Headers, caCertificate: string | Buffer | undefined) {
    this.#headers = headers;
    this.#sessionManager = new SingleSessionManager(url, caCertificate);
    const transport = createConnectTransport({ baseUrl: url, httpVersion: "2", sessionManager: this.#sessionManager });
    this.#service = createClient(api.TransactionService, transport);
  }

  /**
   * True once the session has ended, a call has failed after `maxSilenceMs` with no result for any call, or a large request
   * has failed, whose unsent data Node.js may retain. Calls in progress may still complete.
   */
  get isUnresponsive(): boolean {
    return this.#isUnresponsive || this.#sessionManager.isClosed;
  }

  get isIdle(): boolean {
    return this.#callCount === 0;
  }

  async sendCall(request: UnknownField, attempt: Attempt): Promise<api.CallResult> {
    const isShared = !needsOwnStream(request);
    this.#silenceStartTime ??= performance.now();
    this.#callCount++;
    try {
      const result = await (isShared ? this.#sendSharedCall(request, attempt) : this.#openStream().sendCall(request, attempt));
      this.#silenceStartTime = this.#callCount > 1 ? performance.now() : undefined;
      return result;
    } catch (error) {
      this.#isUnresponsive ||= !isShared || performance.now() - (this.#silenceStartTime ?? Infinity) >= maxSilenceMs;
      throw error;
    } finally {
      this.#callCount--;
      if (this.#isAbandoned) setTimeout(() => this.#isAbandoned && this.close(), maxSilenceMs).unref();
    }
  }

  #openStream(): CallStream {
    return new CallStream(this.#service, this.#headers);
  }

  /**
   * A coordinator rejects a whole stream for one field that it does not know, after the results of all calls that it has started.
   * The other calls had no effect. Each is repeated on a stream of its own, so that a rejection is always about `request`.
   */
  async #sendSharedCall(request: UnknownField, attempt: Attempt): Promise<api.CallResult> {
    if (this.#stream?.acceptsCalls !== true) this.#stream = this.#openStream();
    const deadline = performance.now() + attempt.timeoutMs;
    try {
      return await this.#stream.sendCall(request, attempt);
    } catch (error) {
      if (getRejectionCode(error) !== "invalid_argument" || attempt.signal?.aborted) throw error;
      return this.#openStream().sendCall(request, attempt, Math.max(Math.floor(deadline - performance.now()), 1));
    }
  }

  /** A connection attempt keeps the process alive, even if no call waits for it. */
  get #isAbandoned(): boolean {
    return this.isIdle && this.#sessionManager.isConnecting;
  }

  close(): void {
    this.#sessionManager.close();
  }
}

/** A proxy or connect-node can produce any code after a call has executed. Only a coordinator adds this detail to `error`. */
export function getRejectionCode(error: unknown): string | undefined {
  return ConnectError.from(error).findDetails(api.RejectionSchema)[0]?.code;
}

/** A large request gets its own stream, so that it neither delays small ones nor ends their stream. */
export function needsOwnStream(request: UnknownField): boolean {
  return request.data.length > batchBytes;
}
