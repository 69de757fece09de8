package rove.client;

/** The frames of one write, with as many events in a frame as can share one. */
final class Batch {
  private final Encoder frames = new Encoder();
  private final Encoder events = new Encoder();
  private boolean awaited;

  /** The node answers a prompt item at once, whatever its patience. */
  void add(Item item, boolean prompt) {
    if (item.kind.frame != Frame.EVENTS) {
      add(new Frame(item.kind.frame, item.data));
      return;
    }
    if (prompt != awaited) endEvents();
    awaited = prompt;
    events.raw(item.data);
  }

  void add(Frame frame) {
    endEvents();
    frames.raw(frame.encode());
  }

  private void endEvents() {
    if (events.length() == 0) return;
    if (awaited) frames.raw(new Frame(Frame.AWAITED).encode());
    frames.raw(new Frame(Frame.EVENTS, events.bytes()).encode());
    events.truncate(0);
  }

  int length() {
    return frames.length() + events.length();
  }

  byte[] bytes() {
    endEvents();
    return frames.bytes();
  }
}
