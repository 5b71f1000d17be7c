package hometree.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.node.SessionTokens;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Holds the session token of one state directory between commands.
 *
 * <p>The file is outside the state directory: restoring that from a backup must not also restore
 * the token that reveals the rollback. Its first line names the state directory, so that a hash
 * collision cannot send one household's token to another.
 */
public final class SessionFile {
  private final Path directory;
  private final Path file;
  private final String header;

  public SessionFile(Path directory, Path home) {
    this.directory = directory;
    this.header = home.normalize() + "\n";
    this.file = directory.resolve(HexFormat.of().toHexDigits(header.hashCode()));
  }

  /** Returns the stored token, or null if there is no complete one. */
  public @Nullable String readToken() {
    try {
      String content = new String(Files.readAllBytes(file), UTF_8);
      return content.startsWith(header)
              && content.length() > header.length()
              && content.endsWith("\n")
          ? content.substring(header.length()).strip()
          : null;
    } catch (IOException e) {
      // A lasting cause is reported when the token is written.
      return null;
    }
  }

  /**
   * Stores the last {@code token} of a command that started with {@code initialToken}, joined with
   * what other commands have stored meanwhile.
   */
  public void writeToken(@Nullable String initialToken, String token) throws IOException {
    if (token.equals(readToken())) {
      return;
    }
    Files.createDirectories(directory);
    // A file lock excludes only other processes.
    synchronized (SessionFile.class) {
      try (FileChannel lockChannel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
          var _ = lockChannel.lock()) {
        String stored = readToken();
        replaceToken(
            stored == null || stored.equals(initialToken)
                ? token
                : SessionTokens.joinTokens(stored, token));
      }
    }
  }

  private void replaceToken(String token) throws IOException {
    Path temporary = directory.resolve(ProcessHandle.current().pid() + ".tmp");
    Files.writeString(temporary, header + token + "\n");
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public void deleteToken() throws IOException {
    if (readToken() != null) {
      Files.deleteIfExists(file);
      DirectorySync.syncDirectory(directory);
    }
  }
}
