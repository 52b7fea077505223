import type * as api from "./generated/jubilee/v1/transaction_pb.js";

/** The selected part of a key's item. The maps iterate in the order of the UTF-8 bytes of their names, reversed for a descending page. */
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
  /** Present if the read had a `referencedKeyPrefix`: one item per element of `fields`, in its order. */
  readonly referencedItems?: Item[];
}

/** `bytes` is a view of a reply, which has the results of other sessions too. `Buffer.from` would copy it into a pool that the whole process shares. */
export function copyBytes(bytes: Uint8Array): Buffer {
  const copy = Buffer.allocUnsafeSlow(bytes.length);
  copy.set(bytes);
  return copy;
}

/** `JSON.stringify` writes a map as `{}`, and refuses a bigint. Unlike a subclass, this property keeps a map deeply equal to a plain one. */
const toJsonDescriptor = {
  value(this: Map<string, Buffer | bigint>): Record<string, Buffer | string> {
    return Object.fromEntries([...this].map(([name, value]) => [name, typeof value === "bigint" ? String(value) : value]));
  },
};

function newSerializableMap<Value extends Buffer | bigint>(): Map<string, Value> {
  return Object.defineProperty(new Map<string, Value>(), "toJSON", toJsonDescriptor);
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
export function convertItem(item: api.Item, isDescending = false): Item {
  const orderNames = (names: string[]) => (isDescending ? sortNames(names).reverse() : sortNames(names));
  const [fieldNames, counterNames] = [orderNames(Object.keys(item.fields)), orderNames(Object.keys(item.counters))];
  const [fields, counters] = [newSerializableMap<Buffer>(), newSerializableMap<bigint>()];
  for (const name of fieldNames) fields.set(name, copyBytes(item.fields[name] as Uint8Array));
  for (const name of counterNames) counters.set(name, item.counters[name] as bigint);
  const nextStartAfter = item.hasMore ? orderNames([...fieldNames.slice(-1), ...counterNames.slice(-1)]).at(-1) : undefined;
  const converted = { key: item.key, exists: item.exists, version: item.version, value: copyBytes(item.value), fields, counters, nextStartAfter };
  return item.referenced === undefined ? converted : { ...converted, referencedItems: item.referenced.items.map((referenced) => convertItem(referenced)) };
}

/** `reads` selected `items`. */
export function convertItems(items: readonly api.Item[], reads: readonly { fieldRange?: { isDescending?: boolean } | undefined }[]): Item[] {
  return items.map((item, index) => convertItem(item, reads[index]?.fieldRange?.isDescending));
}
