package rove.client;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.Collections;

/** One request to a servlet container, over all its dispatches. */
final class Visit implements AsyncListener {
  final Flow flow;
  final Reply reply;
  /** The request's body if that must be counted, or else null. */
  final Body upload;

  private int depth;
  private volatile boolean asynchronous;
  /** The program's listeners that may yet emit in onComplete. The visit listens before them all, and after each. */
  private int listeners;

  Visit(Tokens tokens, HttpServletRequest request, HttpServletResponse response) {
    Fields fields = name -> Collections.list(request.getHeaders(name));
    String library = fields.get(Fields.STREAM);
    boolean direct = !library.isEmpty() || !fields.lines(Fields.CONTEXT).isEmpty();
    Token received = tokens.receiveAlone(direct ? fields.get(Fields.CONTEXT) : Baggage.tokenIn(fields.get(Baggage.FIELD)));
    flow = Flow.serving(received, tokens);
    upload = Body.expect(tokens, flow, received, fields);
    // A cache may give the response to anyone, so it depends on who has asked only if it says so in Vary.
    boolean cacheable = request.getMethod().matches("GET|HEAD");
    boolean keeps = library.startsWith(Fields.KEEPS);
    boolean echoes = !keeps && !fields.get(Fields.CONTEXT).isEmpty();
    Audience to = cacheable && !tokens.lacksSecret() && !echoes
        ? Audience.ANYONE : Audience.behind(request.getRemoteAddr(), fields);
    boolean varies = cacheable && (echoes || to == Audience.INSIDERS);
    reply = new Reply(tokens, flow, response, new Reply.Caller(received, to, echoes, varies, cacheable && !varies));
  }

  synchronized void beginDispatch() {
    if (depth++ > 0) return;
    asynchronous = false;
    reply.open();
  }

  synchronized void endDispatch() {
    if (--depth == 0 && !asynchronous) endUnlessHeard();
  }

  /** Keeps the visit going after its dispatch. Returns a context that carries the flow, and that shows the end in time. */
  AsyncContext outlast(AsyncContext context) {
    asynchronous = true;
    context.addListener(this);
    return Proxies.around(AsyncContext.class, context, (method, args, proceed) -> {
      switch (method.getName()) {
        case "start" -> args.set(0, Flow.bindTo(flow, Runnable.class, (Runnable) args.get(0)));
        case "addListener" -> {
          args.set(0, Flow.bindTo(flow, AsyncListener.class, (AsyncListener) args.get(0)));
          proceed.call();
          listenAgain(context);
          return null;
        }
        case "complete" -> complete();
        default -> { }
      }
      return proceed.call();
    });
  }

  private synchronized void listenAgain(AsyncContext context) {
    context.addListener(this);
    listeners++;
  }

  /** Within a dispatch, the container completes the response only once that has returned. */
  private synchronized void complete() {
    asynchronous = false;
    if (depth == 0) endUnlessHeard();
  }

  private void endUnlessHeard() {
    if (listeners == 0) {
      end();
    } else {
      reply.write(0);
    }
  }

  private void end() {
    if (upload != null) upload.end();
    reply.end();
  }

  @Override
  public synchronized void onComplete(AsyncEvent event) {
    if (listeners == 0) {
      end();
    } else {
      listeners--;
    }
  }

  /** The container is about to answer by itself. */
  @Override
  public void onTimeout(AsyncEvent event) {
    reply.write(0);
  }

  @Override
  public void onError(AsyncEvent event) {}

  /** A new cycle has none of the last one's listeners. */
  @Override
  public synchronized void onStartAsync(AsyncEvent event) {
    listeners = 0;
  }
}
