package rove.client;

import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands for a transaction, whose events only the database knows, because of triggers and savepoints. Its flows get it
 * as a reference, for which a relay answers. In turn, the events that SQL writes refer to a note of those flows.
 */
final class Ticket {
  /** The marks of a reference to a transaction. A commit can fail and yet take effect. */
  private static final long ENDED = 2;
  private static final long COMMITTED = 3;
  /** Bounds the token that each event from SQL has in its row. */
  private static final int TOKEN_BYTES = 4 << 10;
  private static final int MAX_KEYS = 100;
  /** A process names its tickets at random, and numbers them. Its own name may not be fit for SQL. */
  private static final String PROCESS = HexFormat.of().formatHex(Sealer.random(8));
  private static final AtomicLong COUNT = new AtomicLong();

  private final Tokens tokens;
  /** The flows that have used the transaction, among which null stands for none. */
  private final Set<Flow> flows = new HashSet<>();
  private final Flow gained = new Flow(Strays.Origin.APART);
  private final Call note;
  private final Token first;
  private List<String> sources = List.of();
  /** Null while there are no sources. */
  private Gate gate;

  Ticket(Tokens tokens) {
    this.tokens = tokens;
    Flow flow = Flow.current();
    if (flow != null) flow.shorten(this::withFewKeys);
    note = new Call(tokens, gained, 0);
    first = tokens.past(flow);
  }

  /** Each ticket costs time for every key of its flow, so many go into a note. A tree of notes would make them all lossy. */
  private Token withFewKeys(Token token) {
    return token.clocks().size() <= MAX_KEYS || token.lossy() ? token : Token.refer(tokens.notes.spill(token));
  }

  /** The argument of {@code rove.enter}. */
  Map<String, Object> request(boolean flag) {
    Token reference = Token.refer(note.reference().withMark(Entry.counted(1)));
    TokenWriter.Fitted fitted = TokenWriter.fit(first.join(reference), TOKEN_BYTES, null);
    String token = fitted.whole() ? fitted.text() : Token.refer(tokens.notes.spill(first)).join(reference).text();
    return Map.of("process", PROCESS, "call", COUNT.incrementAndGet(), "token", token, "flag", flag);
  }

  /** Takes the result of {@code rove.enter}, which is empty in a read-only transaction. */
  void entered(List<String> tickets, Watch watch) {
    sources = tickets;
    if (!tickets.isEmpty()) gate = new Gate(tokens.notes, tickets, watch);
  }

  void include(Flow flow) {
    if (flows.add(flow) && flow != null && gate != null) flow.hold(gate, tokens);
  }

  /** Takes the flows of a ticket whose transaction this one has replaced. */
  void succeed(Ticket earlier) {
    earlier.flows.forEach(this::include);
  }

  boolean isReadOnly() {
    return gate == null;
  }

  /** The token of one who has seen the commit. */
  Token committed() {
    return references(COMMITTED);
  }

  private Token references(long mark) {
    return Token.joinAll(sources.stream().map(source -> Token.refer(new Entry(source, mark))).toList());
  }

  /** Whether the driver shows that the transaction has ended. */
  boolean hasEscaped() {
    return gate != null && gate.hasEscaped();
  }

  /** The source to look for in the database, or null if the driver shows whether the transaction is open. */
  String hiddenSource() {
    return gate != null && gate.isHidden() ? sources.get(sources.size() - 1) : null; // the last is not a savepoint's
  }

  /** Notes that the database no longer has that source. */
  void escape() {
    gate.escape();
  }

  Token withoutGate(Token past) {
    return gate == null ? past : past.without(gate.refs()::contains);
  }

  /**
   * Leaves out the references to transactions of this database. An event there needs none, since it follows all that
   * the database has for its key. It could even come to follow itself.
   */
  Token withoutOwn(Token past) {
    if (sources.isEmpty()) return past;
    String database = sources.get(0).substring(0, sources.get(0).indexOf('/') + 1);
    return past.without(entry -> entry.source().startsWith(database));
  }

  private void catchUp() {
    for (Flow flow : flows) gained.absorb(withoutOwn(tokens.past(flow)).since(first), tokens);
  }

  /** Precedes the commit. The events exist only from then, so they follow all that the flows have by now. */
  void seal() {
    if (gate != null && !gate.seal()) return;
    catchUp();
    note.wrote(1);
  }

  /** Follows the commit, or whatever may have been one. */
  void end(boolean committed) {
    handOver(committed ? COMMITTED : ENDED);
  }

  /** Ends the ticket of a transaction that has escaped or is prepared, at some unknown place among its flows' events. */
  void lapse() {
    handOver(Entry.UNREAD);
  }

  private void handOver(long mark) {
    if (gate != null) gate.end(mark == COMMITTED);
    catchUp();
    note.end();
    for (Flow flow : flows) tokens.follow(flow, references(mark));
  }

  /** Ends the ticket of a transaction that surely has no events. */
  void discard() {
    if (gate != null) gate.end(false);
    note.end();
  }
}
