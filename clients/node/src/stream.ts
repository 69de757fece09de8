import { randomUUID } from "node:crypto";
import { isErrored, isReadable, type Readable } from "node:stream";
import { type Clock, forget, joinClocks, mayHaveHeard } from "./clock.js";
import type { Token } from "./token.js";
import { WebPipe } from "./webpipe.js";

/** How a flow stands to a stream, from the weakest. */
export const Hold = {
  /** It began while the stream was open, and may or may not be its reader. */
  branch: 0,
  /** It began after its parent had started to read, and may know some of that. */
  heir: 1,
  /** It made the call or read the body, or has joined a flow that did. */
  sure: 2,
} as const;
export type Hold = (typeof Hold)[keyof typeof Hold];

/**
 * A response whose header left before its handler had ended. What has been read of it may tell of events that only its
 * trailer names, so its readers are in doubt until then.
 */
export class Stream {
  readonly name = randomUUID();
  /** The response and its clones, but for those that were cancelled unread. */
  readonly responses = new Set<Response>();
  /** The header itself may tell of such events. */
  doubtful = false;
  /** The trailer, from when it is off the wire. */
  arrived: Token | undefined;
  /** The response has ended with no trailer. */
  bare = false;
  /** It is known which flow reads it, so no other does. */
  claimed = false;

  get told(): boolean {
    return this.doubtful || [...this.responses].some((response) => response.bodyUsed);
  }

  /** The trailer, unless the program has read only a part of what came before it. */
  get trailer(): Token | undefined {
    if (!this.arrived) return undefined;
    const begun = [...this.responses].filter((response) => response.bodyUsed);
    return begun.length === 0 || begun.some(({ body }) => isDrained(body)) ? this.arrived : undefined;
  }

  /** No trailer can count any more. */
  get hopeless(): boolean {
    return !this.trailer && ((this.bare && this.told) || [...this.responses].every(({ body }) => isLeft(body)));
  }

  /** Whether a flow may know what has been read. */
  reaches(hold: Hold): boolean {
    return hold !== Hold.branch || !this.claimed;
  }

  /** A key's clock in a flow that holds the stream. */
  addToClock(clock: Clock, hold: Hold): Clock {
    if (!this.told || !this.reaches(hold)) return clock;
    if (!this.trailer) return forget(clock);
    return (hold === Hold.sure ? joinClocks : mayHaveHeard)(clock, this.trailer.clock(clock.entity, clock.key));
  }
}

/** Another fetch's body may be a stream of Node's own, which is not watched. */
function isDrained(body: unknown): boolean {
  return WebPipe.at(body)?.empty ?? !(isReadable(body as Readable) || isErrored(body as Readable));
}

function isLeft(body: unknown): boolean {
  return WebPipe.at(body)?.left ?? isErrored(body as Readable);
}
