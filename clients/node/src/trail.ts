import { AsyncLocalStorage } from "node:async_hooks";
import type { Clock } from "./clock.js";
import type { Stream } from "./stream.js";
import { Token } from "./token.js";

/** Bounds what came before a flow's start and is added to its token, which has to fit a header. */
export const MAX_EARLIER_KEYS = 16;
/** Bounds the unfinished streams of one trail. */
const MAX_STREAMS = 64;

/** A token of a few keys. It is lossy after a loss that names no keys. */
export interface Heard {
  readonly token: Token;
  /** There were more keys. */
  readonly overran: boolean;
}

const NOTHING: Heard = { token: Token.empty, overran: false };

function withToken({ token, overran }: Heard, more: Token): Heard {
  const all = token.join(more);
  return all.clocks.size > MAX_EARLIER_KEYS
    ? { token: Token.of([], all.lossy), overran: true }
    : { token: all, overran };
}

/** What has come back to some work with no flow. It grows in place, since a reply comes later than its call. */
class Replies {
  #heard = NOTHING;
  #streams: Stream[] = [];

  add(token: Token): void {
    this.#heard = withToken(this.#heard, token);
  }

  hold(stream: Stream): void {
    const { streams } = this.settle();
    if (streams.length === MAX_STREAMS && streams.shift()!.told) this.add(Token.lost);
    streams.push(stream);
  }

  /** Keeps only the trailers of the streams that were read to their end. */
  settle(): { heard: Heard; streams: Stream[] } {
    this.#streams = this.#streams.filter(({ told, trailer }) => {
      if (told && trailer) this.add(trailer);
      return !(trailer && (told || trailer.isEmpty));
    });
    return { heard: this.#heard, streams: this.#streams };
  }
}

/**
 * What the running code has heard and emitted with no flow. A flow that it forks may go on from that work. Only such a
 * flow is marked for keys that nobody can list, or else one careless job would end all judging in its process.
 */
const trails = new AsyncLocalStorage<{ readonly replies?: Replies; readonly events: Heard } | undefined>();

/** Gives the running code, and all that follows from it, a place for replies. */
export function openReplies(): Replies {
  const trail = trails.getStore();
  if (trail?.replies) return trail.replies;
  const replies = new Replies();
  trails.enterWith({ replies, events: trail?.events ?? NOTHING });
  return replies;
}

export function noteEvent(clock: Clock): void {
  const trail = trails.getStore();
  if (trail?.events.overran) return;
  trails.enterWith({ ...trail, events: withToken(trail?.events ?? NOTHING, Token.of([clock])) });
}

/** Runs `work` so that the running code's trail gets none of what it hears. */
export function offTrail(work: () => void): void {
  trails.run({ replies: new Replies(), events: NOTHING }, work);
}

/** What a fork from no flow takes over. */
export interface Trail {
  readonly replies: Heard;
  readonly events: Heard;
  readonly streams: readonly Stream[];
}

export function currentTrail(): Trail | undefined {
  const trail = trails.getStore();
  if (!trail) return undefined;
  const { heard = NOTHING, streams = [] } = trail.replies?.settle() ?? {};
  return { replies: heard, events: trail.events, streams: [...streams] };
}
