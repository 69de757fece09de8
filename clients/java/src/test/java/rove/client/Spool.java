package rove.client;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A directory for one test's rings. */
record Spool(Path directory) implements AutoCloseable {
  Spool() throws IOException {
    this(Files.createTempDirectory(Path.of("/dev/shm"), "rove-test-"));
  }

  List<Path> files(String suffix) {
    return Arrays.stream(directory.toFile().listFiles((in, name) -> name.endsWith(suffix))).map(File::toPath).toList();
  }

  @Override
  public void close() throws IOException {
    for (Path file : files("")) Files.delete(file);
    Files.delete(directory);
  }
}
