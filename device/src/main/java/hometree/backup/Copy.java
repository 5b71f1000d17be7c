package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The stored bytes of one content version. They are at {@code versionPath} if that exists, and
 * otherwise at {@code currentPath}, so that a crash during a move between the two loses nothing.
 *
 * @param sha256 in hexadecimal
 * @param blockChecksums the CRC-32C of each {@link #BLOCK_BYTES}, by which a read verifies a range
 * @param versionPath a path below {@code versions/} that no other copy has
 * @param currentPath a path below {@code current}, or empty
 */
@SuppressWarnings("ArrayRecordComponent") // The variants of a copy share the array.
record Copy(
    Id version,
    long size,
    long modifiedMillis,
    int permissions,
    String sha256,
    int[] blockChecksums,
    long copiedMillis,
    String versionPath,
    String currentPath,
    boolean isDamaged) {
  static final int BLOCK_BYTES = 1 << 20;

  /** Returns whether a restore of {@code other} writes the same file. */
  boolean isEquivalent(Copy other) {
    return sha256.equals(other.sha256)
        && modifiedMillis == other.modifiedMillis
        && permissions == other.permissions;
  }

  /** Returns the same stored bytes as a copy of another file. */
  Copy withAttributes(Id newVersion, long newModifiedMillis, int newPermissions) {
    return new Copy(
        newVersion,
        size,
        newModifiedMillis,
        newPermissions,
        sha256,
        blockChecksums,
        copiedMillis,
        versionPath,
        currentPath,
        isDamaged);
  }

  Copy withCurrentPath(String path) {
    return new Copy(
        version,
        size,
        modifiedMillis,
        permissions,
        sha256,
        blockChecksums,
        copiedMillis,
        versionPath,
        path,
        isDamaged);
  }

  Copy withVersionPath(String path) {
    return new Copy(
        version,
        size,
        modifiedMillis,
        permissions,
        sha256,
        blockChecksums,
        copiedMillis,
        path,
        currentPath,
        isDamaged);
  }

  Copy withDamage(boolean newIsDamaged) {
    return new Copy(
        version,
        size,
        modifiedMillis,
        permissions,
        sha256,
        blockChecksums,
        copiedMillis,
        versionPath,
        currentPath,
        newIsDamaged);
  }

  static void encode(ByteWriter writer, Copy copy) {
    writer.writeId(copy.version).writeVarint(copy.size).writeSignedVarint(copy.modifiedMillis);
    writer.writeVarint(copy.permissions).writeBytes(HexFormat.of().parseHex(copy.sha256));
    writer.writeList(Arrays.stream(copy.blockChecksums).boxed().toList(), ByteWriter::writeInt);
    writer.writeSignedVarint(copy.copiedMillis).writeString(copy.versionPath);
    writer.writeString(copy.currentPath).writeBoolean(copy.isDamaged);
  }

  static Copy decode(ByteReader reader) {
    return new Copy(
        reader.readId(),
        reader.readVarint(),
        reader.readSignedVarint(),
        reader.readCount(0777),
        HexFormat.of().formatHex(reader.readBytes()),
        reader.readList(ByteReader::readInt).stream().mapToInt(Integer::intValue).toArray(),
        reader.readSignedVarint(),
        reader.readString(),
        reader.readString(),
        reader.readBoolean());
  }
}
