package rove.client;

import java.net.URI;
import java.util.List;
import java.util.Locale;
import javax.net.ssl.SSLContext;

/** One client's checked {@link Options}. Its process is its name and 48 random bits, and headerBytes may be 0. */
record Settings(List<URI> nodes, String spool, String process, String token, Sealer sealer, boolean alwaysSeal, SSLContext tls,
    int bufferBytes, int dropBytes, int window, int keys, int headerBytes, long giveUp, List<String> baggageHosts,
    Errors errors) {
  /** The same, but with a ring in memory, and that nobody hears of errors. */
  Settings forRehearsal() {
    return new Settings(nodes, "off", process, token, sealer, alwaysSeal, tls, bufferBytes, dropBytes, window, keys, headerBytes,
        giveUp, baggageHosts, new Errors(error -> { }));
  }

  /** How much of the ring events, notices and notes may take together. */
  long noticeLimit() {
    return (long) bufferBytes + dropBytes;
  }

  String address() {
    return nodes.isEmpty() ? "" : hostOf(nodes.get(0)) + ":" + portOf(nodes.get(0));
  }

  /** Unlike a URI's own, it takes a name with an underscore. */
  static String hostOf(URI url) {
    return url.getAuthority().replaceAll(":\\d+$", "").toLowerCase(Locale.ROOT);
  }

  static int portOf(URI url) {
    String port = url.getAuthority().substring(hostOf(url).length());
    return !port.isEmpty() ? Integer.parseInt(port.substring(1)) : url.getScheme().equals("https") ? 443 : 80;
  }
}
