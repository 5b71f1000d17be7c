package hometree.harness.identity;

import hometree.harness.Counters;
import hometree.harness.InvariantViolation;
import hometree.harness.identity.DeviceState.ListedEntry;
import hometree.harness.identity.DeviceState.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the devices and checks what they show against every invariant. */
final class IdentityOracle {
  /** Background matching and hashing may outlast what a household reports as convergence. */
  private static final int MAX_CONVERGENCE_ATTEMPTS = 5;

  final PastListings pastListings;

  private final TestedHousehold household;
  private final FileModel model;
  private final AnnotationLog log;
  private final Counters counters;
  private final AnnotationsFollowEntries followInvariant;
  private final List<IdentityInvariant> invariants;

  IdentityOracle(
      TestedHousehold household,
      FileModel model,
      AnnotationLog log,
      Counters counters,
      Set<Promise> promises) {
    this.household = household;
    this.model = model;
    this.log = log;
    this.counters = counters;
    pastListings = new PastListings(model);
    followInvariant = new AnnotationsFollowEntries(model, log);
    invariants =
        promises.stream()
            .<IdentityInvariant>map(promise ->
                switch (promise) {
                  case A1 -> new AnnotationsSurvive(log);
                  case A2 -> new AnnotationsNeverRevert(log);
                  case A3 -> followInvariant;
                  case A4 -> new CopiesAreSeparateAndEqual(model, household, counters);
                })
            .toList();
  }

  /** Returns the checked state of {@code device}, or null if it does not answer. */
  @Nullable DeviceState observeDevice(int device) {
    DeviceState state = household.getClient(device).readState();
    if (state != null) {
      counters.increment("checked annotation states");
      log.addHolder(device, state);
      pastListings.addListings(state);
      invariants.forEach(invariant -> invariant.checkState(device, state));
    }
    return state;
  }

  /** Heals the household, and checks and returns the state on which it converges. */
  DeviceState finishRound() {
    DeviceState state = awaitValidState();
    countAnnotatedEntries();
    new AnnotationOutcomes(model, log, counters).countOutcomes(state);
    counters.add("missing entries", state.missingEntries().size());
    log.updateCarriers(state);
    log.clearFailedSupersessions(state);
    pastListings.finishRound(state);
    model.finishRound();
    household.logAction(
        "converged on "
            + state.liveEntries().stream().filter(entry -> !entry.fields().isEmpty()).toList()
            + ", missing "
            + state.missingEntries());
    return state;
  }

  private DeviceState awaitValidState() {
    household.awaitConvergence();
    for (int attempt = 1; ; attempt++) {
      List<@Nullable DeviceState> states = new ArrayList<>();
      for (int device = 0; device < household.getDeviceCount(); device++) {
        states.add(observeDevice(device));
      }
      try {
        return checkConvergedStates(states);
      } catch (InvariantViolation e) {
        if (attempt == MAX_CONVERGENCE_ATTEMPTS) {
          throw e;
        }
        counters.increment("waits for late changes");
        household.logAction("wait for late changes: " + e.getMessage());
        household.awaitLateChanges();
      }
    }
  }

  private DeviceState checkConvergedStates(List<@Nullable DeviceState> states) {
    DeviceState state = uniteStates(states);
    requireListingOfDisks(state);
    log.markReplicated(states.size());
    for (IdentityInvariant invariant : invariants) {
      invariant.checkState(0, state);
      invariant.checkConvergedState(0, state);
    }
    return state;
  }

  /** Requires equal states, except for excluded entries that only their hosts list as missing. */
  private DeviceState uniteStates(List<@Nullable DeviceState> answers) {
    List<DeviceState> states = answers.stream().filter(Objects::nonNull).toList();
    List<ListedEntry> missing =
        states.stream().flatMap(state -> state.missingEntries().stream()).distinct().toList();
    List<ListedEntry> withheld =
        missing.stream()
            .filter(
                entry -> !states.stream().allMatch(state -> state.missingEntries().contains(entry)))
            .toList();
    long variantCount =
        states.stream()
            .map(state ->
                new DeviceState(
                    state.liveEntries(),
                    state.missingEntries().stream()
                        .filter(entry -> !withheld.contains(entry))
                        .toList()))
            .distinct()
            .count();
    if (states.size() < answers.size()
        || variantCount > 1
        || missing.stream().map(ListedEntry::id).distinct().count() < missing.size()
        || !withheld.stream().allMatch(entry -> isListedOnlyByHosts(entry, states))) {
      throw new InvariantViolation("ReplicasConverge", "the devices show " + answers);
    }
    for (AnnotationWrite write : log.getWrites()) {
      write.wasWithheld = withheld.stream().anyMatch(entry -> log.isShownOn(write, entry));
    }
    return new DeviceState(states.getFirst().liveEntries(), missing);
  }

  private boolean isListedOnlyByHosts(ListedEntry entry, List<DeviceState> states) {
    return IntStream.range(0, states.size())
        .filter(device -> states.get(device).missingEntries().contains(entry))
        .allMatch(device ->
            log.getWrites().stream()
                .anyMatch(write ->
                    log.isShownOn(write, entry)
                        && model.ignoredDirectories.mayHaveExcluded(device, write)));
  }

  private void requireListingOfDisks(DeviceState state) {
    List<Metadata> unexpected =
        new ArrayList<>(state.liveEntries().stream().map(ListedEntry::metadata).toList());
    List<Metadata> unlisted = new ArrayList<>();
    for (LogicalEntry entry : model.listExpectedEntries()) {
      if (!unexpected.remove(entry.getMetadata())) {
        unlisted.add(entry.getMetadata());
      }
    }
    if (!unexpected.isEmpty() || !unlisted.isEmpty()) {
      throw new InvariantViolation(
          "TreeMatchesDisks",
          "only the tree has " + unexpected + ", only the disks have " + unlisted);
    }
  }

  /** Shows how often an annotation had to follow its entry, and by which evidence. */
  private void countAnnotatedEntries() {
    for (AnnotationWrite write : log.getWrites()) {
      for (LogicalEntry carrier : write.carriers) {
        if (write.isRequiredOn(0) && carrier.isListed()) {
          if (!write.hashedCarriers.contains(carrier)
              && write.listingEvidence.size() < Evidence.values().length) {
            counters.increment(
                followInvariant.isTraceable(write, carrier)
                    ? "annotations followed from an ended ID"
                    : "annotations of an ended ID without evidence");
          }
          counters.increment(
              !followInvariant.isTraceable(write, carrier)
                  ? "annotations without evidence"
                  : carrier.evidence.contains(Evidence.INODE)
                      ? "annotations followed on one inode"
                      : "annotations followed without the inode");
        }
      }
    }
  }
}
