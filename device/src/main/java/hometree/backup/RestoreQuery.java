package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.Id;
import hometree.model.VersionVector;
import java.util.List;

/** A question to the host of a backup. {@code millis} is {@link Long#MAX_VALUE} for the present. */
sealed interface RestoreQuery {
  /** Asks for the {@link Coverage} of a time, once the host has the changes of {@code vector}. */
  record Prepare(String backupId, long millis, VersionVector vector) implements RestoreQuery {}

  /**
   * Asks for a {@link Result} with the entries at or below {@code path}.
   *
   * @param path relative to the source, or empty; it matches in any letter case and Unicode form
   * @param exactNames for each name of {@code path}, the only spelling that matches, or empty
   * @param position the last file of the previous page, or {@link Id#NONE}
   */
  record ListEntries(
      String backupId, String path, List<String> exactNames, long millis, Id position)
      implements RestoreQuery {}

  /** Asks for a {@link Result} with {@code files}, each with its best copy on {@code volume}. */
  record FindCopies(Id volume, long millis, List<RestoredFile> files) implements RestoreQuery {}

  /** {@code warning} says why the entries of the time may be others than listed, or is empty. */
  record Coverage(long completeSinceMillis, String warning) {
    byte[] encode() {
      return new ByteWriter()
          .writeSignedVarint(completeSinceMillis)
          .writeString(warning)
          .toByteArray();
    }

    static Coverage decode(byte[] bytes) {
      ByteReader reader = new ByteReader(bytes);
      return new Coverage(reader.readSignedVarint(), reader.readString());
    }
  }

  /**
   * A page may be empty although {@code nextPosition} is not {@link Id#NONE}.
   *
   * @param warning as in {@link Coverage}
   */
  record Result(List<RestoredFile> files, Id nextPosition, String warning) {
    byte[] encode() {
      return new ByteWriter()
          .writeList(files, RestoredFile::encode)
          .writeId(nextPosition)
          .writeString(warning)
          .toByteArray();
    }

    static Result decode(byte[] bytes) {
      ByteReader reader = new ByteReader(bytes);
      return new Result(
          reader.readList(RestoredFile::decode), reader.readId(), reader.readString());
    }
  }

  /** With paths of 4 KB, a page stays within the limit of a response. */
  int MAX_PAGE_FILES = 500;

  int MAX_SCANNED_FILES = 100_000;

  default byte[] encode() {
    ByteWriter writer = new ByteWriter();
    return (switch (this) {
          case Prepare(String backupId, long millis, VersionVector vector) ->
              writer.writeByte(0).writeString(backupId).writeLong(millis).writeVector(vector);
          case ListEntries(
                  String backupId,
                  String path,
                  List<String> exactNames,
                  long millis,
                  Id position) ->
              writer
                  .writeByte(1)
                  .writeString(backupId)
                  .writeString(path)
                  .writeList(exactNames, ByteWriter::writeString)
                  .writeLong(millis)
                  .writeId(position);
          case FindCopies(Id volume, long millis, List<RestoredFile> files) ->
              writer
                  .writeByte(2)
                  .writeId(volume)
                  .writeLong(millis)
                  .writeList(files, RestoredFile::encode);
        })
        .toByteArray();
  }

  static RestoreQuery decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int type = reader.readByte();
    return switch (type) {
      case 0 -> new Prepare(reader.readString(), reader.readLong(), reader.readVector());
      case 1 ->
          new ListEntries(
              reader.readString(),
              reader.readString(),
              reader.readList(ByteReader::readString),
              reader.readLong(),
              reader.readId());
      case 2 ->
          new FindCopies(reader.readId(), reader.readLong(), reader.readList(RestoredFile::decode));
      default -> throw new MalformedDataException("unknown type of backup query " + type);
    };
  }
}
