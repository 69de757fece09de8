// The Node.js side of TestCrossingsBetweenLanguages in clients/. It plays an origin, a gateway and a caller.
// A request's `via` parameters list the URLs to go through, and `key` names the parcel.
import { once } from "node:events";
import { createServer, get, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, fetcher, handler } from "../src/index.js";

type Role = (rove: Client, query: URLSearchParams, response: ServerResponse, request: IncomingMessage) => Promise<void>;

function next(query: URLSearchParams): string {
  const [first, ...rest] = query.getAll("via");
  const onward = new URLSearchParams(query);
  onward.delete("via");
  for (const url of rest) onward.append("via", url);
  return `${first}?${onward}`;
}

function pay(rove: Client, query: URLSearchParams, role: string): void {
  if (query.get("payer") === role) rove.emit("parcel", query.get("key")!, "paid");
}

/** Copies a body, and may pay just before its last byte. */
async function relay(rove: Client, query: URLSearchParams, body: AsyncIterable<Uint8Array>, response: ServerResponse) {
  let left = Number(query.get("size"));
  for await (const chunk of body) {
    left -= chunk.length;
    if (!response.write(chunk.subarray(0, -1))) await once(response, "drain");
    await sleep(0);
    if (left === 0) pay(rove, query, "gateway");
    response.write(chunk.subarray(-1));
  }
}

const roles: Record<string, Role> = {
  async origin(rove, query, response) {
    const size = Number(query.get("size"));
    const shape = query.get("shape");
    if (shape === "sized" || shape === "whole") response.setHeader("content-length", size);
    if (shape === "stream") response.flushHeaders();
    if (shape === "whole") {
      pay(rove, query, "origin");
      response.end(Buffer.alloc(size));
      return;
    }
    response.write(Buffer.alloc(size - 1));
    if (shape !== "unsized") await sleep(1);
    pay(rove, query, "origin");
    response.end("x");
  },
  async gateway(rove, query, response) {
    const answer = await fetcher(rove)(next(query));
    response.writeHead(answer.status, Object.fromEntries(answer.headers));
    await relay(rove, query, answer.body!, response);
    response.end();
  },
  // It has no wrapper for its own calls, and copies the fields both ways.
  async copier(rove, query, response, { headers }) {
    const [answer] = (await once(get(next(query), { headers }), "response")) as [IncomingMessage];
    response.writeHead(answer.statusCode!, answer.headers);
    await relay(rove, query, answer, response);
    if (!query.has("drop")) response.addTrailers(answer.trailers);
    response.end();
  },
  async caller(rove, query, response) {
    rove.emit("parcel", query.get("key")!, "cleared"); // so that every response has a token
    const answer = await fetcher(rove)(next(query));
    const { byteLength } = await answer.arrayBuffer();
    rove.emit("parcel", query.get("key")!, "released");
    response.end(`${byteLength} ${answer.headers.get("content-length") ?? -1}`);
  },
};

// Each role has its own client, so that only a token can order their events.
const handlers = new Map(
  Object.entries(roles).map(([name, role]) => {
    const rove = new Client({ name, onError: () => {} });
    const handle = handler(rove, (request, response) =>
      role(rove, new URL(request.url!, "http://localhost").searchParams, response, request),
    );
    return [`/${name}`, handle];
  }),
);
const server = createServer((request, response) => handlers.get(request.url!.split("?")[0]!)!(request, response));
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
