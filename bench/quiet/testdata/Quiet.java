import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Map;
import rove.client.Flow;
import rove.client.Options;
import rove.client.Rove;

final class Quiet {
  public static void main(String[] args) throws Exception {
    Rove rove = new Rove(new Options().name("quiet"));
    new BufferedReader(new InputStreamReader(System.in)).lines().filter(key -> !key.isEmpty())
        .forEach(key -> Flow.fork().run(() -> rove.emit("parcel", key, "scanned", Map.of("depot", "north", "grams", 7))));
    rove.close();
    System.out.println(rove.stats().acked());
  }
}
