import { setImmediate } from "node:timers/promises";
import { create, type UnknownField } from "@bufbuild/protobuf";
import type { Client } from "@connectrpc/connect";
import * as api from "./generated/jubilee/v1/transaction_pb.js";

/** A message takes no further call once it has this size. */
export const batchBytes = 256 << 10;
/** An open stream counts as a call at its coordinator, so it ends after this time without a call. */
const idleTimeoutMs = 100;
/** A load balancer of HTTP/2 streams chooses a coordinator once for each. */
const maxAgeMs = 10_000;

/** One transmission of a request. */
export interface Attempt {
  readonly timeoutMs: number;
  readonly signal: AbortSignal | undefined;
  /** Set when an open stream takes the request. Otherwise it never leaves the process. */
  isSent: boolean;
  /** Called once HTTP/2 has written the whole request. */
  readonly onWritten: (() => void) | undefined;
  /** Set at the end of the attempt, if its stream has received headers. */
  responseHeaders?: Headers | undefined;
}

interface PendingCall {
  readonly attempt: Attempt;
  resolve(result: api.CallResult): void;
  reject(reason: unknown): void;
}

/**
 * One `Execute` stream. Calls that start in one turn of the event loop share a message.
 *
 * A coordinator's verdict always resolves a call, and a rejection is always a transport failure. Unary calls
 * lack that distinction: connect-node reports a connection reset with the code `aborted`.
 */
export class CallStream {
  readonly #abortController = new AbortController();
  readonly #pendingCalls = new Map<bigint, PendingCall>();
  readonly #unsentCalls = new Map<bigint, api.Call>();
  readonly #idleTimer = setTimeout(() => this.#pendingCalls.size === 0 && this.#close(undefined), idleTimeoutMs);
  readonly #startTime = performance.now();
  #nextCallId = 0n;
  #responseHeaders: Headers | undefined;
  #wakeSender: (() => void) | undefined;

  constructor(service: Client<typeof api.TransactionService>, headers: Headers) {
    const onHeader = (received: Headers): void => void (this.#responseHeaders = received);
    void this.#receiveResults(service.execute(this.#generateMessages(), { headers, onHeader, signal: this.#abortController.signal }));
  }

  get isClosed(): boolean {
    return this.#abortController.signal.aborted;
  }

  get acceptsCalls(): boolean {
    return !this.isClosed && performance.now() - this.#startTime < maxAgeMs;
  }

  /** Sends `request`, an encoded field of `Call`. It rejects after `timeoutMs`, or when `signal` aborts. */
  async sendCall(request: UnknownField, attempt: Attempt, timeoutMs = attempt.timeoutMs): Promise<api.CallResult> {
    const { signal } = attempt;
    const call = create(api.CallSchema, { callId: this.#nextCallId++, timeoutMs });
    call.$unknown = [request];
    const result = new Promise<api.CallResult>((resolve, reject) => this.#pendingCalls.set(call.callId, { attempt, resolve, reject }));
    const rejectCall = (reason: unknown): void => this.#pendingCalls.get(call.callId)?.reject(reason);
    const cancelCall = (): void => rejectCall(signal?.reason);
    const timer = setTimeout(() => rejectCall(new Error(`no reply within ${timeoutMs} ms`)), timeoutMs);
    signal?.addEventListener("abort", cancelCall);
    this.#unsentCalls.set(call.callId, call);
    this.#wakeSender?.();
    try {
      return await result;
    } finally {
      attempt.responseHeaders = this.#responseHeaders;
      clearTimeout(timer);
      signal?.removeEventListener("abort", cancelCall);
      this.#unsentCalls.delete(call.callId);
      this.#pendingCalls.delete(call.callId);
      if (this.#pendingCalls.size === 0 && !this.isClosed) this.#idleTimer.refresh();
    }
  }

  async *#generateMessages(): AsyncGenerator<{ calls: api.Call[] }> {
    while (!this.isClosed) {
      if (this.#unsentCalls.size === 0) {
        await new Promise<void>((resolve) => (this.#wakeSender = resolve));
        this.#wakeSender = undefined;
        await setImmediate();
        continue;
      }
      const calls: api.Call[] = [];
      let byteCount = 0;
      for (const call of this.#unsentCalls.values()) {
        this.#unsentCalls.delete(call.callId);
        const pending = this.#pendingCalls.get(call.callId);
        if (pending !== undefined) pending.attempt.isSent = true;
        calls.push(call);
        byteCount += call.$unknown?.[0]?.data.length ?? 0;
        if (byteCount >= batchBytes) break;
      }
      yield { calls }; // connect-node takes the next message after it has written this one.
      for (const { callId } of calls) this.#pendingCalls.get(callId)?.attempt.onWritten?.();
    }
  }

  async #receiveResults(responses: AsyncIterable<api.ExecuteResponse>): Promise<void> {
    try {
      for await (const { results } of responses) {
        for (const result of results) this.#pendingCalls.get(result.callId)?.resolve(result);
      }
      this.#close(new Error("the coordinator ended the stream"));
    } catch (reason) {
      this.#close(reason);
    }
  }

  #close(reason: unknown): void {
    this.#abortController.abort();
    clearTimeout(this.#idleTimer);
    this.#wakeSender?.();
    for (const call of this.#pendingCalls.values()) call.reject(reason);
  }
}
