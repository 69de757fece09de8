import { Writer } from "./bytes.js";
import { counted, type EventID, UNREAD } from "./clock.js";
import { encodeParts, encodeReply, type Question, State } from "./frames.js";
import { Token } from "./token.js";

/** Bounds the text of a note's tokens. */
const MAX_NOTE_BYTES = 192 << 10;
/** A larger note is given out one key at a time. */
const WHOLE_REPLY_BYTES = 4 << 10;
/** Bounds the ended notes that stay in memory. The nodes have stored the others. */
const [KEPT_BYTES, NOTE_OVERHEAD] = [2 << 20, 128];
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
  #next = 0;
  readonly #open = new Map<number, OpenNote & { describe: Describe; ifCut: Part[] | undefined }>();
  /** The ended notes that are not empty. Any other ended call from `#known` on has an empty one. */
  readonly #ended = new Map<number, { data: Buffer; large: Part[] | undefined }>();
  readonly #oldest = this.#ended.keys();
  #known = 0;
  #keptBytes = 0;

  /** `store` gets the payload of a record of notes. `onChange` hears that a call has begun or ended. */
  constructor(
    private readonly process: string,
    private readonly store: (payload: Buffer) => void,
    private readonly onChange: () => void,
  ) {}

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
    this.onChange();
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
    return { ...id, seq: counted(0) };
  }

  endAll(): void {
    for (const { end, ifCut } of this.#open.values()) if (ifCut) end(ifCut);
  }

  #keep(call: number, parts: Part[]): void {
    const data = encode(parts);
    if (data !== NO_PARTS) {
      this.#ended.set(call, { data, large: data.length > WHOLE_REPLY_BYTES ? parts : undefined });
      this.#keptBytes += data.length + NOTE_OVERHEAD;
    }
    while (this.#keptBytes > KEPT_BYTES) {
      const oldest = this.#oldest.next().value!;
      this.#keptBytes -= this.#ended.get(oldest)!.data.length + NOTE_OVERHEAD;
      this.#ended.delete(oldest);
      this.#known = Math.max(this.#known, oldest + 1);
    }
    this.store(new Writer(64 + data.length).text(this.process).uint(call).uint(1).raw(data).bytes());
    this.onChange();
  }

  /** Shows whether the node still passes questions on. */
  probe(): void {
    if (this.anyOpen) this.store(new Writer(64).text(this.process).bytes());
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
