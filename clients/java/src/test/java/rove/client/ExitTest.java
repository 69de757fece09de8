package rove.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExitTest extends WithNode {
  /** A program that never closes its client, and whose own shutdown hook emits once the client's has ended. */
  public static void main(String[] args) throws InterruptedException {
    Rove rove = new Rove(new Options().nodes(args[0]).spool(args[2]));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
      new Scanner(System.in).nextLine();
      rove.emit("parcel", "P1", "late");
      System.out.print(rove.stats().buffered() + " unanswered");
    }));
    for (int i = 0; i < 5000; i++) rove.emit("parcel", "P" + i, "paid");
    System.out.println();
    switch (args[1]) {
      case "exits" -> System.exit(3);
      case "throws" -> throw new IllegalStateException();
      case "is terminated" -> Thread.currentThread().join();
      default -> { }
    }
  }

  /** Runs that program with no library on its class path. */
  private Process start(String ending) throws Exception {
    return start(ending, "off");
  }

  private Process start(String ending, String spool) throws Exception {
    Path classes = Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    Process program = new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(), "-cp",
        classes.toString(), getClass().getName(), node.url, ending, spool).start();
    assertEquals('\n', program.getInputStream().read());
    return program;
  }

  private static int lastByteOf(Path ring) throws IOException {
    return Files.readString(ring, ISO_8859_1).chars().filter(one -> one != 0).reduce(0, (earlier, later) -> later);
  }

  private static void release(Process program) throws Exception {
    program.getOutputStream().write('\n');
    program.getOutputStream().close();
    program.waitFor();
  }

  @ParameterizedTest
  @ValueSource(strings = {"returns", "exits", "throws", "is terminated"})
  void nothingIsLostWhenAProgram(String ending) throws Exception {
    node.stop();
    Process program = start(ending);
    if (ending.equals("is terminated")) program.toHandle().destroy();
    node.status = 101;
    FakeNode.eventually(() -> node.framesOf(Frame.END).size() == 1);
    release(program);
    assertEquals(5001, new HashSet<>(node.events).size());
    FakeNode.eventually(() -> node.framesOf(Frame.END).size() == 2);
  }

  @Test
  void neitherTheHookNorALaterEmitWaitsWhileADrainerReadsTheRing() throws Exception {
    node.stop();
    try (Spool spool = new Spool(); SocketChannel drainer = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      Process program = start("returns", spool.directory().toString());
      drainer.connect(UnixDomainSocketAddress.of(spool.files(".sock").get(0)));
      drainer.write(ByteBuffer.wrap(new Frame(Frame.HELLO, new Encoder().uint(0).uint(0).bytes()).encode()));
      Path ring = spool.files(".ring").get(0);
      while (lastByteOf(ring) != Frame.END) Thread.sleep(5);
      release(program);
      assertEquals("5001 unanswered", new String(program.getInputStream().readAllBytes(), UTF_8));
      assertFalse(new String(program.getErrorStream().readAllBytes(), UTF_8).contains("the process ends"));
      assertTrue(Files.readString(ring, ISO_8859_1).contains("late"));
    }
  }

  @Test
  void anEventOfALaterHookIsLeftInAFileIfItsNodeHasGone() throws Exception {
    try (Spool spool = new Spool()) {
      Process program = start("returns", spool.directory().toString());
      FakeNode.eventually(() -> spool.files(".ring").isEmpty());
      node.stop();
      release(program);
      assertTrue(Files.readString(spool.files(".ring").get(0), ISO_8859_1).contains("late"));
    }
  }

  @Test
  void aProgramWithNoNodeEndsAndSaysWhatItLost() throws Exception {
    node.stop();
    Process program = start("returns");
    release(program);
    assertTrue(new String(program.getErrorStream().readAllBytes(), UTF_8).contains("with 5001 events"));
  }
}
