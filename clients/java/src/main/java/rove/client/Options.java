package rove.client;

import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/** How a {@link Rove} is set up. Each method throws {@link IllegalArgumentException} at a bad value. */
public final class Options {
  private List<String> nodes = listIn("ROVE_URL");
  private List<String> baggageHosts = listIn("ROVE_BAGGAGE_HOSTS");
  private List<String> uninstrumented = listIn("ROVE_UNINSTRUMENTED");
  private String spool = environment("ROVE_SPOOL");
  private String name = "";
  private String token = environment("ROVE_TOKEN");
  private String secret = environment("ROVE_CONTEXT_SECRET");
  private String extraSecret = environment("ROVE_CONTEXT_EXTRA_SECRET");
  private boolean alwaysSeal;
  private SSLContext tls;
  private int bufferBytes = 32 << 20;
  private int dropBytes = 8 << 20;
  private int window = 16 << 10;
  private int keys = 32 << 10;
  private int headerBytes;
  private long giveUp = Time.of(Duration.ofHours(1));
  private Consumer<RoveException> onError;

  private static String environment(String variable) {
    return Objects.requireNonNullElse(System.getenv(variable), "").strip();
  }

  private static List<String> listIn(String variable) {
    return Arrays.stream(environment(variable).split("[,\\s]+")).filter(item -> !item.isEmpty()).toList();
  }

  private static void require(boolean holds, String complaint) {
    if (!holds) throw new IllegalArgumentException("rove: " + complaint);
  }

  private static int atLeast(int least, int value, String option) {
    require(value >= least, option + " must be at least " + least);
    return value;
  }

  /** The nodes' URLs. Put this machine's first. The default is the list in ROVE_URL. */
  public Options nodes(String... urls) {
    nodes = List.of(urls);
    return this;
  }

  /** Stands for ROVE_SPOOL in tests, which can't set a variable. */
  Options spool(String directory) {
    spool = directory;
    return this;
  }

  /** The service's name, whose first 20 characters start the names of its sources. */
  public Options name(String service) {
    require(service.matches("[\\w.-]*"), "the name \"" + service + "\" may hold only letters, digits, '.', '_' and '-'");
    name = service.isEmpty() ? "" : service.substring(0, Math.min(service.length(), 20)) + ".";
    return this;
  }

  /** The cluster's bearer token. The default is ROVE_TOKEN. */
  public Options token(String bearer) {
    token = bearer.strip();
    return this;
  }

  /** Seals the tokens that may reach outsiders. The default is ROVE_CONTEXT_SECRET, or else the cluster's. */
  public Options secret(String text) {
    secret = Objects.requireNonNull(text);
    return this;
  }

  /** One more secret whose tokens are read, for a change of secret. The default is ROVE_CONTEXT_EXTRA_SECRET. */
  public Options extraSecret(String text) {
    extraSecret = Objects.requireNonNull(text);
    return this;
  }

  /** Also seals the headers that go to private hosts, for a network where those may be outsiders. */
  public Options alwaysSeal(boolean always) {
    alwaysSeal = always;
    return this;
  }

  /**
   * The hosts that only have OpenTelemetry, and get the token in W3C baggage too. Each is a name, or a star and a suffix.
   * The default is the list in ROVE_BAGGAGE_HOSTS.
   */
  public Options baggageHosts(String... patterns) {
    baggageHosts = List.of(patterns);
    return this;
  }

  /**
   * Lists the private services and the paths that have no middleware and lead to no events, so that their answers cause
   * no doubt. Each is HOST[:PORT][/PATH]. The default is the list in ROVE_UNINSTRUMENTED.
   */
  public Options uninstrumented(String... patterns) {
    uninstrumented = List.of(patterns);
    return this;
  }

  Hosts hosts() {
    return new Hosts(uninstrumented);
  }

  /** Says whom to trust at https URLs. The default is the JVM's own context. */
  public Options tls(SSLContext context) {
    tls = context;
    return this;
  }

  /** Bounds the bytes of unanswered events, past which new ones are dropped. The default is 32 MiB. */
  public Options bufferBytes(int bytes) {
    bufferBytes = atLeast(1, bytes, "bufferBytes");
    return this;
  }

  /** Bounds the bytes of the notices that name dropped events, past which keys go in a filter. The default is 8 MiB. */
  public Options dropBytes(int bytes) {
    dropBytes = atLeast(1, bytes, "dropBytes");
    return this;
  }

  /** The most events that are sent and not yet answered. The default is 16,384. */
  public Options window(int events) {
    window = atLeast(1, events, "window");
    return this;
  }

  /** How many keys are remembered. The default is 32,768. */
  public Options keys(int count) {
    keys = atLeast(1, count, "keys");
    return this;
  }

  /** Bounds a token in a header. The default is 7,000 in a request and 3,500 in a response, less the rest of its head. */
  public Options headerBytes(int bytes) {
    headerBytes = atLeast(Tokens.KEY_BYTES, bytes, "headerBytes");
    return this;
  }

  /** The age at which an unacknowledged event is dropped. The default is an hour. */
  public Options giveUp(Duration age) {
    require(Time.of(age) > 0, "giveUp must be at least a millisecond");
    giveUp = Time.of(age);
    return this;
  }

  /** Hears of drops, refusals, lost context and failed connections, on one thread. By default they are logged. */
  public Options onError(Consumer<RoveException> hook) {
    onError = hook;
    return this;
  }

  Settings settle() {
    List<URI> urls = nodes.stream().map(Options::parseNode).toList();
    require(!urls.isEmpty() || !spool.isEmpty() && !spool.equals("off"),
        "there are no nodes: call Options.nodes, or set ROVE_URL or ROVE_SPOOL");
    require(token.chars().noneMatch(Character::isISOControl), "the token has a control character");
    List<String> hosts = baggageHosts.stream().map(host -> host.toLowerCase(Locale.ROOT)).toList();
    return new Settings(urls, spool, name + Texts.base64(Sealer.random(6)), token, new Sealer(secret, extraSecret, token),
        alwaysSeal, tls, bufferBytes, dropBytes, window, keys, headerBytes, giveUp, hosts, new Errors(onError));
  }

  private static URI parseNode(String url) {
    require(url.matches("https?://([\\w.-]+|\\[[\\p{XDigit}:.]+])(:\\d{1,5})?(/[\\w./~%-]*)?"),
        "the node \"" + url + "\" is not a URL of the form http://HOST:PORT or https://HOST:PORT");
    return URI.create(url);
  }
}
