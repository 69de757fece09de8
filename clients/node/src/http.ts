import type { IncomingMessage, ServerResponse } from "node:http";
import { tokenIn } from "./baggage.js";
import type { Client } from "./client.js";
import { NOTE_HEADER } from "./fields.js";
import { Flow, flows } from "./flow.js";
import { Reply } from "./reply.js";
import { Token } from "./token.js";

/** The flows of the responses that have passed a `handler`. */
const served = new WeakMap<ServerResponse, Flow>();

/**
 * Wraps a `node:http` handler, so that it runs in a flow that follows the caller's events. A header of the response
 * carries that flow back. For Express: `app.use(handler(rove, (_req, _res, next) => next()))`.
 */
export function handler<Req extends IncomingMessage, Res extends ServerResponse, Rest extends unknown[], T>(
  rove: Client,
  handle: (request: Req, response: Res, ...rest: Rest) => T,
): (request: Req, response: Res, ...rest: Rest) => T {
  return (request, response, ...rest) => {
    const text = tokenIn((name) => String(request.headers[name] ?? ""));
    const received = rove.receiveAlone(text);
    const outer = served.get(response);
    const current = flows.getStore() ?? outer;
    const flow = outer
      ? Flow.import(current, received.beyond(current?.request ?? Token.empty), rove)
      : Flow.serve(current, received, rove);
    return flows.run(flow, () => {
      // Listeners such as request.on("end") would otherwise run outside the flow, and lose the caller's past.
      for (const emitter of [request, response] as NodeJS.EventEmitter[]) {
        const emit = emitter.emit.bind(emitter);
        emitter.emit = (...args) => flows.run(flow, emit, ...args);
      }
      if (!outer) {
        served.set(response, flow);
        const note = request.headers[NOTE_HEADER];
        if (note) rove.expect(request, received, String(note), () => request.complete || request.destroyed);
        new Reply(rove, flow, received, request, response).install();
      }
      return handle(request, response, ...rest);
    });
  };
}
