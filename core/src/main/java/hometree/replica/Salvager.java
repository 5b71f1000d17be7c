package hometree.replica;

import hometree.codec.BodyCodec;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.store.log.Batch;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over this device's orphaned batches, which writes each edit that has no copy yet as a
 * new change. An edit of a record that the replica lacks is <i>deferred</i> to a later pass, and
 * its batch becomes one of the {@link SharedOrphans}. Only the first pass, which precedes any scan,
 * copies disk entries, and only those that an edit follows. The annotations of an entry of this
 * device that gets no copy go to a deleted <i>substitute</i>, which the scanner then matches like
 * any missing file, or else {@link SubstituteMerger} merges.
 */
public final class Salvager {
  private static final Logger LOG = LoggerFactory.getLogger(Salvager.class);

  /** A folder's deletion, and the markers that it must cover under either of their IDs. */
  private static final Set<String> DELETION_FIELDS =
      Set.of(Fields.DELETED_EDITS, Fields.EDITED, Fields.MOVED);

  private final Replica replica;
  private final OrphanStore orphans;

  /**
   * A marker whose replacing value was in the damaged batch would hide the only copy of a value.
   */
  private final Set<String> fieldsWithValues = new HashSet<>();

  /** The streams that have lost no part of a commit, and so no value that a marker stands for. */
  private final Set<Long> completeStreams;

  /** By stream: the lowest missing sequence number that a deferred edit refers to. */
  private final Map<Long, Long> awaitedSequences = new HashMap<>();

  private final Set<Id> sampledDirectories = new HashSet<>();

  /** The subjects that have an annotation in the batches, but no anchor. */
  private final Set<Id> unanchoredEntries = new HashSet<>();

  private final OrphanedEntries orphanedEntries;

  /** By each of this device's streams that has orphaned batches: the time of its first change. */
  private final Map<Long, Long> streamStartMillis = new HashMap<>();

  /** The batches to share before any copy is written. */
  private List<Batch> unsharedBatches;

  /** The new batches up to the last with a person's edit, by their last change. */
  private final Set<Id> batchesBeforeEdits;

  private List<Batch> remainingBatches;
  private boolean hasVolumesOrMarkers;
  private long copiedCount;
  private long deferredCount;

  /** {@code batches} must be in the order of their sequence numbers within each stream. */
  Salvager(Replica replica, OrphanStore orphans, List<Batch> batches) {
    this.replica = replica;
    this.orphans = orphans;
    completeStreams = findCompleteStreams(replica, batches);
    Set<Id> anchoredEntries = new HashSet<>();
    for (Batch batch : batches) {
      batch.forEachChange(change -> {
        Revision revision = change.revision();
        streamStartMillis.putIfAbsent(revision.id().stream(), revision.timestamp());
        hasVolumesOrMarkers |=
            revision.body().type() == RecordType.VOLUME || revision.body().isMarker();
        if (!revision.body().isMarker() && orphans.findCopy(revision.id()) == null) {
          fieldsWithValues.add(revision.key().field());
        }
        if (revision.key().field().equals(Fields.SAMPLE)) {
          sampledDirectories.add(revision.key().subject());
        } else if (revision.key().field().equals(Fields.ANCHOR)) {
          anchoredEntries.add(revision.key().subject());
          unanchoredEntries.remove(revision.key().subject());
        } else if (Fields.isAnnotation(revision.key().field())
            && !anchoredEntries.contains(revision.key().subject())) {
          unanchoredEntries.add(revision.key().subject());
        }
      });
    }
    orphanedEntries =
        new OrphanedEntries(
            batches,
            unanchoredEntries.stream()
                .filter(entry -> !replica.getSnapshot().covers(entry))
                .collect(Collectors.toSet()));
    remainingBatches =
        batches.stream()
            .sorted(Comparator.comparing(batch -> streamStartMillis.get(batch.getLast().stream())))
            .toList();
    unsharedBatches = selectBatchesToShare(batches, remainingBatches);
    batchesBeforeEdits =
        remainingBatches.reversed().stream()
            .dropWhile(batch -> !orphans.isNew(batch) || !hasPersonalEdit(batch))
            .filter(orphans::isNew)
            .map(Batch::getLast)
            .collect(Collectors.toSet());
  }

  /** Returns those of {@code ordered} up to the last with an edit that may get no exact copy. */
  private List<Batch> selectBatchesToShare(List<Batch> batches, List<Batch> ordered) {
    NavigableMap<Id, Id> lastByFirst = new TreeMap<>();
    batches.forEach(batch -> lastByFirst.put(batch.getFirst(), batch.getLast()));
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Predicate<Id> isLost =
        id -> {
          Map.Entry<Id, Id> range = lastByFirst.floorEntry(id);
          return !id.isNone()
              && !snapshot.covers(id)
              && (range == null || range.getValue().compareTo(id) < 0);
        };
    for (int index = ordered.size() - 1; index >= 0; index--) {
      if (orphans.isNew(ordered.get(index))
          && ordered.get(index).decodeChanges().stream()
              .anyMatch(change -> needsOriginal(change, isLost))) {
        return ordered.subList(0, index + 1);
      }
    }
    return List.of();
  }

  private static boolean hasPersonalEdit(Batch batch) {
    return batch.decodeChanges().stream()
        .map(Change::revision)
        .anyMatch(revision ->
            !revision.body().type().isDiskEntry() && Fields.isVisible(revision.key().field()));
  }

  private static boolean needsOriginal(Change change, Predicate<Id> isLost) {
    Revision revision = change.revision();
    return revision.body().type() == RecordType.VOLUME
        || revision.body().isMarker()
        || (Fields.isVisible(revision.key().field())
            && (isLost.test(revision.key().subject()) || isLost.test(revision.body().parent())));
  }

  /**
   * Merges each substitute and salvaged folder into its original, and completes each salvaged
   * marker, if {@code replica} has what that needs.
   */
  public static void mergeSalvagedFolders(Replica replica) {
    DeviceId device = replica.getDeviceId();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    // Substitutes come first, because their links may be into salvaged folders.
    if (!SubstituteMerger.findMergeableSubstitutes(snapshot, device).isEmpty()) {
      int maxChanges = (int) (MemoryLimits.MAX_COMMIT_BYTES / Body.MAX_DATA_BYTES);
      var _ =
          replica.submit(
              transaction -> SubstituteMerger.mergeSubstitutes(transaction, device, maxChanges));
    } else if (!SalvagedFolderMerger.findMergeableFolders(snapshot, device).isEmpty()) {
      var _ =
          replica.submit(
              transaction -> new SalvagedFolderMerger(transaction, device).mergeFolders());
    } else if (!SalvagedMarkerRepair.findSupersededWinners(snapshot).isEmpty()) {
      var _ = replica.submit(SalvagedMarkerRepair::writeMarkers);
    }
  }

  private static Set<Long> findCompleteStreams(Replica replica, List<Batch> batches) {
    int maxChanges = replica.environment.limits().batchChanges();
    Map<Long, List<Batch>> streams =
        batches.stream()
            .collect(
                Collectors.groupingBy(
                    batch -> batch.getFirst().stream(), HashMap::new, Collectors.toList()));
    streams
        .values()
        .removeIf(orphaned -> {
          Id last = orphaned.getLast().getLast();
          long heldCount =
              replica.getSnapshot().getSequence(last.stream())
                  + orphaned.stream().mapToLong(Batch::getChangeCount).sum();
          return heldCount != last.sequence() || orphaned.getLast().isFull(maxChanges);
        });
    return streams.keySet();
  }

  boolean isFinished() {
    return remainingBatches.isEmpty();
  }

  /** A volume gets no copy, and the copy of a marker cannot supersede a parent that is missing. */
  boolean hasReplacedOriginals() {
    return isFinished() && deferredCount == 0 && !hasVolumesOrMarkers;
  }

  boolean canCopyDeferredEdit(ReplicaSnapshot snapshot) {
    return awaitedSequences.entrySet().stream()
        .anyMatch(entry -> snapshot.getSequence(entry.getKey()) >= entry.getValue());
  }

  /** Copies as many batches as fit into one commit, and returns the action that follows that. */
  Runnable copyNextBatches(Transaction transaction) {
    if (!unsharedBatches.isEmpty()) {
      List<Batch> group = SalvageScheduler.takeGroup(unsharedBatches.stream());
      group.forEach(batch -> SharedOrphans.writeBatch(transaction, batch));
      return () -> unsharedBatches = unsharedBatches.subList(group.size(), unsharedBatches.size());
    }
    CopyWriter writer = new CopyWriter(transaction);
    int batchCount = 0;
    do {
      writer.copyBatch(remainingBatches.get(batchCount++));
    } while (batchCount < remainingBatches.size() && !writer.isFull());
    writer.writeProvenance();
    writer.writeMissingAnchors();
    Runnable trackCopies = orphans.addCopies(transaction, writer.newIds);
    Runnable markRead = orphans.markRead(transaction, remainingBatches.subList(0, batchCount));
    List<Batch> laterBatches = remainingBatches.subList(batchCount, remainingBatches.size());
    return () -> {
      trackCopies.run();
      markRead.run();
      remainingBatches = laterBatches;
      copiedCount += writer.newIds.size();
      deferredCount += writer.failureCount;
      if (isFinished()) {
        LOG.warn(
            "salvaged {} edits from the damaged log; {} wait for records that this device lacks",
            copiedCount,
            deferredCount);
      }
    };
  }

  /** Writes the copies of one transaction, consecutively, and then what describes them. */
  private final class CopyWriter {
    private final Transaction transaction;

    /** The ID under which each revision, and so each folder, was written again. */
    private final Map<Id, Id> newIds = new LinkedHashMap<>();

    /** By the subject that carries the provenance: the original of each copy. */
    private final Map<Id, Map<Id, Id>> originalsBySubject = new LinkedHashMap<>();

    private final Map<Id, Id> originalFolders = new LinkedHashMap<>();
    private final Map<Id, Id> originalsBySubstitute = new LinkedHashMap<>();
    private final Set<RecordKey> supersededKeys = new LinkedHashSet<>();
    private final Set<Id> annotatedEntries = new LinkedHashSet<>();
    private final DiskChangeCopier diskChanges;
    private final Set<Id> knownSubstitutes;
    private long dataByteCount;
    private int failureCount;

    CopyWriter(Transaction transaction) {
      this.transaction = transaction;
      diskChanges = new DiskChangeCopier(transaction, this::translate, this::isMissing);
      knownSubstitutes = SalvagedEdits.readOriginals(transaction.getSnapshot(), Id.NONE).keySet();
    }

    boolean isFull() {
      return newIds.size() + failureCount >= replica.environment.limits().batchChanges()
          || dataByteCount >= MemoryLimits.MAX_COMMIT_BYTES;
    }

    void copyBatch(Batch batch) {
      List<Change> changes = batch.decodeChanges();
      Set<Id> changedEntries =
          changes.stream()
              .map(change -> change.revision().key())
              .filter(RecordKey::isEntity)
              .map(key -> translate(key.subject()))
              .collect(Collectors.toCollection(HashSet::new));
      for (Change change : changes) {
        Revision revision = change.revision();
        if (!revision.body().type().isDiskEntry()) {
          rewrite(change);
        } else if (batchesBeforeEdits.contains(batch.getLast())
            && !transaction.getSnapshot().covers(revision.id())) {
          changedEntries.remove(translate(revision.key().subject()));
          copyDiskChange(revision, changedEntries);
        }
      }
    }

    private void copyDiskChange(Revision revision, Set<Id> changedLater) {
      Id entry = translate(revision.key().subject());
      boolean isCreated = isMissing(entry);
      // Another device's entry gets no copy, because that device still has the record.
      Id copy =
          isCreated && !streamStartMillis.containsKey(entry.stream())
              ? null
              : diskChanges.copyRevision(revision, changedLater);
      if (copy != null) {
        newIds.put(isCreated ? entry : revision.id(), copy);
        dataByteCount += revision.body().data().length;
      }
    }

    private void rewrite(Change change) {
      Revision revision = change.revision();
      if (revision.body().type() == RecordType.VOLUME
          || !(fieldsWithValues.contains(revision.key().field())
              || completeStreams.contains(revision.id().stream()))
          || orphans.findCopy(revision.id()) != null
          || transaction.getSnapshot().covers(revision.id())) {
        return;
      }
      createSubstituteIfNeeded(revision);
      Map<Id, Id> copiedFolders = findCopiedFolders(revision);
      Body body =
          omitMissingVersion(
              revision.key(), translateBody(revision, findReplacements(revision, copiedFolders)));
      RecordKey key =
          revision.id().equals(revision.key().subject())
              ? RecordKey.ofEntity(transaction.getNextId())
              : translateKey(revision.key(), copiedFolders);
      List<Id> parents = change.parents().stream().map(this::translate).toList();
      boolean isValue = Fields.isAnnotation(key.field()) && !body.deleted();
      if (isValue && unanchoredEntries.contains(key.subject())) {
        // A replica that has the annotation without the anchor may list it without a name.
        writeMissingAnchor(key.subject());
      }
      Id copy;
      try {
        copy = transaction.putSalvaged(key, body, revision.timestamp(), parents);
      } catch (HometreeException e) {
        LOG.debug("cannot salvage the edit of {} yet: {}", key, e.getMessage());
        failureCount++;
        Stream.of(key.subject(), body.parent(), body.contentVersion())
            .filter(this::isMissing)
            .forEach(id -> awaitedSequences.merge(id.stream(), id.sequence(), Math::min));
        return;
      }
      newIds.put(revision.id(), copy);
      dataByteCount += body.data().length;
      trackProvenance(revision, key, copy, copiedFolders.values());
      if (Fields.isVisible(key.field())) {
        // A copy cannot name these as parents, because replicas wait for every ID in a change.
        parents.stream()
            .filter(this::isMissing)
            .forEach(
                id -> supersededKeys.add(SalvagedEdits.createSupersededKey(key.subject(), id)));
      }
      if (isValue) {
        annotatedEntries.add(key.subject());
      }
    }

    /** Another device's entry gets none, because its owner still has the record. */
    private void createSubstituteIfNeeded(Revision revision) {
      Id subject = revision.key().subject();
      if (!appliesToSubstitute(revision.key())
          || !streamStartMillis.containsKey(subject.stream())) {
        return;
      }
      if (isMissing(translate(subject))) {
        RecordType type =
            sampledDirectories.contains(subject) || orphanedEntries.isDirectory(subject)
                ? RecordType.DIRECTORY
                : RecordType.FILE;
        newIds.put(translate(subject), transaction.create(Body.ofTombstone(type)));
      }
      // The copy of an annotated entry is a substitute too, once it is deleted.
      Id substitute = translate(subject);
      if (!substitute.equals(subject)
          && isSubstitute(substitute)
          && !knownSubstitutes.contains(substitute)
          && originalsBySubstitute.putIfAbsent(substitute, subject) == null) {
        Body anchor =
            unanchoredEntries.contains(subject)
                ? orphanedEntries.describeEntry(transaction.getSnapshot(), subject)
                : null;
        if (anchor != null) {
          transaction.put(new RecordKey(substitute, Fields.ANCHOR), anchor);
        }
      }
    }

    /** An anchor or an inode is valid without its content version. */
    private Body omitMissingVersion(RecordKey key, Body body) {
      return Set.of(Fields.ANCHOR, Fields.INODE).contains(key.field())
              && isMissing(body.contentVersion())
          ? new Body(
              body.type(),
              body.deleted(),
              body.parent(),
              body.data(),
              body.size(),
              body.modifiedMillis(),
              body.takenSeconds(),
              Id.NONE)
          : body;
    }

    private boolean isSubstitute(Id copy) {
      RecordState state = transaction.findState(RecordKey.ofEntity(copy));
      return state != null && state.winner().body().type().isDiskEntry();
    }

    void writeProvenance() {
      originalFolders.forEach((copy, original) ->
          SalvagedEdits.writeProvenance(Id.NONE, Map.of(copy, original), transaction::put));
      SalvagedEdits.writeProvenance(Id.NONE, originalsBySubstitute, transaction::put);
      originalsBySubject.forEach((subject, originals) ->
          SalvagedEdits.writeProvenance(subject, originals, transaction::put));
      supersededKeys.forEach(key -> transaction.put(key, Body.ofText("")));
    }

    /** The damaged batch may have held the anchor, which only the first annotation writes. */
    void writeMissingAnchors() {
      annotatedEntries.forEach(this::writeMissingAnchor);
    }

    private void writeMissingAnchor(Id entry) {
      if (transaction.findState(new RecordKey(entry, Fields.ANCHOR)) == null) {
        replica.salvageAnchors.getOrDefault(entry, _ -> {}).accept(transaction);
      }
    }

    /** Fields that only devices write can have thousands of revisions, and show no conflicts. */
    private void trackProvenance(
        Revision original, RecordKey key, Id copy, Collection<Id> folders) {
      if (copy.equals(key.subject())) {
        originalFolders.put(copy, original.id());
      }
      if (Fields.isVisible(key.field()) || DELETION_FIELDS.contains(key.field())) {
        originalsBySubject
            .computeIfAbsent(
                findLinkTarget(key, folders).orElse(key.subject()), _ -> new LinkedHashMap<>())
            .put(copy, original.id());
      }
    }

    /** Returns the copies of the subject, the parent and the link target, by original. */
    private Map<Id, Id> findCopiedFolders(Revision revision) {
      return Stream.of(
              revision.key().subject(), revision.body().parent(), parseLinkTarget(revision.key()))
          .distinct()
          .filter(id -> !translate(id).equals(id))
          .filter(id -> appliesToSubstitute(revision.key()) || !isSubstitute(translate(id)))
          .collect(Collectors.toMap(id -> id, this::translate));
    }

    private Map<Id, Id> findReplacements(Revision revision, Map<Id, Id> copiedFolders) {
      if (!revision.key().field().equals(Fields.DELETED_EDITS) || revision.body().deleted()) {
        return copiedFolders;
      }
      Map<Id, Id> copies = orphans.findLastCopies(BodyCodec.decodeVector(revision.body()));
      copies.putAll(newIds);
      copies.replaceAll((_, copy) -> translate(copy));
      return copies;
    }

    /** A copy has a copy of its own if later damage has orphaned it. */
    private Id translate(Id id) {
      Id copy = newIds.containsKey(id) ? newIds.get(id) : orphans.findCopy(id);
      return copy == null ? id : translate(copy);
    }

    private boolean isMissing(Id id) {
      return !id.isNone()
          && id.stream() != transaction.getNextId().stream()
          && !transaction.getSnapshot().covers(id);
    }
  }

  private static boolean appliesToSubstitute(RecordKey key) {
    return Fields.isAnnotation(key.field())
        || Set.of(Fields.ANCHOR, Fields.SAMPLE, Fields.INODE).contains(key.field());
  }

  private static Id parseLinkTarget(RecordKey key) {
    return key.field().startsWith(Fields.LINK_PREFIX)
        ? Id.parse(key.field().substring(Fields.LINK_PREFIX.length()))
        : Id.NONE;
  }

  /** Returns the one of {@code folders} into which {@code key} is a link. */
  static Optional<Id> findLinkTarget(RecordKey key, Collection<Id> folders) {
    return key.field().startsWith(Fields.LINK_PREFIX)
        ? folders.stream()
            .filter(folder -> key.field().equals(Fields.LINK_PREFIX + folder))
            .findAny()
        : Optional.empty();
  }

  /** Replaces the folder that is the subject or the link target of {@code key}. */
  static RecordKey translateKey(RecordKey key, Map<Id, Id> folders) {
    return new RecordKey(
        folders.getOrDefault(key.subject(), key.subject()),
        findLinkTarget(key, folders.keySet())
            .map(folder -> Fields.LINK_PREFIX + folders.get(folder))
            .orElse(key.field()));
  }

  /** Replaces the parent. A deletion's vector also covers the replacement of what it covered. */
  static Body translateBody(Revision revision, Map<Id, Id> replacements) {
    Body body = revision.body();
    if (revision.key().field().equals(Fields.DELETED_EDITS) && !body.deleted()) {
      VersionVector seen = BodyCodec.decodeVector(body);
      List<Id> replaced =
          replacements.keySet().stream().filter(seen::covers).map(replacements::get).toList();
      return VectorProperties.encodePart(
          seen.join(VersionVector.of(replaced)), body.size(), Id.NONE);
    }
    return new Body(
        body.type(),
        body.deleted(),
        replacements.getOrDefault(body.parent(), body.parent()),
        body.data(),
        body.size(),
        body.modifiedMillis(),
        body.takenSeconds(),
        body.contentVersion());
  }
}
