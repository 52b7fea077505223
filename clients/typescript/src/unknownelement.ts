import { createHmac } from "node:crypto";

// The layout of the token element that names one unknown commit. It mirrors the file unknown.go of the Go package `token`.
const [markerOffset, shardOffset, idOffset, macOffset, elementBytes] = [9, 17, 41, 57, 75];
const [clusterSignedMarker, callerSignedMarker, absentShard] = [0xfd, 0xfc, 0x7fffffff];

/** Replaces the unknown commits that a token cannot name. It has expired in every cluster, so a commit after it fails. */
export const omittedId = "00000000-0000-7000-8000-000000000000";

/** Returns the ID in a well-formed `element`, or undefined if it names no unknown commit. It does not verify `element`. */
export function parseUnknownElement(element: string): string | undefined {
  const bytes = Buffer.from(element, "base64url");
  if (bytes.length !== elementBytes || (bytes[markerOffset] !== clusterSignedMarker && bytes[markerOffset] !== callerSignedMarker)) return undefined;
  return bytes.toString("hex", idOffset, macOffset).replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** `key` is the `unknownCommitKey` of a coordinator. Only the element of `omittedId` is valid without one. */
export function formatUnknownElement(transactionId: string, key?: Uint8Array): string {
  const bytes = Buffer.alloc(elementBytes);
  [bytes[0], bytes[markerOffset]] = [2, callerSignedMarker];
  bytes.writeUInt32BE(absentShard, shardOffset);
  bytes.write(transactionId.replaceAll("-", ""), idOffset, macOffset - idOffset, "hex");
  if (key !== undefined) createHmac("sha256", key).update(bytes.subarray(0, macOffset)).digest().copy(bytes, macOffset);
  return bytes.toString("base64url");
}

export const omissionElement = formatUnknownElement(omittedId);
