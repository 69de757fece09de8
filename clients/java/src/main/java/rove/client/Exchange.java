package rove.client;

import java.net.ProtocolException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One attempt at an HTTP request, whichever library makes it. */
final class Exchange {
  /** The call of a body that is streamed, or null. */
  final Call upload;

  private final Rove rove;
  private final Tokens tokens;
  private final Flow flow;
  private final String route;
  private final boolean baggage;
  private volatile Entry refusals;

  /** Where a request goes. */
  record Target(String method, String host, int port, String path) {}

  Exchange(Rove rove, Flow flow, Target target, boolean streamed) {
    this.rove = rove;
    this.flow = flow;
    tokens = rove.tokens;
    route = Routes.name(target.method, target.host + (target.port < 0 ? "" : ":" + target.port), target.path);
    baggage = Baggage.goesTo(target.host, tokens.settings.baggageHosts());
    upload = streamed ? new Call(tokens, flow, 0) : null;
  }

  /** The fields to set in a request. An empty one is to be removed. */
  Map<String, String> stamp(Fields request, Audience to) {
    return stamp(request, to, null);
  }

  /** The same for a request that may be repeated unseen, with the reference to its refusals, or null. */
  Map<String, String> stamp(Fields request, Audience to, Entry reference) {
    refusals = reference;
    Token given = tokens.receive(request.get(Fields.CONTEXT));
    Token sent = given.join(tokens.past(flow));
    Token whole = reference == null ? sent : sent.join(Token.refer(reference));
    Map<String, String> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    fields.put(Fields.CONTEXT, tokens.text(flow, whole, upload, to, tokens.requestBudget()));
    fields.put(Fields.NOTE, upload == null ? "" : Fields.digest(upload.reference()));
    // A gateway that copies a token here will copy the response's back, so that must leave nothing out.
    fields.put(Fields.STREAM, given.isEmpty() ? Fields.KEEPS : "");
    if (baggage) {
      String text = tokens.text(flow, sent.join(Token.LOST), null, Audience.ANYONE, Baggage.TOKEN_BYTES);
      fields.put(Baggage.FIELD, Baggage.with(request.get(Baggage.FIELD), text));
    }
    return fields;
  }

  /** Takes the response's token. Returns its body if that must be counted, or else null. */
  Body answered(int status, Fields response) {
    Token reply = tokens.receive(response.get(Fields.CONTEXT));
    String library = response.get(Fields.STREAM);
    if (library.isEmpty() && reply.isEmpty()) {
      unstamped(status);
      return null;
    }
    rove.routes.note(route, reply.clocks().isEmpty() ? Routes.Kind.STAMPED : Routes.Kind.TELLING);
    Token news = newsIn(reply);
    tokens.follow(flow, news);
    if (library.equals(Fields.OPEN)) tokens.lose(flow, "a service with an earlier client has streamed its response");
    return Body.expect(tokens, flow, news, response);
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

  private void unstamped(int status) {
    Routes.Kind kind = rove.routes.note(route, status < 500 ? Routes.Kind.PLAIN : Routes.Kind.UNKNOWN);
    if (baggage) {
      if (flow != null) tokens.follow(flow, Token.LOST);
    } else if (flow == null ? kind == Routes.Kind.TELLING : kind != Routes.Kind.PLAIN) {
      // Doubt in no flow reaches all the process's later work, so one failed health check must not cause it.
      tokens.lose(flow, "the " + status + " from " + route + " has passed no middleware, so events may be missing");
    }
  }

  void failed(Throwable error) {
    endUpload();
    boolean unreadable = Stream.iterate(error, Objects::nonNull, Throwable::getCause).limit(8)
        .anyMatch(cause -> cause instanceof ProtocolException || cause instanceof NumberFormatException);
    if (unreadable) tokens.lose(flow, "the answer from " + route + " could not be read: " + error);
  }

  void endUpload() {
    if (upload != null) upload.end();
  }
}
