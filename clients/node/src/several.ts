import { asName } from "./attrs.js";
import { nameOf } from "./clock.js";

/** Names one monitor. */
export type Key = readonly [entity: string, key: string];

/** The keys without repeats. */
export function distinct(keys: readonly Key[]): Key[] {
  const named = keys.map(([entity, key]): Key => [asName(entity), asName(key)]);
  return [...new Map(named.map((key) => [nameOf(...key), key])).values()];
}

/**
 * Adds the attributes that name the keys to the text of a JSON object. The caller's come last, since the last of two
 * with one name counts. Text that is no object stays as it is, to be refused.
 */
export function nameEachOther(keys: readonly Key[], attrs: string): string {
  const byEntity = new Map<string, string[]>();
  for (const [entity, key] of keys) {
    if (!byEntity.has(entity)) byEntity.set(entity, []);
    byEntity.get(entity)!.push(key);
  }
  const single = [...byEntity].filter(([, names]) => names.length === 1).map(([entity, names]) => [entity, names[0]]);
  const naming = JSON.stringify({ ...Object.fromEntries(single), keys: Object.fromEntries(byEntity) });
  const own = attrs.trim();
  if (/^(null|\{\s*\})?$/.test(own)) return naming;
  return own.startsWith("{") ? `${naming.slice(0, -1)},${own.slice(1)}` : own;
}
