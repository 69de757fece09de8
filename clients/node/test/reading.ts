import assert from "node:assert/strict";
import { crc32 } from "node:zlib";
import { HEADER_BYTES, SLOT_BYTES } from "../src/spool.js";

export interface RingRecord {
  kind: number;
  payload: Buffer;
  end: number;
}

/** Cuts the bytes of a ring into records, from where its header says that they are needed. */
export class Reading {
  /** The end of the last whole record. */
  position: number;
  readonly wantsAcks: boolean;
  readonly #salt: number;
  #rest: Buffer = Buffer.alloc(0);

  constructor(header: Buffer) {
    this.position = Math.max(...[64, 192].map((offset) => Number(header.readBigUInt64LE(offset))));
    this.wantsAcks = header[12] === 1;
    this.#salt = header.readUInt32LE(8);
  }

  /** Takes bytes from a position, which may overlap the earlier ones. */
  add(start: number, bytes: Buffer): RingRecord[] {
    const known = this.position + this.#rest.length;
    assert.ok(start <= known, "the bytes leave a gap");
    this.#rest = Buffer.concat([this.#rest, bytes.subarray(known - start)]);
    const records = [];
    while (this.#rest.length > 8 && this.#rest.length >= 8 + this.#rest.readUInt32LE()) {
      const body = this.#rest.subarray(8, 8 + this.#rest.readUInt32LE());
      if (body.length === 0 || this.#rest.readInt32LE(4) !== (crc32(body) ^ this.#salt ^ this.position)) break;
      this.position += 8 + body.length;
      this.#rest = this.#rest.subarray(8 + body.length);
      records.push({ kind: body[8]!, payload: body.subarray(9), end: this.position });
    }
    return records;
  }

  /** Takes the ring's file as it is now. */
  addFile(file: Buffer): RingRecord[] {
    const [blocks, size] = [new Map<number, Buffer>(), SLOT_BYTES - 8];
    for (let at = HEADER_BYTES; at + SLOT_BYTES <= file.length; at += SLOT_BYTES) {
      blocks.set(Number(file.readBigUInt64LE(at)) - 1, file.subarray(at + 8, at + SLOT_BYTES));
    }
    const records = [];
    for (let number = Math.floor(this.position / size); blocks.has(number); number++) {
      records.push(...this.add(number * size, blocks.get(number)!));
    }
    this.#rest = Buffer.alloc(0); // which may yet be written
    return records;
  }
}
