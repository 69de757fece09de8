/** Builds binary data from varints and length-prefixed text. */
export class Writer {
  #buffer: Buffer;
  length = 0;

  constructor(capacity = 128) {
    this.#buffer = Buffer.allocUnsafe(capacity);
  }

  #reserve(size: number): void {
    if (this.length + size > this.#buffer.length) {
      const larger = Buffer.allocUnsafe(2 * (this.length + size));
      this.#buffer.copy(larger, 0, 0, this.length);
      this.#buffer = larger;
    }
  }

  uint(value: number): this {
    this.#reserve(8);
    for (; value >= 0x80; value = Math.floor(value / 0x80)) this.#buffer[this.length++] = (value % 0x80) | 0x80;
    this.#buffer[this.length++] = value;
    return this;
  }

  /** Writes text as UTF-8, behind its length times `scale`. */
  text(value: string, scale = 1): this {
    const size = Buffer.byteLength(value);
    this.uint(size * scale).#reserve(size);
    this.length += this.#buffer.write(value, this.length);
    return this;
  }

  raw(data: Buffer): this {
    this.#reserve(data.length);
    this.length += data.copy(this.#buffer, this.length);
    return this;
  }

  /** What was written. It shares the writer's memory. */
  bytes(): Buffer {
    return this.#buffer.subarray(0, this.length);
  }
}

/** Reads what a Writer wrote, and throws at anything else. */
export class Reader {
  #at = 0;

  constructor(private readonly data: Buffer) {}

  get done(): boolean {
    return this.#at >= this.data.length;
  }

  uint(): number {
    const value = this.wide();
    if (!Number.isSafeInteger(value)) throw malformed();
    return value;
  }

  /** `uint`, which may be rounded. */
  wide(): number {
    for (let value = 0, scale = 1; !this.done; scale *= 0x80) {
      const byte = this.data[this.#at++]!;
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
    throw malformed();
  }

  text(size = this.uint()): string {
    if (size > this.data.length - this.#at) throw malformed();
    return this.data.toString("utf8", this.#at, (this.#at += size));
  }
}

export function malformed(): Error {
  return new Error("malformed or truncated data");
}

/** Orders text by its UTF-8 bytes, as Go does. JavaScript's own order differs past U+FFFF. */
export function compareText(a: string, b: string): number {
  if (a === b) return 0;
  let at = 0;
  while (a.charCodeAt(at) === b.charCodeAt(at)) at++;
  const [x, y] = [a.charCodeAt(at), b.charCodeAt(at)];
  // Below the surrogates, UTF-16 has the order of UTF-8.
  return x < 0xd800 && y < 0xd800 ? Math.sign(x - y) : Buffer.compare(Buffer.from(a), Buffer.from(b));
}

export function uints(...values: number[]): Buffer {
  return values.reduce((all, value) => all.uint(value), new Writer(24)).bytes();
}
