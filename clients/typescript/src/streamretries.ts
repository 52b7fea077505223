import { setTimeout as sleep } from "node:timers/promises";
import type { CredentialSource } from "./credentials.js";
import type { JubileeError } from "./errors.js";
import { maxBackoffMs, retryableCodes } from "./pool.js";

/** The time for which a stream waits for a new API token. At a restore or rotation, the coordinators may get theirs first. */
const credentialTimeoutMs = 300_000;

/** Decides whether and when a watch or a feed scan opens its next stream. */
export class StreamRetries {
  #failureCount = 0;
  #hasProgressed = false;
  /** The `performance.now()` of the first `unauthenticated` since the latest progress. */
  #refusalTime: number | undefined;
  /** No stream since the latest `permission_denied` has an older API token. */
  #oldestApiToken: string;

  constructor(private readonly credentialSource: CredentialSource) {
    this.#oldestApiToken = credentialSource.getCredentials().apiToken;
  }

  /** Records that a stream has delivered a result. */
  recordProgress(): void {
    [this.#failureCount, this.#hasProgressed, this.#refusalTime] = [0, true, undefined];
  }

  isTransientError({ code }: JubileeError): boolean {
    if (code === "unauthenticated" && this.#hasProgressed && this.credentialSource.isApiTokenReloadable) {
      return performance.now() - (this.#refusalTime ??= performance.now()) < credentialTimeoutMs;
    }
    if (code === "permission_denied") {
      const deniedApiToken = this.#oldestApiToken;
      this.#oldestApiToken = this.credentialSource.getCredentials().apiToken;
      return this.#oldestApiToken !== deniedApiToken; // A stream keeps the token with which it was opened.
    }
    return code === "deadline_exceeded" || retryableCodes.includes(code);
  }

  /** Returns early if `signal` is aborted. */
  async waitForBackoff(signal: AbortSignal): Promise<void> {
    await sleep(Math.random() * Math.min(50 * 2 ** ++this.#failureCount, maxBackoffMs), undefined, { signal }).catch(() => undefined);
  }
}
