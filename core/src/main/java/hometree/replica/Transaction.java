package hometree.replica;

import hometree.codec.BodyCodec;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Change;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.StreamHeader;
import hometree.store.KeyValueStore.Mutation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects local changes for one durable write. Valid only inside the function passed to {@link
 * Replica#write}.
 */
public final class Transaction {
  /**
   * The losing leaves of one device in one record. Beyond it, a person's edit is refused, and any
   * other write moves the oldest into the history.
   */
  public static final int MAX_OWN_LOSERS = 8;

  private final ReplicaSnapshot snapshot;
  private final StreamHeader stream;
  private final long firstSequence;
  private final long wallClockMillis;
  private final Runnable changeGuard;
  private final List<Change> changes = new ArrayList<>();
  private final List<Mutation> localMutations = new ArrayList<>();

  /** By stream: the highest sequence number passed to {@link #addDependency}. */
  private final Map<Long, Long> dependencies = new HashMap<>();

  /** The leaves of each record that has uncommitted changes other than its creation. */
  private final Map<RecordKey, RecordState> changedRecords = new HashMap<>();

  private final Set<Id> verifiedSubjects = new HashSet<>();

  private @Nullable Predicate<Id> baseTest;
  private @Nullable Long clientEditMillis;
  private boolean keepsLosers;
  private long minTimestamp = Long.MIN_VALUE;

  Transaction(
      ReplicaSnapshot snapshot, StreamHeader stream, long wallClockMillis, Runnable changeGuard) {
    this.changeGuard = changeGuard;
    this.snapshot = snapshot;
    this.stream = stream;
    this.firstSequence = snapshot.getSequence(stream.stream()) + 1;
    this.wallClockMillis = wallClockMillis;
  }

  /** Returns the committed state, without the changes of this or another pending transaction. */
  public ReplicaSnapshot getSnapshot() {
    return snapshot;
  }

  /** Returns a record's leaves including uncommitted changes, without history, or null. */
  public @Nullable RecordState findState(RecordKey key) {
    RecordState changed = changedRecords.get(key);
    if (changed != null) {
      return changed;
    }
    if (isUncommitted(key.subject())) {
      Revision creation = changes.get((int) (key.subject().sequence() - firstSequence)).revision();
      return creation.key().equals(key) ? RecordState.of(creation) : null;
    }
    int row = snapshot.findRow(key);
    if (row == RecordTable.NONE) {
      verifyAbsence(key);
      return null;
    }
    return new RecordState(snapshot.getTable().readLeaves(row), List.of());
  }

  /**
   * A damaged key hides its record from a lookup, so an edit would conflict with the value and a
   * removal would write nothing. The hash of each row covers its key.
   */
  private void verifyAbsence(RecordKey key) {
    RecordTable table = snapshot.getTable();
    int subject =
        Fields.isVisible(key.field()) ? table.findRecord(key.subject()) : RecordTable.NONE;
    if (subject == RecordTable.NONE) {
      return;
    }
    if (!verifiedSubjects.contains(key.subject())) {
      snapshot.forEachProperty(subject, table::verifyRow);
      verifiedSubjects.add(key.subject());
    }
    snapshot.forEachProperty(
        subject,
        row -> {
          // A cache may still hold the name whose page is damaged.
          if (table.getField(table.getRecord(row)).equals(key.field())) {
            throw table.reportDamage("the lookup of " + key + " misses row " + row);
          }
        });
  }

  /** Creates an entity and returns its ID, which is also the ID of its first revision. */
  public Id create(Body body) {
    return addChange(RecordKey.ofEntity(getNextId()), body, wallClockMillis, List.of())
        .revision()
        .id();
  }

  /**
   * Writes a revision that supersedes the winner and the leaves with the winner's or the new body,
   * and returns its ID. A property is created if it does not exist.
   */
  public Id put(RecordKey key, Body body) {
    RecordState state = findState(key);
    return supersede(
        key, state, body, state == null ? List.of() : selectParents(state.leaves(), body));
  }

  /** Returns those of {@code leaves}, winner first, that an edit to {@code body} supersedes. */
  public List<Id> selectParents(List<Revision> leaves, Body body) {
    Predicate<Id> isBase = baseTest;
    List<Id> parents = new ArrayList<>(1);
    int ownLosers = 0;
    for (Revision leaf : leaves) {
      boolean isSeen =
          (isBase != null && Fields.isAnnotation(leaf.key().field()))
              ? isBase.test(leaf.id())
              : leaf.body().equals(leaves.getFirst().body());
      if (isSeen || leaf.body().equals(body)) {
        parents.add(leaf.id());
      } else if (getAuthor(leaf.id()).equals(stream.device()) && ++ownLosers > MAX_OWN_LOSERS) {
        if (keepsLosers) {
          throw new HometreeException(
              ErrorCode.LIMIT_EXCEEDED,
              "the %s of %s has over %d unresolved conflicts from this device, the limit: resolve them first"
                  .formatted(
                      leaf.key().isEntity() ? "location" : leaf.key().field(),
                      leaf.key().subject(),
                      MAX_OWN_LOSERS));
        }
        parents.add(leaf.id());
      }
    }
    return parents;
  }

  /**
   * Runs a person's request, which throws {@code limit_exceeded} rather than supersede a loser to
   * stay within {@link #MAX_OWN_LOSERS}.
   */
  public <T> T runKeepingLosers(Function<Transaction, T> function) {
    keepsLosers = true;
    try {
      return function.apply(this);
    } finally {
      keepsLosers = false;
    }
  }

  /**
   * Runs {@code action}, which writes at most one revision of each of {@code keys}. They all get
   * one timestamp, so that the same of two such concurrent writes wins in every record.
   */
  public void runWithCommonTimestamp(List<RecordKey> keys, Runnable action) {
    minTimestamp =
        keys.stream()
            .map(this::findState)
            .mapToLong(this::computeTimestamp)
            .reduce(Long.MIN_VALUE, Math::max);
    try {
      action.run();
    } finally {
      minTimestamp = Long.MIN_VALUE;
    }
  }

  /** Returns the revisions written since {@link #getNextId} was {@code firstId}. */
  public List<Revision> listRevisionsFrom(Id firstId) {
    return changes.subList((int) (firstId.sequence() - firstSequence), changes.size()).stream()
        .map(Change::revision)
        .toList();
  }

  /**
   * Runs {@code function} for a client that had seen only the revisions that {@code isBase}
   * accepts. Its edits of annotations are concurrent with all other leaves.
   *
   * @param editMillis the client's clock for {@link #findClientTimestamp}; null for this device's
   */
  public <T> T runWithBase(
      Predicate<Id> isBase, @Nullable Long editMillis, Function<Transaction, T> function) {
    baseTest = isBase;
    clientEditMillis = editMillis;
    try {
      return function.apply(this);
    } finally {
      baseTest = null;
      clientEditMillis = null;
    }
  }

  /**
   * Returns the greatest retained revision of {@code keys} that a client with its own clock had
   * seen. Every member that applies the client's edit finds an equal one.
   */
  public @Nullable Revision findClientBase(List<RecordKey> keys) {
    Predicate<Id> isBase = baseTest;
    return isBase == null || clientEditMillis == null
        ? null
        : keys.stream()
            .flatMap(key -> Stream.ofNullable(snapshot.findState(key)))
            .flatMap(RecordState::streamRevisions)
            .filter(revision -> isBase.test(revision.id()) && !revision.body().isMarker())
            .max(Revision::compareTo)
            .orElse(null);
  }

  /**
   * Returns the timestamp of a client's edit of {@code keys}, or null if this device's clock
   * applies. It depends only on the client's clock and base, so that the edit's duplicates on other
   * members lose to the same edits.
   */
  public @Nullable Long findClientTimestamp(List<RecordKey> keys) {
    Revision base = findClientBase(keys);
    return clientEditMillis == null || base == null
        ? clientEditMillis
        : Long.valueOf(Math.max(clientEditMillis, base.timestamp() + 1));
  }

  /**
   * Writes a revision with {@code timestamp} that supersedes the leaves {@code parents}, but none
   * with an equal body.
   */
  public Id putWithTimestamp(RecordKey key, Body body, List<Id> parents, long timestamp) {
    RecordState state = findState(key);
    List<Id> allParents = addOmittedLeaves(key, state, body, parents);
    Revision winner = parents.containsAll(allParents) ? null : snapshot.findWinner(key);
    if (winner != null) {
      // This revision may be older than a duplicate that it supersedes. A replica that had it
      // without the winner would then show a value that the duplicate's original had replaced.
      addDependency(winner.id());
    }
    return addRevision(key, state, body, allParents, timestamp);
  }

  /**
   * Writes a salvaged edit with its original {@code timestamp}, so that it loses to the same edits
   * as the original. It supersedes the leaves among {@code parents}. A {@code key} of {@link
   * #getNextId} creates an entity.
   */
  public Id putSalvaged(RecordKey key, Body body, long timestamp, List<Id> parents) {
    if (key.subject().equals(getNextId())) {
      return addChange(key, body, timestamp, List.of()).revision().id();
    }
    requireKnown(key.subject());
    RecordState state = findState(key);
    List<Revision> leaves = state == null ? List.of() : state.leaves();
    // An equal leaf with another timestamp is no copy of a parent, but an edit that it never saw.
    List<Long> parentTimestamps =
        leaves.stream()
            .filter(leaf -> parents.contains(leaf.id()))
            .map(Revision::timestamp)
            .toList();
    List<Id> superseded =
        selectEqualLeaves(leaves, parents).stream()
            .filter(
                leaf -> leaf.timestamp() < timestamp && parentTimestamps.contains(leaf.timestamp()))
            .map(Revision::id)
            .toList();
    if (parents.stream().anyMatch(id -> snapshot.covers(id) && !superseded.contains(id))) {
      // A replica that had this edit without a parent's successor would show that parent again.
      leaves.stream().map(Revision::id).filter(snapshot::covers).forEach(this::addDependency);
    }
    Change change = addChange(key, body, timestamp, superseded);
    trackChange(state, change);
    return change.revision().id();
  }

  /** Returns those of {@code leaves} that have the body of one of the leaves {@code ids}. */
  public static List<Revision> selectEqualLeaves(List<Revision> leaves, Collection<Id> ids) {
    List<Body> bodies =
        leaves.stream().filter(leaf -> ids.contains(leaf.id())).map(Revision::body).toList();
    return leaves.stream().filter(leaf -> bodies.contains(leaf.body())).toList();
  }

  /**
   * Writes a revision that supersedes the leaves named in {@code parents} and those with the same
   * body as one of them, and returns its ID. Other leaves stay as conflicts.
   */
  public Id put(RecordKey key, Body body, Collection<Id> parents) {
    RecordState state = findState(key);
    List<Revision> leaves = state == null ? List.of() : state.leaves();
    return supersede(
        key, state, body, selectEqualLeaves(leaves, parents).stream().map(Revision::id).toList());
  }

  /** Writes a revision that supersedes every leaf, and returns its ID. */
  public Id putResolved(RecordKey key, Body body) {
    RecordState state = findState(key);
    List<Id> leaves =
        state == null ? List.of() : state.leaves().stream().map(Revision::id).toList();
    return supersede(key, state, body, leaves);
  }

  /**
   * Supersedes the winner of {@code key} without raising its timestamp, so that the new revision
   * loses to every other successor of that winner. Returns its ID.
   */
  public Id putWithWinnersTimestamp(RecordKey key, Body body) {
    RecordState state = Objects.requireNonNull(findState(key));
    List<Id> leaves = state.leaves().stream().map(Revision::id).toList();
    Change change = addChange(key, body, state.winner().timestamp(), leaves);
    trackChange(state, change);
    return change.revision().id();
  }

  /** Makes every replica apply {@code revision} before the changes of this transaction. */
  public void addDependency(Id revision) {
    requireKnown(revision);
    dependencies.merge(revision.stream(), revision.sequence(), Math::max);
  }

  /**
   * Writes a revision that supersedes exactly {@code parents}, which need not be leaves on this
   * replica.
   */
  public void putConcurrent(RecordKey key, Body body, List<Id> parents) {
    parents.forEach(this::requireKnown);
    addRevision(key, findState(key), body, parents);
  }

  /** Changes device-local state atomically with the replicated changes. */
  public void putLocal(Mutation mutation) {
    localMutations.add(mutation);
  }

  List<Change> getChanges() {
    return changes;
  }

  List<Id> getDependencies() {
    return dependencies.entrySet().stream()
        .map(entry -> new Id(entry.getKey(), entry.getValue()))
        .toList();
  }

  List<Mutation> getLocalMutations() {
    return localMutations;
  }

  /** Runs {@code function}, and undoes what it wrote if it throws. */
  <T> T runAtomically(Function<Transaction, T> function) {
    int changeCount = changes.size();
    int mutationCount = localMutations.size();
    try {
      return function.apply(this);
    } catch (RuntimeException e) {
      localMutations.subList(mutationCount, localMutations.size()).clear();
      if (changes.size() > changeCount) {
        changes.subList(changeCount, changes.size()).clear();
        changedRecords.clear();
        changes.stream()
            .filter(change -> !change.revision().id().equals(change.revision().key().subject()))
            .forEach(change -> trackChange(findState(change.revision().key()), change));
      }
      throw e;
    }
  }

  private Id supersede(RecordKey key, @Nullable RecordState state, Body body, List<Id> parents) {
    if (state == null && key.isEntity()) {
      throw new HometreeException(ErrorCode.NOT_FOUND, "no record has the ID " + key.subject());
    }
    return addRevision(key, state, body, addOmittedLeaves(key, state, body, parents));
  }

  private List<Id> addOmittedLeaves(
      RecordKey key, @Nullable RecordState state, Body body, List<Id> parents) {
    RecordState committed =
        state == null || parents.size() == state.leaves().size() ? null : snapshot.findState(key);
    if (state == null || committed == null) {
      return parents;
    }
    // A duplicate would become a conflict once its original has left the bounded history.
    // A marker loses to every value, so any omitted leaf would become the winner.
    List<Revision> omitted =
        body.isMarker()
            ? snapshot.findSupersededLeaves(committed)
            : snapshot.findSupersededDuplicates(committed);
    Stream<Id> omittedIds = omitted.stream().filter(state.leaves()::contains).map(Revision::id);
    return Stream.concat(parents.stream(), omittedIds).distinct().toList();
  }

  private Id addRevision(RecordKey key, @Nullable RecordState state, Body body, List<Id> parents) {
    return addRevision(key, state, body, parents, computeTimestamp(state));
  }

  private Id addRevision(
      RecordKey key, @Nullable RecordState state, Body body, List<Id> parents, long timestamp) {
    requireKnown(key.subject());
    Change change = addChange(key, body, timestamp, parents);
    trackChange(state, change);
    return change.revision().id();
  }

  private long computeTimestamp(@Nullable RecordState state) {
    long timestamp = Math.max(wallClockMillis, minTimestamp);
    return state == null ? timestamp : Math.max(timestamp, state.winner().timestamp() + 1);
  }

  private void trackChange(@Nullable RecordState state, Change change) {
    Revision revision = change.revision();
    boolean leavesLosers = state != null && change.parents().size() < state.leaves().size();
    changedRecords.put(
        revision.key(),
        state != null && leavesLosers
            ? new RecordState(state.apply(change).leaves(), List.of())
            : RecordState.of(revision));
  }

  private Change addChange(RecordKey key, Body body, long timestamp, List<Id> parents) {
    if (changes.isEmpty()) {
      changeGuard.run();
    }
    if (key.isEntity() == (body.type() == RecordType.PROPERTY)) {
      throw new IllegalArgumentException("a " + body.type() + " cannot have the key " + key);
    }
    requireLength("value", body.data().length, Body.MAX_DATA_BYTES);
    if (!body.type().isDiskEntry()) {
      requireLength(
          "field name",
          key.field().getBytes(StandardCharsets.UTF_8).length,
          RecordKey.MAX_FIELD_BYTES);
      if (!StandardCharsets.UTF_8.newEncoder().canEncode(key.field())) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST, "the field name is not valid Unicode text");
      }
      BodyCodec.validate(key, body);
    }
    requireKnown(body.parent());
    requireKnown(body.contentVersion());
    Change change = new Change(new Revision(key, getNextId(), timestamp, body), parents);
    changes.add(change);
    return change;
  }

  /** A reference to an unknown change would make every replica wait for it forever. */
  private void requireKnown(Id id) {
    if (!id.isNone() && (id.sequence() < 1 || !(isUncommitted(id) || snapshot.covers(id)))) {
      throw new HometreeException(ErrorCode.NOT_FOUND, "no record has the ID " + id);
    }
  }

  private static void requireLength(String part, int length, int limit) {
    if (length > limit) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the " + part + " has " + length + " bytes; the limit is " + limit);
    }
  }

  private boolean isUncommitted(Id id) {
    return id.stream() == stream.stream()
        && id.sequence() >= firstSequence
        && id.sequence() < firstSequence + changes.size();
  }

  private DeviceId getAuthor(Id revision) {
    return isUncommitted(revision) ? stream.device() : snapshot.getAuthor(revision);
  }

  /** Returns the timestamp of each revision whose predecessors have earlier ones. */
  public long getWallClockMillis() {
    return wallClockMillis;
  }

  /** Returns the ID that the next revision gets. */
  public Id getNextId() {
    return new Id(stream.stream(), firstSequence + changes.size());
  }
}
