package rove.client;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.MultipartBody;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okhttp3.ResponseBody;
import okio.Buffer;
import okio.BufferedSink;
import okio.ForwardingSink;
import okio.ForwardingSource;
import okio.Okio;

/** Carries order through OkHttp 3.13 or later, which the program must bring. */
public final class RoveOkHttp {
  private final Rove rove;
  /** The flow that made each call. An enqueued one runs on another thread. */
  private final Map<okhttp3.Call, Flow> flows = Collections.synchronizedMap(new WeakHashMap<>());

  private RoveOkHttp(Rove rove) {
    this.rove = rove;
  }

  /** A client whose requests, redirects and retries carry the flow that called {@code newCall}, and add to it. */
  public static OkHttpClient wrap(Rove rove, OkHttpClient client) {
    RoveOkHttp adapter = new RoveOkHttp(rove);
    OkHttpClient.Builder builder = client.newBuilder().addInterceptor(adapter::takeCached);
    return builder.addNetworkInterceptor(adapter::intercept).eventListenerFactory(call -> {
      adapter.flows.put(call, Flow.current()); // no other hook runs on the thread that makes the call
      return client.eventListenerFactory().create(call);
    }).build();
  }

  /** No network interceptor sees what comes from OkHttp's own cache. */
  private Response takeCached(Interceptor.Chain chain) throws IOException {
    Response last = chain.proceed(chain.request());
    Body body = null;
    for (Response hop = last; hop != null; hop = hop.priorResponse()) {
      if (hop.cacheResponse() == null || hop.networkResponse() != null && hop.networkResponse().code() != 304) continue;
      Body stored = new Exchange(rove, flowOf(chain), targetOf(hop.request()), false)
          .answered(hop.cacheResponse().code(), hop.cacheResponse()::headers);
      if (hop == last) {
        body = stored;
      } else if (stored != null) {
        stored.end();
      }
    }
    return body == null ? last : last.newBuilder().body(counted(last.body(), body)).build();
  }

  private Flow flowOf(Interceptor.Chain chain) {
    return flows.getOrDefault(chain.call(), Flow.current());
  }

  private static Exchange.Target targetOf(Request request) {
    return new Exchange.Target(request.url().host(), request.url().port(), request.url().encodedPath());
  }

  private Response intercept(Interceptor.Chain chain) throws IOException {
    Request request = chain.request();
    var url = request.url();
    var named = chain.call().request().url();
    Flow flow = flowOf(chain);
    Exchange exchange = new Exchange(rove, flow, targetOf(request), isStreamed(request.body()));
    Audience to = url.host().equals(named.host()) && url.port() == named.port() ? Audience.at(url.host()) : Audience.ANYONE;
    Response response;
    try {
      Request.Builder stamped = request.newBuilder();
      Fields head = request::headers;
      exchange.stamp(head, url.toString().length() + head.size(request.headers().names()), to).forEach((name, value) -> {
        stamped.removeHeader(name);
        if (!value.isEmpty()) stamped.addHeader(name, value);
      });
      if (exchange.upload != null) stamped.method(request.method(), new Upload(request.body(), exchange.upload, flow));
      response = chain.proceed(stamped.build());
    } catch (IOException | RuntimeException e) {
      exchange.failed(e);
      throw e;
    }
    exchange.endUpload();
    Body body = exchange.answered(response.code(), response::headers);
    String whole = exchange.putBack(response::headers);
    if (!whole.isEmpty()) response = response.newBuilder().header(Fields.CONTEXT, whole).build();
    return body == null ? response : response.newBuilder().body(counted(response.body(), body)).build();
  }

  /** OkHttp's own bodies are of memory and files. */
  private static boolean isStreamed(RequestBody body) {
    if (body instanceof MultipartBody whole) return whole.parts().stream().anyMatch(part -> isStreamed(part.body()));
    return body != null && !body.getClass().getName().startsWith("okhttp3.");
  }

  private static ResponseBody counted(ResponseBody base, Body body) {
    return ResponseBody.create(base.contentType(), base.contentLength(), Okio.buffer(new ForwardingSource(base.source()) {
      @Override
      public long read(Buffer into, long most) throws IOException {
        long count = super.read(into, most);
        body.read(count);
        return count;
      }

      @Override
      public void close() throws IOException {
        body.end();
        super.close();
      }
    }));
  }

  /** A body that is made while it is sent. */
  private static final class Upload extends RequestBody {
    private final RequestBody base;
    private final Call call;
    private final Flow flow;

    Upload(RequestBody base, Call call, Flow flow) {
      this.base = base;
      this.call = call;
      this.flow = flow;
    }

    @Override
    public MediaType contentType() {
      return base.contentType();
    }

    @Override
    public long contentLength() throws IOException {
      return base.contentLength();
    }

    @Override
    public void writeTo(BufferedSink sink) throws IOException {
      boolean endTells = contentLength() < 0;
      BufferedSink counted = Okio.buffer(new ForwardingSink(sink) {
        @Override
        public void write(Buffer from, long count) throws IOException {
          call.wrote(count);
          super.write(from, count);
          sink.emit(); // or else the bytes would wait in a second buffer
        }

        @Override
        public void close() throws IOException {
          if (endTells) call.wrote(0);
          call.end();
          super.close();
        }
      });
      Flow.Scope scope = Flow.switchTo(flow);
      try (scope) {
        base.writeTo(counted);
      }
      counted.close();
    }
  }
}
