package hometree.scan.ignore;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.replica.Replica;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExclusionList.Content;
import hometree.scan.ignore.ExclusionList.Target;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * This device's copy of a volume's {@link ExclusionList}. It serves a disk that is read-only or
 * full, and a later volume whose root lies above or below that of this one.
 */
final class LocalExclusions {
  /** The list of {@code volume}, whose root had the absolute path {@code rootNames}. */
  record OtherList(Id volume, Content content, List<FileName> rootNames) {}

  private final Replica replica;
  private final Id volume;
  private final List<FileName> rootNames = new ArrayList<>();

  LocalExclusions(Replica replica, Id volume, Path root) {
    this.replica = replica;
    this.volume = volume;
    root.forEach(name -> rootNames.add(FileName.of(name.toString())));
  }

  List<FileName> getRootNames() {
    return rootNames;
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

  /** Returns the lists of this device's other volumes, present or removed. */
  List<OtherList> listOtherLists() {
    List<OtherList> lists = new ArrayList<>();
    replica
        .getStore()
        .scan(
            startKey().toByteArray(),
            (key, value) -> {
              if (!Arrays.equals(key, createKey())) {
                ByteReader reader = new ByteReader(value);
                Content content = Content.decode(reader.readBytes());
                List<FileName> otherRoot = DirectoryFingerprint.readPath(reader).getNames();
                Id other =
                    new ByteReader(key, startKey().toByteArray().length, key.length).readId();
                lists.add(new OtherList(other, content, otherRoot));
              }
              return true;
            });
    return lists;
  }

  private byte[] createKey() {
    return startKey().writeId(volume).toByteArray();
  }

  private static ByteWriter startKey() {
    return LocalKey.LOCAL_EXCLUSIONS.startKey();
  }
}
