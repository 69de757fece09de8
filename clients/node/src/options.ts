import { randomBytes } from "node:crypto";
import type { SecureContextOptions } from "node:tls";
import { parseHost } from "./baggage.js";
import { deferred, warn } from "./exit.js";
import type { StampedEvent } from "./frames.js";
import { Sealer } from "./seal.js";
import { KEY_BUDGET } from "./text.js";

/** What `onError` hears of. */
export class RoveError extends Error {
  constructor(
    readonly code: "dropped" | "refused" | "forgotten" | "connection",
    message: string,
  ) {
    super(message);
  }
}

export interface Options {
  /** URLs of nodes. Put this machine's first. Default: the list in `ROVE_URL`. */
  nodes?: readonly string[];
  /** The service's name, of letters, digits, '.', '_' and '-'. Its first 20 start the names of its sources. */
  name?: string;
  /** The cluster's bearer token. Default: `ROVE_TOKEN`. */
  token?: string;
  /** For https URLs, such as `{ ca }`. */
  tls?: SecureContextOptions;
  /**
   * With no drainer, how long the first event of a batch waits for others. With 0, `emit` itself writes to an open line.
   * Default: 1, or 0 in a worker thread and for a ring in memory.
   */
  lingerMs?: number;
  /** Bounds the bytes of unanswered events. Past it, new events are dropped. Default: 32 MiB. */
  bufferBytes?: number;
  /** Bounds the bytes of the notices that name dropped events. Past it, keys go in a filter. Default: 8 MiB. */
  dropBytes?: number;
  /** The most events that are sent and not yet answered. Default: 16,384. */
  window?: number;
  /** How many keys are remembered. Default: 32,768. */
  keys?: number;
  /** The age at which an unacknowledged event is dropped. Default: an hour. Repeats end by half of `--retain` anyway. */
  giveUpMs?: number;
  /** Bounds a token in a header. Default: 7,000 in a request and 3,500 in a reply, less the rest of its head. */
  headerBytes?: number;
  /** Seals the tokens that may reach outsiders. Default: `ROVE_CONTEXT_SECRET`, or else the cluster's. */
  secret?: string;
  /** One more secret whose tokens it reads, for a change of `secret`. Default: `ROVE_CONTEXT_EXTRA_SECRET`. */
  extraSecret?: string;
  /** Also seals the headers that go to private hosts, for a network where those may be outsiders. */
  alwaysSeal?: boolean;
  /** Services with only OpenTelemetry, which get tokens in baggage: names, or * and a suffix. Default: `ROVE_BAGGAGE_HOSTS`. */
  baggageHosts?: readonly string[];
  /** Private services and paths with no middleware and no events, as HOST[:PORT][/PATH]. Default: `ROVE_UNINSTRUMENTED`. */
  uninstrumented?: readonly string[];
  /** Hears of drops, refusals, lost context and failed connections. Default: a process warning. */
  onError?: (error: RoveError) => void;
  /** Hears of each event and each drop notice that the cluster has acknowledged. */
  onAck?: (event: StampedEvent) => void;
}

export interface Settings extends Required<
  Omit<Options, "nodes" | "name" | "secret" | "extraSecret" | "headerBytes" | "lingerMs" | "onAck">
> {
  headerBytes: number | undefined;
  lingerMs: number | undefined;
  /** `ROVE_SPOOL`. */
  spool: string;
  onAck: Options["onAck"];
  sealer: Sealer;
  nodes: URL[];
  /** The name, and 48 random bits. */
  process: string;
}

/** Fills in defaults, and throws at bad options. */
export function complete(options: Options): Settings {
  const { name = "" } = options;
  if (/[^\w.-]/.test(name))
    throw new TypeError(`rove: the name "${name}" may hold only letters, digits, '.', '_' and '-'`);
  const nodes = options.nodes ?? listIn("ROVE_URL");
  const spool = process.env["ROVE_SPOOL"]?.trim() ?? "";
  if (nodes.length === 0 && (!spool || spool === "off"))
    throw new TypeError("rove: no nodes: set options.nodes, ROVE_URL or ROVE_SPOOL");
  const number = <K extends keyof Options>(option: K, fallback: number, least = 1): number => {
    const value = options[option] ?? fallback;
    if (typeof value === "number" && value >= least) return value;
    throw new RangeError(`rove: ${option} must be a number, at least ${least}`);
  };
  const token = (options.token ?? process.env["ROVE_TOKEN"] ?? "").trim();
  return {
    nodes: nodes.map(parseNode),
    process: (name && `${name.slice(0, 20)}.`) + randomBytes(6).toString("base64url"),
    spool,
    token,
    sealer: new Sealer(
      options.secret || process.env["ROVE_CONTEXT_SECRET"]?.trim() || "",
      options.extraSecret || process.env["ROVE_CONTEXT_EXTRA_SECRET"]?.trim() || "",
      token,
    ),
    alwaysSeal: options.alwaysSeal ?? false,
    baggageHosts: (options.baggageHosts ?? listIn("ROVE_BAGGAGE_HOSTS")).map(parseHost),
    uninstrumented: options.uninstrumented ?? listIn("ROVE_UNINSTRUMENTED"),
    tls: options.tls ?? {},
    lingerMs: options.lingerMs === undefined ? undefined : number("lingerMs", 0, 0),
    bufferBytes: number("bufferBytes", 32 << 20),
    dropBytes: number("dropBytes", 8 << 20),
    window: number("window", 16 << 10),
    keys: number("keys", 32 << 10),
    giveUpMs: number("giveUpMs", 3_600_000),
    headerBytes: options.headerBytes === undefined ? undefined : number("headerBytes", 0, KEY_BUDGET),
    onError: deferred(options.onError ?? warner()),
    onAck: options.onAck && deferred(options.onAck),
  };
}

function listIn(variable: string): string[] {
  return process.env[variable]?.match(/[^,\s]+/g) ?? [];
}

/** Makes a hook that warns of each kind of error at most once a minute. */
function warner(): (error: RoveError) => void {
  const warnedAt = new Map<string, number>();
  return ({ code, message }) => {
    if (performance.now() - (warnedAt.get(code) ?? -Infinity) < 60_000) return;
    warnedAt.set(code, performance.now());
    warn(code, message);
  };
}

function parseNode(text: string): URL {
  if (/^https?:\/\//.test(text) && URL.canParse(text)) return new URL(text);
  throw new TypeError(`rove: the node "${text}" is not a URL of the form http://HOST:PORT or https://HOST:PORT`);
}
