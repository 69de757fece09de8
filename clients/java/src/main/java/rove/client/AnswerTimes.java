package rove.client;

import java.util.Arrays;

/** The latest times that nodes took to answer. Where all nodes are slow, as in an overload, none is late. */
final class AnswerTimes {
  private static final long MIN_LATE = 8;
  private static final long LATE_FACTOR = 3;
  /** Stands in until some answer has been timed. */
  private static final long FIRST_LATE = 250;
  /** Each hand-over doubles the limit, and each timed answer takes some back. So uneven answers cause few repeats. */
  private static final double MAX_STRETCH = 4;
  private static final double STRETCH_DECAY = 1.0 / 64;

  private final long[] latest = new long[5];
  private long count;
  private long limit = FIRST_LATE;
  private double stretch = 1;

  /** How long an answer may take. */
  long limit() {
    return (long) (limit * stretch);
  }

  void add(long took) {
    latest[(int) (count++ % latest.length)] = took;
    long[] sorted = Arrays.copyOf(latest, (int) Math.min(count, latest.length));
    Arrays.sort(sorted);
    limit = Math.max(MIN_LATE, LATE_FACTOR * sorted[sorted.length / 2]);
    stretch = Math.max(1, stretch * (1 - STRETCH_DECAY));
  }

  void handedOver() {
    stretch = Math.min(2 * stretch, MAX_STRETCH);
  }
}
