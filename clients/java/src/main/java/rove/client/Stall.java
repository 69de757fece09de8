package rove.client;

/**
 * Tells the stall of some keys from an outage of all, by the order of the answers to events and notices.
 *
 * <p>An acknowledgement alone shows nothing, since it may be the first after an outage. So only a retry can make a
 * client drop stalled events: one that follows a new item's acknowledgement, when for a second only new items have gone
 * through.
 */
final class Stall {
  private static final long PROOF_TIME = 1000;

  /** An item has got a retry since a stalled one last went through. */
  private boolean begun;
  /** When the first new item went through. */
  private long since = Time.NEVER;
  /** One has since the last retry. */
  private boolean passed;
  private boolean proven;

  /** Follows an answer that asks for an item again. */
  void retried(long now) {
    proven |= passed && now - since >= PROOF_TIME;
    begun = true;
    passed = false;
  }

  /** Follows any other answer. */
  void taken(boolean wasStalled, long now) {
    begun &= !wasStalled;
    proven &= begun;
    passed = begun;
    since = begun ? Math.min(since, now) : Time.NEVER;
  }

  /** Returns whether there has been such a retry since the last call. */
  boolean takeProof() {
    boolean was = proven;
    proven = false;
    return was;
  }
}
