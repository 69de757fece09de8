package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** Where a client's ring and those of its neighbours lie, as docs/reference/ring.md says. */
final class Place {
  private static final int SETGID = 0x400;
  /** Mode 1700, whose sticky bit tells a drainer that no operator has made the directory. */
  private static final int PROVISIONAL = 0x3c0;
  private static final String LISTENING = "0A";

  /** What the stems of its rings begin with. */
  final String prefix;
  /** The same for rings that found no directory, if this one has found one, or else null. */
  final String strays;
  final File folder;
  final boolean expectsDrainer;
  final Set<PosixFilePermission> permissions;
  final String neighbourhood;

  Place(Settings settings) throws IOException {
    CRC32 crc = new CRC32();
    crc.update(settings.address().getBytes(UTF_8));
    String name = String.format("%08x.", crc.getValue());
    String shared = settings.spool().isEmpty() ? portDirectory(settings.nodes().get(0)) : null;
    String start = startOfStem(settings, shared);
    expectsDrainer = start.endsWith("/");
    prefix = start + name;
    strays = expectsDrainer && shared != null ? shared + "." + name : null;
    folder = new File(prefix).getParentFile();
    Map<String, Object> about = Files.readAttributes(folder.toPath(), "unix:mode,dev,ino");
    permissions = mode(((int) about.get("mode") & SETGID) != 0 ? "rw-rw----" : "rw-------").value();
    neighbourhood = user() + " " + about.get("dev") + " " + about.get("ino");
  }

  static Object user() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  static FileAttribute<Set<PosixFilePermission>> mode(String text) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text));
  }

  private static String portDirectory(URI node) throws IOException {
    return "/dev/shm/rove-" + Files.getAttribute(Path.of("/proc/self/ns/net"), "unix:ino") + "-" + Settings.portOf(node);
  }

  private static String startOfStem(Settings settings, String shared) throws IOException {
    if (shared == null) return provide(Path.of(settings.spool()).toAbsolutePath()) + "/";
    if (ownerOfDirectory("/run/rove") != null) return "/run/rove/";
    URI first = settings.nodes().get(0);
    boolean loopback = Settings.hostOf(first).matches("localhost|\\[::1]|127(\\.\\d+){3}");
    return shared + (loopback && isTrusted(shared, Settings.portOf(first)) ? "/" : ".");
  }

  static Path provide(Path spool) throws IOException {
    if (Files.isDirectory(spool)) return spool;
    Files.createDirectories(spool.getParent(), mode("rwxr-xr-x")); // a drainer shares only the last directory
    try {
      return Files.setAttribute(Files.createDirectory(spool, mode("rwx------")), "unix:mode", PROVISIONAL);
    } catch (FileAlreadyExistsException e) {
      return spool;
    }
  }

  private static Object ownerOfDirectory(String path) {
    try {
      Map<String, Object> about = Files.readAttributes(Path.of(path), "unix:isDirectory,uid", LinkOption.NOFOLLOW_LINKS);
      return (boolean) about.get("isDirectory") ? about.get("uid") : null;
    } catch (IOException e) {
      return null;
    }
  }

  /** Anyone can make a port's directory, and could then read the rings in it. */
  private static boolean isTrusted(String directory, int port) throws IOException {
    Object owner = ownerOfDirectory(directory);
    return owner != null && (owner.equals(0) || owner.equals(user()) || usersListeningOn(port).equals(Set.of(owner)));
  }

  /** Each table lists its listeners first, and can be very long. */
  private static Set<Integer> usersListeningOn(int port) {
    Set<Integer> users = new HashSet<>();
    for (String table : List.of("tcp", "tcp6")) {
      try (Stream<String> lines = Files.lines(Path.of("/proc/self/net", table))) {
        lines.skip(1).map(line -> line.strip().split(" +")).takeWhile(row -> row[3].equals(LISTENING))
            .filter(row -> row[1].endsWith(String.format(":%04X", port)))
            .forEach(row -> users.add(Integer.parseUnsignedInt(row[7])));
      } catch (IOException | UncheckedIOException e) {
        // A machine may have no IPv6, and a program may be kept from these tables.
      }
    }
    return users;
  }
}
