import { parse as parseUuid, stringify as formatUuid, v7 as generateUuidV7 } from "uuid";
import loadXxhash from "xxhash-wasm";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { checkName } from "./operations.js";
import { type CallContext, type CoordinatorPool, encodeRequest } from "./pool.js";

/** A larger divergence of the wall and monotonic clocks can mean that the host was suspended. */
const maxClockDivergenceMs = 1000;
/** A restore can change the shard count, and a rotation the key for unknown commits. */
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
  /** `performance.now()` at `#lastFetchTime`. */
  #lastFetchMonotonicTime = 0;
  #unknownCommitKey: Uint8Array | undefined;
  #isRefreshingKey = false;

  constructor(private readonly pool: CoordinatorPool) {}

  /** Returns an ID whose status is on the shard of `homeKey`, so that its commit needs no further shard. */
  async generateId(homeKey: string, context: CallContext): Promise<string> {
    const elapsedMs = Date.now() - this.#lastFetchTime;
    const divergenceMs = Math.abs(elapsedMs - (performance.now() - this.#lastFetchMonotonicTime));
    if (elapsedMs >= shardCountLifetimeMs || divergenceMs > maxClockDivergenceMs) await this.fetchId("", context);
    return this.#moveId(generateUuidV7({ msecs: Math.floor(performance.now() + this.#clockOffsetMs) }), homeKey);
  }

  async fetchId(homeKey: string, context: CallContext): Promise<string> {
    const encoded = encodeRequest(api.NewTransactionIdRequestSchema, { homeKey: checkName(homeKey) });
    const [startTime, monotonicStartTime] = [Date.now(), performance.now()];
    const { transactionId, shardCount, unknownCommitKey } = await this.pool.sendRequest("newTransactionId", [encoded], context);
    [this.#shardCount, this.#lastFetchTime, this.#lastFetchMonotonicTime] = [BigInt(Math.max(shardCount, 1)), startTime, monotonicStartTime];
    this.#clockOffsetMs = getIdTime(transactionId) - performance.now();
    this.#unknownCommitKey = unknownCommitKey;
    return transactionId;
  }

  /** Returns the key of the last `fetchId`, which signs the unknown commits in tokens. */
  getUnknownCommitKey(): Uint8Array | undefined {
    return this.#unknownCommitKey;
  }

  /** Fetches an outdated key beside a commit that needs no `generateId`. That commit reports the failures. */
  startKeyRefresh(context: CallContext): void {
    if (this.#isRefreshingKey || Date.now() - this.#lastFetchTime < shardCountLifetimeMs) return;
    this.#isRefreshingKey = true;
    void this.fetchId("", context).catch(() => undefined).finally(() => (this.#isRefreshingKey = false));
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

  /** Makes the next `generateId` fetch the cluster's time. */
  invalidateTime(): void {
    this.#lastFetchTime = -Infinity;
  }
}
