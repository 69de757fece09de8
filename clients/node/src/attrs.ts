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
    return typeof attrs === "string" ? escapeHalves(attrs) : (JSON.stringify(attrs ?? undefined) ?? "");
  } catch (error) {
    return error instanceof Error ? error : new Error("a toJSON method threw");
  }
}

/** Writes half a surrogate pair as `JSON.stringify` does. */
function escapeHalves(json: string): string {
  return json.isWellFormed() ? json : json.replace(/\p{Surrogate}/gu, (half) => JSON.stringify(half).slice(1, -1));
}
