export { Client, type ClientOptions } from "./client.js";
export { JubileeError, NotCommittedError, OutcomeUnknownError } from "./errors.js";
export type { ErrorCode, FailedCondition, ItemFull } from "./errors.js";
export type { Change, ChangeBatch, CommittedTransaction, ScanChangesRequest } from "./feed.js";
export type { Item } from "./item.js";
export type { KeyPage, ScanKeysRequest } from "./keyscan.js";
export {
  addCounter, addCounterWithin, deleteField, deleteKey, putItem, putValue, setField,
  requireCounterEquals, requireFieldAbsent, requireFieldEquals, requireFieldExists, requireKeyAbsent, requireKeyExists, requireVersion,
} from "./operations.js";
export type { Bytes, Condition, ItemContent, KeyRead, References, Write } from "./operations.js";
export type { CallOptions } from "./pool.js";
export type { CommitRequest, CommitResult, OutcomeResult, ReadRequest, Session, TransactionResult } from "./session.js";
export type { Transaction } from "./transaction.js";
export type { WatchOptions } from "./watch.js";
