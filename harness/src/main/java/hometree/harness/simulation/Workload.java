package hometree.harness.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.harness.InvariantViolation;
import hometree.index.DamagedIndexException;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes random changes to few records, so that they collide: on any device, folders and directories
 * are moved into each other, deleted while others fill them, and edited at once.
 */
final class Workload {
  /** {@code resolved} holds the leaves that a resolution named, and is null for an edit. */
  private record Write(Id id, RecordKey key, Body body, @Nullable List<Id> resolved) {}

  private static final List<String> NAMES =
      List.of("a.jpg", "A.JPG", "b.jpg", "notes.txt", "Trip", "trip");
  private static final List<String> RULES =
      List.of("", "kind:photo", "tag:x OR rating:>=3", "path:trip");
  private static final int MAX_OWN_LOSERS = 8;
  private static final String CLIENT_FAILURE = "the client's function fails after writing";

  private final World world;
  private final RandomGenerator random;

  Workload(World world) {
    this.world = world;
    this.random = world.random;
  }

  /** Submits one transaction of up to {@code maxChanges}, and checks it once it is acknowledged. */
  void submitTransaction(SimulatedProcess process, int maxChanges) {
    List<Write> writes = new ArrayList<>();
    // The commit that refuses a write may also replace the index.
    AtomicBoolean wasSuspect = new AtomicBoolean();
    boolean fails = random.nextInt(20) == 0;
    var _ =
        process
            .replica
            .submit(transaction -> {
              wasSuspect.set(process.indexDamage.isSuspect());
              for (int count = 1 + random.nextInt(maxChanges); count > 0; count--) {
                writes.add(makeChange(process, transaction));
              }
              if (fails) {
                throw new IllegalStateException(CLIENT_FAILURE);
              }
              return transaction.getSnapshot();
            })
            .whenComplete((seen, failure) -> {
              if (failure == null) {
                acknowledge(process.machine, seen, writes);
              } else if (!CLIENT_FAILURE.equals(failure.getMessage())
                  && !(wasSuspect.get() && failure instanceof DamagedIndexException)) {
                checkFailure(process, failure);
              }
            });
  }

  /** Only a full disk or a damaged index may refuse a write. */
  private void checkFailure(SimulatedProcess process, Throwable failure) {
    boolean isExplained =
        (failure instanceof HometreeException refusal
                && refusal.getCode() == ErrorCode.STORAGE_FAILURE)
            || (failure instanceof RuntimeException exception
                && process.indexDamage.explainsFailure(exception));
    if (!isExplained) {
      world.events.schedule(
          0,
          () -> {
            throw new AssertionError(
                "a write on " + process.machine + " failed: " + failure, failure);
          });
    }
  }

  private void acknowledge(Machine machine, ReplicaSnapshot seen, List<Write> writes) {
    List<Id> earlier =
        seen.getFullVector().getEntries().stream()
            .filter(id -> seen.getAuthor(id).equals(machine.device))
            .toList();
    for (Write write : writes) {
      machine.acknowledged.add(write.id());
      world.model.recordEarlierOwnChanges(write.id(), earlier);
      world.counters.increment("acknowledged changes");
      // A future's callback would swallow a violation.
      world.events.schedule(0, () -> checkWrite(machine, seen, write));
    }
  }

  /** Checks the stored change against the request and against the rule for parents and winners. */
  private void checkWrite(Machine machine, ReplicaSnapshot seen, Write write) {
    Id id = write.id();
    Change change = world.model.getChange(id);
    Predicate<Id> isSeen =
        other ->
            seen.covers(other)
                || (other.stream() == id.stream() && other.sequence() < id.sequence());
    List<Revision> leaves = world.model.computeState(write.key(), isSeen).leaves();
    Set<Body> supersededBodies = new HashSet<>();
    List<Id> resolved = write.resolved();
    if (resolved != null) {
      resolved.forEach(leaf -> supersededBodies.add(world.model.getChange(leaf).revision().body()));
    } else if (!leaves.isEmpty()) {
      supersededBodies.addAll(List.of(leaves.getFirst().body(), write.body()));
    }
    Set<Id> expectedParents = new HashSet<>();
    int ownLosers = 0;
    for (Revision leaf : leaves) {
      if (supersededBodies.contains(leaf.body())
          || (write.resolved() == null
              && (!seen.covers(leaf.id()) || seen.getAuthor(leaf.id()).equals(machine.device))
              && ++ownLosers > MAX_OWN_LOSERS)) {
        expectedParents.add(leaf.id());
      }
    }
    RecordState committed = world.model.computeState(write.key(), seen::covers);
    committed.leaves().stream()
        .filter(leaf -> leaves.contains(leaf) && repeatsSupersededEdit(seen, committed, leaf))
        .forEach(leaf -> expectedParents.add(leaf.id()));
    Revision revision = change.revision();
    if (!revision.key().equals(write.key())
        || !revision.body().equals(write.body())
        || !expectedParents.equals(new HashSet<>(change.parents()))
        || (!leaves.isEmpty() && revision.timestamp() <= leaves.getFirst().timestamp())) {
      throw new InvariantViolation(
          "EditsSupersedeWhatTheySaw", write + " on " + leaves + " was stored as " + change);
    }
  }

  /** Returns whether {@code leaf} and a superseded edit are a salvaged copy and its original. */
  private boolean repeatsSupersededEdit(ReplicaSnapshot seen, RecordState state, Revision leaf) {
    // A superseded duplicate may have left the bounded history, but the model retains it.
    Stream<Revision> namedDuplicates =
        SalvagedEdits.readOriginals(seen, leaf.key().subject()).entrySet().stream()
            .filter(pair -> pair.getKey().equals(leaf.id()) || pair.getValue().equals(leaf.id()))
            .map(pair -> pair.getKey().equals(leaf.id()) ? pair.getValue() : pair.getKey())
            .filter(seen::covers)
            .map(id -> world.model.getChange(id).revision())
            .filter(duplicate -> !state.leaves().contains(duplicate));
    Stream<Revision> sameAuthorHistory =
        state.history().stream()
            .filter(other -> seen.getAuthor(other.id()).equals(seen.getAuthor(leaf.id())));
    return Stream.concat(namedDuplicates, sameAuthorHistory)
        .anyMatch(other ->
            other.key().equals(leaf.key())
                && other.timestamp() == leaf.timestamp()
                && other.body().equals(leaf.body()));
  }

  private Write makeChange(SimulatedProcess process, Transaction transaction) {
    Revision container = pickWinner(transaction, Set.of(RecordType.VOLUME, RecordType.DIRECTORY));
    if (container == null || random.nextInt(60) == 0) {
      return create(
          transaction,
          BodyCodec.encodeVolume(
              new Volume("disk", process.machine.device, random.nextInt(4) == 0)));
    }
    Id directory = container.key().subject();
    Revision folder = pickWinner(transaction, Set.of(RecordType.FOLDER));
    Id parentFolder = folder == null || random.nextInt(3) == 0 ? Id.NONE : folder.key().subject();
    Revision target =
        pickWinner(transaction, Set.of(RecordType.FILE, RecordType.DIRECTORY, RecordType.FOLDER));
    int action = random.nextInt(12);
    if (target == null || action < 3) {
      RecordType type =
          pick(List.of(RecordType.FILE, RecordType.FILE, RecordType.DIRECTORY, RecordType.FOLDER));
      return create(transaction, createBody(type, directory, parentFolder));
    }
    RecordType type = target.body().type();
    Id subject = target.key().subject();
    return switch (action) {
      case 3, 4 -> put(transaction, target.key(), createBody(type, directory, parentFolder));
      case 5 ->
          put(
              transaction,
              target.key(),
              type == RecordType.FILE && random.nextBoolean()
                  ? Body.ofTombstone(type)
                  : target.body().asDeleted());
      case 6 ->
          put(
              transaction,
              new RecordKey(subject, Fields.TAG_PREFIX + "x"),
              random.nextBoolean() ? Body.ofText("") : Body.ofTombstone(RecordType.PROPERTY));
      case 7 ->
          parentFolder.isNone()
              ? resolveConflict(transaction, target)
              : put(
                  transaction,
                  new RecordKey(subject, Fields.LINK_PREFIX + parentFolder),
                  Body.of(RecordType.PROPERTY, parentFolder, new byte[0]));
      case 8 -> resolveConflict(transaction, target);
      case 9 ->
          put(
              transaction,
              new RecordKey(subject, Fields.RATING),
              Body.ofText(Integer.toString(random.nextInt(6))));
      // One record that every device edits grows wide and exceeds the history bound.
      default ->
          put(
              transaction,
              RecordKey.ofHousehold(Fields.NOTE),
              Body.ofText("note " + random.nextInt(40)));
    };
  }

  private Write resolveConflict(Transaction transaction, Revision fallback) {
    ReplicaSnapshot snapshot = transaction.getSnapshot();
    int row = snapshot.nextConflictedRow(0);
    RecordKey key = row < 0 ? fallback.key() : snapshot.getTable().readWinner(row).key();
    RecordState state = transaction.findState(key);
    List<Revision> leaves = state != null ? state.leaves() : List.of(fallback);
    Revision kept = pick(leaves);
    List<Id> named =
        leaves.stream()
            .filter(leaf -> leaf.equals(kept) || random.nextInt(4) > 0)
            .map(Revision::id)
            .toList();
    return new Write(transaction.put(key, kept.body(), named), key, kept.body(), named);
  }

  private Body createBody(RecordType type, Id directory, Id parentFolder) {
    if (type == RecordType.FOLDER) {
      String rule = pick(RULES);
      return BodyCodec.encodeFolder(
          parentFolder,
          new Folder(
              pick(NAMES),
              rule,
              rule.isEmpty() || random.nextBoolean() ? List.of() : List.of("year")));
    }
    long modified = random.nextLong(2_000_000_000_000L);
    long taken =
        type == RecordType.FILE && random.nextBoolean()
            ? modified / 1000 - random.nextInt(9999)
            : Body.NO_DATE;
    return new Body(
        type,
        false,
        directory,
        pick(NAMES).getBytes(UTF_8),
        random.nextInt(3),
        modified,
        taken,
        Id.NONE);
  }

  private static Write create(Transaction transaction, Body body) {
    Id id = transaction.create(body);
    return new Write(id, RecordKey.ofEntity(id), body, null);
  }

  private static Write put(Transaction transaction, RecordKey key, Body body) {
    return new Write(transaction.put(key, body), key, body, null);
  }

  private @Nullable Revision pickWinner(Transaction transaction, Set<RecordType> types) {
    List<Revision> candidates = new ArrayList<>();
    for (RecordKey key : world.model.getRecordKeys()) {
      RecordState state = transaction.findState(key);
      if (key.isEntity()
          && transaction.getSnapshot().covers(key.subject())
          && state != null
          && !state.winner().body().deleted()
          && types.contains(state.winner().body().type())) {
        candidates.add(state.winner());
      }
    }
    return candidates.isEmpty() ? null : pick(candidates);
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
