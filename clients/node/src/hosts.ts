import { audienceAt } from "./audience.js";
import { isNamed } from "./baggage.js";

/** Bounds the hosts that a client remembers. Past it, any host may have a middleware. */
const MAX_HOSTS = 8192;
const PLACE = /^(\*[^*/:]*|[^*/:]+|\[[^*/]+\])(?::([0-9]+))?(\/[^*]*\*?)?$/;

export type Place = (url: URL) => boolean;

export function parsePlace(pattern: string): Place {
  const [, host, port, path = ""] = PLACE.exec(pattern) ?? [];
  if (!host) {
    throw new TypeError(
      `rove: the uninstrumented service "${pattern}" is not of the form HOST[:PORT][/PATH], with * only first or last`,
    );
  }
  const prefix = path.endsWith("*") ? path.slice(0, -1) : path.replace(/\/?$/, "/");
  return (url) =>
    isNamed(url, [host.toLowerCase().replace(/^\[|\]$/g, "")]) &&
    (!port || port === (url.port || (url.protocol === "https:" ? "443" : "80"))) &&
    `${url.pathname}/`.startsWith(prefix);
}

/** With these a proxy answers in its origin's place. */
const GATEWAY_ERRORS = [502, 503, 504];

/** An answer that has replaced a handler's has the same bytes as that of a service with no middleware. */
export class Hosts {
  /** Those that have shown a sign of rove's middleware. */
  readonly #stamping = new Set<string>();

  constructor(private readonly uninstrumented: readonly Place[]) {}

  /** Whether an answer may stand in place of one that had a handler's events. A flow gives its `status`. */
  mayBeReplaced(url: URL, stamped: boolean, status: number): boolean {
    const full = this.#stamping.size === MAX_HOSTS;
    if (stamped && !full) this.#stamping.add(url.host);
    if (stamped || !url.host || this.uninstrumented.some((has) => has(url))) return false;
    return (
      full || this.#stamping.has(url.host) || audienceAt(url.host) === "insiders" || GATEWAY_ERRORS.includes(status)
    );
  }
}
