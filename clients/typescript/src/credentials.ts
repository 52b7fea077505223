import { JubileeError } from "./errors.js";

const reloadIntervalMs = 1000;

/** A value, or a function that returns its current state. */
export type Reloadable<T> = T | (() => T);

export interface Credentials {
  readonly apiToken: string;
  readonly caCertificate: string | undefined;
}

/** Follows the credentials through a rotation, or a change to another cluster. */
export class CredentialSource {
  #current: Credentials;
  #loadTime = performance.now();

  constructor(private readonly apiToken: Reloadable<string>, private readonly caCertificate: Reloadable<string | Buffer> | undefined) {
    this.#current = this.#loadCredentials();
  }

  get isApiTokenReloadable(): boolean {
    return typeof this.apiToken === "function";
  }

  /** Returns the same object until a value changes. */
  getCredentials(): Credentials {
    if (performance.now() - this.#loadTime < reloadIntervalMs) return this.#current;
    this.#loadTime = performance.now();
    try {
      const loaded = this.#loadCredentials();
      if (loaded.apiToken !== this.#current.apiToken || loaded.caCertificate !== this.#current.caCertificate) this.#current = loaded;
    } catch {
      // A file may be missing or empty while it is being replaced.
    }
    return this.#current;
  }

  #loadCredentials(): Credentials {
    const apiToken = typeof this.apiToken === "function" ? this.apiToken() : this.apiToken;
    if (typeof apiToken !== "string" || !/^[!-~]+$/.test(apiToken.trim())) {
      throw new JubileeError("invalid_argument", "apiToken is not a non-empty string of printable ASCII characters");
    }
    const caCertificate = typeof this.caCertificate === "function" ? this.caCertificate() : this.caCertificate;
    return { apiToken: apiToken.trim(), caCertificate: caCertificate?.toString() };
  }
}
