import { createCipheriv, createDecipheriv, hkdfSync, randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";

const [NONCE_BYTES, TAG_BYTES] = [12, 16];
/** What sealing adds to a token's bytes. */
export const SEAL_BYTES = NONCE_BYTES + TAG_BYTES;

/** Encrypts the tokens that may reach outsiders, so that only clients with the same secret can read them. */
export class Sealer {
  readonly #key: Buffer;

  constructor(secret: string) {
    this.#key = Buffer.from(hkdfSync("sha256", secret, "", "rove sealed token 1", 32));
  }

  seal(data: Buffer): Buffer {
    const nonce = randomBytes(NONCE_BYTES);
    const cipher = createCipheriv("aes-256-gcm", this.#key, nonce);
    return Buffer.concat([nonce, cipher.update(data), cipher.final(), cipher.getAuthTag()]);
  }

  open(sealed: Buffer): Buffer {
    try {
      const nonce = sealed.subarray(0, NONCE_BYTES);
      const cipher = createDecipheriv("aes-256-gcm", this.#key, nonce, { authTagLength: TAG_BYTES });
      cipher.setAuthTag(sealed.subarray(-TAG_BYTES));
      return Buffer.concat([cipher.update(sealed.subarray(NONCE_BYTES, -TAG_BYTES)), cipher.final()]);
    } catch {
      throw new Error(
        "it is sealed, and was changed on the way or made with another secret; give all services the same ROVE_CONTEXT_SECRET",
      );
    }
  }
}

/**
 * Serves a cluster with no token, whose nodes listen only on loopback, so that its clients share one machine.
 * Linux draws it at boot. Elsewhere no other process can read this one's sealed tokens.
 */
export function machineSecret(): string {
  try {
    return readFileSync("/proc/sys/kernel/random/boot_id", "utf8").trim();
  } catch {
    return randomBytes(16).toString("hex");
  }
}
