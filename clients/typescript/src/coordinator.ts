import type { UnknownField } from "@bufbuild/protobuf";
import { ConnectError } from "@connectrpc/connect";
import { Connection, getRejectionCode } from "./connection.js";
import type { Credentials, CredentialSource } from "./credentials.js";
import { type ErrorCode, JubileeError } from "./errors.js";
import type * as api from "./generated/jubilee/v1/transaction_pb.js";
import type { Attempt } from "./stream.js";
import { tokenFormatHeader } from "./token.js";

/** After a transport failure, or the failure of a call that another coordinator then serves, other coordinators are preferred for this long. */
const avoidanceMs = 5000;
const loopbackPattern = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** Sends calls to one coordinator, and replaces its connection when that becomes unresponsive or the credentials change. */
export class Coordinator {
  /** A time of `performance.now()`. */
  avoidedUntil = 0;
  readonly #url: string;
  #currentCredentials: Credentials | undefined;
  /** The current connection, and the replaced ones that still have calls in progress. */
  readonly #connections = new Set<Connection>();
  #currentConnection: Connection | undefined;

  constructor(url: string, private readonly credentialSource: CredentialSource) {
    const parsed = URL.canParse(url) ? new URL(url) : undefined;
    if (parsed?.protocol !== "https:" && !(parsed?.protocol === "http:" && loopbackPattern.test(parsed.hostname))) {
      throw new JubileeError("invalid_argument", `coordinator URL with host "${parsed?.host ?? ""}" is neither https:// nor http:// on loopback`);
    }
    this.#url = parsed.origin;
  }

  /** Makes one attempt. Without a result it throws `unavailable`, unless the coordinator refused the whole stream. */
  async sendCall(request: UnknownField, attempt: Attempt): Promise<api.CallResult> {
    const connection = this.#getConnection();
    try {
      return await connection.sendCall(request, attempt);
    } catch (cause) {
      const error = ConnectError.from(cause);
      const rejectionCode = getRejectionCode(error);
      let code: ErrorCode = "unavailable";
      if (attempt.signal?.aborted) code = "canceled";
      else if (rejectionCode === "unauthenticated" || rejectionCode === "invalid_argument") code = rejectionCode;
      else this.startAvoidance();
      throw new JubileeError(code, `coordinator ${this.#url}: ${error.rawMessage}`, { cause });
    } finally {
      if (connection.isUnresponsive || connection !== this.#currentConnection) this.#closeIfIdle(connection);
    }
  }

  startAvoidance(): void {
    this.avoidedUntil = performance.now() + avoidanceMs;
  }

  #closeIfIdle(connection: Connection): void {
    if (connection.isIdle && this.#connections.delete(connection)) connection.close();
  }

  #getConnection(): Connection {
    const credentials = this.credentialSource.getCredentials();
    if (this.#currentConnection === undefined || this.#currentConnection.isUnresponsive || credentials !== this.#currentCredentials) {
      if (this.#currentConnection !== undefined) this.#closeIfIdle(this.#currentConnection);
      const headers = new Headers({ Authorization: `Bearer ${credentials.apiToken}`, ...tokenFormatHeader });
      this.#currentConnection = new Connection(this.#url, headers, credentials.caCertificate);
      this.#currentCredentials = credentials;
      this.#connections.add(this.#currentConnection);
    }
    return this.#currentConnection;
  }

  close(): void {
    for (const connection of this.#connections) connection.close();
  }
}
