/** How many of the latest routes a client surely remembers, and by how many characters. */
const [MAX_ROUTES, MAX_LENGTH] = [8192, 256];

/**
 * The most that a route's answers have shown: that it has no middleware, that it has one, or that it has also told of
 * events. A server's error shows nothing, since any proxy or outer layer may give one.
 */
const [UNKNOWN, PLAIN, STAMPED, TELLING] = [0, 1, 2, 3];

export interface Answer {
  readonly status: number;
  /** It has passed a middleware. */
  readonly stamped: boolean;
  readonly hasToken: boolean;
  readonly listsKeys: boolean;
}

/** A request's method, host and path. A segment with a digit is taken for an id, and left out. */
export function routeOf(method: string, { host, pathname }: URL): string {
  const segments = pathname.slice(0, MAX_LENGTH).split("/");
  return [method.toUpperCase(), host, ...segments.map((segment) => (/\d/.test(segment) ? "*" : segment))].join("/");
}

/** Tells an answer that has replaced a handler's from that of a service with no middleware, by the route's others. */
export class Routes {
  #recent = new Map<string, number>();
  #older = new Map<string, number>();

  /** Adds what an answer shows, and returns all that is known of its route. */
  #learn(route: string, shown: number): number {
    const kind = Math.max(shown, this.#recent.get(route) ?? UNKNOWN, this.#older.get(route) ?? UNKNOWN);
    if (this.#recent.size === MAX_ROUTES) [this.#recent, this.#older] = [new Map(), this.#recent];
    this.#recent.set(route, kind);
    return kind;
  }

  /** Whether an answer may stand in place of one that had a handler's events. */
  mayBeReplaced(route: string, { status, stamped, hasToken, listsKeys }: Answer, hasFlow: boolean): boolean {
    const unstamped = status < 500 ? PLAIN : UNKNOWN;
    const kind = this.#learn(route, stamped ? (listsKeys ? TELLING : STAMPED) : unstamped);
    if (stamped || hasToken) return false;
    // Doubt with no flow reaches all the process's later work, which a failed health check must not do.
    return hasFlow ? kind !== PLAIN : kind === TELLING;
  }
}
