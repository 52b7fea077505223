import { parse as parseUuid, stringify as formatUuid, v7 as generateUuidV7 } from "uuid";
import loadXxhash from "xxhash-wasm";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { checkName } from "./operations.js";
import { type CallContext, type CoordinatorPool, encodeRequest } from "./pool.js";

const expiryQueryTimeoutMs = 10_000;
/** A restore can change the shard count. */
const shardCountLifetimeMs = 60_000;

const xxhash = loadXxhash();

/** Returns the time in a UUIDv7, in Unix milliseconds. */
export function getIdTime(transactionId: string): number {
  return parseInt(transactionId.replace("-", "").slice(0, 12), 16);
}

/** Generates transaction IDs with the cluster's time: that of the last `fetchId`, plus the monotonic time since its reply. */
export class TransactionIdSource {
  /** The cluster's time minus `performance.now()`. */
  #clockOffsetMs = 0;
  #shardCount = 0n;
  /** A time of `Date.now()`, which unlike `performance.now()` advances while the host is suspended. */
  #lastFetchTime = -Infinity;

  constructor(private readonly pool: CoordinatorPool) {}

  /** Returns an ID whose status is on the shard of `homeKey`, so that its commit needs no further shard. */
  async generateId(homeKey: string, context: CallContext): Promise<string> {
    if (Math.abs(Date.now() - this.#lastFetchTime) >= shardCountLifetimeMs) await this.fetchId("", context);
    return this.#moveId(generateUuidV7({ msecs: Math.floor(performance.now() + this.#clockOffsetMs) }), homeKey);
  }

  async fetchId(homeKey: string, context: CallContext): Promise<string> {
    const encoded = encodeRequest(api.NewTransactionIdRequestSchema, { homeKey: checkName(homeKey) });
    const startTime = Date.now();
    const { transactionId, shardCount } = await this.pool.sendRequest("newTransactionId", [encoded], context);
    [this.#shardCount, this.#lastFetchTime] = [BigInt(Math.max(shardCount, 1)), startTime];
    this.#clockOffsetMs = getIdTime(transactionId) - performance.now();
    return transactionId;
  }

  /**
   * Returns an ID of the same time whose status is on the shard of `homeKey`.
   * It mirrors `MoveToShard` of the Go package `record`, because `fetchId` would add a round trip to every commit.
   */
  async #moveId(transactionId: string, homeKey: string): Promise<string> {
    const { h64, h64Raw } = await xxhash;
    const [bytes, shardCount] = [Buffer.from(parseUuid(transactionId)), this.#shardCount];
    const lowBits = BigInt(bytes.readUInt32BE(12) >>> 1);
    const shard = ((h64Raw(bytes.subarray(0, 12)) >> 1n) + lowBits) % shardCount;
    bytes.writeUInt32BE(Number(lowBits + ((h64(homeKey) + shardCount - shard) % shardCount)), 12);
    return formatUuid(bytes);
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
