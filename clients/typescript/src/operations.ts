import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { checkProperties, checkRecord, JubileeError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";

/** A string is stored as UTF-8. */
export type Bytes = Uint8Array | string;
export type Condition = api.Condition;
export type Write = api.Write;

/** For each selected field, also reads the key that is `referencedKeyPrefix` followed by the field's name, or else its value. */
export interface References {
  readonly referencedKeyPrefix: string;
  readonly referencesByValue?: boolean;
}

/** A key selects its whole item. `fields` and `fieldRange` select fields and counters, without the value. */
export type KeyRead =
  | string
  | ({ readonly key: string } & References)
  | ({ readonly key: string; readonly fields: readonly string[] } & Partial<References>)
  | ({ readonly key: string; readonly fieldRange: { readonly startAfter?: string; readonly limit?: number; readonly isDescending?: boolean } } & Partial<References>);

type NamedValues<T> = ReadonlyMap<string, T> | Readonly<Record<string, T>>;

export interface ItemContent {
  readonly value?: Bytes;
  readonly fields?: NamedValues<Bytes>;
  readonly counters?: NamedValues<bigint>;
}

/** Refuses an unpaired surrogate, which UTF-8 encoding would replace, so that two names would become one. */
export function checkName(name: string): string {
  if (typeof name !== "string" || !name.isWellFormed()) {
    throw new JubileeError("invalid_argument", `key or name ${JSON.stringify(name)} is not a well-formed Unicode string`);
  }
  return name;
}

/** `Buffer.from` would return a view of a pool that the whole process shares. */
function encodeString(text: string): Buffer {
  const bytes = Buffer.alloc(Buffer.byteLength(text));
  bytes.write(text);
  return bytes;
}

function convertBytes(bytes: Bytes): Uint8Array {
  if (typeof bytes === "string") return encodeString(bytes);
  if (bytes instanceof Uint8Array) return bytes;
  throw new JubileeError("invalid_argument", `value has the type ${typeof bytes}; expected a string or Uint8Array`);
}

/** Only a plain object, of any realm, means "empty". A class instance may have its content in private fields or getters. */
function checkEmptyRecord(name: string, record: object, expected: string): void {
  const prototype = Object.getPrototypeOf(record);
  if (prototype !== null && !Object.hasOwn(prototype, "isPrototypeOf")) {
    throw new JubileeError("invalid_argument", `${name} is not a plain object, and would be stored as empty; expected ${expected}`);
  }
}

/** Refuses a record with an inherited getter or enumerable property, which the result would omit. */
function getOwnEntries<T>(record: Record<string, T>): [string, T][] {
  checkRecord("fields or counters", record);
  for (let prototype = Object.getPrototypeOf(record); prototype !== null && prototype !== Object.prototype; prototype = Object.getPrototypeOf(prototype)) {
    const inheritedName = Object.getOwnPropertyNames(prototype).find((name) => {
      const { enumerable, get } = Object.getOwnPropertyDescriptor(prototype, name) ?? {};
      return (enumerable || get !== undefined) && name !== "__proto__";
    });
    if (inheritedName !== undefined) throw new JubileeError("invalid_argument", `fields or counters inherits the property "${inheritedName}"; expected own properties`);
  }
  const entries = Object.entries(record);
  if (entries.length === 0) checkEmptyRecord("fields or counters", record, "own properties");
  return entries;
}

/** The encoder would replace an absent delta by 0. */
function checkDelta(delta: bigint): bigint {
  if (!["bigint", "number", "string"].includes(typeof delta) || String(delta).trim() === "") {
    throw new JubileeError("invalid_argument", `delta is "${String(delta)}"; expected a bigint`);
  }
  return delta;
}

function convertNamedValues<T, U>(values: NamedValues<T>, convert: (value: T) => U): Record<string, U> {
  const isIterable = Symbol.iterator in Object(values);
  const entries: [string, T][] = isIterable ? [...(values as ReadonlyMap<string, T>)] : getOwnEntries(values as Record<string, T>);
  if (!entries.every((entry) => Array.isArray(entry) && entry.length === 2)) {
    throw new JubileeError("invalid_argument", "fields or counters has an element that is not a pair of name and value; expected a map or a record");
  }
  return Object.fromEntries(entries.map(([name, value]) => [checkName(name), convert(value)]));
}

export function convertKeyRead(read: KeyRead): MessageInitShape<typeof api.KeySelectorSchema> {
  if (typeof read === "string") return { key: checkName(read) };
  const { referencedKeyPrefix, referencesByValue } = read;
  if (referencedKeyPrefix === "") throw new JubileeError("invalid_argument", `referencedKeyPrefix of key ${JSON.stringify(read.key)} is empty`);
  const selector = { key: checkName(read.key), referencedKeyPrefix: checkName(referencedKeyPrefix ?? ""), referencesByValue: referencesByValue ?? false };
  const properties = ["key", "referencedKeyPrefix", "referencesByValue"] as const;
  if ("fields" in read) {
    checkProperties("key read", read, [...properties, "fields"]);
    if (read.fields.length === 0) { // The API cannot tell an empty list from none.
      throw new JubileeError("invalid_argument", `fields of key ${JSON.stringify(read.key)} is empty; a string selects the whole item`);
    }
    return { ...selector, fields: read.fields.map(checkName) };
  }
  checkProperties("key read", read as object, [...properties, "fieldRange"] as never[]);
  if (!("fieldRange" in read) && referencedKeyPrefix !== undefined) return selector;
  if (!("fieldRange" in read) || typeof read.fieldRange !== "object" || read.fieldRange === null) {
    throw new JubileeError("invalid_argument", "key read has neither fields nor fieldRange; a string selects the whole item");
  }
  checkProperties("fieldRange", read.fieldRange, ["startAfter", "limit", "isDescending"]);
  const { startAfter, limit, isDescending } = read.fieldRange;
  return { ...selector, fieldRange: { startAfter: checkName(startAfter ?? ""), limit: limit ?? 0, isDescending: isDescending ?? false } };
}

function newWrite(key: string, kind: NonNullable<MessageInitShape<typeof api.WriteSchema>["kind"]>): Write {
  return create(api.WriteSchema, { key: checkName(key), kind } as MessageInitShape<typeof api.WriteSchema>);
}

function newCondition(key: string, kind: NonNullable<MessageInitShape<typeof api.ConditionSchema>["kind"]>): Condition {
  return create(api.ConditionSchema, { key: checkName(key), kind } as MessageInitShape<typeof api.ConditionSchema>);
}

/** Replaces the item by one that has `value`, and no fields or counters. */
export function putValue(key: string, value: Bytes): Write {
  return newWrite(key, { case: "put", value: { value: convertBytes(value) } });
}

/** Replaces the item. */
export function putItem(key: string, content: ItemContent): Write {
  const properties = ["value", "fields", "counters"] as const;
  checkProperties("item content", content, properties);
  if (!properties.some((property) => property in content)) checkEmptyRecord("item content", content, "value, fields or counters");
  const put = create(api.PutSchema, { value: convertBytes(content.value ?? "") });
  put.fields = convertNamedValues(content.fields ?? {}, convertBytes);
  put.counters = convertNamedValues(content.counters ?? {}, (counter) => counter);
  return newWrite(key, { case: "put", value: put });
}

/** Deletes the item, if it exists. */
export function deleteKey(key: string): Write {
  return newWrite(key, { case: "delete", value: {} });
}

/** Sets one field. It creates an absent item. */
export function setField(key: string, field: string, value: Bytes): Write {
  return newWrite(key, { case: "setField", value: { field: checkName(field), value: convertBytes(value) } });
}

/** Deletes one field, if it exists. */
export function deleteField(key: string, field: string): Write {
  return newWrite(key, { case: "deleteField", value: { field: checkName(field) } });
}

/** Adds `delta` to a counter, which starts at 0. It creates an absent item. */
export function addCounter(key: string, counter: string, delta: bigint): Write {
  return newWrite(key, { case: "addCounter", value: { counter: checkName(counter), delta: checkDelta(delta) } });
}

/** `addCounter`, but the commit fails with `failed_precondition` unless the sum is at least `minimum` and at most `maximum`. */
export function addCounterWithin(key: string, counter: string, delta: bigint, minimum: bigint, maximum: bigint): Write {
  if (typeof minimum !== "bigint" || typeof maximum !== "bigint") {
    throw new JubileeError("invalid_argument", `minimum ${String(minimum)} and maximum ${String(maximum)} must be bigints`);
  }
  return newWrite(key, { case: "addCounter", value: { counter: checkName(counter), delta: checkDelta(delta), minimum, maximum } });
}

/** Holds if the item has `version`. The version read from an absent key requires it to be absent. */
export function requireVersion(key: string, version: string): Condition {
  return newCondition(key, { case: "versionEquals", value: version });
}

export function requireKeyExists(key: string): Condition {
  return newCondition(key, { case: "exists", value: true });
}

export function requireKeyAbsent(key: string): Condition {
  return newCondition(key, { case: "exists", value: false });
}

export function requireFieldEquals(key: string, field: string, value: Bytes): Condition {
  return newCondition(key, { case: "fieldEquals", value: { field: checkName(field), value: convertBytes(value) } });
}

export function requireFieldExists(key: string, field: string): Condition {
  return newCondition(key, { case: "fieldExists", value: { field: checkName(field), exists: true } });
}

/** Holds if the field, or its item, does not exist. */
export function requireFieldAbsent(key: string, field: string): Condition {
  return newCondition(key, { case: "fieldExists", value: { field: checkName(field), exists: false } });
}

/** Holds if the counter exists and has `value`. An absent counter does not equal 0. */
export function requireCounterEquals(key: string, counter: string, value: bigint): Condition {
  if (typeof value !== "bigint") throw new JubileeError("invalid_argument", `value ${String(value)} of counter ${counter} must be a bigint`);
  return newCondition(key, { case: "counterEquals", value: { counter: checkName(counter), value } });
}
