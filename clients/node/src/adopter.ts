import { existsSync } from "node:fs";
import { performance } from "node:perf_hooks";
import { clearTimeout, setTimeout } from "node:timers";
import { uints, Writer } from "./bytes.js";
import { courierFor, refusingAmong } from "./courier.js";
import { pause } from "./exit.js";
import { type Frame, Kind } from "./frames.js";
import { type Keeper, Line, upgradeFor } from "./line.js";
import type { Settings } from "./options.js";
import { isLocked, ofOwnThreads, Orphan, refuses } from "./orphan.js";
import { ringsWith } from "./place.js";
import { nameClock, now, PROGRESS_BYTES } from "./ring.js";

const [MAX_ADOPTIONS, PIECES_AT_ONCE] = [16, 4];
/** How long a line may stand still. */
const PATIENCE_MS = 30_000;
/** Between a failed adoption and the next search. */
const [MIN_REST_MS, MAX_REST_MS] = [1000, 60_000];
/** Begins a line, in the place of a poll's `want`. */
const IN_ORDER = 1;

/** Where to search, and which of the URLs to dial. */
export interface Search {
  readonly prefixes: string[];
  readonly index: number;
}

/** Delivers the rings of dead neighbours. A courier holds its sockets, since a write under way would keep the process alive. */
export class Adopter implements Keeper {
  readonly #lines = new Map<Line, { orphan: Orphan; silence: NodeJS.Timeout }>();
  /** By their stems. */
  readonly #waiting = new Map<string, Orphan>();
  #searches = 0;
  /** It falls to one at a failure, since many lines on a slow link are all too slow. */
  #most = MAX_ADOPTIONS;
  #restMs = MIN_REST_MS;
  #rest: NodeJS.Timeout | undefined;
  #stopped = false;

  constructor(
    private readonly settings: Settings,
    private readonly where: () => Search,
    private readonly onChange: () => void,
  ) {}

  get isThrough(): boolean {
    return this.#searches === 0 && this.#lines.size === 0;
  }

  /** The neighbours' rings that it has not taken on. */
  #others(): string[] {
    const taken = new Set(Array.from(this.#lines.values(), ({ orphan }) => orphan.stem));
    const isOther = (stem: string): boolean =>
      !stem.endsWith(`.${this.settings.process}`) && !taken.has(stem) && !this.#waiting.has(stem);
    return this.where().prefixes.flatMap(ringsWith).filter(isOther);
  }

  /** Probes one writer at a time. A request that comes meanwhile brings one more round. */
  async search(): Promise<void> {
    if (this.#searches++ > 0) return;
    for (; this.#searches > 0; this.#searches--) {
      this.#searches = 1;
      for (const stem of this.#others()) {
        if (!this.#stopped && (await refuses(stem)) && !isLocked(stem)) this.#adopt(new Orphan(stem));
      }
    }
    this.onChange();
  }

  /** Searches and delivers while the process exits, and its threads with it. It blocks. */
  leave(deadline: number): void {
    const stems = this.#others();
    for (const stem of ofOwnThreads(stems)) this.#adopt(new Orphan(stem, true));
    for (const stem of refusingAmong(stems, deadline)) if (!isLocked(stem)) this.#adopt(new Orphan(stem));
    for (; this.#lines.size > 0 && performance.now() < deadline; pause(1)) {
      for (const line of this.#lines.keys()) line.socket?.catchUp?.();
    }
  }

  #adopt(orphan: Orphan): void {
    this.#waiting.set(orphan.stem, orphan);
    this.#dial();
  }

  #dial(): void {
    for (const [stem, orphan] of this.#waiting) {
      if (this.#lines.size >= this.#most || this.#stopped) return;
      this.#waiting.delete(stem);
      const [line, node] = [new Line(this), this.settings.nodes[this.where().index]!];
      const silence = setTimeout(() => line.fail("it did not answer in time"), PATIENCE_MS).unref();
      this.#lines.set(line, { orphan, silence });
      line.socket = courierFor(line, upgradeFor(node, this.settings));
      if (line.socket) this.opened(line);
      else line.dial(node, this.settings);
    }
  }

  opened(line: Line): void {
    line.poll(new Writer().uint(IN_ORDER).text(nameClock()).bytes());
    this.#feed(line);
  }

  /** Reads more of the file only once the socket has taken the last. */
  #feed(line: Line): void {
    const adoption = this.#lines.get(line);
    if (!adoption) return;
    adoption.silence.refresh();
    try {
      for (let count = 0; count < PIECES_AT_ONCE; count++) {
        const { value } = adoption.orphan.pieces.next();
        if (!value) return line.flush();
        line.write(Kind.file, value);
      }
      line.flush(() => this.#feed(line));
    } catch (error) {
      line.fail((error as Error).message);
    }
  }

  received(line: Line, frames: Frame[]): void {
    const { orphan, silence } = this.#lines.get(line)!;
    silence.refresh();
    for (const { kind, payload } of frames) {
      if (kind === Kind.progress && payload.length === PROGRESS_BYTES) orphan.store(payload);
      else if (kind === Kind.roll) line.write(Kind.tail, payload, uints(0, now()));
      else if (kind === Kind.delivered) {
        orphan.remove();
        [this.#restMs, this.#most] = [MIN_REST_MS, Math.min(this.#most + 1, MAX_ADOPTIONS)];
        return this.#end(line);
      }
    }
    line.flush();
  }

  /** Tries again later, unless another has delivered the ring. */
  failed(line: Line): void {
    const stays = existsSync(`${this.#lines.get(line)!.orphan.stem}.ring`);
    if (stays) this.#most = 1;
    if (stays && !this.#rest) {
      this.#rest = setTimeout(() => [(this.#rest = undefined), this.search()], this.#restMs).unref();
      this.#restMs = Math.min(2 * this.#restMs, MAX_REST_MS);
    }
    this.#end(line);
  }

  #end(line: Line): void {
    clearTimeout(this.#lines.get(line)?.silence);
    this.#lines.delete(line);
    line.close();
    this.#dial();
    this.onChange();
  }

  stop(): void {
    this.#stopped = true;
    clearTimeout(this.#rest);
    for (const line of this.#lines.keys()) this.#end(line);
  }
}
