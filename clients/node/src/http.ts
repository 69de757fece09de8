import type { IncomingMessage, OutgoingHttpHeader, OutgoingHttpHeaders, ServerResponse } from "node:http";
import type { Client } from "./client.js";
import { flows } from "./flow.js";

/** The HTTP header that carries a token, in requests and in responses. */
export const HEADER = "rove-context";

/**
 * Wraps a `node:http` handler, so that it runs in a flow that follows the caller's events. The response carries
 * that flow as it is when the headers are written. For Express: `app.use(handler(rove, (_req, _res, next) => next()))`.
 */
export function handler<Req extends IncomingMessage, Res extends ServerResponse, Rest extends unknown[], T>(
  rove: Client,
  handle: (request: Req, response: Res, ...rest: Rest) => T,
): (request: Req, response: Res, ...rest: Rest) => T {
  return (request, response, ...rest) =>
    rove.import(request.headers[HEADER], () => {
      const flow = flows.getStore()!;
      // Listeners such as request.on("end") would otherwise run outside the flow, and lose the caller's past.
      for (const emitter of [request, response] as NodeJS.EventEmitter[]) {
        const emit = emitter.emit.bind(emitter);
        emitter.emit = (...args) => flows.run(flow, emit, ...args);
      }
      stampResponse(response, () => flows.run(flow, () => rove.header()));
      return handle(request, response, ...rest);
    });
}

type GivenHeaders = OutgoingHttpHeaders | OutgoingHttpHeader[];

function stampResponse(response: ServerResponse, token: () => string): void {
  const writeHead = response.writeHead.bind(response) as (status: number, ...rest: unknown[]) => ServerResponse;
  response.writeHead = (status: number, ...rest: (string | GivenHeaders | undefined)[]) => {
    const text = token();
    if (text) response.appendHeader(HEADER, text);
    return writeHead(
      status,
      ...rest.map((given) => (text && typeof given === "object" ? keepToken(given, text) : given)),
    );
  };
}

/** Headers given to writeHead replace those set before. A proxy passes on a token that way, so join ours to it. */
function keepToken(headers: GivenHeaders, text: string): GivenHeaders {
  const isToken = (name: unknown): boolean => String(name).toLowerCase() === HEADER;
  if (Array.isArray(headers))
    return headers.map((value, i) => (i % 2 && isToken(headers[i - 1]) ? `${value},${text}` : value));
  if (!headers) return headers;
  return Object.fromEntries(
    Object.entries(headers).map(([name, value]) => [name, isToken(name) ? `${value},${text}` : value]),
  );
}

/** Wraps `fetch`. Each request carries the current flow's past, and each response adds to that flow. */
export function fetcher(rove: Client, base: typeof fetch = fetch): typeof fetch {
  return async (input, init) => {
    const headers = new Headers(init?.headers ?? (input instanceof Request ? input.headers : undefined));
    const text = rove.header();
    if (text) headers.append(HEADER, text);
    const response = await base(input, { ...init, headers });
    rove.absorb(response.headers.get(HEADER));
    return response;
  };
}
