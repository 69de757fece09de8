/** Keeps a connection's queries in the order of their calls, while a commit needs it for several of its own. */
export class Turns {
  readonly #waiting: (() => void)[] = [];
  #held = false;

  get held(): boolean {
    return this.#held;
  }

  /** Calls `send` once all earlier work has let the connection go. */
  wait<T>(send: () => T | PromiseLike<T>): Promise<T> {
    const start = async (): Promise<T> => send();
    return this.#held ? new Promise((resolve) => this.#waiting.push(() => resolve(start()))) : start();
  }

  /** Gives `work` the connection to itself, in its turn. */
  hold<T>(work: () => Promise<T>): Promise<T> {
    return this.wait(async () => {
      this.#held = true;
      try {
        return await work();
      } finally {
        this.#held = false;
        while (!this.#held && this.#waiting.length > 0) this.#waiting.shift()!();
      }
    });
  }
}
