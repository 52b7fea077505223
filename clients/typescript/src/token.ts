import { JubileeError } from "./errors.js";

/** The URL-safe base64 of the format version 1 or 2, a big-endian 64-bit timestamp, 48 more bytes in version 2, and an 18-byte MAC. */
const tokenPattern = /^A(?:[Q-Za-f][\w-]{34}|[g-v][\w-]{98})$/;

/** Without this request header, a coordinator sends this library tokens of format version 1. */
export const tokenFormatHeader = { "Jubilee-Token-Format": "2" };

const format1Length = 36;
/** Bounds the elements of an exported token, and those kept from the replies to overlapping calls. */
const maxExportedCount = 8;
/** Keeps the token of a request below the coordinator's limit of 64 KiB. */
const maxSentCount = 512;

interface TokenEntry {
  readonly text: string;
  readonly timestamp: bigint;
  /** Shared by the elements of one reply. `mergeCount` is that of the set when the request was sent. */
  readonly reply: { readonly mergeCount: number } | undefined;
}

function parseTokens(tokens: string, reply?: TokenEntry["reply"]): TokenEntry[] {
  return tokens.split(",").map((element) => element.trim()).filter((text) => text !== "").map((text) => {
    if (!tokenPattern.test(text)) {
      throw new JubileeError("invalid_argument", `session token of ${text.length} characters is malformed or not of format version 1 or 2`);
    }
    return { text, timestamp: Buffer.from(text, "base64url").readBigUInt64BE(1), reply };
  });
}

const joinTokens = (entries: readonly TokenEntry[]): string => entries.map(({ text }) => text).join(",");

/** The tokens of a session. Only a coordinator can verify a token's evidence of a rollback, so each stays until a call that sent it gets a token. */
export class TokenSet {
  /** The first has the highest timestamp. */
  #entries: TokenEntry[] = [];
  #mergeCount = 0;

  exportToken(): string {
    return joinTokens(this.#entries.slice(0, maxExportedCount));
  }

  /** Adds the comma-separated `tokens`. */
  mergeTokens(tokens: string): void {
    this.#setEntries([...this.#entries, ...parseTokens(tokens)]);
    this.#mergeCount++;
  }

  /** If a token is forged or has a retired key, it repeats `sendRequest` with only the one that has the highest timestamp. */
  async runRequest<Result>(sendRequest: (sessionToken: string, onToken: (token: string) => void) => Promise<Result>): Promise<Result> {
    const [sent, mergeCount] = [this.#entries.slice(0, maxSentCount), this.#mergeCount];
    const onToken = (token: string) => this.#replaceEntries(sent, parseTokens(token, { mergeCount }));
    try {
      return await sendRequest(joinTokens(sent), onToken);
    } catch (error) {
      const isInvalidToken = error instanceof JubileeError && error.code === "invalid_argument" && error.message.includes("invalid session token");
      if (!isInvalidToken || sent.length <= 1) throw error;
      return sendRequest(joinTokens(sent.slice(0, 1)), onToken);
    }
  }

  #replaceEntries(sent: readonly TokenEntry[], received: readonly TokenEntry[]): void {
    const [latest] = received;
    if (latest === undefined) return;
    // A reply's token wins at an equal timestamp, because it has the current key.
    this.#setEntries([...received, ...this.#entries.filter((entry) => entry.timestamp > latest.timestamp || !sent.includes(entry))]);
    // The replies to overlapping calls can exceed the limit. `received` has the evidence of every token that was merged before them.
    let replyCount = 0;
    this.#entries = this.#entries.filter(({ reply }) =>
      reply === undefined || ++replyCount <= maxExportedCount || reply === latest.reply || reply.mergeCount > (latest.reply?.mergeCount ?? 0));
  }

  /** Omits duplicates, and tokens of format version 1 that add no history. */
  #setEntries(entries: readonly TokenEntry[]): void {
    if (entries.length === 0) return;
    const newest = entries.reduce((highest, entry) => (entry.timestamp > highest.timestamp ? entry : highest));
    const texts = new Set([newest.text]);
    this.#entries = [newest, ...entries.filter(({ text }) => text.length > format1Length && !texts.has(text) && texts.add(text))];
  }
}
