package hometree.scan.ignore;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A directory that {@code volume exclude} has withdrawn. The volume's property {@link
 * Fields#EXCLUDED_DIRECTORIES} lists them, and {@link ExclusionList} finds them on the disk.
 *
 * @param path its path in the volume when it was excluded
 * @param identity its {@link FileStatus#identity} at that time
 */
public record ExcludedDirectory(VolumePath path, long identity) {
  public static ExcludedDirectory of(VolumePath path, FileStatus status) {
    return new ExcludedDirectory(path, status.identity());
  }

  /**
   * Identifies the subdirectories at {@code paths}. A mistyped one must not stay shared, so it
   * throws.
   */
  public static List<ExcludedDirectory> readAll(VolumeFileSystem fileSystem, List<VolumePath> paths)
      throws IOException {
    List<ExcludedDirectory> directories = new ArrayList<>();
    for (VolumePath path : paths) {
      FileStatus status = path.isRoot() ? null : fileSystem.tryReadStatus(path);
      if (status == null || !status.isDirectory()) {
        throw new HometreeException(
            ErrorCode.INVALID_PATH,
            "cannot exclude \"%s\": expected the relative path of a directory in the volume"
                .formatted(path));
      }
      directories.add(of(StoredPaths.resolveSpelling(fileSystem, path), status));
    }
    return directories;
  }

  /** Adds {@code directories}, if there are any, to those of {@code volume}. */
  public static void addAll(
      Transaction transaction, Id volume, List<ExcludedDirectory> directories) {
    if (!directories.isEmpty()) {
      updateAll(transaction, volume, current -> current.addAll(directories));
    }
  }

  /** Returns the excluded directories of {@code volume}. Concurrent lists are united. */
  public static List<ExcludedDirectory> listAll(ReplicaSnapshot snapshot, Id volume) {
    return decodeLeaves(snapshot.findState(createKey(volume)));
  }

  /** Lets {@code update} modify the directories of {@code volume}, and returns the new revision. */
  public static Id updateAll(
      Transaction transaction, Id volume, Consumer<Set<ExcludedDirectory>> update) {
    Set<ExcludedDirectory> directories =
        new LinkedHashSet<>(decodeLeaves(transaction.findState(createKey(volume))));
    update.accept(directories);
    ByteWriter writer = new ByteWriter();
    directories.forEach(directory -> directory.encodeTo(writer));
    byte[] data = writer.toByteArray();
    if (data.length > Body.MAX_DATA_BYTES) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the excluded paths of one volume exceed the limit of %d bytes: use a %s"
              .formatted(Body.MAX_DATA_BYTES, IgnoreFile.NAME));
    }
    return transaction.putResolved(createKey(volume), Body.of(RecordType.PROPERTY, Id.NONE, data));
  }

  /** Returns the winning revision of the list of {@code volume}, or {@link Id#NONE}. */
  static Id findRevision(ReplicaSnapshot snapshot, Id volume) {
    Revision winner = snapshot.findWinner(createKey(volume));
    return winner == null ? Id.NONE : winner.id();
  }

  /** Returns whether {@code revision} is a present or earlier one of the list of {@code volume}. */
  static boolean hasRevision(ReplicaSnapshot snapshot, Id volume, Id revision) {
    RecordState state = snapshot.findState(createKey(volume));
    return state != null
        && Stream.concat(state.leaves().stream(), state.history().stream())
            .anyMatch(each -> each.id().equals(revision));
  }

  static ExcludedDirectory decode(ByteReader reader) {
    return new ExcludedDirectory(DirectoryFingerprint.readPath(reader), reader.readLong());
  }

  void encodeTo(ByteWriter writer) {
    DirectoryFingerprint.writePath(writer, path).writeLong(identity);
  }

  private static List<ExcludedDirectory> decodeLeaves(@Nullable RecordState state) {
    if (state == null) {
      return List.of();
    }
    Set<ExcludedDirectory> directories = new LinkedHashSet<>();
    for (Revision leaf : state.leaves()) {
      for (ByteReader reader = new ByteReader(leaf.body().data()); reader.hasRemaining(); ) {
        directories.add(decode(reader));
      }
    }
    return List.copyOf(directories);
  }

  private static RecordKey createKey(Id volume) {
    return new RecordKey(volume, Fields.EXCLUDED_DIRECTORIES);
  }
}
