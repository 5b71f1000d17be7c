package hometree.scan.volume;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.record.Records;
import hometree.store.KeyValueStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The disks of one volume that only a sample of their files or a copied marker has recognised, and
 * that may therefore be old or incomplete copies. Each is named by its top directory, and stays
 * here, also across restarts, until a full pass finds all of its entries or is accepted. Confined
 * to the scanner's thread.
 */
public final class UnconfirmedDisks {
  private final KeyValueStore store;
  private final byte[] key;

  /** The disks that have lacked an entry since the start of the last full pass. */
  private final Set<Id> incompleteDisks = new HashSet<>();

  private @Nullable Set<Id> disks;

  UnconfirmedDisks(KeyValueStore store, Id volume) {
    this.store = store;
    // No path of a pool is this string.
    key = VolumeMounts.startKey(volume).writeString("\0").toByteArray();
  }

  /** Must precede the first commit of what was found below {@code topDirectory}. */
  public void addDisk(Id topDirectory) {
    Set<Id> updated = new TreeSet<>(getDisks());
    updated.add(topDirectory);
    saveDisks(updated);
  }

  /** Ends the doubt about the disk of {@code topDirectory}, which another host has confirmed. */
  void removeDisk(Id topDirectory) {
    Set<Id> updated = new TreeSet<>(getDisks());
    updated.remove(topDirectory);
    saveDisks(updated);
  }

  boolean containsDisk(Id topDirectory) {
    return getDisks().contains(topDirectory);
  }

  /** Returns the top directory of the unconfirmed disk that holds {@code directory}, or null. */
  public @Nullable Id findDisk(ReplicaSnapshot snapshot, Id directory) {
    Id id = directory;
    while (!getDisks().isEmpty() && !id.isNone()) {
      if (getDisks().contains(id)) {
        return id;
      }
      Revision winner = Records.findLiveWinner(snapshot, id);
      id = winner == null ? Id.NONE : winner.body().parent();
    }
    return null;
  }

  public void recordAbsence(Id topDirectory) {
    incompleteDisks.add(topDirectory);
  }

  /** Call it at the start of a full pass, and at the end of one that is accepted. */
  public void clearAbsences() {
    incompleteDisks.clear();
  }

  /** Call it after a full pass. */
  public void confirmCompleteDisks() {
    Set<Id> updated = new TreeSet<>(getDisks());
    updated.retainAll(incompleteDisks);
    saveDisks(updated);
  }

  private Set<Id> getDisks() {
    if (disks == null) {
      byte[] value = store.get(key);
      disks =
          value == null ? Set.of() : Set.copyOf(new ByteReader(value).readList(ByteReader::readId));
    }
    return disks;
  }

  private void saveDisks(Set<Id> updated) {
    if (!updated.equals(getDisks())) {
      store.putDurably(
          key, new ByteWriter().writeList(List.copyOf(updated), ByteWriter::writeId).toByteArray());
      disks = updated;
    }
  }
}
