package rove.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/** Times each emit, at several rates, against the node at ROVE_URL. Its rules must have the entity "parcel". */
final class Benchmark {
  private static final int EVENTS_IN_FLOW = 4;
  private static final int SECONDS = 10;

  private Benchmark() {}

  public static void main(String[] args) throws Exception {
    try (Rove rove = new Rove(new Options().name("bench"))) {
      System.out.print("warming up: ");
      run(rove, 1, 20_000);
      for (int rate : List.of(200, 5000, 20_000)) run(rove, 1, rate);
      run(rove, 8, 20_000);
      System.out.println(rove.stats());
    }
  }

  private static void run(Rove rove, int threads, int rate) throws Exception {
    Duration before = cpu();
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    Callable<long[]> emitter = () -> emit(rove, rate / threads);
    LongStream.Builder all = LongStream.builder();
    for (Future<long[]> times : pool.invokeAll(Collections.nCopies(threads, emitter))) Arrays.stream(times.get()).forEach(all);
    pool.shutdown();
    rove.flush(Duration.ofMinutes(1));
    Duration cpu = cpu().minus(before);
    double[] micros = all.build().sorted().mapToDouble(nanos -> nanos / 1e3).toArray();
    int count = micros.length;
    System.out.printf("%d threads, %d events/s: median %.2f us, p99 %.1f, p99.99 %.0f, %d over 1 ms; %.1f us of CPU for each%n",
        threads, rate, micros[count / 2], micros[(int) (count * 0.99)], micros[(int) (count * 0.9999)],
        Arrays.stream(micros).filter(took -> took > 1000).count(), cpu.toNanos() / 1e3 / count);
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** One flow in five is for one of a few busy keys, and the others are for new ones. */
  private static long[] emit(Rove rove, int rate) {
    long[] times = new long[rate * SECONDS];
    long began = System.nanoTime();
    for (int first = 0; first < times.length; first += EVENTS_IN_FLOW) {
      LockSupport.parkNanos(began + TimeUnit.SECONDS.toNanos(first) / rate - System.nanoTime());
      Random random = ThreadLocalRandom.current();
      String key = "P" + (random.nextInt(5) == 0 ? random.nextInt(100) : random.nextLong());
      Flow.Scope scope = Flow.fork().enter();
      try (scope) {
        for (int i = first; i < first + EVENTS_IN_FLOW; i++) {
          long before = System.nanoTime();
          rove.emit("parcel", key, "scanned", Map.of("depot", "north", "grams", i));
          times[i] = System.nanoTime() - before;
        }
      }
    }
    return times;
  }
}
