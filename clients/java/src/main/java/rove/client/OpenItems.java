package rove.client;

import java.util.ArrayList;
import java.util.List;

/** The events, notices and notes that are not finished. Changing it takes no memory, so a full heap can't damage it. */
final class OpenItems {
  private final Item ring = new Item(Item.Kind.PROBE, new byte[0], 0);
  private int size;

  void add(Item item) {
    item.older = ring.older;
    item.newer = ring;
    item.older.newer = item;
    ring.older = item;
    size++;
  }

  void remove(Item item) {
    item.older.newer = item.newer;
    item.newer.older = item.older;
    item.older = item;
    item.newer = item;
    size--;
  }

  boolean isEmpty() {
    return ring.newer == ring;
  }

  int size() {
    return size;
  }

  /** Oldest first. */
  List<Item> list() {
    List<Item> items = new ArrayList<>(size);
    for (Item item = ring.newer; item != ring; item = item.newer) items.add(item);
    return items;
  }
}
