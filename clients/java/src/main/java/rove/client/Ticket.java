package rove.client;

import java.util.List;

/**
 * A reference to a transaction, for which a relay answers: an entry's probe, or a seal's ticket. Flows add it to each
 * event and token while the transaction may commit. internal/tools/outbox/doc.go describes both.
 */
final class Ticket extends Body {
  /** The marks of such a reference. A transaction that has ended may have committed. */
  static final long ENDED = 2;
  static final long COMMITTED = 3;

  final String source;
  private volatile List<Entry> held;

  Ticket(String source) {
    super(List.of());
    this.source = source;
    held = List.of(new Entry(source, Entry.UNREAD));
  }

  @Override
  List<Entry> refs() {
    return held;
  }

  Token with(long mark) {
    return Token.refer(new Entry(source, mark));
  }

  /** The flows keep it with a mark. */
  void keep(long mark) {
    held = List.of(new Entry(source, mark));
    end();
  }

  /** The flows have no more need of it. */
  void drop() {
    held = List.of();
    end();
  }

  /**
   * Leaves out the references to transactions of this database. An event there needs none, since it follows all that
   * the database has for its key. It could even come to follow itself.
   */
  Token withoutOwn(Token past) {
    String[] parts = source.substring(1).split("/");
    String database = parts[parts.length - 2] + "/";
    return past.without(entry -> entry.source().contains(database));
  }
}
