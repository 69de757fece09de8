package rove.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.SubmissionPublisher;
import okhttp3.Callback;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;

/** Makes requests with either HTTP library. */
interface Caller {
  /** Starts a GET, or a POST if the upload is not null. */
  Future<Answer> call(String url, Upload upload);

  record Answer(int status, Map<String, List<String>> fields, InputStream body) {}

  /** A body that is written while it is sent, and can be sent again. */
  final class Upload {
    private final List<byte[]> chunks = new ArrayList<>();

    /** Null ends it. */
    synchronized void add(byte[] chunk) {
      chunks.add(chunk);
      notifyAll();
    }

    synchronized byte[] await(int index) {
      try {
        while (chunks.size() <= index) wait();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
      return chunks.get(index);
    }

    BodyPublisher forJdk() {
      return BodyPublishers.fromPublisher(subscriber -> Threads.daemon("upload", () -> {
        try (var publisher = new SubmissionPublisher<ByteBuffer>()) {
          publisher.subscribe(subscriber);
          for (int i = 0; await(i) != null; i++) publisher.submit(ByteBuffer.wrap(await(i)));
        }
      }).start());
    }

    RequestBody forOkHttp() {
      return new RequestBody() {
        @Override
        public MediaType contentType() {
          return null;
        }

        @Override
        public void writeTo(BufferedSink sink) throws IOException {
          for (int i = 0; await(i) != null; i++) sink.write(await(i)).flush();
        }
      };
    }
  }

  /** With a null client it has no wrapper. */
  static Caller jdk(Rove rove, HttpClient.Builder builder) {
    builder.followRedirects(HttpClient.Redirect.NORMAL);
    HttpClient http = rove == null ? builder.build() : new RoveHttpClient(rove, builder);
    return (url, upload) -> {
      HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url));
      if (url.startsWith("http:")) request.version(HttpClient.Version.HTTP_1_1);
      if (upload != null) request.POST(upload.forJdk());
      return http.sendAsync(request.build(), BodyHandlers.ofInputStream())
          .thenApply(response -> new Answer(response.statusCode(), response.headers().map(), response.body()));
    };
  }

  static Caller okHttp(Rove rove, OkHttpClient.Builder builder) {
    OkHttpClient bare = builder.readTimeout(Duration.ZERO).writeTimeout(Duration.ZERO).build();
    bare.dispatcher().setMaxRequestsPerHost(bare.dispatcher().getMaxRequests());
    OkHttpClient http = rove == null ? bare : RoveOkHttp.wrap(rove, bare);
    return (url, upload) -> {
      Request.Builder request = new Request.Builder().url(url);
      if (upload != null) request.post(upload.forOkHttp());
      CompletableFuture<Answer> answer = new CompletableFuture<>();
      http.newCall(request.build()).enqueue(new Callback() {
        @Override
        public void onResponse(okhttp3.Call call, Response response) {
          answer.complete(new Answer(response.code(), response.headers().toMultimap(), response.body().byteStream()));
        }

        @Override
        public void onFailure(okhttp3.Call call, IOException error) {
          answer.completeExceptionally(error);
        }
      });
      return answer;
    };
  }
}
