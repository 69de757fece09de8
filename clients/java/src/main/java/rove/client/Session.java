package rove.client;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * The transactions of one connection, which one thread uses at a time. One that a flow uses gets an entry before its
 * first statement that may write, and a seal before its commit. No flow hears of an event before its commit, so nothing
 * ever waits for one that was rolled back. It never begins a transaction itself: under auto-commit, other threads'
 * statements could fall into that.
 */
final class Session {
  private static final String FAILED_TRANSACTION = "25P02";
  /** Bounds the token that a relay reads with each event from SQL. */
  private static final int TOKEN_BYTES = 4 << 10;
  private static final int MAX_KEYS = 100;
  /** A process names its tickets at random, and numbers them. Its own name may not be fit for SQL. */
  private static final String PROCESS = HexFormat.of().formatHex(Sealer.random(8));
  private static final AtomicLong CALLS = new AtomicLong();

  private final Tokens tokens;
  private final Connection db;
  /** The flows that have used the transaction, among which null stands for none. */
  private final Set<Flow> flows = new HashSet<>();
  /** Null if the transaction has no entry. */
  private Ticket probe;
  private long call;
  /** Statements may have run since the last commit or rollback. */
  private boolean used;
  /** SQL has begun a transaction that has no entry yet, so it is open even under auto-commit. */
  private boolean begun;
  /** The program has a way to the driver's own connection. */
  private boolean exposed;

  private interface Row<T> {
    T read(ResultSet row) throws SQLException;
  }

  /** The result of {@code rove.seal}. */
  private record Sealed(String ticket, boolean covered, boolean missed) {}

  Session(Tokens tokens, Connection db) {
    this.tokens = tokens;
    this.db = db;
  }

  private Map<String, Object> request(long number) {
    Map<String, Object> request = new HashMap<>(Map.of("process", PROCESS, "call", number, "service", tokens.notes.service()));
    if (probe != null) request.put("probe", probe.source);
    return request;
  }

  /**
   * Makes sure that the transaction has an entry, and that the current flow is among its flows. If an earlier entry is
   * gone, the transaction may be another one, so that entry's flows have no part in it.
   */
  private void enter() throws SQLException {
    enter(Set.of());
  }

  private void enter(Set<Flow> others) throws SQLException {
    long number = CALLS.incrementAndGet();
    String source = query("json_extract_path_text(rove.open(?)::json, 'probe')", request(number), row -> row.getString(1)).get(0);
    if (probe == null || !probe.source.equals(source)) {
      if (probe != null) leave(Entry.UNREAD);
      probe = source.isEmpty() ? null : new Ticket(source);
      call = number;
    }
    flows.add(Flow.current());
    flows.addAll(others);
    used = true;
    begun = false;
    if (probe != null) hold(probe);
  }

  private void hold(Ticket ticket) {
    for (Flow flow : flows) {
      if (flow != null) flow.hold(ticket, tokens);
    }
  }

  /** Forgets the transaction. If no seal has covered its entry, the flows keep the probe. */
  private void leave(long mark) {
    if (probe != null) probe.keep(mark);
    probe = null;
    used = false;
    begun = false;
    flows.clear();
  }

  private boolean isNew(Flow flow) {
    return flow != null && !flows.contains(flow);
  }

  /** Enters if the current flow or another is new to the transaction. With no flow, as in a migration, it needs no schema. */
  private void include(Set<Flow> others) throws SQLException {
    Flow flow = Flow.current();
    try {
      if (isNew(flow) || others.stream().anyMatch(this::isNew)) enter(others);
    } catch (SQLException e) {
      if (!FAILED_TRANSACTION.equals(e.getSQLState())) throw e; // or else the program's call says so in its own way
    }
    if (flow == null || others.stream().anyMatch(Objects::isNull)) flows.add(null);
  }

  private boolean mayBeOpen() throws SQLException {
    return probe != null || begun || !db.getAutoCommit();
  }

  /** Runs a text for the current flow, and for the others that have added to its batch. */
  Object run(String sql, Set<Flow> others, Flow.Work<Object, Exception> statement) throws Exception {
    if (SqlText.isOnlyCommit(sql)) return seal(statement);
    if (SqlText.setsUp(sql)) return setUp(sql, others, statement);
    if (mayBeOpen()) {
      include(others);
      used = true;
    }
    return statement.call();
  }

  /** The entry waits for such a text, since its query takes the snapshot. A seal ties the text's events all the same. */
  private Object setUp(String sql, Set<Flow> others, Flow.Work<Object, Exception> statement) throws Exception {
    used |= mayBeOpen();
    Object result = statement.call();
    boolean ends = SqlText.ends(sql);
    begun = !ends && (begun || SqlText.begins(sql));
    if (!ends && SqlText.goesOn(sql) && mayBeOpen()) include(others);
    return result;
  }

  /** Gives out something by which statements can pass the wrapper by. */
  Object expose(Flow.Work<Object, Exception> give) throws Exception {
    exposed = true;
    return give.call();
  }

  /** Under auto-commit the driver ignores or refuses a call that ends a transaction, so one that SQL has begun stays open. */
  private boolean takesCalls() throws SQLException {
    return !db.isClosed() && !db.getAutoCommit();
  }

  Object commit(Flow.Work<Object, Exception> commit) throws Exception {
    return takesCalls() && (used || exposed) ? seal(commit) : commit.call();
  }

  Object rollBack(Flow.Work<Object, Exception> rollback) throws Exception {
    boolean ends = takesCalls();
    Object result = rollback.call();
    if (ends) leave(Ticket.ENDED); // the program may have committed it first
    return result;
  }

  /** A pool may commit what is open when it gets a connection back, or leave that to its next user. */
  Object abandon(Flow.Work<Object, Exception> close) throws Exception {
    leave(Entry.UNREAD);
    return close.call();
  }

  /** Runs a commit after its seal, and gives the flows its ticket. */
  private Object seal(Flow.Work<Object, Exception> commit) throws Exception {
    Ticket ticket = null;
    long mark = Ticket.ENDED;
    try {
      if (probe != null) include(Set.of());
      flows.add(Flow.current());
      if (probe != null || flows.stream().anyMatch(Objects::nonNull)) ticket = writeSeal();
      Object result = commit.call();
      mark = Ticket.COMMITTED;
      return result;
    } finally {
      if (ticket != null) {
        ticket.drop();
        for (Flow flow : flows) tokens.follow(flow, ticket.with(mark));
      }
      leave(Entry.UNREAD);
    }
  }

  /** Returns null if the transaction can commit no events. */
  private Ticket writeSeal() throws SQLException {
    Sealed sealed;
    try {
      sealed = callSeal(probe == null ? CALLS.incrementAndGet() : call, "commit", sealToken());
    } catch (SQLException e) {
      if (FAILED_TRANSACTION.equals(e.getSQLState())) return null; // the commit says so in its own way
      throw e;
    }
    if (sealed.covered()) {
      probe.drop();
      probe = null;
    }
    if (sealed.ticket().isEmpty()) return null;
    Ticket ticket = new Ticket(sealed.ticket());
    hold(ticket);
    return ticket;
  }

  private Sealed callSeal(long number, String before, String token) throws SQLException {
    Map<String, Object> request = request(number);
    request.putAll(Map.of("before", before, "token", token));
    return query("json_to_record(rove.seal(?)::json) AS s(ticket text, covered boolean, missed boolean)", request,
        row -> new Sealed(row.getString(1), row.getBoolean(2), row.getBoolean(3))).get(0);
  }

  /** The events that SQL writes exist only from the commit, so they follow all that the flows have by now. */
  private String sealToken() {
    List<Token> pasts = new ArrayList<>();
    for (Flow flow : flows) {
      if (flow != null) flow.shorten(this::withFewKeys);
      pasts.add(withoutOwn(tokens.past(flow)));
    }
    Token past = Token.joinAll(pasts);
    TokenWriter.Fitted fitted = TokenWriter.fit(past, TOKEN_BYTES, null);
    return fitted.whole() ? fitted.text() : Token.refer(tokens.notes.spill(past)).text();
  }

  private Token withoutOwn(Token past) {
    return probe == null ? past : probe.withoutOwn(past);
  }

  /** Each ticket costs time for every key of its flow, so many go into a note. A tree of notes would make them all lossy. */
  private Token withFewKeys(Token token) {
    return token.clocks().size() <= MAX_KEYS || token.lossy() ? token : Token.refer(tokens.notes.spill(token));
  }

  void emit(Collection<Key> keys, String type, String attrs) throws SQLException {
    if (probe != null && flows.contains(Flow.current()) && write(keys, type, attrs)) return;
    enter();
    if (probe != null && write(keys, type, attrs)) return;
    leave(Ticket.ENDED);
    throw new SQLException("rove: this needs a transaction that is not read-only, so turn auto-commit off", "25P01");
  }

  /** Returns false if the transaction lacks the entry. */
  private boolean write(Collection<Key> keys, String type, String attrs) throws SQLException {
    Token past = withoutOwn(tokens.past(Flow.current()));
    List<Map<String, Object>> events = new ArrayList<>();
    for (Key key : keys) {
      Map<String, Long> after = past.clock(key).latest().stream().collect(Collectors.toMap(Entry::source, Entry::seq));
      events.add(Map.of("entity", key.entity(), "key", key.key(), "type", Texts.asName(type), "attrs", attrs, "after", after));
    }
    Object request = Map.of("probe", probe.source, "events", events);
    return query("rove.emit_entered(?)", request, row -> row.getString(1)).contains("true");
  }

  void follow(Collection<Key> keys) throws SQLException {
    List<?> wanted = keys.stream().map(key -> Map.of("entity", key.entity(), "key", key.key())).toList();
    String latest = "json_to_recordset(rove.latest(?)::json) AS e(entity text, key text, source text, seq bigint)";
    tokens.follow(Flow.current(), Token.of(query(latest, wanted, row ->
        new Clock(new Key(row.getString(1), row.getString(2)), List.of(new Entry(row.getString(3), row.getLong(4))), 0))));
  }

  String export() throws SQLException {
    if (probe == null || !flows.contains(Flow.current())) enter();
    Sealed sealed = callSeal(CALLS.incrementAndGet(), "export", "");
    Token past = tokens.past(Flow.current());
    // The token's reader has seen the commit.
    if (sealed.covered()) past = past.without(entry -> entry.source().equals(probe.source));
    if (sealed.missed()) return past.join(tokens.lostAt("database")).text();
    return (sealed.ticket().isEmpty() ? past : past.join(new Ticket(sealed.ticket()).with(Ticket.COMMITTED))).text();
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
