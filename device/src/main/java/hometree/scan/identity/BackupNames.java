package hometree.scan.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.scan.disk.FileName;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes the names to which editors and scripts rename the previous version of an entry. */
public final class BackupNames {
  private static final byte[][] SUFFIXES =
      Stream.of(
              "~",
              ".bak",
              ".BAK",
              ".old",
              ".orig",
              ".backup",
              ".save",
              ".blend1",
              "___jb_old___",
              "_original",
              ".original",
              "-e",
              ".bk",
              ".bkp",
              ".wbk")
          .map(suffix -> suffix.getBytes(ISO_8859_1))
          .toArray(byte[][]::new);

  private static final Pattern NUMBERED_SUFFIX =
      Pattern.compile("(?i)\\.((bak|backup|old|orig|save)[-._]?\\d|\\d{4})[-._:t\\d]*");

  private BackupNames() {}

  public static boolean isBackupName(byte[] name) {
    for (byte[] suffix : SUFFIXES) {
      int start = name.length - suffix.length;
      if (start >= 0 && Arrays.equals(name, start, name.length, suffix, 0, suffix.length)) {
        return true;
      }
    }
    return name.length > 0 && name[0] == '~';
  }

  /** Returns whether {@code name} is what a program would call a backup of {@code original}. */
  public static boolean isBackupOf(byte[] name, byte[] original) {
    if (isBackupName(original)) {
      return false;
    }
    if (!isBackupName(name)) {
      return hasNumberedSuffix(name, original);
    }
    String text = decodeName(name);
    String originalText = decodeName(original);
    int dotIndex = originalText.lastIndexOf('.');
    return text.startsWith("~")
        || text.contains(dotIndex > 0 ? originalText.substring(0, dotIndex) : originalText);
  }

  /** Returns whether {@code name} can be a backup of some other name. */
  public static boolean mayBeBackup(byte[] name) {
    return isBackupName(name)
        || (name.length > 0
            && Character.isDigit(name[name.length - 1])
            && NUMBERED_SUFFIX.matcher(decodeName(name)).find());
  }

  /** Returns {@code original} with each suffix that marks a backup. */
  public static List<FileName> listBackupNames(FileName original) {
    return Arrays.stream(SUFFIXES)
        .map(suffix ->
            new FileName((decodeName(original.bytes()) + decodeName(suffix)).getBytes(ISO_8859_1)))
        .toList();
  }

  /** Recognizes a date, time or process ID after the whole name; "log.1" is a rotation instead. */
  private static boolean hasNumberedSuffix(byte[] name, byte[] original) {
    return Arrays.mismatch(name, original) == original.length
        && NUMBERED_SUFFIX.matcher(decodeName(name).substring(original.length)).matches();
  }

  private static String decodeName(byte[] name) {
    return new String(name, ISO_8859_1);
  }
}
