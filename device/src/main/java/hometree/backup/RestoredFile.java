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
 * @param expectedVersion its content version at that time, or {@link Id#NONE} if that is unknown
 * @param isUncertain whether it may have had another path or content then, or not have existed
 * @param key what to read; with no version for a directory, or if the backup has no copy
 * @param sha256 in hexadecimal, or empty without a copy
 */
public record RestoredFile(
    String path,
    boolean isDirectory,
    Id expectedVersion,
    boolean isUncertain,
    ContentKey key,
    long modifiedMillis,
    int permissions,
    String sha256) {
  /**
   * How often a restore lists a file whose copy it cannot read. A read that finds damage makes the
   * next listing name another copy, such as the previous version.
   */
  public static final int MAX_ATTEMPT_COUNT = 3;

  /** Those of a file are in the order of preference. */
  public enum State {
    /** The copy has the content of that time. */
    EXACT,
    /** The copy has the likeliest content of that time, at the likeliest path. */
    UNCERTAIN,
    /** That content was never copied or is damaged, and the copy has an earlier one. */
    OUTDATED,
    /** There is no intact copy. */
    MISSING,
    EMPTY_DIRECTORY;

    /** Returns why an entry is not restored as it was, or null if it is. */
    public @Nullable String describeProblem() {
      return switch (this) {
        case UNCERTAIN ->
            "the backup did not see each change of it, so it may have had another content or path at that time";
        case OUTDATED ->
            "its content of that time was never copied or is damaged, so this is an earlier version";
        case MISSING -> "the backup has no intact copy of it";
        case EXACT, EMPTY_DIRECTORY -> null;
      };
    }
  }

  static RestoredFile createWithoutCopy(
      String path, Id file, boolean isDirectory, Id expectedVersion, boolean isUncertain) {
    return new RestoredFile(
        path,
        isDirectory,
        expectedVersion,
        isUncertain,
        new ContentKey(file, Id.NONE, 0),
        0,
        0,
        "");
  }

  public State getState() {
    if (key.version().isNone()) {
      return isDirectory ? State.EMPTY_DIRECTORY : State.MISSING;
    }
    if (!key.version().equals(expectedVersion)) {
      return State.OUTDATED;
    }
    return isUncertain ? State.UNCERTAIN : State.EXACT;
  }

  /** Returns the path of the namesake {@code number} of {@code path}, such as "a/b (2).txt". */
  public static String addNumber(String path, int number) {
    int dot = BackupLayout.findExtensionStart(path);
    return path.substring(0, dot) + " (" + number + ")" + path.substring(dot);
  }

  public boolean hasSeveralBlocks() {
    return key.size() > Copy.BLOCK_BYTES;
  }

  boolean lacksContent() {
    return getState() == State.OUTDATED || getState() == State.MISSING;
  }

  boolean isBetterThan(RestoredFile other) {
    return getState().compareTo(other.getState()) < 0;
  }

  RestoredFile withPath(String newPath) {
    return new RestoredFile(
        newPath,
        isDirectory,
        expectedVersion,
        isUncertain,
        key,
        modifiedMillis,
        permissions,
        sha256);
  }

  /** Returns this entry as one of {@code version}, with {@code copy} unless that is null. */
  RestoredFile withCopy(Id version, @Nullable Copy copy) {
    return copy == null
        ? this
        : new RestoredFile(
            path,
            isDirectory,
            version,
            isUncertain,
            new ContentKey(key.file(), copy.version(), copy.size()),
            copy.modifiedMillis(),
            copy.permissions(),
            copy.sha256());
  }

  static void encode(ByteWriter writer, RestoredFile file) {
    writer.writeString(file.path).writeBoolean(file.isDirectory);
    writer.writeId(file.expectedVersion).writeBoolean(file.isUncertain);
    writer.writeId(file.key.file()).writeId(file.key.version()).writeVarint(file.key.size());
    writer
        .writeSignedVarint(file.modifiedMillis)
        .writeVarint(file.permissions)
        .writeString(file.sha256);
  }

  static RestoredFile decode(ByteReader reader) {
    return new RestoredFile(
        reader.readString(),
        reader.readBoolean(),
        reader.readId(),
        reader.readBoolean(),
        new ContentKey(reader.readId(), reader.readId(), reader.readVarint()),
        reader.readSignedVarint(),
        reader.readCount(0777),
        reader.readString());
  }
}
