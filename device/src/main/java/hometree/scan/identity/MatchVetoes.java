package hometree.scan.identity;

import static hometree.index.RecordTable.NONE;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.identity.Matches.Evidence;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;

/** Rules out the matches between entries that a person's edits have told apart. */
final class MatchVetoes {
  private MatchVetoes() {}

  /** Returns whether {@code source}, a member of {@code component}, must not match. */
  static boolean isVetoed(
      MatchContext context,
      Component component,
      Source source,
      Candidate candidate,
      Evidence evidence) {
    boolean hasCoexisted = source.hasCoexistedWith(candidate);
    if (!component.isAnnotated() && (hasCoexisted || evidence.compareTo(Evidence.CONTENT) > 0)) {
      // Only a history is left, which follows a move but does not pass to a copy or a namesake.
      return true;
    }
    if ((hasCoexisted || !component.isAnnotated())
        && removesValueOf(context, component, candidate)) {
      return true;
    }
    return evidence != Evidence.INODE
        && evidence != Evidence.PATH
        && (isHiddenBeside(context, component, source, candidate)
            || yieldsToDetachedCopy(context, source, candidate));
  }

  /**
   * Returns whether {@code candidate} likelier stems from a copy that was detached from {@code
   * source}.
   */
  static boolean yieldsToDetachedCopy(MatchContext context, Source source, Candidate candidate) {
    return Component.of(context.snapshot(), source.id()).listRejectedEdges().stream()
        .anyMatch(rejection -> isOutlivedByDetachedCopy(context, source, candidate, rejection));
  }

  /** Returns whether a removal in {@code component} would win against a value of the candidate. */
  private static boolean removesValueOf(
      MatchContext context, Component component, Candidate candidate) {
    Component other = Component.of(context.snapshot(), candidate.getId());
    return component.readAnnotations().values().stream()
        .filter(annotation -> annotation.winner().body().deleted())
        .anyMatch(removal -> {
          int row = other.findValueRow(removal.key().field());
          return row != NONE
              && removal.winner().compareTo(context.snapshot().getTable().readWinner(row)) > 0;
        });
  }

  /**
   * Returns whether {@code source} is a directory that was hidden while its copy stayed visible.
   */
  private static boolean isHiddenBeside(
      MatchContext context, Component component, Source source, Candidate candidate) {
    int row = source.type() == RecordType.DIRECTORY ? component.findValueRow(Fields.HIDDEN) : NONE;
    if (row == NONE) {
      return false;
    }
    Revision flag = context.snapshot().getTable().readWinner(row);
    // A flag that is later than the deletion was written on a device that had not seen the move.
    long lastSeenMillis =
        flag.timestamp() > source.deletionMillis() ? Long.MIN_VALUE : flag.timestamp();
    long earliestMoveMillis =
        Math.max(lastSeenMillis, source.deletionMillis() - DirectoryMatcher.MAX_SCAN_DELAY_MILLIS);
    return flag.body().equals(Body.ofText("true"))
        && candidate.history().getCreationMillis() < earliestMoveMillis;
  }

  /**
   * Returns whether {@code rejection} separates {@code source} from an entry with the same content
   * that existed later, and so is the likelier origin of {@code candidate}.
   */
  private static boolean isOutlivedByDetachedCopy(
      MatchContext context, Source source, Candidate candidate, Revision rejection) {
    Id copy = rejection.body().parent();
    Anchor anchor = Anchor.findLatest(context.snapshot(), copy);
    int row = context.snapshot().findRow(context.snapshot().getTable().findRecord(copy));
    if (anchor == null || row == NONE || anchor.getSize() != source.size()) {
      return false;
    }
    String digest = context.findDigest(copy, anchor.getContentVersion());
    Long deletionMillis = context.roles().findDeletionMillis(context.snapshot(), row);
    return (digest == null || source.digest() == null || digest.equals(source.digest()))
        && (deletionMillis == null || deletionMillis > source.deletionMillis())
        && (source.deletionMillis() <= rejection.timestamp()
            // While the copy exists, only source is known to have left its path.
            || (deletionMillis != null
                && candidate.history().getCreationMillis()
                    > source.deletionMillis() + EntryHistory.MOVE_WINDOW_MILLIS));
  }
}
