import { compareText } from "./bytes.js";

/** Names an event within its key, or is a reference. */
export interface EventID {
  readonly source: string;
  readonly seq: number;
}

/** What is known of one key. */
export interface Clock {
  readonly entity: string;
  readonly key: string;
  /** The events and references that the key's next event follows, sorted by source, one for each. */
  readonly latest: readonly EventID[];
  /** The node to which the latest event was sent, or 0. */
  readonly hint: number;
}

/** Stands for forgotten edges. Whatever follows it is unsure. */
export const LOST: EventID = { source: "lost-context", seq: 1 };

/** The mark of a reference whose holder has not seen its call end. */
export const UNREAD = 1;

/** The mark of a reference whose holder saw its call end cleanly, after so many bytes. */
export function counted(bytes: number): number {
  return 2 + bytes;
}

/** A reference stands for what a call may have told after its header. Its `seq` is a mark. */
export function isReference({ source }: EventID): boolean {
  return source.startsWith("?") && /^\?[^?]{1,200}\?(0|[1-9]\d{0,18})$/.test(source);
}

export function isUnread(id: EventID): boolean {
  return id.seq === UNREAD && isReference(id);
}

/** A map key that no other entity and key share. */
export function nameOf(entity: string, key: string): string {
  return `${entity.length}:${entity}${key}`;
}

export function compareClocks(a: Clock, b: Clock): number {
  return compareText(a.entity, b.entity) || compareText(a.key, b.key);
}

/** So many entries are searched faster than they are indexed. */
const FEW = 16;

/** The entries that `known` does not cover. */
export function beyond(ids: readonly EventID[], known: readonly EventID[]): readonly EventID[] {
  if (ids.length === 0 || known.length === 0) return ids;
  if (known.length <= FEW) return ids.filter((id) => !known.some((k) => k.source === id.source && k.seq >= id.seq));
  const seqs = new Map(known.map((id) => [id.source, id.seq]));
  return ids.filter((id) => id.seq > (seqs.get(id.source) ?? 0));
}

/** The highest entry of each source. It is `ids` itself if the others bring no news. */
export function joinIDs(ids: readonly EventID[], others: readonly EventID[]): readonly EventID[] {
  const news = beyond(others, ids);
  if (news.length === 0) return ids;
  if (ids.length === 0) return news;
  return [...beyond(ids, news), ...news].toSorted((a, b) => compareText(a.source, b.source));
}

/** The clock that follows both. If the later one brings news, its hint is taken to be the fresher. */
export function joinClocks(clock: Clock, later: Pick<Clock, "latest"> & Partial<Clock>): Clock {
  const latest = joinIDs(clock.latest, later.latest);
  return latest === clock.latest ? clock : { ...clock, latest, hint: later.hint || clock.hint };
}

/** The clock with an unknown part added to its past. */
export function forget(clock: Clock): Clock {
  return joinClocks(clock, { latest: [LOST] });
}
