package rove.client;

/** What {@link Options#onError} hears of, and what flushing and closing throw. */
public final class RoveException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Code code;

  /** The kinds of failure. */
  public enum Code { DROPPED, REFUSED, FORGOTTEN, CONNECTION }

  RoveException(Code code, String message) {
    super("rove: " + message, null, true, false);
    this.code = code;
  }

  /** The kind of failure. */
  public Code code() {
    return code;
  }
}
