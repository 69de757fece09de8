import type { IncomingMessage, ServerResponse } from "node:http";
import type { Client } from "./client.js";
import { HEADER } from "./fields.js";
import { Flow, flows } from "./flow.js";
import { Reply } from "./reply.js";

/**
 * Wraps a `node:http` handler, so that it runs in a flow that follows the caller's events. The response carries
 * that flow back, and if it is streamed, also in a trailer.
 * For Express: `app.use(handler(rove, (_req, _res, next) => next()))`.
 */
export function handler<Req extends IncomingMessage, Res extends ServerResponse, Rest extends unknown[], T>(
  rove: Client,
  handle: (request: Req, response: Res, ...rest: Rest) => T,
): (request: Req, response: Res, ...rest: Rest) => T {
  return (request, response, ...rest) => {
    const received = rove.receive(request.headers[HEADER]);
    return flows.run(Flow.import(flows.getStore(), received), () => {
      const flow = flows.getStore()!;
      // Listeners such as request.on("end") would otherwise run outside the flow, and lose the caller's past.
      for (const emitter of [request, response] as NodeJS.EventEmitter[]) {
        const emit = emitter.emit.bind(emitter);
        emitter.emit = (...args) => flows.run(flow, emit, ...args);
      }
      new Reply(rove, flow, received, request, response).install();
      return handle(request, response, ...rest);
    });
  };
}
