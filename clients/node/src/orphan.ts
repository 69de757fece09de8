// The ring of a neighbour that has ended.
import * as fs from "node:fs";
import { connect } from "node:net";
import { crc32 } from "node:zlib";
import { attempt, withFile } from "./place.js";
import { At, BLOCK_BYTES, PROGRESS_BYTES } from "./ring.js";
import { HEADER_BYTES, removeFiles, SLOT_BYTES } from "./spool.js";

const [NUMBER_BYTES, CHECK_AT] = [8, PROGRESS_BYTES - 4];
/** A file's time of change may lag so far behind the clock. */
const COARSE_MS = 20;

export function refuses(stem: string): Promise<boolean> {
  return new Promise((done) => {
    const probe = connect(`${stem}.sock`, () => [probe.destroy(), done(false)]);
    probe.on("error", ({ code }: NodeJS.ErrnoException) => done(code === "ECONNREFUSED"));
  });
}

/** A writer whose program has closed its descriptors still has a lock, which Node.js has no call to test. */
export function isLocked(stem: string): boolean {
  return !!attempt(() => {
    const { dev, ino } = fs.statSync(`${stem}.ring`, { bigint: true });
    const minor = ((dev & 0xffn) | ((dev >> 12n) & 0xfff00n)).toString(16).padStart(2, "0");
    return new RegExp(`OFDLCK.* 00:${minor}:${ino} `).test(fs.readFileSync("/proc/locks", "latin1"));
  });
}

/** Those rings whose writers are threads of this process. */
export function ofOwnThreads(stems: string[]): string[] {
  const descriptors = (stems.length > 0 && attempt(() => fs.readdirSync("/proc/self/fd"))) || [];
  const open = new Set(descriptors.map((fd) => attempt(() => fs.readlinkSync(`/proc/self/fd/${fd}`))));
  return stems.filter((stem) => open.has(`${stem}.ring`));
}

/** A kill may have torn it. */
function freeOf(progress: Buffer): number {
  const isWhole = crc32(progress.subarray(0, CHECK_AT)) === progress.readUInt32LE(CHECK_AT);
  return isWhole ? Number(progress.readBigUInt64LE()) : 0;
}

/** Its calls throw once another has delivered the ring. */
export class Orphan {
  /** The payloads of its `file` frames. */
  readonly pieces = this.#readAll();
  #readAt = Infinity;

  /** The writer may be a thread that ends with this process, and that can emit until then. */
  constructor(
    readonly stem: string,
    private readonly isLiving = false,
  ) {}

  #read(offset: number, size: number, length = size): Buffer {
    const data = Buffer.alloc(length);
    const got = withFile(`${this.stem}.ring`, "r", (fd) => fs.readSync(fd, data, 0, size, offset));
    if (got < size) throw new Error("another drainer has delivered the ring");
    return data;
  }

  *#readAll(): Generator<Buffer, void> {
    this.#readAt = Date.now();
    const { size } = fs.statSync(`${this.stem}.ring`);
    if (size >= HEADER_BYTES) {
      const [header, slots] = [this.#read(0, HEADER_BYTES), new Map<number, number>()];
      for (let at = HEADER_BYTES; at + NUMBER_BYTES <= size; at += SLOT_BYTES) {
        const number = Number(this.#read(at, NUMBER_BYTES).readBigUInt64LE());
        if (!slots.has(number)) slots.set(number, at);
        if (number > 0 && at + SLOT_BYTES > size) header[At.inMemory] = 1;
      }
      const free = Math.max(freeOf(header.subarray(At.drained)), freeOf(header.subarray(At.pumped)));
      yield header;
      for (const [number, at] of [...slots].toSorted(([a], [b]) => a - b)) {
        if (number * BLOCK_BYTES > free) yield this.#read(at, Math.min(SLOT_BYTES, size - at), SLOT_BYTES);
      }
    }
    yield Buffer.alloc(0);
  }

  /** Lets the next adoption go on from there. */
  store(progress: Buffer): void {
    if (this.isLiving || freeOf(progress) <= freeOf(this.#read(At.pumped, PROGRESS_BYTES))) return;
    withFile(`${this.stem}.ring`, "r+", (fd) => fs.writeSync(fd, progress, 0, PROGRESS_BYTES, At.pumped));
  }

  /** Follows its delivery. What a living writer has added meanwhile is left to the next start. */
  remove(): void {
    if (!this.isLiving || fs.statSync(`${this.stem}.ring`).mtimeMs < this.#readAt - COARSE_MS) removeFiles(this.stem);
  }
}
