package rove.client;

import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One client's way between flows and the texts that leave and enter its process. A null flow stands for none. */
final class Tokens {
  /** Ends the token of a response that a cache may give to anyone, and that so lacks its caller's past. It is an empty token. */
  static final String SHARED_MARK = ",r1.AI3vAtI";
  /** The length that one key's token should not pass. */
  static final int KEY_BYTES = 128;
  static final String NO_FLOW = "its thread is in no flow; use RoveFilter, Rove.importFlow or Flow.fork,"
      + " and wrap executors with Flow.carrying";

  /** For a request's URL and all its headers. Tomcat allows them 8 KiB, and the rest is for what other layers add. */
  private static final int REQUEST_BYTES = 7000;
  /** For all of a response's headers. With its defaults nginx reads them into 4 KiB, or answers 502. */
  private static final int RESPONSE_BYTES = 3500;
  /** Holds a sealed token of two references, however long the other headers are. */
  private static final int MIN_TOKEN_BYTES = 192;
  /** Bounds the sealed tokens that wait for the cluster's secret. */
  private static final int MAX_UNOPENED_BYTES = 4 << 20;

  final Notes notes;
  final Strays strays;
  final Exit exit;
  final Settings settings;

  private final AtomicLong unopenedBytes = new AtomicLong();

  /** A token that was put in a note, and what stands for it. A flow's later headers need only add what is new. */
  record Spilled(Token token, Token reference) {}

  Tokens(Settings settings, Notes notes, Exit exit) {
    this.settings = settings;
    this.notes = notes;
    this.exit = exit;
    strays = new Strays(notes);
  }

  /** The flow that holds the bodies of some work. */
  Flow orStrays(Flow flow) {
    return flow == null ? strays.rest : flow;
  }

  /** A flow's token, narrowed, and with what work outside any flow may add to it. */
  Token past(Flow flow) {
    if (flow == null) {
      if (strays.hasEvents()) settings.errors().forgot("a token may have to follow an event, but " + NO_FLOW);
      return narrow(strays.addToToken(Token.EMPTY, Strays.Origin.NONE));
    }
    flow.shorten(this::narrow);
    Token past = flow.isBorrowed() ? strays.doubtUnlisted(flow.token()) : flow.token();
    return narrow(strays.addToToken(past, flow.origin));
  }

  /** The same for the response of a handler's flow. */
  Token gains(Flow flow) {
    return narrow(strays.addToToken(flow.gains(), flow.origin));
  }

  /** A token with the same past, in which a reference stands for each wide clock. */
  private Token narrow(Token given) {
    Token token = notes.shed(given);
    List<Clock> wide = new ArrayList<>();
    for (Clock clock : token.clocks().values()) {
      List<Entry> own = Entry.beyond(clock.latest(), token.refs());
      if (own.size() > 1 && Token.of(clock.with(own)).text().length() > KEY_BYTES) wide.add(clock);
    }
    if (wide.isEmpty()) return token;
    List<Entry> reference = List.of(notes.spill(Token.of(wide)));
    return token.with(wide.stream().map(clock -> clock.with(reference)).toList());
  }

  int requestBudget(int otherBytes) {
    return settings.headerBytes() > 0 ? settings.headerBytes() : Math.max(REQUEST_BYTES - otherBytes, MIN_TOKEN_BYTES);
  }

  int responseBudget(int otherBytes) {
    return settings.headerBytes() > 0 ? settings.headerBytes() : Math.max(RESPONSE_BYTES - otherBytes, MIN_TOKEN_BYTES);
  }

  /** A flow's token as text within a budget, with the reference to a call or null. What does not fit goes in a note. */
  String text(Flow flow, Token token, Call call, Audience to, int budget) {
    Sealer sealer = to == Audience.ANYONE || to == Audience.INSIDERS && settings.alwaysSeal() ? settings.sealer() : null;
    Token open = call == null ? Token.EMPTY : Token.refer(call.reference());
    TokenWriter.Fitted fitted = TokenWriter.fit(token.join(open), budget, sealer);
    Spilled earlier = orStrays(flow).spilled();
    if (!fitted.whole() && earlier != null && token.covers(earlier.token)) {
      fitted = TokenWriter.fit(token.since(earlier.token).join(earlier.reference).join(open), budget, sealer);
    }
    if (!fitted.whole()) {
      Token reference = Token.refer(notes.spill(token));
      orStrays(flow).remember(new Spilled(token, reference));
      fitted = TokenWriter.fit(reference.join(open), budget, sealer);
    }
    exit.deliver();
    return fitted.text();
  }

  boolean lacksSecret() {
    return settings.sealer().lacksSecret();
  }

  /** {@link #receive} for tokens that stand for all of their sender's past. */
  Token receiveAlone(String text) {
    boolean unjoined = text.endsWith(SHARED_MARK) && text.indexOf(',') == text.lastIndexOf(',');
    return receive(text).join(unjoined ? Token.LOST : Token.EMPTY);
  }

  /** Reads a token, and reports damage. One that the cluster's secret may yet open becomes a reference to a note. */
  Token receive(String text) {
    if (text == null || text.isEmpty()) return Token.EMPTY;
    boolean early = settings.sealer().awaitsSecret();
    try {
      return TokenReader.parse(text, settings.sealer());
    } catch (ProtocolException e) {
      if (early && e instanceof Sealer.OtherSecretException
          && unopenedBytes.addAndGet(text.length()) <= MAX_UNOPENED_BYTES) {
        return openLater(text);
      }
      settings.errors().forgot("a token is damaged: " + e.getMessage());
      return Token.LOST;
    }
  }

  private Token openLater(String text) {
    Sealer sealer = settings.sealer();
    Notes.Note note = notes.open(
        about -> List.of(new Notes.Part(Entry.counted(0), sealer.awaitsSecret() ? Token.LOST : receive(text))), false);
    sealer.whenInformed(note::end);
    return Token.refer(note.reference.withMark(Entry.counted(0)));
  }

  void follow(Flow flow, Token token) {
    if (flow != null) {
      token.clocks().keySet().forEach(strays.heardByFlows::add);
      if (token.lossy() || !token.refs().isEmpty()) strays.heardByFlows.addUnnamed();
      flow.absorb(token, this);
    } else if (strays.addReply(token, this)) {
      settings.errors().forgot("a token came back, but " + NO_FLOW);
    }
  }

  /** Records that some work has heard from another process, but did not get its token. */
  void lose(Flow flow, String cause) {
    lose(flow, cause, Token.LOST);
  }

  void lose(Flow flow, String cause, Token standIn) {
    settings.errors().forgot(cause);
    follow(flow, standIn);
  }

  /** {@link Token#LOST}, with a reference that tells verdicts which call has caused the doubt. */
  Token lostAt(String host) {
    int dot = settings.process().lastIndexOf('.');
    String writer = "lost:" + (dot < 0 ? "unnamed" : settings.process().substring(0, dot)) + " -> " + host;
    String source = "?" + writer.substring(0, Math.min(writer.length(), 200)) + "?0";
    return Token.LOST.join(Token.refer(new Entry(source, Entry.counted(0))));
  }
}
