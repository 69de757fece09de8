/** How long a line may be silent. Each failed round of the nodes doubles it. */
export const [MIN_PATIENCE_MS, MAX_PATIENCE_MS] = [1000, 4000];
/** Between those rounds. The least follows any failure, so that a process with no other work can end. */
const [MIN_PAUSE_MS, MAX_PAUSE_MS] = [20, 1000];
/** Between attempts to go back to the first node. */
const [MIN_RETURN_MS, MAX_RETURN_MS] = [2000, 60_000];

/** Says which node to dial, and when. It does no I/O. */
export class Rota {
  next = 0;
  failures = 0;
  #returnAt = 0;
  #returnMs = MIN_RETURN_MS;

  constructor(
    private readonly nodes: number,
    public dialAt: number,
  ) {}

  /** A new line to a client's only URL may reach the same busy node, so that gets longer. */
  get patienceMs(): number {
    const rounds = Math.max(Math.floor(this.failures / this.nodes), this.nodes === 1 ? 1 : 0);
    return Math.min(MIN_PATIENCE_MS * 2 ** rounds, MAX_PATIENCE_MS);
  }

  fail(index: number, now: number): void {
    const rounds = ++this.failures % this.nodes === 0 ? this.failures / this.nodes : 0;
    if (now > this.#returnAt + MAX_RETURN_MS) this.#returnMs = MIN_RETURN_MS;
    this.next = (index + 1) % this.nodes;
    this.#returnAt = now + this.#returnMs;
    this.dialAt = now + (Math.min(MIN_PAUSE_MS * 2 ** rounds, MAX_PAUSE_MS) * (1 + Math.random())) / 2;
  }

  /** Counts an attempt to go back to the first node, if one is due. */
  mayReturn(now: number): boolean {
    if (now < this.#returnAt) return false;
    this.#returnMs = Math.min(2 * this.#returnMs, MAX_RETURN_MS);
    this.#returnAt = now + this.#returnMs;
    return true;
  }
}
