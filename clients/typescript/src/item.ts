import type * as api from "./generated/jubilee/v1/transaction_pb.js";

/** The selected part of a key's item. The maps iterate in the order of the UTF-8 bytes of their names. */
export interface Item {
  readonly key: string;
  readonly exists: boolean;
  /** Opaque; for `requireVersion`. A read of named fields can return a placeholder, on which that condition fails. */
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

/** Matches the code units from which JavaScript's string order differs from the order of UTF-8 bytes. */
const surrogatePattern = /[\ud800-\udfff]/;

/** Sorts in place by UTF-8 bytes, as the cluster does. A protobuf map arrives in any order. */
function sortNames(names: string[]): string[] {
  if (!names.some((name) => surrogatePattern.test(name))) return names.sort();
  const encodings = new Map(names.map((name) => [name, Buffer.from(name)]));
  return names.sort((left, right) => Buffer.compare(encodings.get(left) as Buffer, encodings.get(right) as Buffer));
}

/** Returns maps, because in a plain object a user named "constructor" would be in every access list. */
export function convertItem(item: api.Item): Item {
  const [fieldNames, counterNames] = [sortNames(Object.keys(item.fields)), sortNames(Object.keys(item.counters))];
  const [fields, counters] = [new Map<string, Buffer>(), new Map<string, bigint>()];
  for (const name of fieldNames) fields.set(name, wrapBytes(item.fields[name] as Uint8Array));
  for (const name of counterNames) counters.set(name, item.counters[name] as bigint);
  const nextStartAfter = item.hasMore ? sortNames([...fieldNames.slice(-1), ...counterNames.slice(-1)]).at(-1) : undefined;
  return { key: item.key, exists: item.exists, version: item.version, value: wrapBytes(item.value), fields, counters, nextStartAfter };
}
