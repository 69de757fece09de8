package rove.client;

import java.util.concurrent.ThreadLocalRandom;

/** Says which node to dial, and when. It does no I/O. */
final class Rota {
  /** How long a line may be silent. Each failed round of the nodes doubles it. */
  static final long MIN_PATIENCE = 1000;
  private static final long MAX_PATIENCE = 4000;
  /** Between those rounds. */
  private static final long MIN_PAUSE = 10;
  private static final long MAX_PAUSE = 1000;
  /** Between attempts to go back to the first node. */
  private static final long MIN_RETURN = 2000;
  private static final long MAX_RETURN = 60_000;

  int next;
  long failures;
  long dialAt;

  private final int nodes;
  private long returnAt;
  private long returnAfter = MIN_RETURN;

  Rota(int nodes) {
    this.nodes = nodes;
  }

  private long rounds() {
    return Math.min(failures / nodes, 10);
  }

  /** A new line to a client's only URL may reach the same busy node, so that gets longer. */
  long patience() {
    return Math.min(MIN_PATIENCE << Math.max(rounds(), nodes == 1 ? 1 : 0), MAX_PATIENCE);
  }

  void fail(int index, long now) {
    boolean rests = ++failures % nodes == 0;
    long pause = Math.min(MIN_PAUSE << rounds(), MAX_PAUSE);
    if (now > returnAt + MAX_RETURN) returnAfter = MIN_RETURN;
    next = (index + 1) % nodes;
    returnAt = now + returnAfter;
    dialAt = rests ? now + ThreadLocalRandom.current().nextLong(pause / 2, pause) : now;
  }

  /** Counts an attempt to go back to the first node, if one is due. */
  boolean mayReturn(long now) {
    if (now < returnAt) return false;
    returnAfter = Math.min(2 * returnAfter, MAX_RETURN);
    returnAt = now + returnAfter;
    return true;
  }
}
