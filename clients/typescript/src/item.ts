import type * as api from "./generated/jubilee/v1/transaction_pb.js";

/** The selected part of a key's item. The maps have no particular order. */
export interface Item {
  readonly key: string;
  readonly exists: boolean;
  /** Opaque; for `requireVersion`. */
  readonly version: string;
  readonly value: Buffer;
  readonly fields: Map<string, Buffer>;
  readonly counters: Map<string, bigint>;
  /** The `startAfter` of the next page of a `fieldRange`; undefined on the last page. */
  readonly nextStartAfter: string | undefined;
}

function wrapBytes(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.byteLength);
}

/** Compares UTF-8 bytes as the cluster does. JavaScript's own string order differs above U+D7FF. */
function findLastName(names: readonly string[]): string {
  return names.map((name) => Buffer.from(name)).reduce((last, name) => (name.compare(last) > 0 ? name : last)).toString();
}

/** Returns maps, because in a plain object a user named "constructor" would be in every access list. */
export function convertItem(item: api.Item): Item {
  const fields = new Map<string, Buffer>();
  for (const name of Object.keys(item.fields)) fields.set(name, wrapBytes(item.fields[name] as Uint8Array));
  const counters = new Map(Object.entries(item.counters));
  const nextStartAfter = item.hasMore ? findLastName([...fields.keys(), ...counters.keys()]) : undefined;
  return { key: item.key, exists: item.exists, version: item.version, value: wrapBytes(item.value), fields, counters, nextStartAfter };
}
