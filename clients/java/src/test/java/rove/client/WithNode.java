package rove.client;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a stand-in node. */
abstract class WithNode {
  FakeNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new FakeNode();
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  /** The token of a new process's event. */
  String tokenOf(String type) {
    Rove writer = node.client();
    return Flow.fork().call(() -> {
      writer.emit("parcel", "P1", type);
      return writer.export();
    });
  }
}
