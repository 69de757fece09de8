/** First in, first out, in constant time. `Array.shift` copies a long array. */
export class Queue<T> {
  #front: T[] = []; // reversed
  #back: T[] = [];

  get length(): number {
    return this.#front.length + this.#back.length;
  }

  push(item: T): void {
    this.#back.push(item);
  }

  /** Puts items ahead of all the others. */
  prepend(items: readonly T[]): void {
    for (const item of items.toReversed()) this.#front.push(item);
  }

  shift(): T | undefined {
    if (this.#front.length === 0) [this.#front, this.#back] = [this.#back.toReversed(), []];
    return this.#front.pop();
  }

  *[Symbol.iterator](): Iterator<T> {
    yield* this.#front.toReversed();
    yield* this.#back;
  }

  takeAll(): T[] {
    const all = [...this];
    [this.#front, this.#back] = [[], []];
    return all;
  }
}
