import { setTimeout as sleep } from "node:timers/promises";
import { create, type DescMessage, type MessageInitShape, type UnknownField, toBinary } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { needsOwnStream } from "./connection.js";
import type { Coordinator } from "./coordinator.js";
import { checkInteger, checkProperties, type ErrorCode, type ItemFull, JubileeError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import type { Attempt } from "./stream.js";
import { UploadQueue } from "./uploads.js";

export const maxTimeoutMs = 2 ** 31 - 1;
/** Above every valid request, and below the 32 MiB at which a coordinator ends the stream. */
const maxEncodedBytes = 24 << 20;
/** It doubles with each attempt that uses it up, so that a slow call completes and a hung coordinator is left early. */
const firstAttemptTimeoutMs = 2000;
/** It applies while unavailable shards are filling the client, because only its end shows that a call waits for one. */
const shortAttemptTimeoutMs = 250;
const maxAttemptTimeoutMs = 60_000;
/** The part of a request's timeout that is kept for one attempt, so that retries do not make a slow call fail. */
const lastAttemptShare = 0.6;
export const maxBackoffMs = 1000;

export const retryableCodes: readonly ErrorCode[] = ["unavailable", "resource_exhausted"];
/** The codes that a coordinator returns when the attempt had no effect or the ID has a final outcome. */
const definiteCodes: readonly string[] = [
  "failed_precondition", "aborted", "already_exists", "out_of_range", "invalid_argument", "unauthenticated", "permission_denied", "resource_exhausted",
] satisfies ErrorCode[];

export interface CallOptions {
  /** Bounds the call, retries included. The default is the client's `timeoutMs`. */
  readonly timeoutMs?: number | undefined;
  readonly signal?: AbortSignal | undefined;
}

/** The limits of one call of the public API, which can consist of several requests. */
export interface CallContext {
  /** A time of `performance.now()`. */
  readonly deadline: number;
  readonly signal: AbortSignal | undefined;
  /** Receives the session token of each reply, failures included. */
  readonly onToken?: (token: string) => void;
  readonly onAttempt?: () => void;
  /** Called for each attempt that was sent, and ended without a coordinator's verdict. */
  readonly onPossibleEffect?: () => void;
  /** Is added to a read, if its coordinator accepts that field. */
  readonly reserveDurationMs?: number;
}

type Response = Exclude<api.CallResult["response"], { case: "error" | undefined }>;
type Method = Response["case"];
type MethodResponse<M extends Method> = Extract<Response, { case: M }>["value"];

/** Encodes a request once for all attempts, which also copies the caller's buffers. */
export function encodeRequest<Schema extends DescMessage>(schema: Schema, request: MessageInitShape<Schema>): Uint8Array {
  let encoded: Uint8Array;
  try {
    encoded = toBinary(schema, create(schema, request));
  } catch (cause) {
    throw new JubileeError("invalid_argument", `encode ${schema.name}: ${String(cause)}`, { cause });
  }
  if (encoded.length > maxEncodedBytes) {
    throw new JubileeError("invalid_argument", `${schema.name} of ${encoded.length} bytes exceeds the limit of 16 MiB of keys, names and values`);
  }
  return encoded;
}

/** Returns the field of a `Call` that is the union of the encoded messages in `parts`. */
function encodeCallField(method: Method, parts: readonly Uint8Array[]): UnknownField {
  const byteCount = parts.reduce((sum, part) => sum + part.length, 0);
  const data = Buffer.concat([new BinaryWriter().uint32(byteCount).finish(), ...parts]);
  return { no: api.CallSchema.field[method].number, wireType: WireType.LengthDelimited, data };
}

export function convertCallError(error: api.CallError): JubileeError {
  const code = definiteCodes.includes(error.code) ? (error.code as ErrorCode) : "unavailable";
  const { failedCondition: failed, itemFull } = error;
  return new JubileeError(code, error.message, {
    failedCondition: failed && {
      index: failed.index, key: failed.key, field: failed.field, afterTransactionId: failed.afterTransactionId,
      ...(failed.isCounterBound && { isCounterBound: true }),
    },
    unavailableShard: error.unavailableShard?.shard,
    itemFull: itemFull && { key: itemFull.key, limit: itemFull.limit, unit: itemFull.unit as ItemFull["unit"] },
  });
}

/** Doubles `previousMs` within `spareMs`, the time until the last attempt must start. If too little is left, the next attempt is the last. */
function getNextAttemptTimeout(previousMs: number, spareMs: number): number {
  return spareMs < previousMs * 0.75 ? maxAttemptTimeoutMs : Math.min(2 * previousMs, Math.floor(spareMs), maxAttemptTimeoutMs);
}

/** Spreads requests over the coordinators, and repeats them until their deadline. */
export class CoordinatorPool {
  #nextIndex: number;
  #inFlightCount = 0;
  /** The calls in progress that have waited for an unavailable shard. They get half of `maxInFlight`. */
  readonly #parkedCalls = new Set<symbol>();
  /** Whether the latest stream of a coordinator has announced `reserveDurationMs`. Release 0.5.0 ends a stream that has that field. */
  readonly #acceptsReserveDuration = new Map<Coordinator, boolean>();
  readonly #uploads = new UploadQueue();
  #isClosed = false;

  constructor(private readonly coordinators: readonly Coordinator[], private readonly timeoutMs: number, private readonly maxInFlight: number) {
    this.#nextIndex = Math.floor(Math.random() * coordinators.length);
  }

  newContext(options: CallOptions): CallContext {
    checkProperties("call options", options, ["timeoutMs", "signal"]);
    const timeoutMs = checkInteger("timeoutMs", options.timeoutMs ?? this.timeoutMs, maxTimeoutMs);
    return { deadline: performance.now() + timeoutMs, signal: options.signal };
  }

  /** Sends the union of the encoded messages in `parts`. */
  async sendRequest<M extends Method>(method: M, parts: readonly Uint8Array[], context: CallContext): Promise<MethodResponse<M>> {
    if (this.#inFlightCount >= this.maxInFlight) {
      throw new JubileeError("resource_exhausted", `${method}: the client has maxInFlight ${this.maxInFlight} calls in progress`);
    }
    const call = Symbol();
    this.#inFlightCount++;
    try {
      return (await this.#repeatRequest(call, method, parts, context)) as MethodResponse<M>;
    } finally {
      this.#inFlightCount--;
      this.#parkedCalls.delete(call);
    }
  }

  async #repeatRequest(call: symbol, method: Method, parts: readonly Uint8Array[], context: CallContext): Promise<Response["value"]> {
    const request = encodeCallField(method, parts);
    const { reserveDurationMs } = context;
    let reservingRequest = method === "read" && reserveDurationMs ? encodeCallField(method, [...parts, encodeRequest(api.ReadRequestSchema, { reserveDurationMs })]) : request;
    const isFilling = this.#parkedCalls.size > this.maxInFlight / 4 && this.#inFlightCount > (this.maxInFlight * 5) / 8;
    let attemptTimeoutMs = isFilling ? shortAttemptTimeoutMs : firstAttemptTimeoutMs;
    const lastAttemptMs = (context.deadline - performance.now()) * lastAttemptShare;
    let lastError: JubileeError | undefined;
    const unavailableCoordinators = new Set<Coordinator>();
    for (let attemptCount = 1; ; attemptCount++) {
      // A timer can fire 1 ms early.
      const endUpload = needsOwnStream(request) ? await this.#uploads.waitForTurn(request.data.length, Math.min(context.deadline - performance.now() + 1, maxTimeoutMs), context.signal) : undefined;
      const startTime = performance.now();
      const remainingMs = Math.floor(context.deadline - startTime);
      const finalError = this.#getCancellation(method, context) ?? (remainingMs < 1 && (lastError ?? new JubileeError("deadline_exceeded", `${method}: the timeout has passed`)));
      if (finalError) {
        endUpload?.();
        throw finalError;
      }
      const coordinator = this.#chooseCoordinator(unavailableCoordinators);
      const attempt: Attempt = { timeoutMs: Math.min(attemptTimeoutMs, remainingMs), signal: context.signal, isSent: false, onWritten: endUpload };
      const sentRequest = reservingRequest !== request && this.#maySendReserveDuration(coordinator) ? reservingRequest : request;
      context.onAttempt?.();
      try {
        const { response } = await coordinator.sendCall(sentRequest, attempt);
        if (response.case === undefined) throw new JubileeError("unavailable", `${method}: the result is empty`);
        if ("sessionToken" in response.value) context.onToken?.(response.value.sessionToken);
        if (response.case === "error") throw convertCallError(response.value);
        for (const other of unavailableCoordinators) if (other !== coordinator) other.startAvoidance();
        return response.value;
      } catch (error) {
        if (!(error instanceof JubileeError)) throw error;
        if (attempt.isSent && !definiteCodes.includes(error.code)) context.onPossibleEffect?.();
        if (error.code === "unavailable") unavailableCoordinators.add(coordinator);
        // A load balancer can lead the next stream of a URL to a coordinator of 0.5.0.
        if (error.code === "invalid_argument" && sentRequest !== request) reservingRequest = request;
        else if (!retryableCodes.includes(error.code)) throw error;
        if (error.unavailableShard !== undefined && this.#parkedCalls.add(call).size > Math.ceil(this.maxInFlight / 2)) {
          this.#parkedCalls.delete(call); // Other results of this batch are handled before `finally`.
          throw error;
        }
        // The last attempt is often too short to learn which shard is unavailable.
        if (error.unavailableShard !== undefined || lastError?.unavailableShard === undefined) lastError = error;
      } finally {
        endUpload?.();
        if (attempt.responseHeaders !== undefined) this.#acceptsReserveDuration.set(coordinator, attempt.responseHeaders.has("Jubilee-Reserve-Duration"));
      }
      if (performance.now() - startTime > attemptTimeoutMs / 2) attemptTimeoutMs = getNextAttemptTimeout(attemptTimeoutMs, context.deadline - performance.now() - lastAttemptMs);
      const backoffMs = Math.min(Math.random() * Math.min(5 * 2 ** attemptCount, maxBackoffMs), context.deadline - performance.now());
      await sleep(Math.max(backoffMs, 0), undefined, { signal: context.signal }).catch(() => undefined); // The loop reports the abort.
    }
  }

  /** A coordinator that has not answered yet is assumed to accept the field if all others do. */
  #maySendReserveDuration(coordinator: Coordinator): boolean {
    const known = this.#acceptsReserveDuration;
    return known.get(coordinator) ?? (known.size > 0 && [...known.values()].every(Boolean));
  }

  #getCancellation(method: Method, { signal }: CallContext): JubileeError | undefined {
    if (this.#isClosed) return new JubileeError("canceled", `${method}: the client is closed`);
    return signal?.aborted ? new JubileeError("canceled", `${method}: the signal is aborted`, { cause: signal.reason }) : undefined;
  }

  /** Returns the next coordinator without a recent failure, if possible none of `tried`, or else the one whose failure is oldest. */
  #chooseCoordinator(tried: ReadonlySet<Coordinator>): Coordinator {
    const now = performance.now();
    const healthy = this.coordinators.filter((coordinator) => coordinator.avoidedUntil <= now);
    const untried = healthy.filter((coordinator) => !tried.has(coordinator));
    const candidates = untried.length > 0 ? untried : healthy;
    return candidates[this.#nextIndex++ % candidates.length] ?? this.coordinators.reduce((oldest, other) => (other.avoidedUntil < oldest.avoidedUntil ? other : oldest));
  }

  close(): void {
    this.#isClosed = true;
    for (const coordinator of this.coordinators) coordinator.close();
  }
}
