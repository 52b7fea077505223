import { v7 as generateUuidV7 } from "uuid";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { checkName } from "./operations.js";
import { type CallContext, type CoordinatorPool, encodeRequest } from "./pool.js";

const expiryQueryTimeoutMs = 10_000;

/** Returns the time in a UUIDv7, in Unix milliseconds. */
export function getIdTime(transactionId: string): number {
  return parseInt(transactionId.replace("-", "").slice(0, 12), 16);
}

/** Generates transaction IDs with the local clock, corrected by `synchronizeClock`. */
export class TransactionIdSource {
  #clockOffsetMs = 0;

  constructor(private readonly pool: CoordinatorPool) {}

  generateId(): string {
    // Without msecs the generator is monotonic, and would keep the time of a clock that was once ahead.
    return generateUuidV7({ msecs: Date.now() + this.#clockOffsetMs });
  }

  async fetchId(homeKey: string, context: CallContext): Promise<string> {
    const encoded = encodeRequest(api.NewTransactionIdRequestSchema, { homeKey: checkName(homeKey) });
    return (await this.pool.sendRequest("newTransactionId", [encoded], context)).transactionId;
  }

  /** Returns an ID with the cluster's time, which later generated IDs have too. */
  async synchronizeClock(context: CallContext): Promise<string> {
    const transactionId = await this.fetchId("", context);
    this.#clockOffsetMs = getIdTime(transactionId) - Date.now();
    return transactionId;
  }

  /**
   * Reports whether `transactionId` had already expired at `startTime`, a time of `performance.now()`. That is so if an ID
   * has expired by now that is younger by at least the time since then.
   */
  async wasExpiredAt(transactionId: string, startTime: number, context: CallContext): Promise<boolean> {
    const deadline = Math.min(context.deadline, performance.now() + expiryQueryTimeoutMs);
    const youngerId = generateUuidV7({ msecs: getIdTime(transactionId) + Math.ceil(deadline - startTime) });
    const encoded = encodeRequest(api.GetOutcomeRequestSchema, { transactionId: youngerId });
    return (await this.pool.sendRequest("getOutcome", [encoded], { ...context, deadline })).outcome === api.Outcome.EXPIRED;
  }
}
