import assert from "node:assert/strict";
import { test } from "node:test";
import { EnvelopeScanner } from "../src/heartbeat.js";

test("zero bytes are a heartbeat only between two messages", () => {
  const heartbeat = Buffer.alloc(5);
  const message = Buffer.concat([Buffer.of(0, 0, 0, 1, 4), Buffer.alloc(260)]);
  for (let length = 1; length + heartbeat.length <= message.length; length++) {
    const scanner = new EnvelopeScanner();
    const chunks = [heartbeat, message.subarray(0, length), message.subarray(length, length + 5), Buffer.concat([message.subarray(length + 5), message]), heartbeat];
    assert.deepEqual(chunks.map((chunk) => scanner.scanChunk(chunk)), [true, false, false, false, true], `length ${length}`);
  }
});
