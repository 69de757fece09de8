package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExitTest extends WithNode {
  /** A program that never closes its client, and whose own shutdown hook emits once the client's has ended. */
  public static void main(String[] args) throws InterruptedException {
    Rove rove = new Rove(new Options().nodes(args[0]));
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
    Path classes = Path.of(getClass().getProtectionDomain().getCodeSource().getLocation().toURI());
    Process program = new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(), "-cp",
        classes.toString(), getClass().getName(), node.url, ending).start();
    assertEquals('\n', program.getInputStream().read());
    return program;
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
    node.greeting = "Rove-Notes: 1\r\n";
    FakeNode.eventually(() -> node.framesOf(Frame.FAREWELL).size() == 1);
    release(program);
    assertEquals(5001, new HashSet<>(node.events).size());
    FakeNode.eventually(() -> node.framesOf(Frame.FAREWELL).size() == 2);
  }

  @Test
  void knownBugAnEmitWaitsForItsAnswerOnceTheHookHasRun() throws Exception {
    Process program = start("returns");
    FakeNode.eventually(() -> node.framesOf(Frame.FAREWELL).size() == 1);
    release(program);
    String afterTheEmit = new String(program.getInputStream().readAllBytes(), UTF_8);
    assertEquals("0 unanswered", afterTheEmit, "the known bug no longer shows");
  }

  @Test
  void aProgramWithNoNodeEndsAndSaysWhatItLost() throws Exception {
    node.stop();
    Process program = start("returns");
    release(program);
    assertTrue(new String(program.getErrorStream().readAllBytes(), UTF_8).contains("with 5001 events"));
  }
}
