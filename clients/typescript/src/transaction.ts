import { create, fromBinary } from "@bufbuild/protobuf";
import { JubileeError, NotCommittedError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { convertItem, copyBytes, type Item } from "./item.js";
import { type Condition, type KeyRead, requireFieldAbsent, requireFieldEquals, requireVersion, type Write } from "./operations.js";
import { encodeRequest } from "./pool.js";

/** The version of an item with buffered writes. It is that of an absent item, as in the Go library. */
const bufferedVersion = "0".repeat(16);

/** The reads and buffered writes of one run of a closure. Once a read has failed, every later one fails. */
export interface Transaction {
  /** Returns one item per key, with the buffered writes applied. Any change of one of these items is a conflict. */
  getItems<const Keys extends readonly KeyRead[]>(...keys: Keys): Promise<{ -readonly [Index in keyof Keys]: Item }>;
  /** Is `getItems` for one key. */
  getItem(key: KeyRead): Promise<Item>;
  /** Returns one field, or undefined if it is absent. Only a change of that field is a conflict. */
  getField(key: string, field: string): Promise<Buffer | undefined>;
  /** Buffers copies of `writes` until the closure has resolved. */
  addWrites(...writes: Write[]): void;
}

/** Returns `item` after `writes`, which are all of its key. `names` limits the result as in a read of named fields. */
function applyWrites(item: Item, writes: readonly Write[], names: readonly string[] | undefined): Item {
  if (writes.length === 0) return item;
  let { exists, value }: { exists: boolean; value: Uint8Array } = item;
  let [fields, counters] = [new Map<string, Uint8Array>(item.fields), new Map(item.counters)];
  for (const { kind } of writes) {
    if (kind.case === "put" || kind.case === "delete") {
      const content = kind.case === "put" ? kind.value : create(api.PutSchema);
      [value, fields, counters] = [content.value, new Map(Object.entries(content.fields)), new Map(Object.entries(content.counters))];
    }
    if (kind.case === "setField") fields.set(kind.value.field, kind.value.value);
    if (kind.case === "deleteField") fields.delete(kind.value.field);
    if (kind.case === "addCounter") counters.set(kind.value.counter, (counters.get(kind.value.counter) ?? 0n) + kind.value.delta);
    if (kind.case !== "deleteField") exists = kind.case !== "delete";
  }
  const selectedNames = names && new Set(names);
  const selectEntries = <T>(entries: Map<string, T>) => Object.fromEntries([...entries].filter(([name]) => selectedNames?.has(name) ?? true));
  return convertItem({
    ...create(api.ItemSchema, { key: item.key, exists, version: bufferedVersion, ...(names === undefined && { value }) }),
    fields: selectEntries(fields), counters: selectEntries(counters),
  });
}

/** Returns the condition that `field` of the item is unchanged, or without `field` the whole item. */
function newUnchangedCondition({ key, version, fields }: Item, field: string | undefined): Condition {
  if (field === undefined) return requireVersion(key, version);
  const value = fields.get(field);
  return value === undefined ? requireFieldAbsent(key, field) : requireFieldEquals(key, field, copyBytes(value));
}

/** `wholeItemKeys` are the keys of which the read selects a part, although its condition is on the whole item. */
type SendRead = (keys: readonly KeyRead[], conditions: readonly Condition[], wholeItemKeys: readonly string[]) => Promise<Item[]>;

/**
 * Each read carries the conditions of all earlier reads. If it succeeds, their results are also those of its snapshot,
 * so a closure sees only consistent states. The commit carries the same conditions.
 */
export class TransactionRun implements Transaction {
  readonly writes: Write[] = [];
  /** By key, or by key and field. */
  readonly #conditions = new Map<string, Condition>();
  /** Fulfilled when all earlier reads have ended. A read must wait for their conditions. */
  #readQueue: Promise<unknown> = Promise.resolve();
  /** The error of the first read or write that failed, even if the closure has caught it. */
  #failure: unknown;
  #isFinished = false;

  constructor(private readonly sendRead: SendRead) {}

  getConditions(): Condition[] {
    return [...this.#conditions.values()];
  }

  /** Returns the result of `closure`. A failure of a read or write takes precedence over its result and its error. */
  async runClosure<Result>(closure: (transaction: Transaction) => Result | Promise<Result>): Promise<{ result: Result } | "conflict"> {
    const [outcome] = await Promise.allSettled([(async () => closure(this))()]);
    this.#isFinished = true;
    await this.#readQueue;
    if (this.#failure instanceof JubileeError) {
      if (this.#failure.code === "failed_precondition") return "conflict";
      throw new NotCommittedError("", this.#failure);
    }
    if (this.#failure !== undefined) throw this.#failure;
    if (outcome.status === "rejected") throw outcome.reason;
    return { result: outcome.value };
  }

  getItems<const Keys extends readonly KeyRead[]>(...keys: Keys): Promise<{ -readonly [Index in keyof Keys]: Item }> {
    return this.#enqueueRead(keys, undefined, (items) => items as { -readonly [Index in keyof Keys]: Item });
  }

  getItem(key: KeyRead): Promise<Item> {
    return this.#enqueueRead([key], undefined, ([item]) => item as Item);
  }

  getField(key: string, field: string): Promise<Buffer | undefined> {
    return this.#enqueueRead([{ key, fields: [field] }], field, ([item]) => item?.fields.get(field));
  }

  addWrites(...writes: Write[]): void {
    this.#checkUnfinished();
    try {
      for (const write of writes) this.writes.push(fromBinary(api.WriteSchema, encodeRequest(api.WriteSchema, write)));
    } catch (error) {
      throw (this.#failure ??= error);
    }
  }

  #checkUnfinished(): void {
    if (this.#isFinished) throw new JubileeError("invalid_argument", "the transaction is used after its closure has returned");
  }

  /** The first condition stays, because a later read of the key has verified it, and may return a placeholder version. */
  #recordCondition(item: Item, field: string | undefined): void {
    const id = JSON.stringify([item.key, field]);
    if (!this.#conditions.has(id)) this.#conditions.set(id, newUnchangedCondition(item, field));
  }

  /**
   * The conditions are on `field`, or without it on the versions. `selectResult` receives the items with the writes that were buffered before this call.
   * The returned promise has a rejection handler, so a conflict in a read that the closure no longer awaits does not end the process.
   */
  #enqueueRead<Result>(keys: readonly KeyRead[], field: string | undefined, selectResult: (items: Item[]) => Result): Promise<Result> {
    this.#checkUnfinished();
    const writeCount = this.writes.length;
    const result = this.#readQueue.then(async () => {
      if (this.#failure !== undefined) throw this.#failure;
      if (keys.some((read) => typeof read !== "string" && read.referencedKeyPrefix !== undefined)) {
        throw new JubileeError("invalid_argument", "a closure cannot use referencedKeyPrefix; read the index, and then its keys");
      }
      const wholeItemKeys = field === undefined ? keys.flatMap((read) => (typeof read === "string" ? [] : read.key)) : [];
      const storedItems = await this.sendRead(keys, this.getConditions(), [...new Set(wholeItemKeys)]);
      for (const item of storedItems) this.#recordCondition(item, field);
      const earlierWrites = this.writes.slice(0, writeCount);
      return storedItems.map((item, index) => {
        const [read, writes] = [keys[index] as KeyRead, earlierWrites.filter((write) => write.key === item.key)];
        if (typeof read === "string") return applyWrites(item, writes, undefined);
        if ("fields" in read) return applyWrites(item, writes, read.fields);
        if (writes.length === 0) return item;
        throw new JubileeError("invalid_argument", `key ${JSON.stringify(item.key)} has buffered writes; read its fieldRange before addWrites`);
      });
    }).then(selectResult);
    this.#readQueue = result.catch((error: unknown) => (this.#failure ??= error));
    return result;
  }
}

/** Reports whether a commit on the conditions of a run is permanently aborted, for a cause that another run can remove. */
export function isCommitConflict(error: unknown): boolean {
  if (!(error instanceof NotCommittedError) || error.abortedTransactionIds !== undefined) return false;
  // A repeated request gets `aborted` if a condition of its first copy was false.
  return error.code === "aborted" || (error.code === "failed_precondition" && !error.failedCondition?.isCounterBound);
}
