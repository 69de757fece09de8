import { Writer } from "./bytes.js";
import { counted, type EventID, UNREAD } from "./clock.js";
import { encodeParts, encodeReply, type Question, State } from "./frames.js";
import { Queue } from "./queue.js";
import { Token } from "./token.js";

/** Bounds the text of a note's tokens. */
const MAX_NOTE_BYTES = 192 << 10;
/** A larger note is given out one key at a time. */
const WHOLE_REPLY_BYTES = 4 << 10;
/** Bounds the ended notes that stay in memory. The nodes have stored the others. */
const [KEPT_BYTES, NOTE_OVERHEAD] = [2 << 20, 128];
/** So many ended calls, or so many bytes of their notes, fill a frame. */
const [FRAME_CALLS, FRAME_BYTES] = [1000, 1 << 20];
const MAX_OPEN = 1 << 17;
const NO_PARTS = encodeParts([]);

/** A part of a note. It is sure for the holder of a reference with this mark, and possible for any other. */
export type Part = readonly [mark: number, token: Token];

/** Gives a note as it stands. If it is told a key, the note need only be right for that. */
export type Describe = (about?: Pick<Question, "entity" | "key">) => Part[];

/** A call whose note can still grow. */
export interface OpenNote {
  /** The unread reference to it. */
  readonly id: EventID;
  /** Makes the note final. */
  end(more?: Part[]): void;
}

/** What this process's calls have told after their headers. It does no I/O. */
export class Notes {
  /** Payloads of frames, which are to be stored now. */
  readonly full: Buffer[] = [];
  /** The payload of a frame with no notes. */
  readonly probe: Buffer;
  #next = 0;
  readonly #open = new Map<number, OpenNote & { describe: Describe; ifCut: Part[] | undefined }>();
  /** The ended notes that are not empty. Any other ended call from `#known` on has an empty one. */
  readonly #ended = new Map<number, { data: Buffer; large: Part[] | undefined }>();
  readonly #oldest = new Queue<number>();
  #known = 0;
  #keptBytes = 0;
  #unstored: [call: number, data: Buffer][] = [];
  #unstoredBytes = 0;

  /** `onChange` hears that a call has begun or ended, and whether the nodes should learn that soon. */
  constructor(
    private readonly process: string,
    private readonly onChange: (urgent: boolean) => void,
  ) {
    this.probe = new Writer(64).text(process).bytes();
  }

  /** Whether nodes may have questions for this process. */
  get used(): boolean {
    return this.#next > 0;
  }

  get anyOpen(): boolean {
    return this.#open.size > 0;
  }

  /** Begins a call. `ifCut` joins its note if the client closes first, or has too many. Without that it stays open then. */
  open(describe: Describe, ifCut?: Part[]): OpenNote {
    const call = this.#next++;
    const end = (more: Part[] = []): void => {
      if (this.#open.delete(call)) this.#keep(call, [...describe(), ...more]);
    };
    const note = { id: { source: `?${this.process}?${call}`, seq: UNREAD }, end, describe, ifCut };
    this.#open.set(call, note);
    const [oldest] = this.#open.size > MAX_OPEN ? this.#open.values() : [];
    oldest?.end(oldest.ifCut);
    this.onChange(call === 0);
    return note;
  }

  /** Puts a token in a note, or in a tree of them, and returns the reference that stands for it. */
  spill(token: Token): EventID {
    if (token.clocks.size > 1 && token.fit(MAX_NOTE_BYTES).omitted > 0) {
      const [clocks, half] = [[...token.clocks.values()], token.clocks.size >> 1];
      const halves = [clocks.slice(0, half), clocks.slice(half)].map((part) => this.spill(Token.of(part)));
      token = Token.refer(...halves).join(token.rest);
    }
    const { id, end } = this.open(() => [[counted(0), token]]);
    end();
    this.onChange(true);
    return { ...id, seq: counted(0) };
  }

  endAll(): void {
    for (const { end, ifCut } of this.#open.values()) if (ifCut) end(ifCut);
  }

  #keep(call: number, parts: Part[]): void {
    const data = encode(parts);
    if (data !== NO_PARTS) {
      this.#ended.set(call, { data, large: data.length > WHOLE_REPLY_BYTES ? parts : undefined });
      this.#oldest.push(call);
      this.#keptBytes += data.length + NOTE_OVERHEAD;
    }
    while (this.#keptBytes > KEPT_BYTES) {
      const oldest = this.#oldest.shift()!;
      this.#keptBytes -= this.#ended.get(oldest)!.data.length + NOTE_OVERHEAD;
      this.#ended.delete(oldest);
      this.#known = Math.max(this.#known, oldest + 1);
    }
    this.#unstored.push([call, data]);
    this.#unstoredBytes += data.length;
    if (this.#unstored.length >= FRAME_CALLS || this.#unstoredBytes >= FRAME_BYTES) this.endFrame();
    this.onChange(this.full.length > 0);
  }

  /** Puts the calls that have ended since the last frame in a new one, if there are any. */
  endFrame(): void {
    if (this.#unstored.length === 0) return;
    const runs: { first: number; count: number; data: Buffer }[] = [];
    for (const [call, data] of this.#unstored.toSorted(([a], [b]) => a - b)) {
      const last = runs.at(-1);
      if (data === NO_PARTS && last?.data === NO_PARTS && last.first + last.count === call) last.count++;
      else runs.push({ first: call, count: 1, data });
    }
    const records = runs.flatMap(({ first, count, data }) => [new Writer(16).uint(first).uint(count).bytes(), data]);
    this.full.push(Buffer.concat([this.probe, ...records]));
    [this.#unstored, this.#unstoredBytes] = [[], 0];
  }

  reply(question: Question): Buffer {
    const { id, writer, call, entity, key } = question;
    const [open, ended] = [this.#open.get(call), this.#ended.get(call)];
    const forgotten = !open && !ended && call < this.#known;
    if (writer !== this.process || call >= this.#next || forgotten) return encodeReply(id, State.unknown, NO_PARTS);
    const parts = open?.describe(question) ?? ended?.large;
    if (!parts) return encodeReply(id, State.final, ended?.data ?? NO_PARTS);
    return encodeReply(id, State.soFar, encode(parts.map(([mark, token]) => [mark, token.only(entity, key)])));
  }
}

function encode(parts: Part[]): Buffer {
  const told = parts.filter(([, token]) => !token.isEmpty);
  if (told.length === 0) return NO_PARTS;
  return encodeParts(told.map(([mark, token]) => ({ mark, token: token.fit(MAX_NOTE_BYTES / told.length).text })));
}
