package hometree.scan.commit;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.replica.Transaction;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.identity.AttachedDisks;
import hometree.scan.identity.WriteTimes;
import hometree.scan.record.DiskEntry;
import hometree.store.KeyValueStore.Mutation;
import hometree.tree.identity.Edges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the edits of one volume, and the baselines that they change, into a transaction. */
record EditWriter(BaselineTable baselines, AttachedDisks disks) {
  /** Returns the number of {@code edits}. */
  int writeEdits(Transaction transaction, List<Edit> edits) {
    IntList reservedSlots = new IntArrayList();
    List<Id> createdIds = new ArrayList<>();
    HardLinkWriter links = new HardLinkWriter(transaction, baselines, disks);
    for (Edit edit : edits) {
      switch (edit) {
        case Edit.Creation creation -> {
          reservedSlots.add(creation.baselineSlot());
          createdIds.add(createRecord(transaction, creation));
          links.addNewEntry(createdIds.getLast(), creation.entry().status());
        }
        case Edit.Update update -> {
          links.addEntry(update.id(), update.entry().status());
          putRevision(
              transaction,
              update.id(),
              createBody(update.entry(), update.content()),
              update.baseline());
        }
        case Edit.Rewrite rewrite ->
            putRevision(transaction, rewrite.id(), rewrite.body(), rewrite.baseline());
        case Edit.Renewal renewal -> putRenewal(transaction, renewal);
        case Edit.Resolution resolution ->
            putResolution(transaction, resolution.key(), resolution.body());
        case Edit.Merge merge -> {
          transaction.putResolved(RecordKey.ofEntity(merge.dropped()), merge.deletion());
          Edges.mergeDuplicate(transaction, merge.dropped(), merge.kept());
        }
        case Edit.BaselineUpdate update -> putBaseline(transaction, update.id(), update.baseline());
      }
    }
    baselines.bindSlots(reservedSlots, createdIds);
    links.writeGroups();
    baselines.drainDirtyPages(transaction::putLocal);
    return edits.size();
  }

  /**
   * Stores the {@code baselinePages} of {@code edits} that a drive has committed, and withdraws the
   * fingerprints that were written meanwhile. Returns the number of {@code edits}.
   */
  int finishDriveCommit(Transaction transaction, List<Edit> edits, List<Mutation> baselinePages) {
    baselinePages.forEach(transaction::putLocal);
    for (Edit edit : edits) {
      switch (edit) {
        case Edit.Update update -> withdrawFingerprint(transaction, update.id(), update.baseline());
        case Edit.Rewrite rewrite ->
            withdrawFingerprint(transaction, rewrite.id(), rewrite.baseline());
        case Edit.BaselineUpdate update ->
            withdrawFingerprint(transaction, update.id(), update.baseline());
        default -> {}
      }
    }
    return edits.size();
  }

  /** A copy of the winner keeps its baseline valid, without which the file cannot be verified. */
  private void putResolution(Transaction transaction, RecordKey key, Body body) {
    RecordState previous = transaction.findState(key);
    Id revision = transaction.putResolved(key, body);
    Baseline baseline = body.type().isDiskEntry() ? baselines.find(key.subject()) : null;
    if (previous != null
        && baseline != null
        && baseline.isBoundTo(previous.winner().id())
        && body.contentVersion().equals(previous.winner().contentVersion())) {
      baselines.put(key.subject(), baseline.bindTo(revision));
    }
  }

  private void putRenewal(Transaction transaction, Edit.Renewal renewal) {
    RecordKey key = renewal.winner().key();
    RecordState state = transaction.findState(key);
    if (state == null || !state.winner().id().equals(renewal.winner().id())) {
      return;
    }
    Body renewed = renewal.winner().body().withNewContentVersion();
    Id revision = transaction.putWithWinnersTimestamp(key, renewed);
    baselines.put(key.subject(), renewal.baseline().bindTo(revision));
  }

  private void putRevision(Transaction transaction, Id id, Body body, @Nullable Baseline baseline) {
    Id revision = transaction.put(RecordKey.ofEntity(id), body);
    WriteTimes.recordIfRaised(transaction, id, body);
    if (baseline != null) {
      putBaseline(transaction, id, baseline.bindTo(revision));
    }
  }

  /** A file stops counting as a copy in the commit that marks its bytes as unverified. */
  private void putBaseline(Transaction transaction, Id id, Baseline baseline) {
    baselines.put(id, baseline);
    withdrawFingerprint(transaction, id, baseline);
  }

  private static void withdrawFingerprint(
      Transaction transaction, Id id, @Nullable Baseline baseline) {
    if (baseline != null && baseline.hasFlag(Baseline.UNVERIFIED)) {
      RecordKey key = new RecordKey(id, Fields.FINGERPRINT);
      RecordState fingerprint = transaction.findState(key);
      if (fingerprint != null && !fingerprint.winner().body().deleted()) {
        transaction.putResolved(key, fingerprint.winner().body().asDeleted());
      }
    }
  }

  private static Id createRecord(Transaction transaction, Edit.Creation creation) {
    DiskEntry entry = creation.entry();
    EditBatch.Content content =
        new EditBatch.Content(entry.status().modifiedMillis(), Body.NO_DATE, Id.NONE);
    Id id = transaction.create(createBody(entry, content));
    if (creation.directory() != null) {
      creation.directory().assignId(id);
    }
    if (entry.isMountPoint()) {
      transaction.put(new RecordKey(id, Fields.MOUNT_POINT), Body.ofText(""));
    }
    return id;
  }

  private static Body createBody(DiskEntry entry, EditBatch.Content content) {
    return new Body(
        entry.status().type(),
        false,
        entry.directory().getAssignedId(),
        entry.name().bytes(),
        entry.status().size(),
        content.modifiedMillis(),
        content.takenSeconds(),
        content.contentVersion());
  }
}
