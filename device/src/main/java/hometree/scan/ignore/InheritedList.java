package hometree.scan.ignore;

import hometree.codec.ByteWriter;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ExclusionList.Content;
import hometree.scan.ignore.ExclusionList.Target;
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

  /** Returns the targets that {@code volume} has not inherited yet, on any host. */
  List<Target> listNewTargets(Replica replica, Id volume) {
    return targets.stream()
        .filter(target ->
            replica.getSnapshot().findWinner(createReceiptKey(volume, target)) == null
                && replica.getStore().get(createLocalReceiptKey(volume, target)) == null)
        .toList();
  }

  /** Writes the property that makes a later {@code volume include} of {@code target} last. */
  void putReceipt(Transaction transaction, Id volume, Target target) {
    transaction.putResolved(
        createReceiptKey(volume, target), Body.of(RecordType.PROPERTY, Id.NONE, new byte[0]));
  }

  private RecordKey createReceiptKey(Id volume, Target target) {
    String identity = Long.toHexString(target.directory().identity());
    return new RecordKey(volume, Fields.INHERITED_EXCLUSION_PREFIX + revision + ":" + identity);
  }

  /** Where version 0.4.0 stored the receipt. */
  private byte[] createLocalReceiptKey(Id volume, Target target) {
    ByteWriter key = LocalKey.INHERITED_EXCLUSIONS.startKey().writeId(volume).writeId(revision);
    return key.writeLong(target.directory().identity()).toByteArray();
  }
}
