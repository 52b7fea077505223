import { v7 as generateUuidV7 } from "uuid";
import { checkProperties, type ErrorCode, JubileeError, NotCommittedError, OutcomeUnknownError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { convertItem, type Item } from "./item.js";
import { checkName, type Condition, convertKeyRead, type KeyRead, type Write } from "./operations.js";
import { type CallContext, type CallOptions, type CoordinatorPool, encodeRequest } from "./pool.js";
import { mergeTokens } from "./token.js";

export interface ReadRequest<Keys extends readonly KeyRead[] = readonly KeyRead[]> {
  /** Evaluated in the same snapshot. If one is false, the read throws `failed_precondition`. */
  readonly conditions?: readonly Condition[];
  readonly keys: Keys;
  /** The ID of a commit that follows at once with conditions on `keys`. The read waits for a lock on them, which briefly blocks other writes. */
  readonly reserveForTransactionId?: string | undefined;
}

export interface CommitRequest {
  /** A UUIDv7, which commits at most once. Without one, the client generates it. */
  readonly transactionId?: string | undefined;
  /** Settled first. Unless all are committed, the commit fails with `failed_precondition`. */
  readonly afterTransactionIds?: readonly string[];
  readonly conditions?: readonly Condition[];
  readonly writes?: readonly Write[];
}

export interface CommitResult {
  readonly transactionId: string;
  /** The version of every written item. */
  readonly version: string;
}

/** An expired ID is older than the cluster's `id_retention`, and may have committed. */
export type OutcomeResult = { readonly outcome: "committed"; readonly version: string } | { readonly outcome: "aborted" | "expired" | "undecided" };

/** The codes that prove that no attempt commits the request. */
const finalCodes: readonly ErrorCode[] = ["failed_precondition", "aborted", "already_exists"];

export async function fetchTransactionId(pool: CoordinatorPool, homeKey: string, context: CallContext): Promise<string> {
  const encoded = encodeRequest(api.NewTransactionIdRequestSchema, { homeKey: checkName(homeKey) });
  return (await pool.sendRequest("newTransactionId", [encoded], context)).transactionId;
}

/** Whoever sees a session's commit also sees all that the session had read or written before. Its calls may overlap. */
export class Session {
  readonly #pool: CoordinatorPool;
  /** Bounded by the number of concurrent commits, since a commit first empties it. */
  readonly #unknownIds = new Set<string>();
  #token = "";

  constructor(pool: CoordinatorPool) {
    this.#pool = pool;
  }

  /** Returns the session's history, safe in a cookie. A failed call can extend it too. It omits unknown commits. */
  getToken(): string {
    return this.#token;
  }

  /** Adds the history of `token`, which may be several tokens joined by commas. */
  mergeToken(token: string): void {
    this.#token = mergeTokens(this.#token, token);
  }

  /** Returns the IDs that ended with `OutcomeUnknownError`, and that the next commit settles first. */
  getUnknownCommits(): string[] {
    return [...this.#unknownIds];
  }

  /** Lets later commits proceed without settling `transactionId`. They may then be ordered before it. */
  waiveUnknownCommit(transactionId: string): void {
    this.#unknownIds.delete(transactionId.toLowerCase());
  }

  /** Returns one item per key, from one snapshot. Put the access check in `conditions`: another read has another snapshot. */
  async read<const Keys extends readonly KeyRead[]>(request: ReadRequest<Keys>, options: CallOptions = {}): Promise<{ -readonly [Index in keyof Keys]: Item }> {
    checkProperties("read request", request, ["conditions", "keys", "reserveForTransactionId"]);
    const encoded = encodeRequest(api.ReadRequestSchema, {
      sessionToken: this.#token, conditions: [...(request.conditions ?? [])], keys: request.keys.map(convertKeyRead),
      reserveForTransactionId: request.reserveForTransactionId ?? "",
    });
    const { items } = await this.#pool.sendRequest("read", [encoded], this.#newContext(options));
    return items.map(convertItem) as { -readonly [Index in keyof Keys]: Item };
  }

  /**
   * Applies the writes atomically if all conditions hold. It repeats the request under one ID, on any coordinator,
   * and resolves only if it is committed. Otherwise it throws `NotCommittedError` or `OutcomeUnknownError`, or a
   * plain `JubileeError` if a call with the caller's `transactionId` was refused.
   */
  async commit(request: CommitRequest, options: CallOptions = {}): Promise<CommitResult> {
    const isGenerated = request.transactionId === undefined;
    // Without msecs the generator is monotonic, and would keep the time of a clock that was once ahead.
    let transactionId = request.transactionId?.toLowerCase() ?? generateUuidV7({ msecs: Date.now() });
    let mayBeCommitted = false;
    try {
      checkProperties("commit request", request, ["transactionId", "afterTransactionIds", "conditions", "writes"]);
      const context = this.#newContext(options);
      const content = encodeRequest(api.CommitRequestSchema, {
        afterTransactionIds: [...(request.afterTransactionIds ?? [])], conditions: [...(request.conditions ?? [])], writes: [...(request.writes ?? [])],
      });
      await Promise.all(this.getUnknownCommits().filter((id) => id !== transactionId).map((id) => this.#settlePredecessor(id, context)));
      const sendCommit = (): Promise<api.CommitResponse> => {
        const identity = encodeRequest(api.CommitRequestSchema, { transactionId, sessionToken: this.#token });
        return this.#pool.sendRequest("commit", [identity, content], { ...context, onPossibleEffect: () => (mayBeCommitted = true) });
      };
      const { version } = await sendCommit().catch(async (error: unknown) => {
        if (!(error instanceof JubileeError && error.code === "out_of_range" && isGenerated && !mayBeCommitted)) throw error;
        transactionId = await fetchTransactionId(this.#pool, "", context); // The local clock is wrong.
        return sendCommit();
      });
      this.#unknownIds.delete(transactionId);
      return { transactionId, version };
    } catch (error) {
      throw error instanceof JubileeError ? this.#classifyFailure(error, transactionId, isGenerated, mayBeCommitted) : error;
    }
  }

  /** Returns the outcome of an ID, first aborting it permanently if it is undecided. */
  async settle(transactionId: string, options: CallOptions = {}): Promise<OutcomeResult> {
    return this.#queryOutcome("settle", transactionId, this.#newContext(options));
  }

  /** Is `settle` without the abort. An ID that was never used is undecided. */
  async getOutcome(transactionId: string, options: CallOptions = {}): Promise<OutcomeResult> {
    return this.#queryOutcome("getOutcome", transactionId, this.#newContext(options));
  }

  #newContext(options: CallOptions): CallContext {
    return { ...this.#pool.newContext(options), onToken: (token) => this.mergeToken(token) };
  }

  #classifyFailure(error: JubileeError, transactionId: string, isGenerated: boolean, mayBeCommitted: boolean): JubileeError {
    if (finalCodes.includes(error.code)) {
      this.#unknownIds.delete(transactionId);
      return new NotCommittedError(transactionId, error);
    }
    if (mayBeCommitted) this.#unknownIds.add(transactionId);
    if (this.#unknownIds.has(transactionId)) return new OutcomeUnknownError(transactionId, error);
    if (isGenerated) return new NotCommittedError(transactionId, error);
    return error.code === "out_of_range" ? new OutcomeUnknownError(transactionId, error) : error;
  }

  async #settlePredecessor(transactionId: string, context: CallContext): Promise<void> {
    try {
      const { outcome } = await this.#queryOutcome("settle", transactionId, context);
      if (outcome === "expired") throw new JubileeError("out_of_range", "its ID has expired");
    } catch (error) {
      if (!(error instanceof JubileeError)) throw error;
      throw new JubileeError("unsettled_commit", `commit: settle the session's earlier transaction ${transactionId}: ${error.message}`, error);
    }
  }

  async #queryOutcome(method: "settle" | "getOutcome", transactionId: string, context: CallContext): Promise<OutcomeResult> {
    const schema = method === "settle" ? api.SettleRequestSchema : api.GetOutcomeRequestSchema;
    const { outcome, version } = await this.#pool.sendRequest(method, [encodeRequest(schema, { transactionId, sessionToken: this.#token })], context);
    if (outcome === api.Outcome.UNDECIDED) return { outcome: "undecided" };
    if (outcome !== api.Outcome.COMMITTED && outcome !== api.Outcome.ABORTED) return { outcome: "expired" };
    this.waiveUnknownCommit(transactionId);
    return outcome === api.Outcome.COMMITTED ? { outcome: "committed", version } : { outcome: "aborted" };
  }
}
