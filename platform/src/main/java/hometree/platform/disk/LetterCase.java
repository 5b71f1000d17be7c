package hometree.platform.disk;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.HashSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a path that exists only because its directory ignores letter case. The scanner would
 * record it as a second file. Linux reports the stored spelling only in a listing.
 */
public final class LetterCase {
  /** Looks up a path as the file system does. */
  public interface StatusReader {
    @Nullable FileStatus readStatus(VolumePath path) throws IOException;
  }

  /** Lists the stored names of a directory. */
  public interface NameLister {
    void listNames(VolumePath directory, Consumer<FileName> visitor) throws IOException;
  }

  private LetterCase() {}

  /** Returns whether the name of the existing {@code path} is stored in another letter case. */
  public static boolean isStoredDifferently(VolumePath path, StatusReader reader, NameLister lister)
      throws IOException {
    FileName variant = path.isRoot() ? null : swapOneLetter(path.getName());
    if (variant == null || reader.readStatus(path.getParent().resolve(variant)) == null) {
      return false;
    }
    String name = path.getName().toString();
    Set<FileName> spellings = new HashSet<>();
    lister.listNames(
        path.getParent(),
        stored -> {
          if (stored.toString().equalsIgnoreCase(name)) {
            spellings.add(stored);
          }
        });
    return !spellings.isEmpty() && !spellings.contains(path.getName());
  }

  /**
   * Takes the lowest letter, because some drivers fold only ASCII, and keeps the name's length,
   * which may be at the limit. Returns null if {@code name} has no such letter.
   */
  private static @Nullable FileName swapOneLetter(FileName name) {
    String text = name.toString();
    OptionalInt letter =
        text.codePoints()
            .filter(
                each -> swapCase(each) != each && countBytes(swapCase(each)) == countBytes(each))
            .min();
    return letter.isEmpty() || !FileName.of(text).equals(name)
        ? null
        : FileName.of(
            text.replace(
                Character.toString(letter.getAsInt()),
                Character.toString(swapCase(letter.getAsInt()))));
  }

  private static int swapCase(int codePoint) {
    return Character.isLowerCase(codePoint)
        ? Character.toUpperCase(codePoint)
        : Character.toLowerCase(codePoint);
  }

  private static int countBytes(int codePoint) {
    return FileName.of(Character.toString(codePoint)).bytes().length;
  }
}
