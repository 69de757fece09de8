// Times `emit` against a running cluster that has rules for `parcel`: ROVE_URL=... npm run bench
import { setTimeout as sleep } from "node:timers/promises";
import { Client, fork } from "../src/index.js";

const TYPES = ["registered", "cleared", "paid", "released"];
const SECONDS = 10;

const rove = new Client({ name: "bench" });

/** Gives each parcel a flow and four events. */
async function measure(rate: number): Promise<string> {
  const [micros, run, began, cpuBefore] = [
    new Float64Array(rate * SECONDS),
    Date.now(),
    performance.now(),
    cpuMicros(),
  ];
  for (let count = 0; count < micros.length;) {
    const key = `${run}-${count}`;
    fork(() => {
      for (const type of TYPES) {
        const before = performance.now();
        rove.emit("parcel", key, type, { route: "import", grams: count });
        micros[count++] = 1000 * (performance.now() - before);
      }
    });
    const ahead = began + (1000 * count) / rate - performance.now();
    if (ahead > 0) await sleep(ahead);
  }
  await rove.flush();
  const cpu = ((cpuMicros() - cpuBefore) / micros.length).toFixed(0);
  const sorted = micros.toSorted();
  const [median, p99, p9999] = [0.5, 0.99, 0.9999].map((share) =>
    sorted[Math.floor(share * sorted.length)]!.toFixed(1),
  );
  const slow = sorted.filter((took) => took > 1000).length;
  return `${rate} events/s: median ${median} µs, p99 ${p99}, p99.99 ${p9999}, ${slow} over 1 ms; ${cpu} µs of CPU for each`;
}

function cpuMicros(): number {
  const { user, system } = process.cpuUsage();
  return user + system;
}

console.log(`warming up: ${await measure(5000)}`);
for (const rate of [200, 5000, 20_000]) console.log(await measure(rate));
await rove.close();
