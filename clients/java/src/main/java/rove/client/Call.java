package rove.client;

import java.util.List;
import java.util.function.Function;

/** A body whose header leaves before it. Its note has what the flow gains until the body ends. */
final class Call {
  private final Tokens tokens;
  private final Flow flow;
  private final Strays.Origin origin;
  private final Notes.Note note;
  /** What the flow gained by the last write, and since. */
  private final Gains written;
  private Gains later;
  private long bytes;

  /** Take the header's token after this. The flow may be null, and so many bytes may be in a buffer already. */
  Call(Tokens tokens, Flow writer, long buffered) {
    this.tokens = tokens;
    flow = writer == null ? new Flow(Strays.Origin.NONE) : writer;
    origin = flow.origin.fromNow();
    written = new Gains(tokens.notes);
    later = new Gains(tokens.notes);
    bytes = buffered;
    flow.setFollower(this, true);
    note = tokens.notes.open(this::describe, true);
  }

  /** The unread reference to it. */
  Entry reference() {
    return note.reference;
  }

  void gain(Token token) {
    later.add(token);
  }

  /** Adds what the flow may have heard although nothing has told it. */
  private void catchUp() {
    gain(tokens.strays.addToToken(flow.arriving(), origin));
  }

  private List<Notes.Part> describe(Key about) {
    synchronized (flow.lock) {
      catchUp();
      Function<Gains, Token> view = gains -> about == null ? gains.token() : Token.of(gains.clock(about));
      return List.of(new Notes.Part(Entry.counted(bytes), view.apply(written)), new Notes.Part(0, view.apply(later)));
    }
  }

  /** Precedes a write. Whoever reads the whole body follows all that the flow has by now. */
  void wrote(long count) {
    synchronized (flow.lock) {
      catchUp();
      bytes += count;
      Token news = later.token();
      if (news.isEmpty()) return;
      written.add(news);
      later = new Gains(tokens.notes);
    }
  }

  void end() {
    note.end();
    flow.setFollower(this, false);
    tokens.exit.deliver();
  }

  /** Ends a call whose reference has never left this process. */
  void withdraw() {
    note.withdraw();
    flow.setFollower(this, false);
  }
}
