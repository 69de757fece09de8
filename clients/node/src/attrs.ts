import { types } from "node:util";

/** An object for `JSON.stringify`, or the text of a JSON object, which can hold any 64-bit integer. */
export type Attrs = Readonly<Record<string, unknown>> | string;

/**
 * Untyped callers may pass anything. What cannot be a name becomes empty, for the node to refuse.
 * That goes for half a surrogate pair too: UTF-8 would replace it, so that two keys could become one.
 */
export function asName(value: unknown): string {
  if (typeof value === "string") return value.isWellFormed() ? value : "";
  return typeof value === "number" || typeof value === "bigint" ? String(value) : "";
}

/** The attributes as JSON, or the error that making it gave. */
export function toJSON(attrs: Attrs | undefined): string | Error {
  try {
    return typeof attrs === "string" ? escapeHalves(attrs) : (JSON.stringify(attrs ?? undefined, reveal) ?? "");
  } catch (error) {
    return error instanceof Error ? error : new Error("a toJSON method threw");
  }
}

/** `JSON.stringify` sees only an object's own fields, and so writes `{}` for those that keep their content elsewhere. */
function reveal(_name: string, value: unknown): unknown {
  if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
  if (Object.getPrototypeOf(value) === Object.prototype || types.isBoxedPrimitive(value)) return value;
  if (types.isSet(value) || types.isTypedArray(value)) return [...value];
  if (types.isMap(value)) {
    const members = Object.fromEntries([...value].filter(([name]) => Object(name) !== name));
    if (Object.keys(members).length < value.size)
      throw new TypeError("a Map's keys must differ as text, and be no objects");
    return members;
  }
  if (types.isNativeError(value)) return { ...value, name: value.name, message: value.message };
  if (types.isRegExp(value)) return String(value);
  if (Object.keys(value).length === 0 && (Symbol.toStringTag in value || Symbol.iterator in value))
    throw new TypeError(`${Object.prototype.toString.call(value)} must first be made an array or a plain object`);
  return value;
}

/** Writes half a surrogate pair as `JSON.stringify` does. */
function escapeHalves(json: string): string {
  return json.isWellFormed() ? json : json.replace(/\p{Surrogate}/gu, (half) => JSON.stringify(half).slice(1, -1));
}
