import { Connection } from "./connection.js";
import { type Link, MIN_TIMEOUT_MS } from "./link.js";
import type { Settings } from "./options.js";

/** How long new events stay with the second node. Each relapse doubles that. */
const [MIN_DIVERSION_MS, MAX_DIVERSION_MS] = [50, 2000];
const REDIAL_MS = 250;

/**
 * A link to a second node, which takes over what the client's own node is late with.
 * An item belongs to one link at a time, so it is counted once however many nodes answer it.
 */
export class Relief {
  #second: Link | undefined;
  #index: number;
  #dialAfter = 0;
  #closed = false;
  #diversionMs = MIN_DIVERSION_MS;
  #switchedAt = -Infinity;

  constructor(
    private readonly own: Link,
    private readonly ownIndex: number,
    private readonly settings: Settings,
    private readonly linkOver: (connection: Connection) => Link,
  ) {
    this.#index = ownIndex;
  }

  /** Hands late items to the other link, and sends what waits. */
  send(): void {
    if (this.settings.nodes.length > 1) this.#steer(performance.now());
    (this.#second?.active ? this.#second : this.own).send();
  }

  #steer(now: number): void {
    const [own, second] = [this.own.health(now), this.#second?.health(now)];
    if (own === "late" && !second) {
      if (now >= this.#dialAfter) void this.#connect();
    } else if (own === "late" && second === "well") {
      this.own.handOver(this.#second!);
      const relapsed = now - this.#switchedAt <= MAX_DIVERSION_MS / 2;
      this.#diversionMs = relapsed ? Math.min(2 * this.#diversionMs, MAX_DIVERSION_MS) : MIN_DIVERSION_MS;
      this.#switch(this.own, this.#second!);
    } else if (second === "late" && own === "well") {
      this.#second!.handOver(this.own);
      this.#switch(this.#second!, this.own);
    } else if (second && own === "well" && now - this.#switchedAt >= this.#diversionMs) {
      this.#switch(this.#second!, this.own);
    }
  }

  #switch(from: Link, to: Link): void {
    if (to.active) return;
    from.active = false;
    to.activate();
    this.#switchedAt = performance.now();
  }

  /** Tries the next of the other nodes, and keeps the link until it ends. */
  async #connect(): Promise<void> {
    const { nodes } = this.settings;
    do this.#index = (this.#index + 1) % nodes.length;
    while (this.#index === this.ownIndex);
    this.#dialAfter = Infinity;
    // The own node may yet answer, so a failure is not reported.
    const connection = await Connection.open(nodes[this.#index]!, this.settings, MIN_TIMEOUT_MS).catch(() => {});
    if (this.#closed) connection?.end("the own link has ended");
    else if (connection) await this.#relieve(this.linkOver(connection));
    this.#dialAfter = performance.now() + REDIAL_MS;
  }

  async #relieve(link: Link): Promise<void> {
    this.#second = link;
    this.send();
    await link.ended;
    if (this.#closed) return;
    this.#second = undefined;
    link.putBack();
    this.#switch(link, this.own);
    this.send();
  }

  /** Follows the end of the own link, and puts back what the second has not had answered. */
  close(): void {
    this.#closed = true;
    this.#second?.end("the own link has ended");
    this.#second?.putBack();
  }
}
