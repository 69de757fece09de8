package rove.client;

import java.net.ProtocolException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One attempt at an HTTP request, whichever library makes it. */
final class Exchange {
  /** A guess at the headers that a response has beside its token. */
  private static final int OTHER_HEADER_BYTES = 1000;

  /** The call of a body that is streamed, or null. */
  final Call upload;

  private final Rove rove;
  private final Tokens tokens;
  private final Flow flow;
  private final Target target;
  private final boolean baggage;
  private volatile Entry refusals;
  /** The token that the program has put in the request. */
  private volatile Token given = Token.EMPTY;
  private volatile Token sent = Token.EMPTY;

  /** Where a request goes. */
  record Target(String host, int port, String path) {
    String authority() {
      return port == 80 || port == 443 ? host : host + ":" + port;
    }
  }

  Exchange(Rove rove, Flow flow, Target target, boolean streamed) {
    this.rove = rove;
    this.flow = flow;
    tokens = rove.tokens;
    this.target = target;
    baggage = Baggage.goesTo(target.host, tokens.settings.baggageHosts());
    upload = streamed ? new Call(tokens, flow, 0) : null;
  }

  /** The fields to set in a request whose URL and other fields take so many bytes. An empty one is to be removed. */
  Map<String, String> stamp(Fields request, int headBytes, Audience to) {
    return stamp(request, headBytes, to, null);
  }

  /** The same for a request that may be repeated unseen, with the reference to its refusals, or null. */
  Map<String, String> stamp(Fields request, int headBytes, Audience to, Entry reference) {
    refusals = reference;
    given = tokens.receiveAlone(request.get(Fields.CONTEXT));
    sent = given.join(tokens.past(flow));
    Token whole = reference == null ? sent : sent.join(Token.refer(reference));
    Map<String, String> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    fields.put(Fields.NOTE, upload == null ? "" : Fields.digest(upload.reference()));
    fields.put(Fields.STREAM, Fields.KEEPS);
    if (baggage) {
      String text = tokens.text(flow, sent.join(Token.LOST), null, Audience.ANYONE, Baggage.TOKEN_BYTES);
      fields.put(Baggage.FIELD, Baggage.with(request.get(Baggage.FIELD), text));
    }
    int budget = tokens.requestBudget(headBytes + fields.getOrDefault(Baggage.FIELD, "").length());
    fields.put(Fields.CONTEXT, tokens.text(flow, whole, upload, to, budget));
    return fields;
  }

  /** Takes the response's token. Returns its body if that must be counted, or else null. */
  Body answered(int status, Fields response) {
    Token reply = tokens.receive(response.get(Fields.CONTEXT));
    String library = response.get(Fields.STREAM);
    boolean stamped = !library.isEmpty() || !reply.isEmpty();
    if (!stamped && baggage) {
      tokens.follow(flow, tokens.lostAt(target.authority()));
    } else if (rove.hosts.mayBeReplaced(target, stamped, flow == null ? 0 : status)) {
      String cause = "an answer from " + target.authority() + " has passed no middleware, so a handler's events may be"
          + " missing; put RoveFilter first, or list a service that has no events in ROVE_UNINSTRUMENTED";
      tokens.lose(flow, cause, tokens.lostAt(target.authority()));
    }
    if (!stamped) return null;
    Token news = newsIn(reply);
    tokens.follow(flow, news.join(beyondRequest(given))); // the response leaves that out
    return Body.expect(tokens, flow, news, response);
  }

  private Token beyondRequest(Token token) {
    return flow == null ? token : token.beyond(flow.request());
  }

  /**
   * The response's token with what the request had, or "" if it can stay. A gateway that has copied a token into the
   * request will copy this one back, to a caller that may lack the gateway's own past.
   */
  String putBack(Fields response) {
    Token own = given.isEmpty() || response.get(Fields.STREAM).isEmpty() ? Token.EMPTY : beyondRequest(sent);
    if (own.isEmpty()) return "";
    Token whole = own.join(tokens.receive(response.get(Fields.CONTEXT)));
    return tokens.text(flow, whole, null, Audience.ANYONE, tokens.responseBudget(OTHER_HEADER_BYTES));
  }

  /** Takes the token of a response that the library has answered by itself. */
  void refused(Fields response) {
    tokens.follow(flow, newsIn(tokens.receive(response.get(Fields.CONTEXT))));
  }

  private Token newsIn(Token reply) {
    return without(without(reply, refusals), upload == null ? null : upload.reference());
  }

  /** Takes out a reference, if it is not null, that has only come back. */
  static Token without(Token reply, Entry reference) {
    return reference == null ? reply : reply.without(entry -> entry.source().equals(reference.source()));
  }

  void failed(Throwable error) {
    endUpload();
    boolean unreadable = Stream.iterate(error, Objects::nonNull, Throwable::getCause).limit(8)
        .anyMatch(cause -> cause instanceof ProtocolException || cause instanceof NumberFormatException);
    if (unreadable) tokens.lose(flow, "the answer from " + target.host + " could not be read: " + error);
  }

  void endUpload() {
    if (upload != null) upload.end();
  }
}
