import rove.client.Options;
import rove.client.Rove;

/** Releases a parcel after a token. */
public class Release {
  public static void main(String[] args) {
    try (Rove rove = new Rove(new Options().name("gate").nodes(System.getenv("ROVE_URL")))) {
      rove.importFlow(args[1]).run(() -> rove.emit("parcel", args[0], "released"));
    }
  }
}
