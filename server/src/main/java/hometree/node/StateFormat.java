package hometree.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.Platform;
import hometree.store.DirectorySync;
import hometree.store.DirectoryTrees;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * The version of a state directory, and the migrations of its files, which precede the opening of
 * the store. Each works on a full disk and can be repeated after a crash.
 */
final class StateFormat {
  static final String FILE_NAME = "format";

  /** Earlier programs would take newer records for damage and drop them, so they must refuse it. */
  private static final int VERSION = 6;

  private interface Step {
    void apply(StateDirectory directory) throws IOException;
  }

  /** A step for the directories whose version is below {@code version}. */
  private record Migration(int version, Step step) {}

  /** In the order of execution. A step that deletes data precedes the new version's mark. */
  private static final List<Migration> MIGRATIONS =
      List.of(
          new Migration(4, StateFormat::deleteStaleMirror),
          new Migration(VERSION, StateFormat::overwriteVersion),
          new Migration(VERSION, StateFormat::createInitialReserve));

  private StateFormat() {}

  /** Throws {@code unsupported_version} if this program cannot open {@code home}. */
  static int readVersion(Path home) throws IOException {
    String text = new String(Files.readAllBytes(home.resolve(FILE_NAME)), UTF_8).strip();
    // An upgrade on a full disk has emptied the file, which earlier programs refuse too.
    if (text.isEmpty()) {
      return VERSION - 1;
    }
    return IntStream.rangeClosed(1, VERSION)
        .filter(version -> formatVersion(version).equals(text))
        .findAny()
        .orElseThrow(() ->
            new HometreeException(
                ErrorCode.UNSUPPORTED_VERSION,
                "%s has an unknown format (expected \"%s\" in the file \"%s\"): upgrade hometree"
                    .formatted(home, formatVersion(VERSION), FILE_NAME)));
  }

  static void migrateDirectory(StateDirectory directory, int storedVersion) throws IOException {
    for (Migration migration : MIGRATIONS) {
      if (storedVersion < migration.version()) {
        migration.step().apply(directory);
      }
    }
  }

  static byte[] encodeVersion() {
    return (formatVersion(VERSION) + "\n").getBytes(UTF_8);
  }

  private static String formatVersion(int version) {
    return "hometree state " + version;
  }

  /**
   * Programs before 0.3.0 write only the primary store, so a mirror beside their format has
   * survived the restore of their backup, and would pass for the newer copy.
   */
  private static void deleteStaleMirror(StateDirectory directory) throws IOException {
    DirectoryTrees.deleteRecursively(directory.getMirrorPath());
    DirectorySync.syncDirectory(directory.getPath());
  }

  /**
   * Changes one byte in place, which is atomic. Where that needs free space, as on btrfs, and there
   * is none, empties the file instead.
   */
  private static void overwriteVersion(StateDirectory directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.getPath().resolve(FILE_NAME), WRITE)) {
      try {
        Channels.newOutputStream(channel).write(encodeVersion());
      } catch (IOException e) {
        channel.truncate(0);
      }
      channel.force(true);
    }
  }

  /**
   * Version 0.1.0 kept no reserve, so a dump of the store's options, which is never read, is used.
   */
  private static void createInitialReserve(StateDirectory directory) {
    Path reserve = directory.getPath().resolve(StateDirectory.RESERVE_FILE);
    try (DirectoryStream<Path> dumps =
        Files.newDirectoryStream(directory.getStorePath(), "OPTIONS-*")) {
      for (Path dump : dumps) {
        if (!Files.exists(reserve)) {
          Platform.detectPlatform().restrictToOwner(dump);
          Files.move(dump, reserve);
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(StateFormat.class)
          .debug("cannot create {}: {}", reserve, e.toString());
    }
  }
}
