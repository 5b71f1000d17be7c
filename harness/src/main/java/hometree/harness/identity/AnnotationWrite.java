package hometree.harness.identity;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One edit of one field, and what the oracle knows of its fate. */
final class AnnotationWrite {
  final int device;
  final LogicalEntry target;
  final String field;

  /** Null for a removal. */
  final @Nullable String value;

  /** The writes that this one is certain to have replaced, if it took effect. */
  final List<AnnotationWrite> supersededWrites = new ArrayList<>();

  /** The devices that have acknowledged or shown it, and have lost no changes since. */
  final BitSet holders = new BitSet();

  /** The entries that must show it, if they can be traced. */
  final Set<LogicalEntry> carriers = new LinkedHashSet<>();

  /** The carriers that showed it at the end of a round, so that their owner has hashed them. */
  final Set<LogicalEntry> hashedCarriers = new HashSet<>();

  /**
   * The ID of each carrier that showed it at the end of a round while the target was not listed.
   */
  final Map<LogicalEntry, String> idsOfSubstitutes = new HashMap<>();

  /** What outlasted the finished rounds between the edited listing and the edit. */
  final Set<Evidence> listingEvidence = EnumSet.allOf(Evidence.class);

  /** The writes of the same value that this one replaces without a conflict, if it took effect. */
  final List<AnnotationWrite> equalWrites = new ArrayList<>();

  @Nullable String revision;

  /** Whether no other write can have {@link #revision}. */
  boolean isRevisionCertain;

  /** Whether its device may have salvaged it, and so written it again with another revision. */
  boolean mayBeSalvaged;

  /** Whether a later edit, acknowledged or not, had seen this value. */
  boolean mayBeSuperseded;

  /** Whether a round has ended with it, after which no single loss of state can destroy it. */
  boolean isReplicated;

  /** Whether only some devices listed it at the end of the last round. */
  boolean wasWithheld;

  AnnotationWrite(int device, LogicalEntry target, String field, @Nullable String value) {
    this.device = device;
    this.target = target;
    this.field = field;
    this.value = value;
    carriers.add(target);
  }

  /** Returns whether {@code leaf} is certain to be this write. */
  boolean isSourceOf(DeviceState.Leaf leaf) {
    return isRevisionCertain && leaf.revision().equals(revision);
  }

  boolean isSourceOn(DeviceState.ListedEntry entry) {
    return entry.getLeaves(field).stream().anyMatch(this::isSourceOf);
  }

  /** Returns false only if every revision of this write is known, and fails {@code filter}. */
  boolean mayHaveRevision(Predicate<String> filter) {
    return !isRevisionCertain || mayBeSalvaged || filter.test(Objects.requireNonNull(revision));
  }

  /** Notes that an edit has seen this write, and with it those that it replaced. */
  void markSeenByEdit() {
    mayBeSuperseded = true;
    equalWrites.stream()
        .filter(equal -> !equal.mayBeSuperseded)
        .forEach(AnnotationWrite::markSeenByEdit);
  }

  /** Returns whether {@code observer} must show the value somewhere. */
  boolean isRequiredOn(int observer) {
    return value != null && !mayBeSuperseded && holders.get(observer);
  }

  @Override
  public String toString() {
    return "%s=%s (revision %s by device %d, for the entry now at %s)"
        .formatted(field, value, revision, device, target);
  }
}
