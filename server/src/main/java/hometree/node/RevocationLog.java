package hometree.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.model.HometreeException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * The IDs that were revoked while no file could be replaced. Entries overwrite the zeros of a
 * preallocated file, which needs no free block. A revocation is final, so no entry is removed.
 * Thread-safe.
 */
public final class RevocationLog {
  /**
   * What an ID identifies. {@code LAN} is a paired client or a listener. A {@code STATEMENT} is
   * whole, in Base64.
   */
  public enum Kind {
    DEVICE,
    STATEMENT,
    LAN
  }

  static final String FILE_NAME = "revocations";

  /** Holds over 800 IDs, or 300 statements. */
  private static final int PREALLOCATED_BYTES = 64 << 10;

  private final StateDirectory directory;
  private final Path file;

  RevocationLog(StateDirectory directory) {
    this.directory = directory;
    file = directory.getPath().resolve(FILE_NAME);
  }

  /** Call it periodically, because it fails on a full disk. */
  synchronized void createMissingFile() {
    try {
      if (!Files.exists(file)) {
        directory.writeFile(FILE_NAME, new byte[PREALLOCATED_BYTES]);
      }
    } catch (HometreeException e) {
      LoggerFactory.getLogger(RevocationLog.class)
          .debug("cannot create {}: {}", file, e.getMessage());
    }
  }

  /** Returns the IDs of {@code kind}, without entries that fail their checksum. */
  public synchronized Set<String> readIds(Kind kind) {
    return Pattern.compile("\n" + kind + " (\\S*) \\p{XDigit}{8}")
        .matcher(readText())
        .results()
        .filter(entry -> entry.group().equals(formatEntry(kind, entry.group(1))))
        .map(entry -> entry.group(1))
        .collect(Collectors.toSet());
  }

  /** Adds {@code id}, which has no whitespace, durably. Adding it again writes nothing. */
  public synchronized void addId(Kind kind, String id) {
    String text = readText();
    String entry = formatEntry(kind, id);
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      if (!text.contains(entry)) {
        int endOffset = text.length();
        while (endOffset > 0 && text.charAt(endOffset - 1) == 0) {
          endOffset--;
        }
        Channels.newOutputStream(channel.position(endOffset)).write(entry.getBytes(ISO_8859_1));
      }
      channel.force(false);
    } catch (IOException e) {
      throw StateDirectory.createFailure(directory.getPath(), e);
    }
  }

  private String readText() {
    return Files.exists(file) ? new String(directory.readFile(FILE_NAME), ISO_8859_1) : "";
  }

  private static String formatEntry(Kind kind, String id) {
    return "\n%s %s %08x".formatted(kind, id, id.hashCode());
  }
}
