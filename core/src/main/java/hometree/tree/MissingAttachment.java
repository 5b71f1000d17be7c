package hometree.tree;

import hometree.model.Id;
import org.jspecify.annotations.Nullable;

/**
 * A request to give the annotations of the {@link MissingEntry} {@code id} to a disk entry.
 *
 * @param target null for the entry at {@link MissingEntry#successorPath}
 */
public record MissingAttachment(Id id, @Nullable Id target) {
  /**
   * What a person still has to settle after attaching.
   *
   * @param conflictCount the fields in which the two entries differed, each now an open conflict
   * @param lostValueCount those conflicts in which the attached value lost, so that it is not shown
   * @param remainingValueCount the values that stay missing because their entry can get no edge
   */
  public record Result(int conflictCount, int lostValueCount, int remainingValueCount) {}
}
