import { JubileeError } from "./errors.js";
import type { CallContext } from "./pool.js";
import { omissionElement, parseUnknownElement } from "./unknownelement.js";

/** The URL-safe base64 of the format version 1 or 2, a big-endian 64-bit timestamp, 48 more bytes in version 2, and an 18-byte MAC. */
const tokenPattern = /^A(?:[Q-Za-f][\w-]{34}|[g-v][\w-]{98})$/;

/** Without this request header, a coordinator sends this library tokens of format version 1, and no key for unknown commits. */
export const tokenFormatHeader = { "Jubilee-Token-Format": "3" };

const format1Length = 36;
/** Bounds the elements of an exported token, and those kept from the replies to overlapping calls. */
const maxExportedCount = 8;
/** The number of elements that unknown commits cannot take from the evidence. */
const minEvidenceCount = 4;
/** Keeps the token of a request below the coordinator's limit of 64 KiB. */
const maxSentCount = 512;

interface TokenEntry {
  readonly text: string;
  readonly timestamp: bigint;
  /** Set if the element names an unknown commit. */
  readonly unknownId: string | undefined;
  /** The elements of the token that had this one. */
  readonly siblingTexts: readonly string[];
  /** Shared by the elements of one reply. `mergeCount` is that of the set when the request was sent. */
  readonly reply: { readonly mergeCount: number } | undefined;
}

function parseTokens(tokens: string, reply?: TokenEntry["reply"]): TokenEntry[] {
  return tokens.split(",").flatMap((token) => parseElements(token, reply));
}

function parseElements(token: string, reply: TokenEntry["reply"]): TokenEntry[] {
  const siblingTexts = token.split(".").map((element) => element.trim()).filter((text) => text !== "");
  return siblingTexts.map((text) => {
    if (!tokenPattern.test(text)) {
      throw new JubileeError("invalid_argument", `session token of ${text.length} characters is malformed or not of format version 1 or 2`);
    }
    const timestamp = Buffer.from(text, "base64url").readBigUInt64BE(1);
    return { text, timestamp, unknownId: timestamp === 0n ? parseUnknownElement(text) : undefined, siblingTexts, reply };
  });
}

const joinTokens = (entries: readonly TokenEntry[]): string => entries.map(({ text }) => text).join(",");

export const isInvalidTokenError = (error: unknown): boolean => error instanceof JubileeError && error.code === "invalid_argument" && error.message.includes("invalid session token");

/** Such a token is authentic, so a later one does not cover it. */
const isLostHistoryError = (error: unknown): boolean => error instanceof JubileeError && error.message.includes("has lost a part of the session's history");

/** The tokens of a session. Only a coordinator can verify a token's evidence of a rollback, so each stays until a call that sent it gets a token. */
export class TokenSet {
  /** The first has the highest timestamp. */
  #entries: TokenEntry[] = [];
  #mergeCount = 0;
  /** It replaces this set in reads for as long as that exports `refusedToken`. */
  #successor: { readonly refusedToken: string; readonly tokens: TokenSet } | undefined;

  /** `verifyToken` sends a request that has no effect. */
  constructor(private readonly verifyToken: (sessionToken: string, context: CallContext) => Promise<unknown>) {}

  /** Unlike a comma, its separator needs no escaping in a cookie or URL. */
  exportToken(unknownElements: readonly string[] = []): string {
    const evidence = this.#entries.slice(0, Math.max(maxExportedCount - unknownElements.length, minEvidenceCount)).map(({ text }) => text);
    const elements = [...evidence, ...unknownElements];
    return (elements.length > maxExportedCount ? [...elements.slice(0, maxExportedCount - 1), omissionElement] : elements).join(".");
  }

  /** Returns the set for a read or watch. */
  getReadTokens(): TokenSet {
    return this.#successor !== undefined && this.#successor.refusedToken === this.exportToken() ? this.#successor.tokens.getReadTokens() : this;
  }

  /** Lets reads continue without these tokens, after a watch has reported that the cluster refuses them. Commits still send them. */
  detachReads(): void {
    if (this.getReadTokens() === this) this.#successor = { refusedToken: this.exportToken(), tokens: new TokenSet(this.verifyToken) };
  }

  /** Reports whether the snapshot of a read that has returned `replyToken` has everything that the session has read or written. */
  isCoveredBy(replyToken: string): boolean {
    return parseTokens(replyToken).some(({ timestamp }) => timestamp >= (this.#entries[0]?.timestamp ?? 0n));
  }

  /** Adds the comma-separated `tokens`, except for the elements that name unknown commits. It passes those to `onUnknownCommit`. */
  mergeTokens(tokens: string, onUnknownCommit?: (transactionId: string, element: string) => void): void {
    const merged = parseTokens(tokens);
    this.#setEntries([...this.#entries, ...merged]);
    this.#mergeCount++;
    for (const { unknownId, text } of merged) if (unknownId !== undefined) onUnknownCommit?.(unknownId, text);
  }

  /** If merged tokens are invalid as a whole, it repeats `sendRequest` without them. It fails unless a valid one has the highest timestamp. */
  async runRequest<Result>(context: CallContext, sendRequest: (sessionToken: string, context: CallContext) => Promise<Result>): Promise<Result> {
    const [sent, mergeCount] = [this.#entries.slice(0, maxSentCount), this.#mergeCount];
    let received: TokenEntry[] = [];
    const onToken = (token: string) => {
      received = parseTokens(token, { mergeCount });
      // A token of the maximum size may omit evidence, which a failed call has not verified.
      this.#replaceEntries(received.length < maxExportedCount ? sent : [], received);
    };
    const sendEntries = (entries: readonly TokenEntry[]) => sendRequest(joinTokens(entries), { ...context, onToken });
    let result: Result;
    try {
      result = await sendEntries(sent);
    } catch (error) {
      if (!isInvalidTokenError(error) || isLostHistoryError(error) || sent.length <= 1) throw error;
      const valid = await this.#filterValidEntries(sent, context);
      if (!valid.some(({ timestamp }) => timestamp === sent[0]?.timestamp)) throw error;
      const isUsable = await Promise.all(sent.map((entry) => valid.includes(entry) || this.#isDiscardable(entry, valid, context)));
      if (isUsable.includes(false)) throw error;
      result = await sendEntries(valid);
    }
    if (received.length >= maxExportedCount) this.#replaceEntries(sent, received);
    return result;
  }

  /** Replaces several replies by one token of the current key. If the cluster refuses or cannot verify them, they stay. */
  async renewTokens(context: CallContext): Promise<void> {
    if (new Set(this.#entries.map(({ reply }) => reply)).size > 1) await this.runRequest(context, this.verifyToken).catch(() => undefined);
  }

  async isValidElement(element: string, context: CallContext): Promise<boolean> {
    return this.verifyToken(element, context).then(() => true, (error: unknown) => {
      if (!isInvalidTokenError(error) || isLostHistoryError(error)) throw error;
      return false;
    });
  }

  /**
   * An element of the session's own replies, or of one token with a valid element, may be of a cluster that a restore has replaced.
   * A coordinator accepts such a token as a whole only if the element has a retired key of its own cluster.
   */
  async #isDiscardable({ reply, siblingTexts }: TokenEntry, valid: readonly TokenEntry[], context: CallContext): Promise<boolean> {
    return reply === undefined && (!valid.some(({ text }) => siblingTexts.includes(text)) || this.isValidElement(siblingTexts.join("."), context));
  }

  async #filterValidEntries(entries: readonly TokenEntry[], context: CallContext): Promise<TokenEntry[]> {
    const isValid = await Promise.all(entries.map(({ text }) => this.isValidElement(text, context)));
    return entries.filter((_, index) => isValid[index]);
  }

  #replaceEntries(sent: readonly TokenEntry[], received: readonly TokenEntry[]): void {
    const [latest] = received;
    if (latest === undefined) return;
    // A reply's token wins at an equal timestamp, because it has the current key.
    const remaining = this.#entries.filter((entry) => entry.timestamp > latest.timestamp || !sent.includes(entry));
    // If any reply is of a cluster that a restore has replaced, the one with the lowest timestamp is.
    const oldest = remaining.filter(({ reply }) => reply !== undefined).sort((a, b) => Number(a.timestamp - b.timestamp)).slice(0, 1);
    this.#setEntries([...received, ...oldest, ...remaining]);
    // The replies to overlapping calls can exceed the limit. `received` has the evidence of every token that was merged before them.
    let replyCount = 0;
    this.#entries = this.#entries.filter(({ reply }) =>
      reply === undefined || ++replyCount <= maxExportedCount || reply === latest.reply || reply === oldest[0]?.reply || reply.mergeCount > (latest.reply?.mergeCount ?? 0));
  }

  /** Omits duplicates, tokens of format version 1 that add no history, and unknown commits, which the session settles itself. */
  #setEntries(candidates: readonly TokenEntry[]): void {
    const entries = candidates.filter(({ unknownId }) => unknownId === undefined);
    if (entries.length === 0) return;
    const newest = entries.reduce((highest, entry) => (entry.timestamp > highest.timestamp ? entry : highest));
    const texts = new Set([newest.text]);
    this.#entries = [newest, ...entries.filter(({ text }) => text.length > format1Length && !texts.has(text) && texts.add(text))];
  }
}
