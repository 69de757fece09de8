// Where a client's ring and those of its neighbours lie, as docs/reference/ring.md says.
import * as fs from "node:fs";
import { basename, dirname, resolve } from "node:path";
import { crc32 } from "node:zlib";
import type { Settings } from "./options.js";

const SETGID = 0o2000;
/** Its sticky bit tells a drainer that no operator has made the directory. */
const PROVISIONAL = 0o1700;
/** A drainer shares only the last directory, so other users must get through those above it. */
const PASSABLE = 0o755;
const [LISTENING, TABLE_BYTES] = ["0A", 4096];

export interface Place {
  /** What the stems of its rings begin with. */
  readonly prefix: string;
  /** The same for rings that found no directory, if this one has found one. */
  readonly strays: string;
  readonly folder: string;
  readonly expectsDrainer: boolean;
  readonly mode: number;
  readonly neighbourhood: string;
}

/** Returns undefined if the work throws. */
export function attempt<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch {
    return undefined;
  }
}

export function withFile<T>(path: string, flags: string, work: (fd: number) => T): T {
  const fd = fs.openSync(path, flags);
  try {
    return work(fd);
  } finally {
    fs.closeSync(fd);
  }
}

const portOf = (node: URL): string => node.port || (node.protocol === "https:" ? "443" : "80");

export function addressOf({ nodes: [first] }: Settings): string {
  return first ? `${first.hostname}:${portOf(first)}` : "";
}

function ownerOfDirectory(path: string): number | undefined {
  const about = attempt(() => fs.lstatSync(path));
  return about?.isDirectory() ? about.uid : undefined;
}

/** A table of sockets lists its listeners first, and can be very long. */
function readListeners(fd: number): string[][] {
  const [chunk, rows] = [Buffer.alloc(TABLE_BYTES), [] as string[][]];
  for (let rest = "", size; (size = fs.readSync(fd, chunk)) > 0;) {
    const lines = (rest + chunk.toString("latin1", 0, size)).split("\n");
    rest = lines.pop()!;
    for (const row of lines.map((line) => line.trim().split(/ +/))) {
      if (row[3] === LISTENING) rows.push(row);
      else if (row[0] !== "sl") return rows;
    }
  }
  return rows;
}

/** Anyone can make a port's directory, and could then read the rings in it. */
function isTrusted(directory: string, port: number): boolean {
  const owner = ownerOfDirectory(directory);
  if (owner === undefined) return false;
  if (owner === 0 || owner === process.geteuid!()) return true;
  const listeners = ["tcp", "tcp6"]
    .flatMap((table) => attempt(() => withFile(`/proc/self/net/${table}`, "r", readListeners)) ?? [])
    .filter((row) => parseInt(row[1]!.split(":")[1]!, 16) === port);
  return listeners.length > 0 && listeners.every((row) => Number(row[7]) === owner);
}

/** Returns the start of a stem, and that of a stray's. */
function startOfStem({ spool, nodes: [first] }: Settings): [string, string] {
  if (spool) {
    fs.mkdirSync(dirname(resolve(spool)), { recursive: true, mode: PASSABLE });
    fs.mkdirSync(spool, { recursive: true, mode: PROVISIONAL });
    return [`${resolve(spool)}/`, ""];
  }
  const shared = `/dev/shm/rove-${fs.statSync("/proc/self/ns/net").ino}-${portOf(first!)}`;
  if (ownerOfDirectory("/run/rove") !== undefined) return ["/run/rove/", `${shared}.`];
  const isLoopback = /^(localhost|\[::1]|127(\.\d+){3})$/.test(first!.hostname);
  return isLoopback && isTrusted(shared, Number(portOf(first!))) ? [`${shared}/`, `${shared}.`] : [`${shared}.`, ""];
}

/** Throws if there is none. */
export function findPlace(settings: Settings): Place {
  const [start, strays] = startOfStem(settings);
  const name = `${crc32(addressOf(settings)).toString(16).padStart(8, "0")}.`;
  const folder = dirname(start + name);
  const { mode, dev, ino } = fs.statSync(folder);
  return {
    prefix: start + name,
    strays: strays && strays + name,
    folder,
    expectsDrainer: start.endsWith("/"),
    mode: mode & SETGID ? 0o660 : 0o600,
    neighbourhood: `${process.geteuid!()} ${dev} ${ino}`,
  };
}

/** The stems of this user's rings that have a prefix. */
export function ringsWith(prefix: string): string[] {
  const isOwn = (about: fs.Stats): boolean => about.isFile() && about.uid === process.geteuid!();
  return ((prefix && attempt(() => fs.readdirSync(dirname(prefix)))) || [])
    .filter((name) => name.startsWith(basename(prefix)) && name.endsWith(".ring"))
    .map((name) => `${dirname(prefix)}/${basename(name, ".ring")}`)
    .filter((stem) => attempt(() => isOwn(fs.lstatSync(`${stem}.ring`))));
}
