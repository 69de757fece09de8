package rove.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The transactions of one connection, which one thread uses at a time. Each gets a ticket before its first statement
 * that may write. No flow hears of an event before its commit, so nothing ever waits for one that was rolled back.
 * It never begins a transaction itself: under auto-commit, other threads' statements could fall into that.
 */
final class Session {
  private static final String EVENTS = " AS e(entity text, key text, source text, seq bigint)";
  private static final String FAILED_TRANSACTION = "25P02";
  /** Gives null if the transaction has events. Otherwise those of deferred triggers will follow a token. It needs no schema. */
  private static final String UNLESS_WRITTEN = "(SELECT CASE WHEN coalesce(current_setting('rove.written', true), '') = ''"
      + " THEN set_config('rove.flow', ?::json #>> '{}', true) END) flow";
  private static final String PLACE_IN_FLOW = "strpos(coalesce(current_setting('rove.flow', true), ''), ?::json #>> '{}')";

  private final Tokens tokens;
  private final Connection db;
  private Ticket ticket;
  /** The program has begun a transaction with SQL, which it can do under auto-commit too. */
  private boolean begun;
  /** Statements have run in the open transaction, which has no ticket. */
  private boolean gap;
  /** The program has a way to the driver's own connection. */
  private boolean exposed;

  private interface Row<T> {
    T read(ResultSet row) throws SQLException;
  }

  Session(Tokens tokens, Connection db) {
    this.tokens = tokens;
    this.db = db;
  }

  private boolean inTransaction() throws SQLException {
    return begun || !db.getAutoCommit();
  }

  /** Makes sure that the database has a ticket, and that the current flow is among its flows. */
  private Ticket enter() throws SQLException {
    if (!inTransaction()) throw new SQLException("rove: this needs a transaction, so turn auto-commit off", "25P01");
    if (hasEscaped()) takeTicket().lapse();
    if (ticket == null) {
      Watch watch = Watch.of(db);
      Ticket fresh = new Ticket(tokens);
      try {
        Object request = fresh.request(watch != null);
        fresh.entered(query("json_array_elements_text(rove.enter(?)::json)", request, row -> row.getString(1)), watch);
        ticket = fresh;
      } finally {
        if (ticket == null) fresh.discard();
      }
    }
    ticket.include(Flow.current());
    return ticket;
  }

  /** Work with no flow, such as a migration or a poll, gets a ticket only if it has events. Flows would have to doubt each. */
  Object run(SqlText text, Flow.Work<Object, Exception> statement) throws Exception {
    boolean hasFlow = Flow.current() != null;
    if (hasFlow && text.works() && inTransaction() || ticket != null && !hasEscaped()) enter();
    if (hasFlow && text.hides() && (ticket == null || text.ends())) {
      tokens.lose(Flow.current(), "one text of SQL begins or ends a transaction and then goes on; send it in parts");
    }
    return runAsItIs(text, statement);
  }

  private Object runAsItIs(SqlText text, Flow.Work<Object, Exception> statement) throws Exception {
    try {
      return text.ends() ? commit(statement, text.prepares()) : statement.call();
    } finally {
      begun = text.begins() || begun && !text.ends();
      gap = ticket == null && (gap || text.hides() || text.works() && !text.ends());
    }
  }

  /** Whether the events of a statement that runs now may have anything to follow. */
  boolean mayHaveAPast() {
    return Flow.current() != null || tokens.strays.mayHaveAPast();
  }

  /** Gives out something by which statements can pass the wrapper by. */
  Object expose(Flow.Work<Object, Exception> give) throws Exception {
    exposed = true;
    return give.call();
  }

  Object commit(Flow.Work<Object, Exception> commit) throws Exception {
    return outlastsTheCall() ? commit.call() : commit(commit, false);
  }

  /**
   * Precedes a call of JDBC that ends a transaction, whatever began it. Under auto-commit the driver ignores or refuses
   * such a call, so one that SQL has begun stays open.
   */
  private boolean outlastsTheCall() throws SQLException {
    begun = begun && !db.isClosed() && db.getAutoCommit();
    return begun;
  }

  private Object commit(Flow.Work<Object, Exception> commit, boolean prepares) throws Exception {
    List<Ticket> ending = new ArrayList<>();
    boolean committed = false;
    try {
      askForTicket();
      if (lacksTicket()) enterLate(ending);
      if (ticket != null) {
        ticket.include(Flow.current());
        ticket.seal();
        ending.add(takeTicket());
      }
      Object result = commit.call();
      committed = true;
      return result;
    } finally {
      gap = false;
      for (Ticket each : ending) {
        if (prepares) {
          each.lapse();
        } else {
          each.end(committed);
        }
      }
    }
  }

  /** A server or a pooler may not report a transaction's end. */
  private void askForTicket() throws SQLException {
    String source = ticket == null ? null : ticket.hiddenSource();
    try {
      if (source != null && query(PLACE_IN_FLOW, source, row -> row.getInt(1) == 0).get(0)) ticket.escape();
    } catch (SQLException e) {
      if (!FAILED_TRANSACTION.equals(e.getSQLState())) throw e;
    }
  }

  /** Whether the open transaction may have events that no ticket has. Nothing shows the end of a read-only one. */
  private boolean lacksTicket() throws SQLException {
    if (db.isClosed()) return false;
    return (ticket == null ? gap || exposed : hasEscaped() || ticket.isReadOnly() && !db.isReadOnly()) && inTransaction();
  }

  /** Gives a ticket to the events so far, and moves any earlier one to the list. */
  private void enterLate(List<Ticket> earlier) throws SQLException {
    if (ticket != null) earlier.add(takeTicket());
    try {
      boolean isStray = earlier.isEmpty() && Flow.current() == null;
      if (isStray && query(UNLESS_WRITTEN, tokens.past(null).text(), row -> row.getString(1) != null).get(0)) return;
      earlier.forEach(enter()::succeed);
    } catch (SQLException e) {
      if (!FAILED_TRANSACTION.equals(e.getSQLState())) throw e; // or else the commit says so in its own way
    }
  }

  Object rollBack(Flow.Work<Object, Exception> rollback) throws Exception {
    if (outlastsTheCall()) return rollback.call();
    if (hasEscaped()) return commit(rollback);
    Ticket ending = takeTicket();
    gap = false;
    if (ending != null) ending.discard();
    return rollback.call();
  }

  /** A pool may commit what is open when it gets a connection back, so that counts as a commit which failed. */
  Object abandon(Flow.Work<Object, Exception> close) throws Exception {
    Ticket ending = takeTicket();
    try {
      return close.call();
    } finally {
      if (ending != null) ending.end(false);
    }
  }

  /** Whether the ticket's transaction has failed, or the program has ended it on the driver's own connection. */
  private boolean hasEscaped() {
    return ticket != null && ticket.hasEscaped();
  }

  private Ticket takeTicket() {
    Ticket taken = ticket;
    ticket = null;
    return taken;
  }

  void emit(Collection<Key> keys, String type, String attrs) throws SQLException {
    Token past = enter().withoutOwn(tokens.past(Flow.current()));
    List<Map<String, Object>> events = new ArrayList<>();
    for (Key key : keys) {
      Map<String, Long> after = past.clock(key).latest().stream().collect(Collectors.toMap(Entry::source, Entry::seq));
      events.add(Map.of("entity", key.entity(), "key", key.key(), "type", Texts.asName(type), "attrs", attrs,
          "after", after, "entered", true));
    }
    query("rove.emit_all(?)", events, row -> row.getString(1));
  }

  void follow(Collection<Key> keys) throws SQLException {
    List<?> wanted = keys.stream().map(key -> Map.of("entity", key.entity(), "key", key.key())).toList();
    tokens.follow(Flow.current(), tokenAfter("json_to_recordset(rove.latest(?)::json)", wanted));
  }

  String export() throws SQLException {
    Ticket entered = enter();
    Token pending = tokenAfter("json_to_recordset(rove.pending(?)::json -> 'events')", "");
    Token later = Token.of(List.of(new Clock(TokenReader.TUCKED, entered.committed().refs(), 0)));
    return entered.withoutGate(tokens.past(Flow.current())).join(pending).join(later).text();
  }

  /** A key's events come in order, and the last stands for the others. */
  private Token tokenAfter(String events, Object argument) throws SQLException {
    return Token.of(query(events + EVENTS, argument, row ->
        new Clock(new Key(row.getString(1), row.getString(2)), List.of(new Entry(row.getString(3), row.getLong(4))), 0)));
  }

  /** Calls one of the outbox's functions, which take and return JSON. The database reads that, so no parser is needed. */
  private <T> List<T> query(String from, Object argument, Row<T> reader) throws SQLException {
    try (PreparedStatement statement = db.prepareStatement("SELECT * FROM " + from)) {
      statement.setString(1, Json.of(argument));
      List<T> all = new ArrayList<>();
      ResultSet rows = statement.executeQuery();
      while (rows.next()) all.add(reader.read(rows));
      return all;
    }
  }
}
