import { createInterface } from "node:readline";

const { Client, fork } = await import(`${process.argv[2]}/clients/node/dist/src/index.js`);
const rove = new Client({ name: "quiet" });
createInterface(process.stdin)
  .on("line", (key) => key && fork(() => rove.emit("parcel", key, "scanned", { depot: "north", grams: 7 })))
  .on("close", () => rove.close().then(() => console.log(rove.stats().acked)));
