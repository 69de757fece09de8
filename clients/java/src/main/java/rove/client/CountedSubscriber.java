package rove.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow.Publisher;
import java.util.concurrent.Flow.Subscription;
import java.util.function.Supplier;
import java.util.stream.BaseStream;

/** Counts the body of a {@link RoveHttpClient}'s response, and tells when the program has all of it. */
final class CountedSubscriber<T> implements BodySubscriber<T> {
  private final BodySubscriber<T> base;
  private final Body body;
  private final Flow flow;
  private volatile boolean arrived;

  CountedSubscriber(BodySubscriber<T> base, Body body, Flow flow) {
    this.base = base;
    this.body = body;
    this.flow = flow;
  }

  @Override
  public CompletionStage<T> getBody() {
    return base.getBody().thenApply(this::watch);
  }

  /** A stream may have arrived long before the program reads it. A value that comes after the end has it all. */
  @SuppressWarnings("unchecked") // the JDK's stream is its own subscriber, whose type is InputStream
  private T watch(T value) {
    if (value instanceof InputStream stream) {
      return value == base && value.getClass().getModule() == HttpClient.class.getModule() ? (T) new Ending(stream) : value;
    }
    if (arrived && !(value instanceof BaseStream || value instanceof Publisher || value instanceof Supplier)) {
      body.finish(flow);
    }
    return value;
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    base.onSubscribe(new Subscription() {
      @Override
      public void request(long count) {
        subscription.request(count);
      }

      @Override
      public void cancel() {
        subscription.cancel();
        body.end();
      }
    });
  }

  @Override
  public void onNext(List<ByteBuffer> chunks) {
    for (ByteBuffer chunk : chunks) body.read(chunk.remaining());
    base.onNext(chunks);
  }

  @Override
  public void onError(Throwable error) {
    body.end();
    base.onError(error);
  }

  @Override
  public void onComplete() {
    arrived = true;
    base.onComplete();
    body.end();
  }

  /** Tells when its reader has seen the end. */
  private final class Ending extends InputStream {
    private final InputStream in;

    Ending(InputStream in) {
      this.in = in;
    }

    private int seen(int result) {
      if (result < 0 && arrived) body.finish(Flow.current());
      return result;
    }

    @Override
    public int read() throws IOException {
      return seen(in.read());
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return seen(in.read(into, offset, length));
    }

    @Override
    public int available() throws IOException {
      return in.available();
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
