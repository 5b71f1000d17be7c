package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.backup.RestoredFile;
import hometree.cli.output.CommandException;
import hometree.platform.Platform;
import hometree.scan.disk.FileName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Where an entry of a restore is written.
 *
 * @param isSubstitute whether the file system has refused one of the entry's names
 */
record RestoreTarget(Platform platform, Path directory, FileName name, boolean isSubstitute) {
  /** Paths come from another device, so one that would leave {@code outputDirectory} is refused. */
  static RestoreTarget resolve(Platform platform, Path outputDirectory, JsonNode entry)
      throws IOException {
    RestoreTarget target = new RestoreTarget(platform, outputDirectory, FileName.of(""), false);
    String[] texts = entry.path("path").asText().split("/", -1);
    for (int index = 0; index < texts.length; index++) {
      String text = platform.toLocalName(texts[index]);
      JsonNode rawName = entry.path("raw_names").path(index);
      FileName name =
          rawName.isTextual() && text.equals(texts[index])
              ? new FileName(HexFormat.of().parseHex(rawName.asText()))
              : FileName.of(text);
      if (name.bytes().length > 0 && !(name.isValid() && FileName.of(texts[index]).isValid())) {
        throw new CommandException("it is not a valid local path");
      }
      FileName portableName = FileName.of(platform.toPortableName(text));
      boolean isAllowed = name.equals(portableName) || isAllowedIn(platform, outputDirectory, name);
      target =
          new RestoreTarget(
              platform,
              target.getPath(1),
              isAllowed ? name : portableName,
              target.isSubstitute || !isAllowed);
    }
    return target;
  }

  /** Returns the path of the namesake {@code number}, of which the first has no number. */
  Path getPath(int number) {
    // ISO 8859-1 keeps any bytes.
    String text = new String(name.bytes(), StandardCharsets.ISO_8859_1);
    String numbered = number == 1 ? text : RestoredFile.addNumber(text, number);
    return platform.resolveName(
        directory, new FileName(numbered.getBytes(StandardCharsets.ISO_8859_1)));
  }

  /** Only an attempt tells: each driver of FAT, exFAT, NTFS and SMB has rules of its own. */
  private static boolean isAllowedIn(Platform platform, Path directory, FileName name)
      throws IOException {
    Path probeDirectory = Files.createTempDirectory(directory, ".hometree-");
    try {
      Path probe = Files.createFile(platform.resolveName(probeDirectory, name));
      Files.delete(probe);
      return true;
    } catch (FileSystemException | IllegalArgumentException e) {
      return false;
    } finally {
      Files.delete(probeDirectory);
    }
  }
}
