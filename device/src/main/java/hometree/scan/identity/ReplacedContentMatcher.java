package hometree.scan.identity;

import static hometree.scan.identity.EntryHistory.MOVE_WINDOW_MILLIS;
import static hometree.scan.identity.EntryHistory.SAVE_WINDOW_MILLIS;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.tree.copies.Fingerprint;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the files that appeared with the previous content of a member when a scan recorded its
 * save. Without the previous inode, a copy followed by a save leaves the same disk as a move
 * followed by a new file, so both entries share the annotations. That is a guess, and so joins no
 * entry that has annotations of its own.
 */
final class ReplacedContentMatcher {
  /** The index of fewer files of one size takes more memory than it saves time. */
  private static final int MIN_CACHED_FILE_COUNT = 64;

  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;
  private final Matches matches;
  private final Map<Long, Map<Id, EqualSizeFiles>> filesBySizeAndVolume = new HashMap<>();

  /** The unhashed candidates whose digest this round has requested, or must not request. */
  private final RoaringBitmap pendingRows = new RoaringBitmap();

  ReplacedContentMatcher(MatchContext context, ChangeTracker tracker, Matches matches) {
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
    this.matches = matches;
  }

  /** Matches each retained, hashed content that the file in {@code row} no longer has. */
  void matchMember(int row) {
    EntryHistory history = EntryHistory.readFrom(snapshot.getTable(), row);
    List<Revision> revisions = history.revisions();
    for (int index = 1; index < revisions.size(); index++) {
      Revision save = revisions.get(index - 1);
      Body replaced = revisions.get(index).body();
      if (history.isAppearance(index - 1)
          && !replaced.deleted()
          && !isCorrection(revisions, index - 1)
          && !BackupNames.isBackupOf(replaced.data(), save.body().data())) {
        Source source =
            describeContent(
                row,
                save,
                revisions.get(index),
                new EntryHistory(revisions.subList(index, revisions.size())));
        if (source != null && !isSaveProvenByInode(source, replaced.data())) {
          matchContent(
              source, source.deletionMillis(), save.body().modifiedMillis(), Long.MAX_VALUE);
          matchOnFormerHostsClocks(source, save.body().modifiedMillis());
          // A former host whose clock is ahead has stamped the target of a move too. A timestamp
          // that was only raised above its predecessor's dates nothing.
          if (save.timestamp()
              > Math.max(context.nowMillis(), revisions.get(index).timestamp() + 1)) {
            matchContent(source, save.timestamp(), save.body().modifiedMillis(), Long.MAX_VALUE);
          }
        }
      } else if (history.isRenewal(index - 1)) {
        matchSwap(row, save, new EntryHistory(revisions.subList(index, revisions.size())));
      }
    }
    if (!history.isCreationRetained()) {
      matchUnretainedContent(row, revisions.getLast());
    }
  }

  /** Matches the files that a drive's former host has stamped with its own clock. */
  private void matchOnFormerHostsClocks(Source source, long writtenMillis) {
    for (DeviceId host : snapshot.getHousehold().members().keySet()) {
      long skewMillis = context.clockSkews().getSkewMillis(host);
      if (Math.abs(skewMillis) > SAVE_WINDOW_MILLIS) {
        matchContent(
            source,
            source.deletionMillis() + skewMillis,
            writtenMillis + skewMillis,
            source.deletionMillis() + skewMillis + MOVE_WINDOW_MILLIS,
            candidate ->
                snapshot.getAuthor(candidate.getId()).equals(host)
                    && candidate.history().isCreationRetained()
                    && !candidate.history().hasReappeared());
      }
    }
  }

  /**
   * Matches the other file of a swap that changed no size or mtime. Only hashing reveals it, which
   * renews the content versions of both files.
   */
  private void matchSwap(int row, Revision renewal, EntryHistory earlier) {
    Source source = describeContent(row, renewal, earlier.revisions().getFirst(), earlier);
    String newDigest = context.findDigest(renewal.key().subject(), renewal.contentVersion());
    if (source == null
        || newDigest == null
        || newDigest.equals(source.digest())
        || isSaveProvenByInode(source, earlier.revisions().getFirst().body().data())) {
      return;
    }
    tracker.addSourceSize(snapshot, snapshot.getTable().getRecord(source.row()), source.size());
    EqualSizeFiles files = getFilesByVolume(source.size()).get(source.volume());
    if (files == null) {
      return;
    }
    for (int other : files.findRows(source, renewal.timestamp(), renewal.timestamp())) {
      Candidate candidate = context.findCandidate(other, RecordType.FILE);
      if (candidate != null && other != row && mayBeSwappedWith(source, newDigest, candidate)) {
        compareDigests(source, candidate);
      }
    }
  }

  /**
   * An unhashed file is renewed when it is read. An unchanged copy keeps its content version. A
   * file that had {@code newDigest} before may be verified any time apart from {@code source}.
   */
  private boolean mayBeSwappedWith(Source source, String newDigest, Candidate candidate) {
    Revision winner = candidate.getWinner();
    return source.hasModifiedMillis(winner.body().modifiedMillis())
        && (context.findDigest(candidate.getId(), winner.contentVersion()) == null
            || candidate.history().hasRenewalNear(source.deletionMillis())
            || candidate
                .history()
                .streamRenewedVersions()
                .anyMatch(version ->
                    Fingerprint.hasRetainedDigest(
                        snapshot, candidate.getId(), version, HexFormat.of().parseHex(newDigest))));
  }

  /** A scanner that took another file for a save restores the earlier version, and deletes it. */
  private static boolean isCorrection(List<Revision> revisions, int index) {
    Revision revision = revisions.get(index);
    return index > 0
        && revisions.get(index - 1).body().deleted()
        && !revision.contentVersion().equals(revision.id());
  }

  /**
   * Matches each content before {@code oldest} that the anchor's history retains. Several saves can
   * pass before the first round of matching, or before the target of a move is hashed.
   */
  private void matchUnretainedContent(int row, Revision oldest) {
    RecordState anchors = snapshot.findState(new RecordKey(oldest.key().subject(), Fields.ANCHOR));
    if (anchors == null || oldest.body().isCompactTombstone()) {
      return;
    }
    List<Revision> revisions =
        Stream.concat(Stream.of(anchors.winner()), anchors.history().stream()).toList();
    for (int index = 0; index < revisions.size(); index++) {
      Revision anchor = revisions.get(index);
      // The owner writes an anchor in the first round after a save.
      Revision save =
          index == 0 || revisions.get(index - 1).timestamp() > oldest.timestamp()
              ? oldest
              : revisions.get(index - 1);
      Body replaced = anchor.body();
      if (anchor.timestamp() < oldest.timestamp()
          && (replaced.size() != save.body().size()
              || replaced.modifiedMillis() != save.body().modifiedMillis())) {
        Source source = describeContent(row, save, anchor, new EntryHistory(List.of(oldest)));
        if (source != null
            && (save.equals(oldest) || !hasKeptInode(source, save))
            && !BackupNames.isBackupName(new Anchor(replaced).getName())
            && !isSaveProvenByInode(source, new Anchor(replaced).getName())) {
          matchContent(
              source,
              source.deletionMillis(),
              save.body().modifiedMillis(),
              save.timestamp() + MOVE_WINDOW_MILLIS);
        }
      }
    }
  }

  /** Returns the content before {@code save}, or null if it is unhashed or on another device. */
  private @Nullable Source describeContent(
      int row, Revision save, Revision replaced, EntryHistory earlier) {
    Body body = replaced.body();
    Id id = snapshot.getTable().getRecordId(snapshot.getTable().getRecord(row));
    Revision digest = findDigest(new RecordKey(id, Fields.SHA256), replaced, save);
    Anchor anchor = digest == null ? null : Anchor.findLatest(snapshot, id);
    VolumePath path = anchor == null ? null : Source.parsePath(anchor.getPath());
    if (digest == null
        || anchor == null
        || path == null
        || body.size() == 0
        || !(context.roles().hostedVolumes().contains(anchor.getVolume())
            || context.roles().retirementMillis().containsKey(anchor.getVolume()))) {
      return null;
    }
    // A save before the first annotation has no recorded inode, and counts as one in place.
    Revision inode =
        EntryHistory.findPropertyBefore(snapshot, new RecordKey(id, Fields.INODE), save, replaced);
    long savedMillis = WriteTimes.getWriteMillis(snapshot, save);
    return new Source(
        id,
        row,
        RecordType.FILE,
        anchor.getVolume(),
        path,
        body.size(),
        body.modifiedMillis(),
        inode == null ? context.disks().findIdentity(id) : InodeRecords.decodeIdentity(inode),
        HexFormat.of().formatHex(digest.body().data()),
        true,
        earlier,
        Math.min(savedMillis, context.nowMillis()),
        savedMillis,
        /* isSkewConfirmed= */ false);
  }

  /**
   * Returns the digest of {@code replaced}, which another host's clock may have stamped. An
   * unhashed version may be a rewrite of the same bytes, so the last earlier digest counts then.
   */
  private @Nullable Revision findDigest(RecordKey key, Revision replaced, Revision save) {
    return Stream.ofNullable(snapshot.findState(key))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()))
        .filter(digest ->
            !digest.body().deleted()
                && digest.body().contentVersion().equals(replaced.contentVersion()))
        .findFirst()
        .orElseGet(() -> EntryHistory.findPropertyBefore(snapshot, key, save, replaced));
  }

  /** The owner records a new inode with {@code anchor}, so without one the save was in place. */
  private boolean hasKeptInode(Source source, Revision anchor) {
    Revision inode =
        EntryHistory.findPropertyBefore(
            snapshot,
            new RecordKey(source.id(), Fields.INODE),
            anchor.timestamp() + SAVE_WINDOW_MILLIS);
    return inode != null && inode.timestamp() < anchor.timestamp();
  }

  /**
   * Returns whether the previous inode was overwritten in place, is an editor's backup, or has a
   * known link. If it still has {@code replacedName}, it has not moved: the scanner has corrected
   * an assumed save.
   */
  private boolean isSaveProvenByInode(Source source, byte[] replacedName) {
    byte[] name = source.path().getName().bytes();
    return context.disks().listEntries(source.volume(), source.identity()).stream()
        .map(id -> snapshot.findRow(RecordKey.ofEntity(id)))
        .filter(row -> row != RecordTable.NONE)
        .map(row -> EntryHistory.readFrom(snapshot.getTable(), row))
        .anyMatch(holder -> {
          byte[] other = holder.revisions().getFirst().body().data();
          return Arrays.equals(other, name)
              || Arrays.equals(other, replacedName)
              || BackupNames.isBackupOf(other, name)
              || ObservedLinks.isObservedLink(context.arrivals().store(), source.id(), holder);
        });
  }

  /**
   * {@code writtenMillis} is the mtime of the save; no match appears after {@code latestMillis}.
   */
  private void matchContent(
      Source source, long savedMillis, long writtenMillis, long latestMillis) {
    matchContent(source, savedMillis, writtenMillis, latestMillis, _ -> true);
  }

  private void matchContent(
      Source source,
      long savedMillis,
      long writtenMillis,
      long latestMillis,
      Predicate<Candidate> filter) {
    tracker.addSourceSize(snapshot, snapshot.getTable().getRecord(source.row()), source.size());
    // A crawl records its saves last. A file that was recorded before the new content was written
    // has coexisted with the previous content, and is a copy.
    long writeMillis = Math.clamp(writtenMillis, savedMillis - MOVE_WINDOW_MILLIS, savedMillis);
    long startMillis = writeMillis - SAVE_WINDOW_MILLIS;
    RoaringBitmap rows = new RoaringBitmap();
    getFilesByVolume(source.size())
        .forEach((volume, files) -> {
          long windowMillis =
              volume.equals(source.volume()) ? SAVE_WINDOW_MILLIS : MOVE_WINDOW_MILLIS;
          rows.or(files.findRows(source, startMillis, savedMillis + windowMillis));
        });
    if (RoaringBitmap.intersects(rows, pendingRows)) {
      tracker.markAwaitingDigest(snapshot.getTable().getRecord(source.row()));
      rows.andNot(pendingRows);
    }
    for (int row : rows) {
      Candidate candidate = context.findCandidate(row, RecordType.FILE);
      if (candidate != null
          && candidate.row() != source.row()
          && filter.test(candidate)
          // An earlier content under a backup name shows a save.
          && !BackupNames.isBackupName(candidate.getName().bytes())
          // The record of a hard link may not show a write in place yet.
          && !context
              .disks()
              .listEntries(source.volume(), context.disks().findIdentity(source.id()))
              .contains(candidate.getId())
          && candidate
              .history()
              .hasAppearedBetween(
                  // Only a move to another volume leaves both files for a scan to see.
                  candidate.volume().equals(source.volume()) ? writeMillis : startMillis,
                  Math.min(latestMillis, computeEndMillis(source, savedMillis, candidate)))) {
        compareDigests(source, candidate);
      }
    }
  }

  private Map<Id, EqualSizeFiles> getFilesByVolume(long size) {
    Map<Id, EqualSizeFiles> filesByVolume = filesBySizeAndVolume.get(size);
    if (filesByVolume == null) {
      filesByVolume = new HashMap<>();
      RoaringBitmap records = tracker.findCandidateRecords(snapshot, size);
      for (int record : records) {
        Candidate candidate = context.findCandidate(snapshot.findRow(record), RecordType.FILE);
        if (candidate != null && candidate.getWinner().body().size() == size) {
          filesByVolume
              .computeIfAbsent(candidate.volume(), _ -> new EqualSizeFiles())
              .addCandidate(
                  candidate,
                  context.findDigest(candidate.getId(), candidate.getWinner().contentVersion()));
        }
      }
      if (records.getCardinality() >= MIN_CACHED_FILE_COUNT) {
        filesBySizeAndVolume.put(size, filesByVolume);
      }
    }
    return filesByVolume;
  }

  /** Another volume has its own scanner, which may find the target of a move later. */
  private static long computeEndMillis(Source source, long savedMillis, Candidate candidate) {
    if (candidate.volume().equals(source.volume())) {
      return savedMillis + SAVE_WINDOW_MILLIS;
    }
    return candidate.getName().equals(source.path().getName())
            && source.hasModifiedMillis(candidate.getWinner().body().modifiedMillis())
        ? Long.MAX_VALUE
        : savedMillis + MOVE_WINDOW_MILLIS;
  }

  private void compareDigests(Source source, Candidate candidate) {
    if (Component.of(snapshot, candidate.getId()).isAnnotated()) {
      return;
    }
    String digest = context.findDigest(candidate.getId(), candidate.getWinner().contentVersion());
    if (digest == null) {
      pendingRows.add(candidate.row());
      if (!context.disks().isPlaceholder(candidate.getId())) {
        context.disks().requestDigest(candidate.getId());
        tracker.markAwaitingDigest(snapshot.getTable().getRecord(source.row()));
      }
    } else if (digest.equals(source.digest())) {
      matches.addMatch(source, candidate, Matches.Evidence.CONTENT);
    }
  }
}
