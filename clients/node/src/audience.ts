import type { IncomingMessage } from "node:http";
import { BlockList, isIP } from "node:net";
import { HEADER, STREAM_HEADER } from "./fields.js";
import { isPlain } from "./text.js";

/** Who may read a token's text: insiders get it plain, and anyone else sealed. */
export type Audience = "insiders" | "anyone";

/** These end names that the public DNS never resolves. */
const PRIVATE_SUFFIXES = [".localhost", ".local", ".localdomain", ".internal", ".svc", ".home.arpa"];

const privateAddresses = new BlockList();
privateAddresses.addSubnet("127.0.0.0", 8);
privateAddresses.addSubnet("10.0.0.0", 8);
privateAddresses.addSubnet("172.16.0.0", 12);
privateAddresses.addSubnet("192.168.0.0", 16);
privateAddresses.addSubnet("fc00::", 7, "ipv6");
privateAddresses.addAddress("::1", "ipv6");

function isPrivate(hostAndPort: string): boolean {
  const host = isIP(hostAndPort) ? hostAndPort : hostAndPort.replace(/:\d+$/, "").replace(/^\[|\]$/g, "");
  const family = isIP(host);
  if (family) return privateAddresses.check(host, family === 6 ? "ipv6" : "ipv4");
  const name = host.toLowerCase().replace(/\.$/, "");
  return !name.includes(".") || PRIVATE_SUFFIXES.some((suffix) => name.endsWith(suffix));
}

/** Gives "insiders" if every host, with or without a port, is on this machine or a private network. */
export function audienceAt(...hosts: string[]): Audience {
  return hosts.every(isPrivate) ? "insiders" : "anyone";
}

/**
 * `audienceAt` for a caller: its address, and those that proxies have put in its headers.
 * A proxy may not name its callers, so one that shows no sign of a rove client counts as an outsider.
 */
export function audienceBehind({ socket, headers }: IncomingMessage): Audience {
  if (!headers[STREAM_HEADER] && (headers["sec-fetch-site"] || !isPlain(String(headers[HEADER])))) return "anyone";
  return audienceAt(socket.remoteAddress ?? "", ...forwardedHosts((name) => headers[name]));
}

/** The callers that proxies have named in a request's headers. */
export function forwardedHosts(header: (name: string) => unknown): string[] {
  const forwarded = ["x-forwarded-for", "x-real-ip", "forwarded"].map(header).join().toLowerCase();
  const hosts = forwarded.split(/[,; ]+/).map((field) => field.replace(/^for=/, "").replaceAll('"', ""));
  return hosts.filter((host) => !host.includes("="));
}
