package hometree.harness.checker.check;

import hometree.harness.checker.history.Event.Attempt;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Event.Rollback;
import hometree.harness.checker.history.History;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** P3: every listing, with all its pages, shows a prefix of each device's writes. */
final class PrefixCheck {
  private final WriteLog writes;
  private final Report report;

  /** For each restored segment, the last write that the backup is known to contain. */
  private final Map<WriteLog.Segment, Integer> lastBackedUpIndexes = new HashMap<>();

  PrefixCheck(WriteLog writes, Report report) {
    this.writes = writes;
    this.report = report;
    for (Attempt attempt : writes.getAttempts()) {
      Rollback rollback = writes.findRollback(WriteLog.Segment.of(attempt));
      if (rollback != null && writes.getAcknowledgementMicros(attempt) < rollback.backupMicros()) {
        lastBackedUpIndexes.put(WriteLog.Segment.of(attempt), attempt.id().index());
      }
    }
  }

  /** Returns, for each listing and segment, the last write that the listing proves applied. */
  Map<Listing, Map<WriteLog.Segment, Integer>> checkListings(History history) {
    int deviceCount = history.getDeviceCount();
    // The work is listings times writes, which takes minutes at the reference size.
    return history.listAllListings().parallelStream()
        .collect(
            Collectors.toMap(
                listing -> listing,
                listing -> checkListing(listing, deviceCount),
                (first, _) -> first));
  }

  private Map<WriteLog.Segment, Integer> checkListing(Listing listing, int deviceCount) {
    report.addCount("listings through " + listing.protocol(), 1);
    report.addCount("listings with several pages", listing.pageCount() > 1 ? 1 : 0);
    listing
        .marks()
        .anomalies()
        .forEach(anomaly ->
            report.addViolation("P3", WriteLog.describeListing(listing) + ": " + anomaly));
    List<BitSet> visible =
        IntStream.range(0, deviceCount).mapToObj(listing.marks()::decodeIndexes).toList();
    Map<WriteLog.Segment, Integer> lastIndexes = new HashMap<>();
    writes
        .getAdditions()
        .forEach((segment, additions) -> {
          boolean isContinued = lastIndexes.getOrDefault(segment.getNext(), -1) >= 0;
          int minimum = isContinued ? lastBackedUpIndexes.getOrDefault(segment, -1) : -1;
          lastIndexes.put(
              segment,
              checkSegment(
                  listing,
                  visible.get(segment.device()),
                  listOrderedMarks(listing, segment, additions),
                  minimum));
        });
    writes
        .getAdditions()
        .forEach((segment, additions) ->
            additions.forEach(
                addition -> visible.get(segment.device()).clear(addition.id().index())));
    if (!visible.stream().allMatch(BitSet::isEmpty)) {
      report.addViolation(
          "P3", WriteLog.describeListing(listing) + " has marks that no write added: " + visible);
    }
    return lastIndexes;
  }

  /**
   * After a rollback the scanner observes the disk again, as new changes in an order of its own.
   */
  private List<Attempt> listOrderedMarks(
      Listing listing, WriteLog.Segment segment, List<Attempt> additions) {
    Rollback rollback = writes.findRollback(segment);
    return rollback == null || listing.endMicros() < rollback.micros()
        ? additions
        : additions.stream().filter(addition -> !addition.kind().changesDisk()).toList();
  }

  /** Finds the shortest prefix that explains the visible marks, and tests the others against it. */
  private int checkSegment(Listing listing, BitSet visible, List<Attempt> additions, int minimum) {
    int lastIndex = minimum;
    for (Attempt addition : additions) {
      if (visible.get(addition.id().index())) {
        lastIndex = Math.max(lastIndex, addition.id().index());
      }
    }
    for (Attempt addition : additions) {
      Attempt removal = writes.findRemoval(addition.id());
      if (addition.id().index() <= lastIndex
          && !visible.get(addition.id().index())
          && removal != null
          && writes.isAcknowledged(removal)) {
        lastIndex = Math.max(lastIndex, removal.id().index());
      }
    }
    for (Attempt addition : additions) {
      Attempt removal = writes.findRemoval(addition.id());
      Attempt unapplied =
          visible.get(addition.id().index()) ? removal : removal == null ? addition : null;
      if (unapplied != null
          && unapplied.id().index() <= lastIndex
          && writes.isAcknowledged(unapplied)) {
        report.addViolation(
            "P3",
            "%s shows write %d but not the earlier %s"
                .formatted(
                    WriteLog.describeListing(listing),
                    lastIndex,
                    WriteLog.describeAttempt(unapplied)));
        break;
      }
    }
    return lastIndex;
  }
}
