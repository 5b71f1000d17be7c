package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits what a random device lists, however stale that is. */
final class AnnotationActions {
  private final ScenarioContext context;
  private final IdentityOracle oracle;
  private final AnnotationLog log;
  private final RandomGenerator random;
  private final List<String> fields = new ArrayList<>(List.of("note"));
  private final boolean detachesEntries;
  private int noteCount;

  AnnotationActions(ScenarioContext context, IdentityOracle oracle, AnnotationLog log) {
    this.context = context;
    this.oracle = oracle;
    this.log = log;
    random = context.random();
    detachesEntries = random.nextInt(5) == 0;
    Stream.of("note", "rating", DeviceState.TAG_PREFIX + "trip", DeviceState.LINK_FIELD)
        .filter(_ -> random.nextBoolean())
        .forEach(fields::add);
  }

  void editRandomEntry() {
    int device = random.nextInt(context.household().getDeviceCount());
    DeviceState state = oracle.observeDevice(device);
    if (state == null) {
      return;
    }
    Map<LogicalEntry, ListedEntry> listed = new HashMap<>();
    for (ListedEntry entry : state.liveEntries()) {
      LogicalEntry logical = context.model().findEntry(entry.metadata());
      if (logical != null && !logical.isAuxiliary) {
        listed.put(logical, entry);
      }
    }
    List<LogicalEntry> candidates = context.model().listEntries(listed::containsKey);
    if (!state.missingEntries().isEmpty() && random.nextInt(6) == 0) {
      context.selectItem(
          state.missingEntries(), missing -> settleMissing(device, state, missing, listed));
    } else if (!candidates.isEmpty()) {
      LogicalEntry target = candidates.get(random.nextInt(1 + random.nextInt(candidates.size())));
      ListedEntry entry = Objects.requireNonNull(listed.get(target));
      if (detachesEntries && random.nextInt(6) == 0) {
        detachEntry(device, state, target, entry);
      } else {
        context.selectItem(fields, field -> editField(device, state, target, entry, field));
        String prefix = entry.metadata().path() + "/";
        listed.values().removeIf(other -> !(other.metadata().path() + "/").startsWith(prefix));
        if (!listed
            .keySet()
            .containsAll(
                context
                    .model()
                    .listEntries(other ->
                        other.isWithin(target) && other.isListed() && !other.isAuxiliary))) {
          // The anchor of a directory holds only the contents that the editing device lists.
          context.model().markContentsChanged(target);
        }
      }
    }
  }

  private void editField(
      int device, DeviceState state, LogicalEntry target, ListedEntry entry, String field) {
    DeviceClient client = context.household().getClient(device);
    List<Leaf> leaves = entry.getLeaves(field);
    Predicate<String> mayBeOnTarget = createRevisionFilter(device, state, entry);
    Set<Evidence> listingEvidence = oracle.pastListings.recordEdit(target, entry);
    if (leaves.size() > 1 && random.nextInt(3) == 0) {
      Leaf kept = leaves.get(random.nextInt(leaves.size()));
      context.logAction(
          "resolve a conflict", "%s=%s of %s on device %d".formatted(field, kept, entry, device));
      AnnotationWrite write =
          log.addAttempt(device, target, field, kept.value(), leaves, mayBeOnTarget);
      write.listingEvidence.retainAll(listingEvidence);
      // A resolution names no entry, so it leaves with the values if their edge is withdrawn.
      if (leaves.stream().noneMatch(leaf -> isCarriedBy(field, leaf, target))) {
        write.carriers.clear();
      }
      if (client.resolveConflict(
          kept, leaves.stream().filter(leaf -> !leaf.equals(kept)).toList())) {
        recordAcknowledgement(write, entry);
      }
      return;
    }
    Leaf winner = leaves.isEmpty() ? null : leaves.getFirst();
    String value = chooseValue(field, winner != null && winner.value() != null);
    List<Leaf> replacedLeaves =
        leaves.stream()
            .filter(leaf -> leaf.equals(winner) || Objects.equals(leaf.value(), value))
            .toList();
    context.logAction(
        "annotate", "%s=%s of %s on device %d".formatted(field, value, entry, device));
    AnnotationWrite write =
        log.addAttempt(device, target, field, value, replacedLeaves, mayBeOnTarget);
    write.listingEvidence.retainAll(listingEvidence);
    if (client.writeField(entry.id(), field, value, winner)) {
      recordAcknowledgement(write, entry);
    }
  }

  private boolean isCarriedBy(String field, Leaf leaf, LogicalEntry entry) {
    AnnotationWrite source = log.findSource(field, leaf);
    return source == null || source.carriers.contains(entry);
  }

  /** A detachment may copy each value to the other side, as an edit that has seen nothing. */
  private void detachEntry(int device, DeviceState state, LogicalEntry target, ListedEntry entry) {
    String side = List.of("entry", "others", "both").get(random.nextInt(3));
    context.logAction(
        "detach", "%s on device %d, keeping the values on %s".formatted(entry, device, side));
    context.model().families.markDetached(target);
    entry
        .fields()
        .forEach((field, leaves) ->
            leaves.forEach(leaf ->
                log.addAttempt(
                    device,
                    target,
                    field,
                    leaf.value(),
                    List.of(),
                    createRevisionFilter(device, state, entry))));
    if (context.household().getClient(device).detachEntry(entry.id(), side)) {
      context.counters().increment("detached entries");
    }
  }

  /** Accepts the revisions that {@code entry} shows, or that {@code device} holds and hides. */
  private Predicate<String> createRevisionFilter(int device, DeviceState state, ListedEntry entry) {
    return revision ->
        entry.hasRevision(revision)
            || (context.household().getClient(device).mayHoldRevision(revision)
                && state.listAllEntries().stream().noneMatch(other -> other.hasRevision(revision)));
  }

  /** Notes are unique. The other values recur, so an entry also gets those that it once had. */
  private @Nullable String chooseValue(String field, boolean isSet) {
    return switch (field) {
      case "note" -> isSet && random.nextInt(5) == 0 ? null : "note" + noteCount++;
      case "rating" -> Integer.toString(random.nextInt(1, 4));
      default -> isSet ? null : "";
    };
  }

  private void recordAcknowledgement(AnnotationWrite write, ListedEntry before) {
    context.counters().increment("acknowledged annotations");
    write.holders.set(write.device);
    DeviceState state = oracle.observeDevice(write.device);
    if (state != null) {
      state.liveEntries().stream()
          .filter(entry -> entry.id().equals(before.id()))
          .flatMap(entry -> entry.getLeaves(write.field).stream().limit(1))
          .filter(leaf -> Objects.equals(leaf.value(), write.value))
          .filter(leaf ->
              log.getWrites().stream().noneMatch(other -> leaf.revision().equals(other.revision)))
          .forEach(leaf -> {
            write.revision = leaf.revision();
            write.isRevisionCertain =
                context.household().getClient(write.device).isSynchronous()
                    && !before.hasRevision(leaf.revision());
          });
    }
  }

  /** Attaches {@code missing} to the entry that it was written for, or else dismisses it. */
  private void settleMissing(
      int device, DeviceState state, ListedEntry missing, Map<LogicalEntry, ListedEntry> listed) {
    LogicalEntry target =
        missing.fields().entrySet().stream()
            .map(field -> log.findSource(field.getKey(), field.getValue().getFirst()))
            .filter(Objects::nonNull)
            .map(write -> write.target)
            .findFirst()
            .orElse(null);
    if (target == null) {
      return;
    }
    DeviceClient client = context.household().getClient(device);
    ListedEntry live = listed.get(target);
    if (live != null) {
      context.logAction("attach", missing + " to " + live + " on device " + device);
      client.attachMissing(missing.id(), live.id());
      return;
    }
    context.logAction("dismiss", missing + " on device " + device);
    List<AnnotationWrite> removals = new ArrayList<>();
    missing
        .fields()
        .forEach((field, leaves) ->
            removals.add(
                log.addAttempt(
                    device,
                    target,
                    field,
                    null,
                    leaves,
                    createRevisionFilter(device, state, missing))));
    if (!client.isSynchronous()) {
      // The request is unconditional, so it also removes the values that arrive before it.
      log.getWrites().stream()
          .filter(write -> context.model().families.areRelated(write.target, target))
          .forEach(write -> write.mayBeSuperseded |= !write.holders.get(device));
    }
    if (client.dismissMissing(missing.id())) {
      removals.forEach(removal -> removal.holders.set(device));
    }
  }
}
