package rove.client;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SenderTest extends WithNode {
  @Test
  void threadsShareAKeyAndAFlowWithNoGapOrRepeat() throws Exception {
    Rove rove = node.client();
    Flow flow = Flow.fork();
    ExecutorService pool = Flow.carrying(Executors.newFixedThreadPool(8));
    Callable<Receipt> scan = () -> rove.emit("parcel", "P1", "scanned");
    flow.call(() -> pool.invokeAll(Collections.nCopies(20_000, scan)));
    pool.shutdown();
    rove.close();
    assertEquals(IntStream.rangeClosed(1, 20_000).asLongStream().boxed().toList(),
        node.events.stream().map(event -> event.id().seq()).toList());
    assertEquals(20_000, flow.clock(new Key("parcel", "P1")).latest().get(0).seq());
    FakeNode.eventually(() -> node.framesOf(Frame.END).size() == 1);
  }

  @Test
  void everyDropIsCountedAndHasANoticeOrIsInAFilter() throws Exception {
    node.stop();
    Rove rove = node.client(options -> options.bufferBytes(1000).dropBytes(1000).keys(1));
    long dropped = IntStream.range(0, 100).filter(i -> rove.emit("parcel", "P" + i, "paid").dropped()).count();
    node.status = 101;
    rove.flush(FakeNode.PATIENCE);
    long notices = node.events.stream().filter(event -> event.flags() == Event.DROPPED).count();
    assertTrue(notices > 0 && notices < dropped);
    assertEquals(new Stats(100, 100 - dropped, 0, dropped, 0, 0, dropped - notices, 0), rove.stats());
    assertEquals(dropped, new Decoder(node.framesOf(Frame.DROPS).get(0).payload()).uint());
    UnnamedDrops rest = new UnnamedDrops();
    for (int i = node.events.size(); i < 100; i++) rest.add(new Key("parcel", "P" + i));
    List<byte[]> reports = new ArrayList<>();
    rest.report(reports::add);
    assertArrayEquals(reports.get(0), node.framesOf(Frame.FILTER).get(0).payload());
    node.awaitError("the buffer is full");

    rove.emit("parcel", "P90", "released");
    assertEquals("?", node.past("released"));
    assertEquals(RoveException.Code.DROPPED, assertThrows(RoveException.class, rove::close).code());
  }

  @Test
  void onlyAKeyThatWasForgottenResumes() {
    Rove rove = node.client(options -> options.keys(1));
    for (String key : List.of("P1", "P2")) rove.emit("parcel", key, "paid");
    String first = node.event("paid").id().source();
    rove.emit("parcel", "P1", "released");
    rove.emit("parcel", "P3", "ordered");
    assertNotEquals(first, node.event("released").id().source());
    assertEquals(List.of(Event.RESUMES, 0), List.of(node.event("released").flags(), node.event("ordered").flags()));
  }

  @Test
  void retiredKeysAreNeverMissedAndSeldomInvented() {
    RetiredKeys retired = new RetiredKeys();
    IntStream.range(0, 1_000_000).forEach(i -> retired.add(new Key("parcel", "P" + i)));
    assertTrue(IntStream.range(0, 1_000_000).allMatch(i -> retired.mayHave(new Key("parcel", "P" + i))));
    assertTrue(IntStream.range(1_000_000, 1_100_000).filter(i -> retired.mayHave(new Key("parcel", "P" + i))).count() < 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "dead"})
  void eventsGoToASecondNodeAndComeBack(String fault) throws Exception {
    try (FakeNode second = new FakeNode()) {
      Rove rove = node.client(options -> options.nodes(node.url, second.url));
      rove.emit("parcel", "P1", "ordered");
      rove.flush(FakeNode.PATIENCE);
      node.policy = event -> false;
      if (fault.equals("dead")) node.stop();
      for (int i = 0; i < 3000; i++) rove.emit("parcel", "P" + i, "paid");
      rove.flush(FakeNode.PATIENCE);
      assertEquals(new Stats(3001, 3001, 0, 0, 0, 0, 0, 0), rove.stats());
      assertEquals(3000, second.events.stream().filter(event -> event.type().equals("paid")).distinct().count());

      node.policy = event -> true;
      node.status = 101;
      FakeNode.eventually(() -> !rove.emit("parcel", "P1", "scanned").dropped()
          && List.copyOf(node.events).stream().anyMatch(event -> event.type().equals("scanned")));
    }
  }

  @Test
  void closingWithEventsUnsentFailsAndCountsThem() throws Exception {
    CountDownLatch sent = new CountDownLatch(1);
    node.policy = event -> {
      sent.countDown();
      return false;
    };
    Rove rove = node.client();
    rove.emit("parcel", "P1", "paid");
    sent.await();
    assertThrows(RoveException.class, () -> rove.close(Duration.ofMillis(1)));
    assertTrue(rove.emit("parcel", "P1", "released").dropped());
    assertEquals(new Stats(2, 0, 0, 2, 0, 0, 0, 0), rove.stats());
    assertEquals(List.of(), node.framesOf(Frame.END));
  }

  @Test
  void anInterruptedThreadStillClosesInFull() {
    Rove rove = node.client();
    rove.emit("parcel", "P1", "paid");
    Thread.currentThread().interrupt();
    rove.close();
    assertTrue(Thread.interrupted());
    assertEquals(1, rove.stats().acked());
  }

  @Test
  void aNodeOfAnEarlierReleaseIsNamed() throws Exception {
    node.status = 400;
    node.client();
    node.awaitError("upgrade the nodes first");
  }

  @Test
  void attributesAreJsonOrElseTheEventIsDropped() throws Exception {
    Rove rove = node.client();
    rove.emit("parcel", "P1", "paid", new TreeMap<>(Map.of("a", Long.MAX_VALUE, "b", "\"\\\né📦", "c", new int[] {1, 2},
        "d", Arrays.asList(null, true, new BigDecimal("1.50"), TimeUnit.DAYS, Instant.EPOCH))));
    assertEquals("{\"a\":9223372036854775807,\"b\":\"\\\"\\\\\\u000aé\\ud83d\\udce6\",\"c\":[1,2],"
        + "\"d\":[null,true,1.50,\"DAYS\",\"1970-01-01T00:00:00Z\"]}", node.event("paid").attrs());
    List<Object> cycle = new ArrayList<>();
    cycle.add(cycle);
    for (Object bad : List.of(new Object(), Double.NaN, cycle, "x".repeat(Event.MAX_BYTES))) {
      assertTrue(rove.emit("parcel", "P1", "paid", Map.of("a", bad)).dropped());
    }
    node.awaitError("a java.lang.Object must");
    rove.emitAll(List.of(new Key("order", "O1"), new Key("parcel", "P1"), new Key("parcel", "P2")), "packed", null);
    assertEquals("{\"order\":\"O1\",\"keys\":{\"order\":[\"O1\"],\"parcel\":[\"P1\",\"P2\"]}}", node.event("packed").attrs());
    assertEquals(new Key("", ""), new Key(null, "📦".substring(1)));
  }

  @Test
  void badOptionsAreRefused() {
    for (Supplier<Options> bad : List.<Supplier<Options>>of(() -> new Options().nodes().spool(""),
        () -> new Options().nodes("a:7701"),
        () -> new Options().name("a b"), () -> new Options().window(0), () -> new Options().nodes(node.url).token("a\r\nb"))) {
      assertThrows(IllegalArgumentException.class, () -> new Rove(bad.get()));
    }
  }
}
