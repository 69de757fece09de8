import { once } from "node:events";
import { get, type IncomingMessage, type ServerResponse } from "node:http";
import type { TestContext } from "node:test";
import { type Client, fetcher, handler, type Options } from "../src/index.js";
import { connect, FakeNode, serve } from "./fake.js";

/** A request to an instrumented service. */
export interface Served {
  rove: Client;
  request: IncomingMessage;
  response: ServerResponse;
  pay: () => void;
}

/** A caller and the services that it reaches, each a process of its own, all about the parcel P1. */
export class Hops {
  readonly #clients: Client[] = [];
  readonly caller: Client;
  readonly call: typeof fetch;

  private constructor(
    private readonly t: TestContext,
    readonly node: FakeNode,
  ) {
    this.caller = this.process();
    this.call = fetcher(this.caller);
  }

  static async start(t: TestContext): Promise<Hops> {
    return new Hops(t, await FakeNode.start(t));
  }

  process(options: Options = {}): Client {
    this.#clients.push(connect(this.t, [this.node], options));
    return this.#clients.at(-1)!;
  }

  service(handle: (served: Served) => unknown, options: Options = {}): Promise<string> {
    const rove = this.process(options);
    const pay = (): void => void rove.emit("parcel", "P1", "paid");
    return serve(
      this.t,
      handler(rove, (request, response) => handle({ rove, request, response, pay })),
    );
  }

  /** A plain gateway that copies the header, and ends the body by itself after so many bytes. */
  cutter(url: string, bytes: number): Promise<string> {
    return serve(this.t, async (request, response) => {
      const answer = await plainGet(url, request.headers);
      const body = Buffer.concat(await answer.toArray()).subarray(0, bytes);
      delete answer.headers["content-length"];
      response.writeHead(answer.statusCode!, answer.headers).end(body);
    });
  }

  /** Has the caller release the parcel in the current flow, and gives that event's past. */
  release(): Promise<string> {
    this.caller.emit("parcel", "P1", "released");
    return this.pastOf("released");
  }

  async pastOf(type: string): Promise<string> {
    await Promise.all(this.#clients.map((client) => client.flush()));
    return this.node.past("P1", type).join();
  }
}

export async function plainGet(url: string, headers: IncomingMessage["headers"]): Promise<IncomingMessage> {
  return ((await once(get(url, { headers }), "response")) as [IncomingMessage])[0];
}
