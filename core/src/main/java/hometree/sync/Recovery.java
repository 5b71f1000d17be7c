package hometree.sync;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.model.VersionVector;
import hometree.replica.Replica;
import hometree.replica.SalvageScheduler;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks whether this replica is known to be behind a state that clients may have seen: it is new,
 * was damaged, or was rolled back. The state survives restarts.
 */
final class Recovery {
  /**
   * The transitions are:
   *
   * <ul>
   *   <li>{@link AwaitingPeer} to {@link CatchingUp}, when a ready peer states its vector.
   *   <li>{@link CatchingUp} to {@link Ready}, once the replica covers the target.
   *   <li>{@link Ready} to {@link CatchingUp}, on evidence of a rollback. In the other states that
   *       evidence raises the target.
   *   <li>Any state to {@link Ready}, by {@link #acceptStale} or {@link #abandonLostTarget}.
   * </ul>
   */
  private sealed interface State {
    /** Returns the vector that the replica must cover. */
    default VersionVector target() {
      return VersionVector.EMPTY;
    }

    /** Returns the part of {@link #target} that this device has confirmed or written. */
    default VersionVector required() {
      return VersionVector.EMPTY;
    }
  }

  private record AwaitingPeer(VersionVector target, VersionVector required) implements State {}

  private record CatchingUp(VersionVector target, VersionVector required) implements State {}

  private record Ready() implements State {}

  private static final State NEW = new AwaitingPeer(VersionVector.EMPTY, VersionVector.EMPTY);
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);
  private static final byte[] KEY = LocalKey.RECOVERY_STATE.getKey();
  private static final byte[] BUNDLE_BASES_KEY = LocalKey.BUNDLE_BASES.getKey();

  /** Lets members announce changes that were travelling between them. */
  private static final long LOST_TARGET_DELAY_MILLIS = 5000;

  private final Replica replica;
  private volatile State state;

  /** The join of the bases passed to {@link #handleMissingBase}. */
  private VersionVector bundleBases;

  private boolean isUnsaved;
  private long abandonTargetAtMillis = Long.MAX_VALUE;
  private volatile Set<DeviceId> knownMembers = Set.of();

  Recovery(Replica replica) {
    this.replica = replica;
    state = loadState(replica.getStore());
    bundleBases = loadBundleBases(replica.getStore());
    if (replica.storage.wasDamagedAtStart()) {
      enterState(new AwaitingPeer(state.target(), state.required()));
    }
    update();
  }

  /** Durably marks a store, which no replica has open, as awaiting a peer. */
  static void markAwaitingPeer(KeyValueStore store) {
    store.putDurably(KEY, encodeState(NEW));
  }

  /** Thread-safe. */
  boolean isRecovering() {
    return !(state instanceof Ready);
  }

  /** Thread-safe. */
  void setKnownMembers(Set<DeviceId> members) {
    knownMembers = Set.copyOf(members);
  }

  boolean isAwaitingPeer() {
    return state instanceof AwaitingPeer;
  }

  /** Makes the replica recover until it covers {@code vector}, which a ready peer holds. */
  void catchUpTo(VersionVector vector) {
    enterState(new CatchingUp(state.target().join(vector), state.required()));
    update();
  }

  /**
   * Reacts to a peer with {@code peerVector} that shows that this replica once held {@code lost}.
   */
  void handleRollback(VersionVector lost, VersionVector peerVector) {
    replica.getRollbackStatus().markProven();
    setTarget(state.target().join(peerVector).join(lost), state.required().join(lost));
    update();
    replica.getRollbackStatus().addReport();
  }

  /**
   * Reacts to a bundle whose {@code base} this replica once held and now lacks. A drive presents
   * the same bundle repeatedly, so each base counts once; otherwise it would undo {@link
   * #acceptStale}.
   *
   * @param held all that the bundle proves this replica to have held; it covers {@code base}
   */
  void handleMissingBase(VersionVector base, VersionVector held) {
    if (!bundleBases.covers(base) || (isRecovering() && !state.required().covers(held))) {
      bundleBases = bundleBases.join(base);
      handleRollback(held, held);
    }
  }

  /**
   * Replaces the target with what the ready peers hold if no connected peer can supply it. The
   * backlog of a peer that has left was never seen here, except for what is {@code required}.
   */
  void replaceUnreachableTarget(List<PeerSession> sessions) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    VersionVector required = state.required();
    if (state.target().getEntries().stream()
        .allMatch(entry ->
            snapshot.covers(entry)
                || required.covers(entry)
                || sessions.stream().anyMatch(peer -> peer.covers(entry)))) {
      return;
    }
    sessions.stream()
        .filter(PeerSession::isReady)
        .map(peer -> peer.vector.getCompressed())
        .reduce(VersionVector::join)
        .ifPresent(vector -> setTarget(required.join(vector), required));
  }

  private void setTarget(VersionVector target, VersionVector required) {
    enterState(
        isAwaitingPeer() ? new AwaitingPeer(target, required) : new CatchingUp(target, required));
  }

  private void enterState(State next) {
    state = next;
    isUnsaved = true;
  }

  void acceptStale() {
    saveState(new Ready());
    replica.getRollbackStatus().markLossAccepted();
    state = new Ready();
  }

  /**
   * Ends recovery once every active member is connected and has nothing more to send. Either all of
   * them are awaiting a peer, or the only disk that held the rest of the target was restored, or
   * wiped and retired.
   */
  void abandonLostTarget(List<PeerSession> sessions, long nowMillis) {
    // The records of a new or damaged replica cannot tell that no member is missing.
    boolean mayAbandon = isAwaitingPeer() ? !knownMembers.isEmpty() : isRecovering();
    if (!mayAbandon || !holdsAllOfEveryMember(sessions)) {
      abandonTargetAtMillis = Long.MAX_VALUE;
      return;
    }
    abandonTargetAtMillis = Math.min(abandonTargetAtMillis, nowMillis + LOST_TARGET_DELAY_MILLIS);
    if (nowMillis >= abandonTargetAtMillis) {
      LOG.warn("no member holds the changes that this device was waiting for; it stops waiting");
      enterState(new Ready());
    }
  }

  private boolean holdsAllOfEveryMember(List<PeerSession> sessions) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Set<DeviceId> exhausted = new HashSet<>(Set.of(replica.getDeviceId()));
    for (PeerSession peer : sessions) {
      if (!peer.isEstablished() || !snapshot.covers(peer.vector.getCompressed())) {
        return false;
      }
      exhausted.add(peer.device);
    }
    return !sessions.isEmpty()
        && exhausted.containsAll(knownMembers)
        && snapshot.getHousehold().getActiveMembers().stream()
            .allMatch(member -> exhausted.contains(member.id()));
  }

  /** Compares the replica with the target, and saves the state if it has changed. */
  void update() {
    if (isRecovering()
        && !state.equals(NEW)
        && replica.getSnapshot().covers(state.target())
        && !SalvageScheduler.isApplyingOrphans(replica)) {
      enterState(isAwaitingPeer() ? NEW : new Ready());
    }
    if (isUnsaved) {
      try {
        saveState(state);
        isUnsaved = false;
      } catch (HometreeException e) {
        LOG.debug("cannot save the recovery state yet: {}", e.getMessage());
      }
    }
  }

  private void saveState(State saved) {
    byte[] encodedBases =
        bundleBases.equals(VersionVector.EMPTY)
            ? null
            : new ByteWriter().writeVector(bundleBases).toChecksummedArray();
    replica
        .getStore()
        .write(
            List.of(
                new Mutation(KEY, saved instanceof Ready ? null : encodeState(saved)),
                new Mutation(BUNDLE_BASES_KEY, encodedBases)),
            true);
  }

  private static VersionVector loadBundleBases(KeyValueStore store) {
    try {
      byte[] saved = store.get(BUNDLE_BASES_KEY);
      return saved == null ? VersionVector.EMPTY : ByteReader.ofChecksummed(saved).readVector();
    } catch (MalformedDataException e) {
      return VersionVector.EMPTY;
    }
  }

  private static State loadState(KeyValueStore store) {
    try {
      byte[] saved = store.get(KEY);
      if (saved == null) {
        return new Ready();
      }
      ByteReader reader = ByteReader.ofChecksummed(saved);
      boolean isAwaitingPeer = reader.readBoolean();
      VersionVector target = reader.readVector();
      VersionVector required = reader.hasRemaining() ? reader.readVector() : target;
      return isAwaitingPeer ? new AwaitingPeer(target, required) : new CatchingUp(target, required);
    } catch (MalformedDataException e) {
      return NEW;
    }
  }

  private static byte[] encodeState(State state) {
    return new ByteWriter()
        .writeBoolean(state instanceof AwaitingPeer)
        .writeVector(state.target())
        .writeVector(state.required())
        .toChecksummedArray();
  }
}
