package rove.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The client's clock. Its times and spans are in milliseconds. */
final class Time {
  /** Later than any time, and small enough to add to one. */
  static final long NEVER = Long.MAX_VALUE / 4;

  private static final long START = System.nanoTime();

  private Time() {}

  static long now() {
    return (System.nanoTime() - START) / 1_000_000;
  }

  static long of(Duration span) {
    return Math.min(TimeUnit.MILLISECONDS.convert(span), NEVER);
  }
}
