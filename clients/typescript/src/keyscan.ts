import { checkProperties, JubileeError } from "./errors.js";
import * as api from "./generated/jubilee/v1/transaction_pb.js";
import { checkName } from "./operations.js";
import { type CallOptions, type CoordinatorPool, encodeRequest } from "./pool.js";

export interface ScanKeysRequest {
  /** The empty prefix selects all keys. */
  readonly prefix: string;
  /** That of a page of a scan with the same prefix and partition. */
  readonly cursor?: string | undefined;
  /** Divides the shards among `count` workers. `index` counts from 0. */
  readonly partition?: { readonly index: number; readonly count: number } | undefined;
}

/** Up to 1,000 keys, in no useful order. It may have none, also if it is not the last. */
export interface KeyPage {
  readonly keys: string[];
  /** The position after the page. It does not expire. */
  readonly cursor: string;
  readonly isLast: boolean;
}

export async function* scanKeys(pool: CoordinatorPool, request: ScanKeysRequest, options: CallOptions): AsyncGenerator<KeyPage, void> {
  checkProperties("scan request", request, ["prefix", "cursor", "partition"]);
  const { partition = { index: 0, count: 1 } } = request;
  checkProperties("partition", partition, ["index", "count"]);
  if (!Number.isInteger(partition.index) || !Number.isInteger(partition.count) || partition.count < 1) {
    throw new JubileeError("invalid_argument", `partition has the index ${partition.index} and the count ${partition.count}; expected integers, and a positive count`);
  }
  const selection = { prefix: checkName(request.prefix), partitionIndex: partition.index, partitionCount: partition.count };
  for (let [cursor, isLast] = [checkName(request.cursor ?? ""), false]; !isLast; ) {
    const page = await pool.sendRequest("scanKeys", [encodeRequest(api.ScanKeysRequestSchema, { ...selection, cursor })], pool.newContext(options));
    ({ cursor, isLast } = page);
    yield { keys: page.keys, cursor, isLast };
  }
}
