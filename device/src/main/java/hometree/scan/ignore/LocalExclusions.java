package hometree.scan.ignore;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExclusionList.Content;
import hometree.scan.ignore.ExclusionList.Target;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore.Mutation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * This device's copy of a volume's {@link ExclusionList}. It serves a disk that is read-only or
 * full, and a later volume whose root lies above or below that of this one.
 */
final class LocalExclusions {
  /**
   * The excluded directories of another volume that lie in this one, with their paths here.
   *
   * @param receipt to be written with them, so that a later {@code volume include} lasts
   */
  record Inheritance(List<DirectoryFingerprint> directories, Mutation receipt) {}

  private final Replica replica;
  private final Id volume;
  private final List<FileName> rootNames = new ArrayList<>();

  LocalExclusions(Replica replica, Id volume, Path root) {
    this.replica = replica;
    this.volume = volume;
    root.forEach(name -> rootNames.add(FileName.of(name.toString())));
  }

  List<Target> readTargets() {
    byte[] value = replica.getStore().get(createKey());
    return value == null ? List.of() : Content.decode(new ByteReader(value).readBytes()).targets();
  }

  void submitContent(Content content) {
    ByteWriter writer = new ByteWriter().writeBytes(content.encode());
    byte[] value =
        DirectoryFingerprint.writePath(writer, VolumePath.ofSuffix(rootNames, 0)).toByteArray();
    if (!Arrays.equals(value, replica.getStore().get(createKey()))) {
      var _ =
          replica.submit(transaction -> {
            transaction.putLocal(new Mutation(createKey(), value));
            return content;
          });
    }
  }

  /** Returns the lists of other volumes that this one has not inherited in their present state. */
  List<Inheritance> listInheritances() {
    List<Inheritance> inheritances = new ArrayList<>();
    replica
        .getStore()
        .scan(
            startKey().toByteArray(),
            (key, value) -> {
              if (!Arrays.equals(key, createKey())) {
                inheritances.add(readInheritance(key, value));
              }
              return true;
            });
    inheritances.removeIf(other ->
        other.directories.isEmpty()
            || Arrays.equals(other.receipt.value(), replica.getStore().get(other.receipt.key())));
    return inheritances;
  }

  private Inheritance readInheritance(byte[] otherKey, byte[] value) {
    ByteReader reader = new ByteReader(value);
    Content content = Content.decode(reader.readBytes());
    List<FileName> otherRoot = DirectoryFingerprint.readPath(reader).getNames();
    List<DirectoryFingerprint> directories = new ArrayList<>();
    for (Target target : content.targets()) {
      DirectoryFingerprint fingerprint = target.fingerprint();
      List<FileName> names =
          Stream.concat(otherRoot.stream(), fingerprint.path().getNames().stream()).toList();
      if (names.size() > rootNames.size() && names.subList(0, rootNames.size()).equals(rootNames)) {
        directories.add(
            new DirectoryFingerprint(
                VolumePath.ofSuffix(names, rootNames.size()),
                fingerprint.identity(),
                fingerprint.sample()));
      }
    }
    return new Inheritance(
        directories,
        new Mutation(
            KeySpace.SCAN
                .startKey()
                .writeByte('Y')
                .writeId(volume)
                .writeBytes(otherKey)
                .toByteArray(),
            new ByteWriter().writeId(content.revision()).toByteArray()));
  }

  private byte[] createKey() {
    return startKey().writeId(volume).toByteArray();
  }

  private static ByteWriter startKey() {
    return KeySpace.SCAN.startKey().writeByte('X');
  }
}
