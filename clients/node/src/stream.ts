import { randomUUID } from "node:crypto";
import { type Clock, forget, joinClocks, mayHaveHeard } from "./clock.js";
import type { Token } from "./token.js";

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
  trailer: Token | undefined;
  /** It is known which flow reads it, so no other does. */
  claimed = false;

  get told(): boolean {
    return this.doubtful || [...this.responses].some((response) => response.bodyUsed);
  }

  /** A key's clock in a flow that is sure to be a reader, or else may be one. */
  addToClock(clock: Clock, sure: boolean): Clock {
    if (!this.told || (this.claimed && !sure)) return clock;
    if (!this.trailer) return forget(clock);
    return (sure ? joinClocks : mayHaveHeard)(clock, this.trailer.clock(clock.entity, clock.key));
  }
}
