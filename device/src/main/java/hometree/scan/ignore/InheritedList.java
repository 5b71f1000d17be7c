package hometree.scan.ignore;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExclusionList.Content;
import hometree.scan.ignore.ExclusionList.Target;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The excluded directories of another volume that lie in this one, with their paths here.
 *
 * @param revision that of the other volume's list
 */
record InheritedList(Id revision, List<Target> targets) {
  /** {@code otherRoot} and {@code root} are the names of two paths from a common ancestor. */
  static InheritedList rebaseContent(
      Content content, List<FileName> otherRoot, List<FileName> root) {
    List<Target> targets = new ArrayList<>();
    for (Target target : content.targets()) {
      DirectoryFingerprint old = target.fingerprint();
      List<FileName> names =
          Stream.concat(otherRoot.stream(), old.path().getNames().stream()).toList();
      if (names.size() > root.size() && names.subList(0, root.size()).equals(root)) {
        targets.add(Target.of(old.withPath(VolumePath.ofSuffix(names, root.size()))));
      }
    }
    return new InheritedList(content.revision(), targets);
  }

  InheritedList filterTargets(Predicate<Target> filter) {
    return new InheritedList(revision, targets.stream().filter(filter).toList());
  }

  /** Returns the targets that {@code volume} has not inherited yet. */
  List<Target> listNewTargets(KeyValueStore store, Id volume) {
    return targets.stream()
        .filter(target -> store.get(createReceipt(volume, target).key()) == null)
        .toList();
  }

  /** Returns the entry that makes a later {@code volume include} of {@code target} last. */
  Mutation createReceipt(Id volume, Target target) {
    ByteWriter key = LocalKey.INHERITED_EXCLUSIONS.startKey().writeId(volume).writeId(revision);
    return new Mutation(key.writeLong(target.directory().identity()).toByteArray(), new byte[1]);
  }
}
