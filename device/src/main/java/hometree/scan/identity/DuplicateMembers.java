package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.DirectorySample;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds, in one snapshot, the members that have the digest or most of the sample of an entry. */
final class DuplicateMembers {
  /** The digest of a file, or the names, size and mtime of a file in a directory's sample. */
  private record Content(
      @Nullable String digest, List<FileName> names, long size, long modifiedMillis) {}

  private final MatchContext context;
  private final ReplicaSnapshot snapshot;
  private final ChangeTracker tracker;

  /** Null until the first lookup, which few rounds make. */
  private @Nullable HashMultimap recordsByContent;

  DuplicateMembers(MatchContext context, ChangeTracker tracker) {
    this.context = context;
    this.snapshot = context.snapshot();
    this.tracker = tracker;
  }

  /**
   * Returns whether {@code candidate} likelier stems from a duplicate that outlived {@code source},
   * and that has a value which a removal on {@code source} would override.
   */
  boolean hasLikelierOrigin(Component component, Source source, Candidate candidate) {
    return component.hasRemoval()
        && MatchVetoes.isWrittenAfterDeletion(
            context, source, candidate, DirectoryMatcher.MAX_SCAN_DELAY_MILLIS)
        && streamDuplicates(source.id())
            .filter(record ->
                record != snapshot.getTable().getRecord(candidate.row())
                    && hasOutlived(record, source)
                    && !mayBeMoveTarget(record, source)
                    && mayBeOriginOf(record, candidate))
            .map(record -> Component.ofRecord(snapshot, record))
            .anyMatch(duplicate -> MatchVetoes.removesValueOf(context, component, duplicate));
  }

  private Stream<Integer> streamDuplicates(Id entry) {
    List<Content> contents = streamContents(entry).toList();
    RoaringBitmap records = new RoaringBitmap();
    contents.forEach(content -> records.or(getRecordsByContent().findValues(content.hashCode())));
    return records.stream()
        .filter(record ->
            streamContents(snapshot.getTable().getRecordId(record))
                        .filter(contents::contains)
                        .count()
                    * 2
                > contents.size())
        .boxed();
  }

  /** A directory that has the files of the source among many others is no origin of these few. */
  private boolean mayBeOriginOf(int record, Candidate candidate) {
    List<DirectorySample.SampledFile> files =
        DirectorySample.readStored(snapshot, snapshot.getTable().getRecordId(record)).files();
    ChildIndex children = new ChildIndex(snapshot);
    long presentCount =
        files.stream()
            .map(file -> file.names().stream().map(FileName::new).toList())
            .filter(names -> children.findDescendant(candidate.row(), names) != RecordTable.NONE)
            .count();
    return presentCount * 2 >= files.size();
  }

  /** The target of a move can move again before a round of matching has connected it. */
  private boolean mayBeMoveTarget(int record, Source source) {
    Source other = Source.findSource(context, record);
    return other != null
        && !other.history().listLiveRevisions().isEmpty()
        && source.mayHaveMovedTo(other);
  }

  private boolean hasOutlived(int record, Source source) {
    Long deletionMillis = context.roles().findDeletionMillis(snapshot, snapshot.findRow(record));
    return deletionMillis == null || deletionMillis > source.deletionMillis();
  }

  private HashMultimap getRecordsByContent() {
    if (recordsByContent == null) {
      HashMultimap records =
          tracker.takeScratchMap(snapshot, ChangeTracker.ScratchIndex.MEMBERS_BY_CONTENT);
      tracker
          .streamMemberRecords()
          .forEach(record ->
              streamContents(snapshot.getTable().getRecordId(record))
                  .forEach(content -> records.addValue(content.hashCode(), record)));
      recordsByContent = records;
    }
    return recordsByContent;
  }

  private Stream<Content> streamContents(Id entry) {
    Anchor anchor = Anchor.findStored(snapshot, entry);
    String digest = anchor == null ? null : context.findDigest(entry, anchor.getContentVersion());
    return digest != null
        ? Stream.of(new Content(digest, List.of(), 0, 0))
        : DirectorySample.readStored(snapshot, entry).files().stream()
            .map(file ->
                new Content(
                    null,
                    file.names().stream().map(FileName::new).toList(),
                    file.size(),
                    file.modifiedMillis()));
  }
}
