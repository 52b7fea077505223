import { JubileeError } from "./errors.js";

/** The URL-safe base64 of the format version 1 or 2, a big-endian 64-bit timestamp, 48 more bytes in version 2, and an 18-byte MAC. */
const tokenPattern = /^A(?:[Q-Za-f][\w-]{34}|[g-v][\w-]{98})$/;

/** Without this request header, a coordinator sends this library tokens of format version 1. */
export const tokenFormatHeader = { "Jubilee-Token-Format": "2" };

function getTimestamp(token: string): bigint {
  return token === "" ? -1n : Buffer.from(token, "base64url").readBigUInt64BE(1);
}

/**
 * Returns the token with the history of `current` and of the comma-separated `tokens`: the one with the highest
 * timestamp. Only a coordinator can verify the MAC, so a forged token fails the next call.
 */
export function mergeTokens(current: string, tokens: string): string {
  for (const element of tokens.split(",")) {
    const token = element.trim();
    if (token === "") continue;
    if (!tokenPattern.test(token)) {
      throw new JubileeError("invalid_argument", `session token of ${token.length} characters is malformed or not of format version 1 or 2`);
    }
    if (getTimestamp(token) > getTimestamp(current)) current = token;
  }
  return current;
}
