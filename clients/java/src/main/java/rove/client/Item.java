package rove.client;

/** One thing to send until it is answered. It is in one queue or on one link at a time, so it is counted once. */
final class Item {
  /** About what an item's objects and its key's take on the heap, beside its data. */
  private static final int OVERHEAD = 256;

  final Kind kind;
  final byte[] data;
  /** Its place among the items that a flush waits for. A count or a filter has the drops that it accounts for. */
  final long order;

  // Only events and notices have these.
  KeyTable.Place place;
  long seq;
  String type = "";
  long expiry = Time.NEVER;

  /** When it was last sent. */
  long sentAt;
  /** A node has asked for it again, perhaps because of its key. */
  boolean stalled;
  /** Its neighbours among the open items. */
  Item older = this;
  Item newer = this;

  enum Kind {
    EVENT(Frame.EVENTS), NOTICE(Frame.EVENTS), NOTES(Frame.NOTES), COUNT(Frame.DROPS), FILTER(Frame.FILTER),
    /** A frame with no notes, which shows whether the node still passes questions on. */
    PROBE(Frame.NOTES);

    final int frame;

    Kind(int frame) {
      this.frame = frame;
    }
  }

  Item(Kind kind, byte[] data, long order) {
    this.kind = kind;
    this.data = data;
    this.order = order;
  }

  int cost() {
    return OVERHEAD + data.length;
  }
}
