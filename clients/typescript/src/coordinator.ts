import type { UnknownField } from "@bufbuild/protobuf";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport, Http2SessionManager } from "@connectrpc/connect-node";
import { type ErrorCode, JubileeError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { batchBytes, CallStream } from "./stream.js";

/** After a transport failure, other coordinators are preferred for this long. */
const avoidanceMs = 5000;
const loopbackPattern = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** The connection to one coordinator. */
export class Coordinator {
  /** A time of `performance.now()`. */
  avoidedUntil = 0;
  readonly #url: string;
  readonly #headers: Headers;
  readonly #sessionManager: Http2SessionManager;
  readonly #service: Client<typeof api.TransactionService>;
  #stream: CallStream | undefined;

  constructor(url: string, apiToken: string, caCertificate: string | Buffer | undefined) {
    const parsed = URL.canParse(url) ? new URL(url) : undefined;
    if (parsed?.protocol !== "https:" && !(parsed?.protocol === "http:" && loopbackPattern.test(parsed.hostname))) {
      throw new JubileeError("invalid_argument", `coordinator URL with host "${parsed?.host ?? ""}" is neither https:// nor http:// on loopback`);
    }
    this.#url = parsed.origin;
    this.#headers = new Headers({ Authorization: `Bearer ${apiToken}` });
    this.#sessionManager = new Http2SessionManager(url, { pingIntervalMs: 10_000 }, { ca: caCertificate });
    const transport = createConnectTransport({ baseUrl: url, httpVersion: "2", sessionManager: this.#sessionManager });
    this.#service = createClient(api.TransactionService, transport);
  }

  /** Makes one attempt. Without a result it throws `unavailable`, unless the coordinator refused the whole stream. */
  async sendCall(request: UnknownField, timeoutMs: number, signal: AbortSignal | undefined): Promise<api.CallResult> {
    // A large request gets its own stream, so that it neither delays small ones nor ends their stream.
    const isLarge = request.data.length > batchBytes;
    const stream = !isLarge && this.#stream?.isClosed === false ? this.#stream : new CallStream(this.#service, this.#headers);
    if (!isLarge) this.#stream = stream;
    try {
      return await stream.sendCall(request, timeoutMs, signal);
    } catch (cause) {
      const error = ConnectError.from(cause);
      let code: ErrorCode = "unavailable";
      if (signal?.aborted) code = "canceled";
      else if (error.code === Code.Unauthenticated) code = "unauthenticated";
      else if (error.code === Code.InvalidArgument && isLarge) code = "invalid_argument";
      else this.avoidedUntil = performance.now() + avoidanceMs;
      throw new JubileeError(code, `coordinator ${this.#url}: ${error.rawMessage}`, { cause });
    }
  }

  close(): void {
    this.#sessionManager.abort();
  }
}
