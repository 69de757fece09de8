// The Node.js agent of the conformance kit in clients/kit. The doc.go there describes its steps.
import { AsyncLocalStorage } from "node:async_hooks";
import { EventEmitter, once } from "node:events";
import { createServer, type IncomingMessage, type RequestListener, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { PassThrough } from "node:stream";
import { json } from "node:stream/consumers";
import { crc32 } from "node:zlib";
import pg from "pg";
import { all, Client, fetcher, fork, handler, transaction, TxEvents } from "../src/index.js";

interface Step {
  do: string;
  flow: string;
  name: string;
  key: string;
  type: string;
  text: string;
  bytes: number;
  status: number;
  fields: [string, string][] | null;
  steps: Step[];
}

/** A request or a response that is being read. */
interface Incoming {
  message: Response | IncomingMessage;
  chunks?: AsyncIterator<Uint8Array>;
  unread: Buffer;
  count: number;
}

const bare = !!process.env["KIT_BARE"];
const rove = new Client({ name: "node", bufferBytes: Number(process.env.KIT_BUFFER ?? 32 << 20), onError: () => {} });
const send = bare ? fetch : fetcher(rove);
const pool = new pg.Pool({ connectionString: process.env["KIT_DATABASE"], max: 4 });

const flows = new Map<string, <T>(work: () => T) => T>();
const branches = new Map<string, () => Promise<unknown>>();
const calls = new Map<string, { answer: Promise<Response>; upload: PassThrough | undefined }>();
const incoming = new Map<string, Incoming>();
const responses = new Map<string, ServerResponse>();
const arrivals = new EventEmitter();

const keep = (name: string): void => void flows.set(name, AsyncLocalStorage.snapshot());
const receive = (name: string, message: Incoming["message"]): void =>
  void incoming.set(name, { message, unread: Buffer.alloc(0), count: 0 });
const content = (bytes: number): Buffer => Buffer.alloc(bytes, "rove");
const summary = (data: Buffer): string => `${data.length} ${crc32(data)}`;

/** Takes so many bytes, or all that are left. */
async function take(body: Incoming, bytes = Infinity): Promise<Buffer> {
  const { message } = body;
  body.chunks ??= (message instanceof Response ? message.body! : message)[Symbol.asyncIterator]();
  const parts: Uint8Array[] = [body.unread];
  for (let size = body.unread.length; size < bytes; size += parts.at(-1)!.length) {
    const next = await body.chunks.next();
    if (next.done) break;
    parts.push(next.value);
    body.count += next.value.length;
  }
  const data = Buffer.concat(parts);
  body.unread = data.subarray(bytes);
  return data.subarray(0, bytes);
}

async function runStatements(steps: Step[], db: pg.PoolClient, events?: TxEvents): Promise<void> {
  for (const step of steps) {
    if (step.do === "emit") await events?.emit("parcel", step.key, step.type);
    else if (step.do === "sql" || step.do === "unseen") await db.query(step.text);
    else if (step.do === "direct") rove.emit("parcel", step.key, step.type);
    else throw new Error("the program has rolled back");
  }
}

const steps: Record<string, (step: Step) => unknown> = {
  begin: ({ name }) => fork(() => keep(name)),
  import: ({ name, text }) => rove.import(text, () => keep(name)),
  fork({ name }) {
    let end!: (value?: unknown) => void;
    const joined = all([() => (keep(name), new Promise((resolve) => (end = resolve)))]);
    branches.set(name, () => (end(), joined));
  },
  join: async ({ name }) => void (await branches.get(name)!()),
  emit: ({ key, type }) => void rove.emit("parcel", key, type),
  export: () => rove.export(),
  absorb: ({ text }) => rove.absorb(text),

  call({ name, text, bytes }) {
    const upload = bytes > 0 ? new PassThrough() : undefined;
    upload?.write(content(bytes));
    const answer = send(text, upload && { method: "POST", body: upload, duplex: "half" });
    answer.catch(() => {});
    calls.set(name, { answer, upload });
  },
  send: ({ name, bytes }) => void calls.get(name)!.upload!.write(content(bytes)),
  sent: ({ name }) => void calls.get(name)!.upload!.end(),
  async answer({ name }) {
    const response = await calls.get(name)!.answer;
    receive(name, response);
    const fields = [...response.headers].filter(([field]) => !/^(rove-|date$)/.test(field));
    return `${response.status} ${fields.join(";")}`;
  },
  read: async ({ name, bytes }) => summary(await take(incoming.get(name)!, bytes)),
  async drain({ name }) {
    const body = incoming.get(name)!;
    const { message, chunks } = body;
    if (!chunks && message instanceof Response) return summary(Buffer.from(await message.arrayBuffer()));
    const rest = await take(body);
    if (!bare) rove.finished(message, body.count);
    return summary(rest);
  },
  async cancel({ name }) {
    const { message, chunks } = incoming.get(name)!;
    await (chunks ? chunks.return!() : (message as Response).body?.cancel());
  },

  accept: async ({ name }) => void (responses.has(name) || (await once(arrivals, name))),
  head({ flow, status, fields }) {
    const headers: Record<string, string[]> = {};
    for (const [name, value] of fields ?? []) (headers[name] ??= []).push(value);
    responses.get(flow)!.writeHead(status, headers);
  },
  write: ({ flow, bytes }) => void responses.get(flow)!.write(content(bytes)),
  flush: ({ flow }) => responses.get(flow)!.flushHeaders(),
  end: ({ flow, bytes }) => void responses.get(flow)!.end(bytes > 0 ? content(bytes) : undefined),
  abort: ({ flow }) => void responses.get(flow)!.destroy(),

  async transaction({ steps: statements }) {
    const attaches = statements.some((step) => step.do === "unseen"); // `transaction` sees every statement
    if (!bare && !attaches) return transaction(rove, pool, (db, events) => runStatements(statements, db, events));
    const db = await pool.connect();
    let events: TxEvents | undefined;
    try {
      await db.query("BEGIN");
      if (attaches) await (events = new TxEvents(rove, db)).quiet();
      await runStatements(statements, db, events);
      await (events ? events.commit(() => db.query("COMMIT")) : db.query("COMMIT"));
    } finally {
      events?.end();
      await db.query("ROLLBACK").finally(() => db.release());
    }
  },

  settle: () => rove.flush(),
  stats() {
    const { emitted, acked, dropped } = rove.stats();
    return `${emitted} ${acked} ${dropped}`;
  },
  close: () => rove.close(),
};

const serve: RequestListener = (request, response) => {
  const name = request.url!.split(/[/?]/)[2]!;
  keep(name);
  receive(`${name}.request`, request);
  responses.set(name, response);
  arrivals.emit(name);
};
const service = bare ? serve : handler(rove, serve);

/** An outer layer that changes nothing, but hides the runtime's own methods. */
function layer(response: ServerResponse): void {
  for (const name of ["writeHead", "write", "end"])
    Reflect.set(response, name, Reflect.get(response, name).bind(response));
}

const server = createServer({ keepAliveTimeout: 600_000 }, async (request, response) => {
  if (request.url!.startsWith("/layer/")) layer(response);
  if (request.url !== "/step") return service(request, response);
  const step = (await json(request)) as Step;
  try {
    const run = flows.get(step.flow) ?? ((work) => work());
    response.end(JSON.stringify({ value: (await run(() => steps[step.do]!(step))) ?? "" }));
  } catch (error) {
    response.end(JSON.stringify({ error: String(error) }));
  }
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
