package rove.client;

import jakarta.servlet.http.HttpServletResponse;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Keeps rove's fields in a servlet's response. A container may send the header at any moment, so while the servlet can
 * still write, the header always has the reference of an open call. Until it has left, it is replaced with a newer one
 * before a write, and at the end with one that has the whole flow and needs no reference.
 */
final class Reply {
  private static final String VARY = "Rove-Context, Rove-Stream";

  private final Tokens tokens;
  private final Flow flow;
  private final HttpServletResponse response;
  private final Caller caller;
  /** What a gateway has copied of its origin's fields. */
  private final Map<String, String> copied = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final List<Body> relayed = new ArrayList<>();
  private boolean open;
  /** The call that the header refers to, or null. */
  private Call call;
  private long bytes;
  /** The flow's changes as the header has them, or -1 if the next write must stamp it anyway. */
  private long stamped = -1;
  /** The pasts of the other flows that have written before the header left. */
  private Token writers = Token.EMPTY;
  /** The latest other flow to write, and its changes then. */
  private Flow writer;
  private long writerChanges;

  /**
   * What a request says of its sender: its token, and who may be behind it.
   *
   * @param echoes it may keep only the response's token, so it gets its own back
   * @param varies a cache must not give its response to others
   * @param shared a cache may do so
   */
  record Caller(Token token, Audience audience, boolean echoes, boolean varies, boolean shared) {}

  Reply(Tokens tokens, Flow flow, HttpServletResponse response, Caller caller) {
    this.tokens = tokens;
    this.flow = flow;
    this.response = response;
    this.caller = caller;
  }

  /** Precedes a dispatch. That of an error page may follow the end. */
  synchronized void open() {
    if (open) return;
    open = true;
    stamp();
    stamped = -1; // the servlet's own headers will take some of the token's room
  }

  /** Takes one of rove's fields that the servlet has set. */
  synchronized void copy(String name, String value) {
    if (value == null || value.isEmpty()) return;
    copied.merge(name, value, (earlier, later) -> earlier + "," + later);
    stamp();
  }

  /** Precedes a write of so many bytes, or anything else that may send the header. */
  synchronized void write(long count) {
    if (!open) return;
    hearWriter();
    if (stamped != flow.changes()) stamp();
    bytes += count;
    if (call != null && count > 0) call.wrote(count);
  }

  /** Follows the loss of the buffer, and perhaps of the header. */
  synchronized void reset() {
    bytes = 0;
    stamp();
  }

  /** Precedes the end of the response. */
  synchronized void end() {
    if (!open) return;
    open = false;
    hearWriter();
    relayed.forEach(Body::end);
    try {
      stamp();
    } finally {
      if (call != null) call.end();
    }
  }

  /** Takes the past of the current flow, if it writes for the servlet, as with a long poll. */
  private void hearWriter() {
    Flow current = Flow.current();
    if (current == null || flow.hears(current)) return;
    if (current == writer && current.changes() == writerChanges && current.arriving().isEmpty()) return;
    writer = current;
    writerChanges = current.changes();
    Token past = current.request() == caller.token ? current.token().beyond(caller.token) : tokens.past(current);
    if (!response.isCommitted()) writers = writers.join(past);
    stamped = -1;
    synchronized (flow.lock) {
      if (call != null) call.gain(past);
    }
  }

  private void stamp() {
    if (response.isCommitted()) return;
    takeCopied();
    stamped = flow.changes();
    Call fresh = open ? new Call(tokens, flow, bytes) : null;
    Token news = tokens.gains(flow).join(writers).join(caller.echoes ? caller.token : Token.EMPTY);
    String mark = caller.shared ? Tokens.SHARED_MARK : "";
    String own = tokens.text(flow, news, fresh, caller.audience, tokens.responseBudget(otherBytes()) - mark.length());
    String text = (own.isEmpty() ? mark.replace(",", "") : own) + mark;
    set(Fields.CONTEXT, text);
    set(Fields.NOTE, fresh == null ? "" : Fields.digest(fresh.reference()));
    set(Fields.STREAM, "whole");
    if (caller.varies && !response.getHeaders("Vary").contains(VARY)) response.addHeader("Vary", VARY);
    boolean taken = text.equals(Objects.requireNonNullElse(response.getHeader(Fields.CONTEXT), "")); // not in an include
    Call unused = taken ? call : fresh;
    if (unused != null) unused.withdraw();
    if (taken) call = fresh;
  }

  /** The flow may not be the one that asked for the response that it relays. */
  private void takeCopied() {
    if (copied.isEmpty()) return;
    Token origin = tokens.receive(copied.get(Fields.CONTEXT)).beyond(caller.token);
    tokens.follow(flow, origin);
    List<Entry> unread = Entry.without(origin.refs(), reference -> !flow.raise(reference).isUnread());
    if (!copied.containsKey(Fields.NOTE) || unread.isEmpty()) return;
    Body body = new Body(unread);
    relayed.add(body);
    flow.hold(body, tokens);
    copied.clear();
  }

  /** Before Servlet 6.1 a container need not let a field be removed, and it then stays empty. */
  private void set(String name, String value) {
    if (value.isEmpty() && response.containsHeader(name)) response.setHeader(name, null);
    if (!value.isEmpty() || response.containsHeader(name)) response.setHeader(name, value);
  }

  private int otherBytes() {
    Fields fields = name -> List.copyOf(response.getHeaders(name));
    return fields.size(new HashSet<>(response.getHeaderNames()));
  }
}
