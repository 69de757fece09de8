package rove.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlaceTest {
  @Test
  void onlyTheLastDirectoryOfANestedSpoolIsPrivate(@TempDir Path directory) throws IOException {
    Path usual = Files.createDirectory(directory.resolve("usual"), Place.mode("rwxr-xr-x"));
    Path spool = Place.provide(directory.resolve("rove/prod"));
    assertEquals(Files.getPosixFilePermissions(usual), Files.getPosixFilePermissions(spool.getParent()));
    assertEquals(Place.mode("rwx------").value(), Files.getPosixFilePermissions(spool));
  }
}
