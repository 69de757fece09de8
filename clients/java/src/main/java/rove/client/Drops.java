package rove.client;

import java.util.Deque;
import java.util.List;
import java.util.Map;

/** Counts dropped events, and follows how much of that the cluster has been told. The ledger's monitor guards it. */
final class Drops {
  private final String process;
  private final UnnamedDrops unnamed = new UnnamedDrops();
  private long dropped;
  private long filtered;
  private Tally reported = new Tally(0, 0);
  private boolean counting;
  /** The frames of the filters on their way that are not acknowledged. */
  private int filtersOpen;
  private long filtersUpTo;
  /** The filters on their way, and whether they must be sent again. */
  private Map<String, DropFilter> taken = Map.of();
  private boolean retake;

  record Tally(long dropped, long filtered) {}

  Drops(String process) {
    this.process = process;
  }

  void count(long events) {
    dropped += events;
  }

  /** Keeps the key of a dropped event that has no notice, unless no monitor can have such a name. */
  void filter(Key key) {
    if (key.entity().isEmpty() || key.key().isEmpty()) return;
    filtered++;
    unnamed.add(key);
  }

  boolean isUnnamed(Key key) {
    return filtered > 0 && unnamed.has(key);
  }

  Tally tally() {
    return new Tally(dropped, filtered);
  }

  boolean hasReported(Tally tally) {
    return reported.dropped >= tally.dropped && reported.filtered >= tally.filtered;
  }

  /** Queues a count of the drops that no node has counted, unless one is on its way. */
  void queueCount(Deque<Item> queue) {
    if (counting || dropped == reported.dropped) return;
    counting = true;
    byte[] data = new Encoder().uint(dropped - reported.dropped).uint(dropped).text(process).bytes();
    queue.addFirst(new Item(Item.Kind.COUNT, data, dropped));
  }

  /** The filters to report, unless some are on their way. They can be large, so they are encoded with no lock held. */
  Map<String, DropFilter> takeFilters() {
    if (retake) {
      retake = false;
      return taken;
    }
    if (filtersUpTo > reported.filtered || filtersUpTo == filtered) return Map.of();
    taken = unnamed.take();
    filtersUpTo = filtered;
    return taken;
  }

  /** Hears that the reports on their way are gone. */
  void reportAgain() {
    counting = false;
    filtersOpen = 0;
    retake = true;
  }

  void queueFilters(List<byte[]> payloads, Deque<Item> queue) {
    filtersOpen += payloads.size();
    for (byte[] payload : payloads) queue.addFirst(new Item(Item.Kind.FILTER, payload, filtersUpTo));
  }

  void acknowledge(Item report) {
    if (report.kind == Item.Kind.COUNT) {
      counting = false;
      reported = new Tally(report.order, reported.filtered);
    } else if (--filtersOpen == 0) {
      reported = new Tally(reported.dropped, report.order);
      taken = Map.of();
    }
  }
}
