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

  /** The members that have had nothing more to send since the target last changed. */
  private final Set<DeviceId> exhaustedMembers = new HashSet<>();

  /** The connected peers, if none of them has had more to send since {@link #quietSinceMillis}. */
  private Set<DeviceId> quietPeers = Set.of();

  private long quietSinceMillis;
  private volatile Set<DeviceId> awaitedMembers = Set.of();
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
    store.putDurably(KEY, encodeState(NEW, Set.of()));
  }

  /** Thread-safe. */
  boolean isRecovering() {
    return !(state instanceof Ready);
  }

  /** Thread-safe. */
  void setKnownMembers(Set<DeviceId> members) {
    knownMembers = Set.copyOf(members);
  }

  /** Returns the other members that this device knows from any source. */
  Set<DeviceId> listKnownMembers() {
    Set<DeviceId> members = new HashSet<>(knownMembers);
    members.addAll(replica.getRollbackStatus().listOtherMembers());
    members.remove(replica.getDeviceId());
    return members;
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
    exhaustedMembers.clear();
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
    if (!next.equals(state)) {
      exhaustedMembers.clear();
    }
    state = next;
    isUnsaved = true;
  }

  void acceptStale() {
    saveState(new Ready());
    state = new Ready();
    replica.getRollbackStatus().acceptLoss();
  }

  /**
   * Ends recovery once every active member has had nothing more to send. Either all of them are
   * connected and awaiting a peer, or the only disk that held the rest of the target was restored,
   * or wiped and retired. In the second case they need not be connected at the same time.
   */
  void abandonLostTarget(List<PeerSession> sessions, long nowMillis) {
    // The records of a new or damaged replica cannot tell that no member is missing.
    boolean mayAbandon = isAwaitingPeer() ? !knownMembers.isEmpty() : isRecovering();
    if (!mayAbandon) {
      quietPeers = Set.of();
      awaitedMembers = Set.of();
      return;
    }
    ReplicaSnapshot snapshot = replica.getSnapshot();
    Set<DeviceId> connected = new HashSet<>();
    boolean isAnySending = false;
    for (PeerSession peer : sessions) {
      connected.add(peer.device);
      if (!peer.isEstablished() || !snapshot.covers(peer.vector.getCompressed())) {
        isAnySending = true;
        isUnsaved |= peer.isEstablished() && exhaustedMembers.remove(peer.device);
      }
    }
    if (isAnySending || !connected.equals(quietPeers)) {
      quietPeers = isAnySending ? Set.of() : connected;
      quietSinceMillis = nowMillis;
    }
    if (quietPeers.isEmpty() || nowMillis - quietSinceMillis < LOST_TARGET_DELAY_MILLIS) {
      return;
    }
    if (!isAwaitingPeer()) {
      isUnsaved |= exhaustedMembers.addAll(connected);
    }
    Set<DeviceId> members = new HashSet<>(knownMembers);
    snapshot.getHousehold().getActiveMembers().forEach(member -> members.add(member.id()));
    members.remove(replica.getDeviceId());
    awaitedMembers = Set.copyOf(members);
    members.removeAll(connected);
    members.removeAll(exhaustedMembers);
    if (members.isEmpty()) {
      LOG.warn("no member holds the changes that this device was waiting for; it stops waiting");
      enterState(new Ready());
    }
  }

  /**
   * Returns every other member once the connected ones have failed to end recovery. Thread-safe.
   */
  Set<DeviceId> getAwaitedMembers() {
    return awaitedMembers;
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
                new Mutation(
                    KEY, saved instanceof Ready ? null : encodeState(saved, exhaustedMembers)),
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

  private State loadState(KeyValueStore store) {
    try {
      byte[] saved = store.get(KEY);
      if (saved == null) {
        return new Ready();
      }
      ByteReader reader = ByteReader.ofChecksummed(saved);
      boolean isAwaitingPeer = reader.readBoolean();
      VersionVector target = reader.readVector();
      VersionVector required = reader.hasRemaining() ? reader.readVector() : target;
      if (reader.hasRemaining()) {
        exhaustedMembers.addAll(reader.readList(ByteReader::readDeviceId));
      }
      return isAwaitingPeer ? new AwaitingPeer(target, required) : new CatchingUp(target, required);
    } catch (MalformedDataException e) {
      return NEW;
    }
  }

  private static byte[] encodeState(State state, Set<DeviceId> exhaustedMembers) {
    return new ByteWriter()
        .writeBoolean(state instanceof AwaitingPeer)
        .writeVector(state.target())
        .writeVector(state.required())
        .writeList(exhaustedMembers, ByteWriter::writeDeviceId)
        .toChecksummedArray();
  }
}
