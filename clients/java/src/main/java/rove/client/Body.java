package rove.client;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A body that is arriving after its header. Only a flow that has read all of it surely follows its writer's note. */
class Body {
  private final List<Entry> refs;
  private final Tokens tokens;
  private final boolean hasFlow;
  private final AtomicLong bytes = new AtomicLong();
  private volatile boolean over;

  /** A body whose bytes prove nothing. */
  Body(List<Entry> refs) {
    this(refs, null, false);
  }

  private Body(List<Entry> refs, Tokens tokens, boolean hasFlow) {
    this.refs = refs;
    this.tokens = tokens;
    this.hasFlow = hasFlow;
  }

  /** Has a flow hold the body whose reference a message names. Returns null if it names none. */
  static Body expect(Tokens tokens, Flow flow, Token token, Fields message) {
    String note = message.get(Fields.NOTE);
    if (note.isEmpty() || token.refs().isEmpty()) return null;
    List<Entry> own = Entry.without(token.refs(), reference -> !Fields.digest(reference).equals(note));
    Body body = own.size() == 1 ? new Body(own, tokens, flow != null) : new Body(token.refs());
    tokens.orStrays(flow).hold(body, tokens);
    return body;
  }

  static Token referTo(Collection<Body> bodies) {
    return Token.refer(bodies.stream().map(Body::refs).reduce(List.of(), Entry::join));
  }

  /** What it adds to an event now. */
  List<Entry> refs() {
    return refs;
  }

  /** Whether no more of it can come. */
  boolean isOver() {
    return over;
  }

  void end() {
    over = true;
  }

  /** Takes the result of a read by the current flow: a number of bytes, or -1 at a clean end. */
  void read(long count) {
    if (count >= 0) {
      bytes.addAndGet(count);
    } else {
      finish(Flow.current());
    }
  }

  /** Says that a flow has seen the body's clean end. */
  void finish(Flow reader) {
    if (tokens != null && (reader != null || !hasFlow)) {
      tokens.follow(reader, Token.refer(refs.get(0).withMark(Entry.counted(bytes.get()))));
      tokens.orStrays(reader).release(this);
    }
    end();
  }
}
