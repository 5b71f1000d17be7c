package hometree.node;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.StreamHeader;
import hometree.model.VersionVector;
import hometree.node.SessionTokens.Session;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.replica.RollbackStatus;
import hometree.store.LocalKey;
import hometree.sync.SyncEngine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a client from seeing an older state than it has seen on any device. Thread-safe. */
public final class SessionGate {
  /** The HTTP header that carries the token. */
  public static final String HEADER = "Hometree-Session";

  /** Longer than the start-up grace, so that a request right after a start succeeds. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(1500);

  /** A new snapshot wakes the waiters at once; the end of recovery has no event. */
  private static final long POLL_NANOS = Duration.ofMillis(5).toNanos();

  private static final int MAX_REFUSED_ENTRY_COUNT = 4096;
  private static final byte[] WAIVER_KEY = LocalKey.STALE_WAIVER.getKey();

  private record IssuedToken(Session session, String text) {}

  private final Replica replica;
  private final SyncEngine engine;
  private final SessionTokens tokens;
  private final Duration timeout;
  private final Set<Thread> waiters = ConcurrentHashMap.newKeySet();
  private volatile VersionVector refused = VersionVector.EMPTY;
  private VersionVector lost = VersionVector.EMPTY;
  private volatile BooleanSupplier hasReadWitnesses = () -> true;
  private volatile Supplier<Runnable> witnessRequest = () -> () -> {};
  private volatile VersionVector waived;
  private volatile IssuedToken lastIssued;

  SessionGate(Replica replica, SyncEngine engine, DeviceId household, Duration timeout) {
    this.replica = replica;
    this.engine = engine;
    this.timeout = timeout;
    tokens = new SessionTokens(household);
    byte[] stored = replica.getStore().get(WAIVER_KEY);
    waived = stored == null ? VersionVector.EMPTY : new ByteReader(stored).readVector();
    lastIssued = new IssuedToken(Session.EMPTY, tokens.encode(VersionVector.EMPTY));
    replica.addListener(_ -> waiters.forEach(LockSupport::unpark));
  }

  /**
   * Returns once this replica is not recovering and is at least as new as {@code token}. Call it
   * before taking the snapshot that answers the request.
   *
   * @throws HometreeException with {@code REPLICA_BEHIND} after a short wait, or with {@code
   *     INVALID_REQUEST} if {@code token} is malformed
   */
  public void awaitReadable(@Nullable String token, boolean allowStale) {
    VersionVector required = decodeToken(token);
    if (!allowStale) {
      awaitVector(required);
    }
  }

  /** Returns whether {@link #awaitReadable} would return at once. */
  public boolean coversToken(@Nullable String token) {
    return isReadable(decodeToken(token));
  }

  /**
   * Returns whether {@code token} names a change that no active member has any more, as after a
   * restore. That is known only while all of them are connected.
   */
  public boolean namesLostChange(@Nullable String token) {
    if (engine.isRecovering() || coversToken(token)) {
      return false;
    }
    if (engine.getStatus().missingChanges() == 0) {
      engine.awaitAllMembers();
    }
    return Futures.awaitResult(engine.probePeers()).peers().values().stream()
            .allMatch(peer -> peer.isConnected() && peer.changesAhead() == 0)
        && !coversToken(token);
  }

  /** See {@link SyncEngine#computeReplicated}. */
  public VersionVector computeReplicated(VersionVector held) {
    return Futures.awaitResult(engine.computeReplicated(held));
  }

  /** As {@link #awaitReadable}, for a token that requires only {@code revision}. */
  public void awaitRevision(Id revision) {
    awaitVector(VersionVector.of(List.of(revision)));
  }

  /** As {@link #awaitReadable} without a token, and also waits while a rollback is suspected. */
  public void awaitConfirmedState() {
    // A peer that ends the suspicion has already started any recovery, so this wait comes first.
    awaitWitnesses();
    awaitCondition(
        () -> !replica.getRollbackStatus().isRestricted(),
        () -> new HometreeException(ErrorCode.REPLICA_BEHIND, describeRestriction()));
    awaitVector(VersionVector.EMPTY);
  }

  /**
   * Waits while the store is known to have lost changes that another member may hold. A copy
   * without such evidence may merely have been moved.
   */
  public void awaitCurrentTree() {
    RollbackStatus status = replica.getRollbackStatus();
    awaitCondition(
        () -> !status.hasPendingLoss() || status.isAnyVolumeAccepted() || !status.hasOtherMembers(),
        () -> new HometreeException(ErrorCode.REPLICA_BEHIND, describeRestriction()));
  }

  /** Returns why {@link RollbackStatus#isRestricted} holds, and what ends that. */
  String describeRestriction() {
    RollbackStatus status = replica.getRollbackStatus();
    String awaitedNames = status.describeAwaitedMembers();
    return "this device's state directory was restored or copied, so it is restricted until it"
        + (status.hasPendingLoss() && !awaitedNames.isEmpty()
            ? " has its lost changes back or has synced with " + awaitedNames
            : " has synced with a peer")
        + ": let it sync, or repeat any later \"hometree lan revoke\", \"volume edit\" and"
        + " \"volume exclude\" and run \"hometree sync accept-stale\"";
  }

  /** Treats {@code token} as evidence of a rollback if it names a lost change of this device. */
  public void detectRollback(@Nullable String token) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    for (Id change : findMissing(snapshot, decodeTokenIfValid(token))) {
      StreamHeader header = snapshot.findStreamHeader(change.stream());
      if (header != null
          && header.device().equals(replica.getDeviceId())
          && !StreamHeader.isDriveStream(change.stream())) {
        reportWitness(
            Id.NONE, new Witness(0, VersionVector.of(List.of(change)), false, Set.of(), Set.of()));
      }
    }
  }

  /** See {@link RollbackStatus#reportWitness}. */
  synchronized void reportWitness(Id volume, Witness witness) {
    VersionVector missing = VersionVector.of(findMissing(replica.getSnapshot(), witness.vector()));
    lost = lost.join(missing);
    replica
        .getRollbackStatus()
        .reportWitness(volume, missing, witness.hasOtherMembers(), witness.members());
  }

  void setWitness(RollbackWitness witness) {
    hasReadWitnesses = witness::hasReadFiles;
    witnessRequest = witness::startRequest;
  }

  /**
   * Returns {@code session} for a request that may write. If this device has made a change since
   * this call, the result first leaves evidence of it outside the state directory.
   */
  public Supplier<String> witnessChanges(Supplier<String> session) {
    Runnable awaitWitnesses = startWrite();
    return () -> {
      awaitWitnesses.run();
      return session.get();
    };
  }

  /** See {@link RollbackWitness#startRequest}. */
  Runnable startWrite() {
    return witnessRequest.get();
  }

  /** Waits until the volumes have been searched for evidence of a rollback, or all peers have. */
  void awaitWitnesses() {
    RollbackStatus status = replica.getRollbackStatus();
    awaitCondition(
        () -> hasReadWitnesses.getAsBoolean() || (status.isKnown() && status.hasCaughtUpWithAll()),
        () ->
            new HometreeException(
                ErrorCode.REPLICA_BEHIND,
                "this device has just started and is waiting for a disk: try again"));
  }

  private void awaitVector(VersionVector required) {
    awaitCondition(() -> isReadable(required), () -> refuseRequest(required));
  }

  private void awaitCondition(BooleanSupplier condition, Supplier<HometreeException> refusal) {
    if (condition.getAsBoolean()) {
      return;
    }
    long deadline = System.nanoTime() + timeout.toNanos();
    waiters.add(Thread.currentThread());
    try {
      while (!condition.getAsBoolean()) {
        if (System.nanoTime() - deadline >= 0 || Thread.currentThread().isInterrupted()) {
          throw refusal.get();
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    } finally {
      waiters.remove(Thread.currentThread());
    }
  }

  /**
   * Returns the token for a response, which covers this replica and {@code requestToken}. Call it
   * after the snapshot was taken or the write returned. Never throws, so errors can carry it too.
   */
  public String issueToken(@Nullable String requestToken) {
    return issueToken(requestToken, null);
  }

  /** As {@link #issueToken(String)}, for a response with the content of {@code servedRevision}. */
  public String issueToken(@Nullable String requestToken, @Nullable Id servedRevision) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    DeviceId device = replica.getDeviceId();
    Session requested = decodeSessionIfValid(requestToken);
    List<Id> missing = findMissing(snapshot, requested.getRequiredVector(device));
    VersionVector served = requested.getServedVector(device);
    List<Id> unlisted =
        findMissing(
            snapshot,
            servedRevision == null
                ? served
                : served.join(VersionVector.of(List.of(servedRevision))));
    Session session =
        new Session(
            missing.isEmpty()
                ? snapshot.getVector()
                : snapshot.getVector().join(VersionVector.of(missing)),
            unlisted.isEmpty() ? Map.of() : Map.of(device.low(), VersionVector.of(unlisted)));
    IssuedToken issued = lastIssued;
    if (!issued.session().equals(session)) {
      issued = new IssuedToken(session, tokens.encode(session));
      lastIssued = issued;
    }
    return issued.text();
  }

  /** Returns the token for a client without credentials: it reveals nothing of this replica. */
  public String echoToken(@Nullable String requestToken) {
    return tokens.encode(decodeSessionIfValid(requestToken));
  }

  /** Ends recovery and waives {@code requestToken} and every token refused so far, durably. */
  public synchronized void acceptStale(@Nullable String requestToken) {
    VersionVector requested =
        waived
            .join(refused)
            .join(lost)
            .join(replica.getRollbackStatus().getLostChanges())
            .join(decodeTokenIfValid(requestToken));
    ReplicaSnapshot snapshot = replica.getSnapshot();
    VersionVector waiver =
        VersionVector.of(
            requested.getEntries().stream().filter(id -> !snapshot.covers(id)).toList());
    replica.getStore().putDurably(WAIVER_KEY, new ByteWriter().writeVector(waiver).toByteArray());
    waived = waiver;
    engine.acceptStale();
  }

  /**
   * Returns a warning while a refused client still waits, because a phone cannot waive its token.
   */
  List<String> findWarnings() {
    return engine.isRecovering() || findMissing(replica.getSnapshot(), refused).isEmpty()
        ? List.of()
        : List.of(
            "a client is refused, with its pending edits, because it has seen changes that this"
                + " device lacks: let this device sync or, if a restore has lost them, run"
                + " \"hometree sync accept-stale\"");
  }

  private boolean isReadable(VersionVector required) {
    return !engine.isRecovering() && findMissing(replica.getSnapshot(), required).isEmpty();
  }

  private List<Id> findMissing(ReplicaSnapshot snapshot, VersionVector required) {
    if (snapshot.covers(required)) {
      return List.of();
    }
    VersionVector waiver = waived;
    return required.getEntries().stream()
        .filter(id -> !snapshot.covers(id) && !waiver.covers(id))
        .toList();
  }

  private synchronized HometreeException refuseRequest(VersionVector required) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    refused =
        VersionVector.of(
            Stream.of(required, refused)
                .flatMap(vector -> findMissing(snapshot, vector).stream())
                .limit(MAX_REFUSED_ENTRY_COUNT)
                .toList());
    return new HometreeException(
        ErrorCode.REPLICA_BEHIND,
        (engine.isRecovering()
                ? "this device is new, restored or repairing damage, and has not caught up with the household"
                : "this device lacks changes that this session has already seen")
            + ": let it sync and try again, or run \"hometree sync accept-stale\" to use it as it is");
  }

  private VersionVector decodeToken(@Nullable String token) {
    return decodeSession(token).getRequiredVector(replica.getDeviceId());
  }

  private VersionVector decodeTokenIfValid(@Nullable String token) {
    return decodeSessionIfValid(token).getRequiredVector(replica.getDeviceId());
  }

  private Session decodeSession(@Nullable String token) {
    if (token == null || token.isBlank()) {
      return Session.EMPTY;
    }
    IssuedToken issued = lastIssued;
    return token.equals(issued.text()) ? issued.session() : tokens.decode(token);
  }

  private Session decodeSessionIfValid(@Nullable String token) {
    try {
      return decodeSession(token);
    } catch (HometreeException e) {
      return Session.EMPTY;
    }
  }
}
