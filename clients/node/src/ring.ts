// The records of one client, as docs/reference/ring.md gives them.
import { createHmac, randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import type { Socket } from "node:net";
import { crc32 } from "node:zlib";
import { Writer } from "./bytes.js";
import { RoveError, type Settings } from "./options.js";
import { addressOf, findPlace, type Place } from "./place.js";
import { bootID } from "./seal.js";
import { HEADER_BYTES, RingFile, SLOT_BYTES } from "./spool.js";

const [NUMBER_BYTES, HEAD_BYTES, TIME_BYTES] = [8, 8, 8];
/** What a record takes beside its payload. */
export const OVERHEAD = HEAD_BYTES + TIME_BYTES + 1;
export const BLOCK_BYTES = SLOT_BYTES - NUMBER_BYTES;
export const At = {
  salt: 8,
  flags: 12,
  inMemory: 17,
  drained: 64,
  pumped: 192,
  greeting: 320,
  entities: 2048,
} as const;
const PROGRESS_FIELDS = ["free", "settled", "read", "room", "acked", "conflicts", "dropped", "refused"] as const;
export const PROGRESS_BYTES = 128;

export type Progress = Record<(typeof PROGRESS_FIELDS)[number], number>;

const { hrtime } = process; // which a test's fake timers replace later

/** The time that records have, in microseconds. */
export function now(): number {
  const [seconds, nanos] = hrtime();
  return seconds * 1e6 + Math.floor(nanos / 1e3);
}

function putWide(into: Buffer, value: number, offset: number): Buffer {
  into.writeUInt32LE(value % 2 ** 32, offset);
  into.writeUInt32LE(Math.floor(value / 2 ** 32), offset + 4);
  return into;
}

function decodeProgress(data: Buffer): Progress {
  return Object.fromEntries(PROGRESS_FIELDS.map((name, i) => [name, Number(data.readBigUInt64LE(8 * i))])) as Progress;
}

export function nameClock(): string {
  try {
    return `${bootID()}\n${readFileSync("/proc/self/timens_offsets", "utf8")}`.trimEnd();
  } catch {
    return bootID();
  }
}

export function encodeHeader(settings: Settings, salt: number, boot: string): Buffer {
  const { process, token, bufferBytes, giveUpMs, window } = settings;
  const proof = token ? createHmac("sha256", token).update(`rove ring ${process}`).digest() : Buffer.alloc(0);
  const greeting = new Writer().text(process).text(addressOf(settings)).text(boot).uint(proof.length).raw(proof);
  for (const option of [bufferBytes, giveUpMs, window]) greeting.uint(Math.ceil(Math.min(option, 2 ** 40)));
  const header = Buffer.alloc(HEADER_BYTES);
  header.write("rovring1");
  header.writeUInt32LE(salt, At.salt);
  header[At.flags] = settings.onAck ? 1 : 0;
  greeting.bytes().copy(header, At.greeting);
  return header;
}

export class Ring {
  tail = 0;
  /** The greatest of each number that any drainer has given. */
  readonly progress = decodeProgress(Buffer.alloc(PROGRESS_BYTES));
  place: Place | undefined;
  file: RingFile | undefined;
  onConnection: (socket: Socket) => void = () => {};
  /** Counts the blocks that are neither free nor in the file. */
  inMemory = 0;
  readonly header: Buffer;
  /** Each is in memory, or begins at an offset in the file. */
  readonly #blocks = new Map<number, Buffer | number>();
  readonly #spare: number[] = [];

  constructor(
    private readonly settings: Settings,
    private readonly salt = randomBytes(4).readUInt32LE(),
  ) {
    const { spool, onError } = settings;
    this.header = encodeHeader(settings, salt, nameClock());
    const error = this.#makeFile();
    if (!error || !spool) return;
    onError(
      new RoveError("connection", `events are kept in memory, since ${spool} can hold no ring: ${error.message}`),
    );
  }

  #makeFile(): Error | undefined {
    if (this.settings.spool === "off") return undefined;
    try {
      const place = (this.place = findPlace(this.settings));
      const stem = place.prefix + this.settings.process;
      this.file = new RingFile(place, stem, this.header, (socket) => this.onConnection(socket));
      return undefined;
    } catch (error) {
      return error as Error;
    }
  }

  /** Makes the file anew if no drainer could find it. */
  mend(): void {
    if (this.file && !this.file.isLinked) this.#leaveFile(this.file);
    if (!this.file) this.#makeFile();
  }

  /** Moves those that are in memory to the file, as far as that has room. */
  storeBlocks(): void {
    for (const [number, block] of this.inMemory > 0 ? this.#blocks : []) {
      if (typeof block === "number") continue;
      const slot = this.#findSlot();
      if (slot === undefined) return;
      this.file!.write(block, slot + NUMBER_BYTES);
      this.#blocks.set(number, this.#number(slot, number));
      this.#countMemory(-1);
    }
  }

  #leaveFile(file: RingFile): void {
    this.look();
    for (const [number, block] of this.#blocks) {
      if (typeof block !== "number") continue;
      const copy = Buffer.allocUnsafe(BLOCK_BYTES);
      file.read(copy, block);
      this.#blocks.set(number, copy);
      this.#countMemory(1);
    }
    this.#spare.length = 0;
    this.close();
  }

  /** Lets go of the file, and leaves it to others. */
  close(): void {
    this.look();
    this.file?.close();
    this.file = undefined;
  }

  get used(): number {
    return this.tail - this.progress.free;
  }

  /** Returns false if the record would end more than `limit` past the free bytes. */
  append(kind: number, payload: Buffer = Buffer.alloc(0), limit = Infinity): boolean {
    const record = Buffer.allocUnsafe(OVERHEAD + payload.length);
    if (this.used + record.length > limit) this.look();
    if (this.used + record.length > limit) return false;
    putWide(record, now(), HEAD_BYTES)[HEAD_BYTES + TIME_BYTES] = kind;
    record.set(payload, OVERHEAD);
    this.#add(record);
    return true;
  }

  /** Appends a record that a drainer has given back. */
  appendBody(body: Buffer): void {
    this.#add(Buffer.concat([Buffer.alloc(HEAD_BYTES), body]));
  }

  #add(record: Buffer): void {
    record.writeUInt32LE(record.length - HEAD_BYTES);
    record.writeUInt32LE((crc32(record.subarray(HEAD_BYTES)) ^ this.salt ^ this.tail) >>> 0, 4);
    this.#copy(record, this.tail, "in");
    this.tail += record.length;
  }

  /** Bytes that are not free. */
  read(start: number, end: number): Buffer {
    return this.#copy(Buffer.allocUnsafe(end - start), start, "out");
  }

  #copy(data: Buffer, position: number, way: "in" | "out"): Buffer {
    for (let done = 0; done < data.length;) {
      const [number, within] = [Math.floor((position + done) / BLOCK_BYTES), (position + done) % BLOCK_BYTES];
      const block = this.#blocks.get(number) ?? this.#addBlock(number);
      const piece =
        data.length + within <= BLOCK_BYTES && !done ? data : data.subarray(done, done + BLOCK_BYTES - within);
      if (typeof block === "number") this.file![way === "in" ? "write" : "read"](piece, block + within);
      else if (way === "in") piece.copy(block, within);
      else block.copy(piece, 0, within);
      done += piece.length;
    }
    return data;
  }

  #addBlock(number: number): Buffer | number {
    this.look();
    const slot = this.#findSlot();
    if (slot === undefined) this.#countMemory(1);
    // It is zeroed, since all of it may come to lie in a file.
    const block = slot === undefined ? Buffer.alloc(BLOCK_BYTES) : this.#number(slot, number);
    this.#blocks.set(number, block);
    return block;
  }

  #findSlot(): number | undefined {
    return this.#spare.shift() ?? this.file?.addSlot();
  }

  /** Gives a slot to a block, and returns where that begins. */
  #number(slot: number, number: number): number {
    this.file!.write(putWide(Buffer.alloc(NUMBER_BYTES), number + 1, 0), slot);
    return slot + NUMBER_BYTES;
  }

  #countMemory(change: number): void {
    this.inMemory += change;
    this.#store(Buffer.of(Math.min(this.inMemory, 1)), At.inMemory);
  }

  #store(data: Buffer, offset: number): void {
    data.copy(this.header, offset);
    this.file?.write(data, offset);
  }

  /** Takes the progress in the file, and returns whether a drainer has written any. */
  look(): boolean {
    const data = this.header.subarray(At.drained, At.drained + PROGRESS_BYTES);
    this.file?.read(data, At.drained);
    const progress = decodeProgress(data);
    this.#advance({ ...progress, settled: 0 }); // a flush goes by its line, where any problems come first
    return progress.room > 0;
  }

  /** Takes a progress that has come on a line. The header keeps the furthest, from which any new line must begin. */
  take(data: Buffer): Progress {
    const progress = decodeProgress(data);
    this.#advance(progress);
    if (progress.free === this.progress.free) this.#store(data, At.pumped);
    return progress;
  }

  #advance(progress: Progress): void {
    if (Math.max(progress.free, progress.settled) > this.tail) return;
    for (const name of PROGRESS_FIELDS) this.progress[name] = Math.max(this.progress[name], progress[name]);
    for (const [number, block] of this.#blocks) {
      if ((number + 1) * BLOCK_BYTES > this.progress.free) break;
      this.#blocks.delete(number);
      if (typeof block === "number") this.#spare.push(block - NUMBER_BYTES);
      else this.#countMemory(-1);
    }
  }

  /** Tells whoever finds this writer dead that these entities have dropped keys which are in no record. */
  listEntities(entities: readonly string[]): void {
    const list = new Writer().uint(entities.length);
    for (const entity of entities) list.text(entity);
    if (list.length > HEADER_BYTES - At.entities) this.listEntities([""]);
    else this.#store(list.bytes(), At.entities);
  }
}
