package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.status.IgnoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated copy of each of this device's attachments. Peers return it after a restore of the
 * state directory, which sets the local attachment back.
 */
public final class AttachmentRecords {
  private final Replica replica;
  private final String field;

  public AttachmentRecords(Replica replica) {
    this.replica = replica;
    field = Fields.ATTACHMENT_PREFIX + replica.getDeviceId();
  }

  /** Returns whether {@code fileSystem} has the marker of {@code volume}. */
  public static boolean hasMarker(VolumeFileSystem fileSystem, Id volume) {
    try {
      Marker marker = Marker.readFrom(fileSystem);
      return marker != null && marker.volume().equals(volume);
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the volume that the marker names, unless it was copied from another {@code root}. */
  public static @Nullable Id findOriginalVolume(VolumeFileSystem fileSystem, FileStatus root)
      throws IOException {
    Marker marker = Marker.readFrom(fileSystem);
    return marker != null && marker.position().rootIdentity() == root.identity()
        ? marker.volume()
        : null;
  }

  /** Writes and returns {@code attachment}, locally and as a record. */
  public Attachment writeAttachment(Transaction transaction, Attachment attachment) {
    transaction.putResolved(createKey(attachment.volume()), encodeBody(attachment));
    transaction.putLocal(attachment.encodeInsertion());
    return attachment;
  }

  public void deleteAttachment(Transaction transaction, Attachment attachment) {
    RecordKey key = createKey(attachment.volume());
    if (transaction.findState(key) != null) {
      transaction.putResolved(key, Body.ofText("").asDeleted());
    }
    transaction.putLocal(attachment.encodeDeletion());
  }

  /** Starts writing the record of an attachment that version 0.2.0 stored only locally. */
  public void submitIfAbsent(Attachment attachment) {
    RecordKey key = createKey(attachment.volume());
    ReplicaSnapshot snapshot = replica.getSnapshot();
    if (snapshot.covers(attachment.volume()) && snapshot.findWinner(key) == null) {
      var _ =
          replica.submit(transaction ->
              transaction.findState(key) == null
                  ? transaction.put(key, encodeBody(attachment))
                  : Id.NONE);
    }
  }

  /** Starts recording the root of a drive that has moved, unless some record has that root. */
  public void submitRootIfNew(Attachment attachment) {
    Attachment restricted = restrictAttachment(attachment);
    if (restricted != null
        && !listRoots(attachment.volume())
            .contains(Attachment.decodeRootNames(attachment.encodeValue()))) {
      var _ =
          replica.submit(transaction ->
              transaction.putResolved(createKey(attachment.volume()), encodeBody(restricted)));
    }
  }

  /** Returns the names of each root at which any device has attached {@code volume}. */
  public List<List<String>> listRoots(Id volume) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    return snapshot.getHousehold().members().keySet().stream()
        .map(device -> snapshot.findState(new RecordKey(volume, Fields.ATTACHMENT_PREFIX + device)))
        .filter(Objects::nonNull)
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()))
        .filter(revision -> !revision.body().deleted())
        .map(revision -> Attachment.decodeRootNames(revision.body().data()))
        .distinct()
        .toList();
  }

  /**
   * Returns the recorded roots that differ from that of {@code attachment}. Losers count, because a
   * restored backup of version 0.2.0 records its outdated root anew.
   */
  public List<Path> listOtherRoots(Attachment attachment) {
    RecordState state = replica.getSnapshot().findState(createKey(attachment.volume()));
    return Stream.ofNullable(state)
        .flatMap(record -> record.leaves().stream())
        .filter(leaf -> !leaf.body().deleted())
        .map(leaf -> Attachment.decodeValue(leaf.body().data()).root())
        .filter(root -> !root.equals(attachment.root()))
        .toList();
  }

  /** Returns the recorded attachment of {@code volume}, or null. */
  public @Nullable Attachment findAttachment(Id volume) {
    Revision winner = replica.getSnapshot().findWinner(createKey(volume));
    return winner == null || winner.body().deleted()
        ? null
        : restrictAttachment(Attachment.decodeValue(winner.body().data()));
  }

  /**
   * Returns {@code attachment} without the classes of files that any leaf of its record or the
   * {@link SharedClasses} exclude, or null if the record says that the volume was detached.
   */
  public @Nullable Attachment restrictAttachment(Attachment attachment) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    RecordState state = snapshot.findState(createKey(attachment.volume()));
    if (state != null && state.winner().body().deleted()) {
      return null;
    }
    IgnoreOptions options =
        Stream.ofNullable(state)
            .flatMap(record -> record.leaves().stream())
            .filter(leaf -> !leaf.body().deleted())
            .map(leaf -> Attachment.decodeValue(leaf.body().data()).options())
            .reduce(attachment.options(), IgnoreOptions::intersectWith)
            .intersectWith(SharedClasses.readLimit(snapshot, attachment.volume()));
    return new Attachment(attachment.volume(), attachment.root(), options);
  }

  /** Returns whether {@code attachment} shares more than its record allows. */
  public boolean isOutdated(Attachment attachment) {
    return !attachment.equals(restrictAttachment(attachment));
  }

  /**
   * Returns the current revision of the record of {@code volume} if it excludes a class of files
   * that an earlier one included, or else {@link Id#NONE}.
   */
  Id findRestriction(Id volume) {
    RecordState state = replica.getSnapshot().findState(createKey(volume));
    return state != null
            && state.history().stream()
                .filter(revision -> !revision.body().deleted())
                .anyMatch(revision -> isOutdated(Attachment.decodeValue(revision.body().data())))
        ? state.winner().id()
        : Id.NONE;
  }

  private RecordKey createKey(Id volume) {
    return new RecordKey(volume, field);
  }

  private static Body encodeBody(Attachment attachment) {
    return Body.of(RecordType.PROPERTY, Id.NONE, attachment.encodeValue());
  }
}
