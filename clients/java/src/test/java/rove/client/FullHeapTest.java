package rove.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class FullHeapTest extends WithNode {
  private static Object[] hoard;

  /** A program whose heap is full for a second while it has events on their way, and that then goes on. */
  public static void main(String[] args) throws InterruptedException {
    try (Rove rove = new Rove(new Options().nodes(args[0]).spool("off").onError(error -> { }))) {
      rove.emit("parcel", "P0", "ordered");
      rove.flush(Duration.ofSeconds(30));
      for (int i = 0; i < 1000; i++) rove.emit("parcel", "P" + i, "paid");
      Thread.sleep(1);
      fillHeap();
      Thread.sleep(1000);
      hoard = null;
      for (int i = 0; i < 1000; i++) rove.emit("parcel", "P" + i, "released");
    }
  }

  private static void fillHeap() {
    for (int size = 1 << 20; size > 0; size /= 4) {
      try {
        while (true) hoard = new Object[] {hoard, new byte[size]};
      } catch (OutOfMemoryError e) {
        // Smaller pieces may still fit.
      }
    }
  }

  @Test
  void nothingIsLostWhenTheHeapWasFull() throws Exception {
    Path classes = Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    Process program = new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(), "-Xmx16m", "-cp",
        classes.toString(), getClass().getName(), node.url).inheritIO().start();
    assertEquals(0, program.waitFor());
    assertEquals(2001, new HashSet<>(node.events).size());
  }
}
