import { compareText } from "./bytes.js";

/** Names an event within its key. */
export interface EventID {
  readonly source: string;
  readonly seq: number;
}

/** What is known of one key. */
export interface Clock {
  readonly entity: string;
  readonly key: string;
  /** The events that the key's next one follows, sorted by source, one for each. */
  readonly latest: readonly EventID[];
  /** The node to which the latest event was sent, or 0. */
  readonly hint: number;
}

/** Stands for forgotten edges. It never arrives, so whatever follows it ends as inconclusive. */
export const LOST: EventID = { source: "lost-context", seq: 1 };

/** A map key that no other entity and key share. */
export function nameOf(entity: string, key: string): string {
  return `${entity.length}:${entity}${key}`;
}

export function compareClocks(a: Clock, b: Clock): number {
  return compareText(a.entity, b.entity) || compareText(a.key, b.key);
}

/** The clock that follows both. If the later one brings news, its hint is taken to be the fresher. */
export function joinClocks(clock: Clock, later: Pick<Clock, "latest" | "hint">): Clock {
  const seqs = new Map(clock.latest.map((id) => [id.source, id.seq]));
  const news = later.latest.filter((id) => id.seq > (seqs.get(id.source) ?? 0));
  if (news.length === 0) return clock;
  for (const id of news) seqs.set(id.source, id.seq);
  const latest = Array.from(seqs, ([source, seq]) => ({ source, seq }));
  latest.sort((a, b) => compareText(a.source, b.source));
  return { ...clock, latest, hint: later.hint || clock.hint };
}

/** Marks a clock if the other has news. Following that might invent an edge, and ignoring it might lose one. */
export function mayHaveHeard(clock: Clock, heard: Clock): Clock {
  return joinClocks(clock, heard) === clock ? clock : forget(clock);
}

/** The clock with an unknown part added to its past. */
export function forget(clock: Clock): Clock {
  return joinClocks(clock, { latest: [LOST], hint: 0 });
}
