package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;

/** Tells a {@link Reply} of all that a servlet does to its response, and holds nothing back. */
final class CountedResponse extends HttpServletResponseWrapper {
  private static final StackWalker STACK = StackWalker.getInstance();

  private final Reply reply;
  private Bytes stream;
  private Chars chars;

  private CountedResponse(HttpServletResponse response, Reply reply) {
    super(response);
    this.reply = reply;
  }

  static HttpServletResponse of(HttpServletResponse response, Reply reply) {
    boolean counted = response instanceof CountedResponse
        || response instanceof ServletResponseWrapper outer && outer.isWrapperFor(CountedResponse.class);
    return counted ? response : new CountedResponse(response, reply);
  }

  @Override
  public void setHeader(String name, String value) {
    if (Fields.isOwn(name)) {
      reply.copy(name, value);
    } else {
      super.setHeader(name, value);
    }
  }

  @Override
  public void addHeader(String name, String value) {
    if (Fields.isOwn(name)) {
      reply.copy(name, value);
    } else {
      super.addHeader(name, value);
    }
  }

  @Override
  public void flushBuffer() throws IOException {
    reply.write(0);
    super.flushBuffer();
  }

  @Override
  public void sendError(int status) throws IOException {
    reply.write(0);
    super.sendError(status);
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    reply.write(0);
    super.sendError(status, message);
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    reply.write(0);
    super.sendRedirect(location);
  }

  @Override
  public void reset() {
    super.reset();
    reply.reset();
  }

  @Override
  public void resetBuffer() {
    super.resetBuffer();
    reply.reset();
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    ServletOutputStream out = super.getOutputStream();
    if (stream == null || stream.out != out) stream = new Bytes(out);
    return stream;
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    if (STACK.walk(frames -> frames.skip(1).limit(1).anyMatch(CountedResponse::endsForward)) && suspend()) {
      return new PrintWriter(Writer.nullWriter());
    }
    PrintWriter out = super.getWriter();
    if (chars == null || chars.base != out) chars = new Chars(out);
    chars.charset = Charset.forName(getCharacterEncoding());
    return chars.printer;
  }

  /** After a forward, Tomcat closes the writer of a wrapped response, which sends it. Its own it only suspends. */
  private static boolean endsForward(StackWalker.StackFrame caller) {
    return caller.getClassName().equals("org.apache.catalina.core.ApplicationDispatcher");
  }

  /** Does what Tomcat would have done without this wrapper. Returns false if there is another beneath it. */
  private boolean suspend() {
    reply.write(0);
    try {
      getResponse().getClass().getMethod("finish").invoke(getResponse());
      return true;
    } catch (ReflectiveOperationException e) {
      return false;
    }
  }

  private final class Bytes extends ServletOutputStream {
    private final ServletOutputStream out;

    Bytes(ServletOutputStream out) {
      this.out = out;
    }

    @Override
    public void write(int value) throws IOException {
      reply.write(1);
      out.write(value);
    }

    @Override
    public void write(byte[] data, int offset, int length) throws IOException {
      reply.write(length);
      out.write(data, offset, length);
    }

    /** Some containers use the response's encoding here. A wrong count only leaves the caller unsure. */
    @Override
    public void print(String text) throws IOException {
      reply.write(String.valueOf(text).length());
      out.print(text);
    }

    @Override
    public void flush() throws IOException {
      reply.write(0);
      out.flush();
    }

    @Override
    public void close() throws IOException {
      reply.write(0);
      out.close();
    }

    @Override
    public boolean isReady() {
      return out.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      out.setWriteListener(Flow.bind(WriteListener.class, listener));
    }
  }

  private final class Chars extends Writer {
    private final PrintWriter base;
    private final PrintWriter printer = new PrintWriter(this) {
      @Override
      public boolean checkError() {
        reply.write(0);
        return base.checkError();
      }

      /** The container decides whether that ends the response. In an include it does not. */
      @Override
      public void close() {
        Chars.this.close();
      }
    };
    private Charset charset;

    Chars(PrintWriter base) {
      this.base = base;
    }

    @Override
    public void write(char[] text, int offset, int length) {
      CharBuffer written = CharBuffer.wrap(text, offset, length);
      reply.write(charset.equals(UTF_8) ? Texts.utf8Length(written) : charset.encode(written).remaining());
      base.write(text, offset, length);
    }

    @Override
    public void flush() {
      reply.write(0);
      base.flush();
    }

    @Override
    public void close() {
      reply.write(0);
      base.close();
    }
  }
}
