package rove.client;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestWrapper;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/** Counts the body of a servlet's request, and keeps its {@link Visit} going if it becomes asynchronous. */
final class CountedRequest extends HttpServletRequestWrapper {
  private final HttpServletResponse response;
  private final Visit visit;
  private AsyncContext context;
  private Bytes stream;

  private CountedRequest(HttpServletRequest request, HttpServletResponse response, Visit visit) {
    super(request);
    this.response = response;
    this.visit = visit;
  }

  static HttpServletRequest of(HttpServletRequest request, HttpServletResponse response, Visit visit) {
    boolean counted = request instanceof CountedRequest
        || request instanceof ServletRequestWrapper outer && outer.isWrapperFor(CountedRequest.class);
    return counted ? request : new CountedRequest(request, response, visit);
  }

  /** Gives the context this request and its response, since writes to the container's own would not be counted. */
  @Override
  public AsyncContext startAsync() {
    return startAsync(this, response);
  }

  @Override
  public AsyncContext startAsync(ServletRequest in, ServletResponse out) {
    context = visit.outlast(super.startAsync(in, out));
    return context;
  }

  @Override
  public AsyncContext getAsyncContext() {
    AsyncContext own = super.getAsyncContext();
    return context == null ? own : context;
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    if (stream == null) stream = new Bytes(super.getInputStream());
    return stream;
  }

  private final class Bytes extends ServletInputStream {
    private final ServletInputStream in;

    Bytes(ServletInputStream in) {
      this.in = in;
    }

    private int counted(int count) {
      if (visit.upload != null) visit.upload.read(count);
      return count;
    }

    @Override
    public int read() throws IOException {
      int value = in.read();
      counted(value < 0 ? -1 : 1);
      return value;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return counted(in.read(into, offset, length));
    }

    @Override
    public int available() throws IOException {
      return in.available();
    }

    @Override
    public void close() throws IOException {
      in.close();
    }

    @Override
    public boolean isFinished() {
      return in.isFinished();
    }

    @Override
    public boolean isReady() {
      return in.isReady();
    }

    @Override
    public void setReadListener(ReadListener listener) {
      in.setReadListener(Flow.bind(ReadListener.class, listener));
    }
  }
}
