package rove.client;

import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow.Subscriber;
import java.util.concurrent.Flow.Subscription;
import java.util.regex.Pattern;

/** The body of a {@link RoveHttpClient}'s request that is made while it is sent. */
record CountedPublisher(BodyPublisher base, Call call) implements BodyPublisher {
  /** The JDK's publishers of memory and files. It has no other way to tell them. */
  private static final Pattern MADE = Pattern.compile("jdk\\.internal\\..*\\$(ByteArray|String|File|Empty)Publisher");

  static boolean isStreamed(BodyPublisher body) {
    return body.contentLength() != 0 && !MADE.matcher(body.getClass().getName()).matches();
  }

  @Override
  public long contentLength() {
    return base.contentLength();
  }

  @Override
  public void subscribe(Subscriber<? super ByteBuffer> sink) {
    base.subscribe(new Subscriber<ByteBuffer>() {
      @Override
      public void onSubscribe(Subscription subscription) {
        sink.onSubscribe(subscription);
      }

      @Override
      public void onNext(ByteBuffer chunk) {
        if (chunk.hasRemaining()) call.wrote(chunk.remaining());
        sink.onNext(chunk);
      }

      @Override
      public void onError(Throwable error) {
        call.end();
        sink.onError(error);
      }

      @Override
      public void onComplete() {
        if (contentLength() < 0) call.wrote(0); // the other side sees the end only after this
        call.end();
        sink.onComplete();
      }
    });
  }
}
