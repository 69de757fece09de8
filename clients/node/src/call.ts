import { counted, UNREAD } from "./clock.js";
import type { Flow } from "./flow.js";
import { Gains, type Keeper } from "./gains.js";
import type { Describe, Notes, OpenNote, Part } from "./notes.js";
import { Token } from "./token.js";

/** A body whose header has left before it. Its note has what the flow gains until the body ends. */
export class Call {
  /** Holds the unread reference to it. */
  readonly token: Token;
  readonly source: string;
  /** @internal The call whose body this one passes on. Its reader has then read as many bytes of that one. */
  relays: string | undefined;
  readonly #note: OpenNote;
  readonly #written = new Gains();
  #later = new Gains();
  #bytes = 0;
  readonly #unfollow: () => void;

  /** `unseen` gives what the flow may have heard although nothing has added it. */
  constructor(
    notes: Notes,
    private readonly keeper: Keeper,
    private readonly flow: Flow,
    private readonly unseen: () => Token,
  ) {
    this.#unfollow = flow.follow((gained) => this.#later.add(gained, keeper));
    this.#note = notes.open((about) => this.#describe(about), [[0, Token.lost]]);
    [this.source, this.token] = [this.#note.id.source, Token.refer(this.#note.id)];
  }

  #describe(about: Parameters<Describe>[0]): Part[] {
    this.#catchUp();
    const tokenOf = (gains: Gains): Token => (about ? Token.of([gains.clock(about.entity, about.key)]) : gains.token);
    const seq = counted(this.#bytes);
    return [
      [seq, tokenOf(this.#written).join(this.relays ? Token.refer({ source: this.relays, seq }) : Token.empty)],
      [0, tokenOf(this.#later)],
    ];
  }

  #catchUp(): void {
    this.add(this.unseen());
  }

  /** @internal */
  add(gained: Token): void {
    this.#later.add(gained, this.keeper);
  }

  /** Counts bytes of the body. Whoever reads the last of them follows all that the flow has by now. */
  wrote(bytes: number): void {
    if (bytes === 0) return;
    this.#catchUp();
    this.#bytes += bytes;
    // The flow's own count of that body is the true one, and a larger one would replace it.
    if (this.relays && this.flow.hasRead({ source: this.relays, seq: UNREAD })) this.relays = undefined;
    this.#written.add(this.#later.token, this.keeper);
    this.#later = new Gains();
  }

  end(): void {
    this.#note.end();
    this.#unfollow();
  }
}
