package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.content.cache.ContentKey;
import hometree.model.Id;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a backup at one time.
 *
 * @param path relative to the path that is restored
 * @param key what to read; with no version for a directory, or if the backup has no copy
 * @param sha256 in hexadecimal, or empty without a copy
 */
public record RestoredFile(
    String path, State state, ContentKey key, long modifiedMillis, int permissions, String sha256) {
  /** The names are part of the protocol. */
  public enum State {
    /** The copy has the content of that time. */
    EXACT,
    /** That content was never copied or is damaged, and the copy has an earlier one. */
    OUTDATED,
    /** There is no intact copy. */
    MISSING,
    EMPTY_DIRECTORY;

    /** Returns why an entry is not restored as it was, or null if it is. */
    public @Nullable String describeProblem() {
      return switch (this) {
        case OUTDATED ->
            "its content of that time was never copied or is damaged, so this is an earlier version";
        case MISSING -> "the backup has no intact copy of it";
        case EXACT, EMPTY_DIRECTORY -> null;
      };
    }
  }

  static RestoredFile describeSpan(FileHistory history, Span span, String path) {
    Copy copy = history.findBestCopy(span);
    if (copy == null) {
      return new RestoredFile(
          path,
          history.isDirectory() ? State.EMPTY_DIRECTORY : State.MISSING,
          new ContentKey(history.file(), Id.NONE, 0),
          0,
          0,
          "");
    }
    return new RestoredFile(
        path,
        copy.version().equals(span.version()) ? State.EXACT : State.OUTDATED,
        new ContentKey(history.file(), copy.version(), copy.size()),
        copy.modifiedMillis(),
        copy.permissions(),
        copy.sha256());
  }

  /** Returns the path of the namesake {@code number} of {@code path}, such as "a/b (2).txt". */
  public static String addNumber(String path, int number) {
    int dot = BackupLayout.findExtensionStart(path);
    return path.substring(0, dot) + " (" + number + ")" + path.substring(dot);
  }

  /** {@code prefix} is empty or ends with a slash. */
  RestoredFile withPrefix(String prefix) {
    return new RestoredFile(prefix + path, state, key, modifiedMillis, permissions, sha256);
  }

  static void encode(ByteWriter writer, RestoredFile file) {
    writer.writeString(file.path).writeString(file.state.name());
    writer.writeId(file.key.file()).writeId(file.key.version()).writeVarint(file.key.size());
    writer
        .writeSignedVarint(file.modifiedMillis)
        .writeVarint(file.permissions)
        .writeString(file.sha256);
  }

  static RestoredFile decode(ByteReader reader) {
    return new RestoredFile(
        reader.readString(),
        State.valueOf(reader.readString()),
        new ContentKey(reader.readId(), reader.readId(), reader.readVarint()),
        reader.readSignedVarint(),
        reader.readCount(0777),
        reader.readString());
  }
}
