// A service that has only OpenTelemetry passes W3C baggage on, and drops rove's own headers.
import { type Fields, HEADER, STREAM_HEADER } from "./fields.js";

export const BAGGAGE_HEADER = "baggage";
export const BAGGAGE_BYTES = 2000;
const OWN_MEMBER = /^rove\s*=([^;]*)/;

function membersOf(baggage: string): string[] {
  return baggage.split(",").flatMap((member) => member.trim() || []);
}

/** A request's token. One in the baggage counts only if the sender is no client library, whose own is the later. */
export function tokenIn(field: Fields): string {
  if (field(HEADER) || field(STREAM_HEADER)) return field(HEADER);
  return membersOf(field(BAGGAGE_HEADER))
    .flatMap((member) => OWN_MEMBER.exec(member)?.[1] ?? [])
    .join();
}

/** The token comes first, since a propagator that has no room drops the last members. */
export function withMember(baggage: string, token: string): string {
  return [`rove=${token}`, ...membersOf(baggage).filter((member) => !OWN_MEMBER.test(member))].join();
}

export function isNamed({ hostname }: URL, patterns: readonly string[]): boolean {
  const host = hostname.replace(/^\[|\]$/g, "");
  return patterns.some((pattern) => (pattern.startsWith("*") ? host.endsWith(pattern.slice(1)) : host === pattern));
}

export function parseHost(pattern: string): string {
  if (!/\/|.\*|^[^:]*:[^:]*$/.test(pattern)) return pattern.toLowerCase();
  throw new TypeError(`rove: the baggage host "${pattern}" is neither a name with no port, nor * and a suffix`);
}
