import { createCipheriv, createDecipheriv, hkdfSync, randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";

const [NONCE_BYTES, TAG_BYTES] = [12, 16];
/** What sealing adds to a token's bytes. */
export const SEAL_BYTES = NONCE_BYTES + TAG_BYTES;

/** Damage that another secret might mend. */
export class OtherSecret extends Error {}

/** Encrypts the tokens that may reach outsiders, so that only clients with the same secret can read them. */
export class Sealer {
  /** The client has a bearer token, and no node has answered yet. */
  awaitsSecret: boolean;
  /** What is to run once one has. */
  readonly waiters: (() => void)[] = [];
  #key: Buffer;
  /** The keys that open tokens, by their secrets. */
  readonly #keys = new Map<string, Buffer>();
  readonly #prefersCluster: boolean;

  /** The bearer token is no key, since an outsider could then test guesses of it. */
  constructor(secret: string, extraSecret: string, token: string) {
    this.#key = this.#add(secret || bootID() || randomBytes(16).toString("hex"));
    if (extraSecret) this.#add(extraSecret);
    this.awaitsSecret = !!token;
    this.#prefersCluster = !secret && (!!token || process.platform !== "linux");
  }

  /** It has yet to get the secret that other machines expect of it. */
  get lacksSecret(): boolean {
    return this.awaitsSecret && this.#prefersCluster;
  }

  /** Takes what a node has said of the cluster's secret, which may be nothing. */
  inform(secret: string): void {
    const key = secret && this.#add(secret);
    if (key && this.#prefersCluster) this.#key = key;
    this.awaitsSecret = false;
    for (const waiter of this.waiters.splice(0)) waiter();
  }

  #add(secret: string): Buffer {
    const key = Buffer.from(hkdfSync("sha256", secret, "", "rove sealed token 1", 32));
    this.#keys.set(secret, key);
    return key;
  }

  seal(data: Buffer): Buffer {
    const nonce = randomBytes(NONCE_BYTES);
    const cipher = createCipheriv("aes-256-gcm", this.#key, nonce);
    return Buffer.concat([nonce, cipher.update(data), cipher.final(), cipher.getAuthTag()]);
  }

  open(sealed: Buffer): Buffer {
    for (const key of this.#keys.values()) {
      try {
        const nonce = sealed.subarray(0, NONCE_BYTES);
        const cipher = createDecipheriv("aes-256-gcm", key, nonce, { authTagLength: TAG_BYTES });
        cipher.setAuthTag(sealed.subarray(-TAG_BYTES));
        return Buffer.concat([cipher.update(sealed.subarray(NONCE_BYTES, -TAG_BYTES)), cipher.final()]);
      } catch {
        // Another key may fit.
      }
    }
    throw new OtherSecret(
      "it is sealed, and was changed on the way or made with a secret that this client lacks, as before it has " +
        "reached a node; give all services the same ROVE_CONTEXT_SECRET",
    );
  }
}

/**
 * Serves as the secret until a client has the cluster's. A cluster with no token listens only on loopback, so its clients share one
 * machine and keep to this. Linux draws it at boot. Elsewhere there is none, so they take the cluster's.
 */
export function bootID(): string {
  try {
    return readFileSync("/proc/sys/kernel/random/boot_id", "utf8").trim();
  } catch {
    return "";
  }
}
