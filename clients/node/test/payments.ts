// The Node.js service in the middle of the Go test in clients/. It takes a payment, and calls a Go service.
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { Client, fetcher, handler } from "../src/index.js";

const rove = new Client({ name: "payments", onError: console.error });
const fetch = fetcher(rove);
const next = process.argv[2]!;

const server = createServer(
  handler(rove, async (request, response) => {
    const parcel = request.url!.slice(1);
    if (parcel === "streamed") response.flushHeaders();
    rove.emit("parcel", parcel, "paid", { amount: 12 });
    const released = await fetch(`${next}/${parcel}`);
    await released.text();
    response.statusCode = released.status;
    response.end("done");
  }),
);
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
