package rove.client;

import java.net.URI;
import java.util.List;
import javax.net.ssl.SSLContext;

/** One client's checked {@link Options}. Its process is its name and 48 random bits, and headerBytes may be 0. */
record Settings(List<URI> nodes, String process, String token, Sealer sealer, boolean alwaysSeal, SSLContext tls,
    int bufferBytes, int dropBytes, int window, int keys, int headerBytes, long giveUp, List<String> baggageHosts,
    Errors errors) {
  /** The same, but that nobody hears of errors. */
  Settings forRehearsal() {
    return new Settings(nodes, process, token, sealer, alwaysSeal, tls, bufferBytes, dropBytes, window, keys, headerBytes,
        giveUp, baggageHosts, new Errors(error -> { }));
  }
}
