package hometree.sync;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.VersionVector;
import hometree.replica.Bundle;
import hometree.replica.Replica;
import hometree.replica.StreamDirectory;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import hometree.sync.peer.Message.Confirmed;
import hometree.sync.peer.PeerVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Per device, the greatest vector that it has ever announced, to this device, a peer or the
 * exporter of a bundle. It drives log trimming, the lag display and the detection of a rolled-back
 * disk. It never decides what is sent, so losing it costs no data.
 */
final class Confirmations {
  private static final Logger LOG = LoggerFactory.getLogger(Confirmations.class);

  private final Replica replica;
  private final StreamDirectory directory;
  private final Map<DeviceId, PeerVector> vectors = new HashMap<>();
  private final Set<PeerSession> changedSessions = new LinkedHashSet<>();
  private final Set<DeviceId> unsavedDevices = new LinkedHashSet<>();

  Confirmations(Replica replica, StreamDirectory directory) {
    this.replica = replica;
    this.directory = directory;
    replica
        .getStore()
        .scan(
            startKey().toByteArray(),
            (key, value) -> {
              try {
                DeviceId device = new ByteReader(key, 2, key.length).readDeviceId();
                if (!isRetired(device)) {
                  getOrCreate(device)
                      .raise(ByteReader.ofChecksummed(value).readVector().getEntries(), _ -> {});
                }
              } catch (MalformedDataException e) {
                LOG.warn("ignoring a damaged peer vector: {}", e.getMessage());
              }
              return true;
            });
  }

  void markChanged(PeerSession session) {
    changedSessions.add(session);
  }

  /** Returns what {@code device} has confirmed. */
  PeerVector get(DeviceId device) {
    absorbChangedSessions();
    PeerVector vector = getOrCreate(device);
    // Headers that were unknown may have arrived since.
    vector.raise(List.of(), _ -> {});
    return vector;
  }

  /** Returns the part of the full vector {@code vector} that every other active member holds. */
  VersionVector computeHeldByAll(VersionVector vector) {
    return intersectVectors(vector, listOtherMembers().stream().map(this::get).toList());
  }

  /**
   * Returns the part of the full vector {@code vector} that another active member holds, or all of
   * it if there is no such member.
   */
  VersionVector computeHeldByAny(VersionVector vector) {
    return listOtherMembers().stream()
        .map(device -> intersectVectors(vector, List.of(get(device))))
        .reduce(VersionVector::join)
        .orElse(vector);
  }

  /**
   * Returns the part of the full vector {@code vector} that no peer will request from the log.
   *
   * <p>An absent member that lacks a trimmed change needs a state transfer, so the rest of the log
   * is of no use to it. A connected peer counts with what it holds now, whatever it once confirmed:
   * after its transfer it needs the later batches, or else another transfer.
   */
  VersionVector computeTrimmable(VersionVector vector, Collection<PeerSession> sessions) {
    VersionVector trimmed = replica.storage.getTrimmedVector();
    return intersectVectors(
        vector,
        Stream.concat(
                listOtherMembers().stream().map(this::get).filter(member -> member.covers(trimmed)),
                sessions.stream().map(peer -> peer.vector))
            .toList());
  }

  private static VersionVector intersectVectors(VersionVector vector, List<PeerVector> members) {
    List<Id> held = new ArrayList<>();
    for (Id entry : vector.getEntries()) {
      long sequence = entry.sequence();
      for (int index = 0; index < members.size() && sequence > 0; index++) {
        sequence = Math.min(sequence, members.get(index).getSequence(entry.stream()));
      }
      if (sequence > 0) {
        held.add(new Id(entry.stream(), sequence));
      }
    }
    return VersionVector.of(held);
  }

  /** Returns, for each other active member, the part of this replica that it has confirmed. */
  List<Bundle.Confirmation> listConfirmations() {
    return listOtherMembers().stream()
        .map(
            device -> new Bundle.Confirmation(device, get(device).intersect(replica.getSnapshot())))
        .toList();
  }

  /** Tells {@code peer} which third devices have confirmed changes that it still lacks. */
  void relayTo(PeerSession peer) {
    for (DeviceId device : listOtherMembers()) {
      VersionVector vector = get(device).getCompressed();
      if (!device.equals(peer.device) && !peer.vector.covers(vector)) {
        peer.send(new Confirmed(device, vector));
      }
    }
  }

  /** Includes another device's {@link #listConfirmations}. */
  void absorbRelayed(List<Bundle.Confirmation> relayed) {
    List<DeviceId> members = listOtherMembers();
    for (Bundle.Confirmation confirmation : relayed) {
      if (members.contains(confirmation.device())) {
        raiseVector(confirmation.device(), confirmation.vector());
      }
    }
  }

  /** Writes the vectors that changed, without waiting for the disk. */
  void save() {
    absorbChangedSessions();
    vectors.keySet().removeIf(this::isRetired);
    if (unsavedDevices.isEmpty()) {
      return;
    }
    List<Mutation> mutations = new ArrayList<>();
    for (DeviceId device : unsavedDevices) {
      VersionVector vector = getOrCreate(device).getCompressed();
      mutations.add(
          new Mutation(
              startKey().writeDeviceId(device).toByteArray(),
              new ByteWriter().writeVector(vector).toChecksummedArray()));
    }
    try {
      replica.getStore().write(mutations, false);
      unsavedDevices.clear();
    } catch (HometreeException e) {
      LOG.debug("cannot save the peers' vectors: {}", e.getMessage());
    }
  }

  private void absorbChangedSessions() {
    for (PeerSession session : changedSessions) {
      raiseVector(session.device, session.vector.getCompressed());
    }
    changedSessions.clear();
  }

  private void raiseVector(DeviceId device, VersionVector vector) {
    getOrCreate(device).raise(vector.getEntries(), _ -> unsavedDevices.add(device));
  }

  private boolean isRetired(DeviceId device) {
    return replica.getSnapshot().getHousehold().retiredDevices().contains(device);
  }

  private List<DeviceId> listOtherMembers() {
    return replica.getSnapshot().getHousehold().getActiveMembers().stream()
        .map(Member::id)
        .filter(device -> !device.equals(replica.getDeviceId()))
        .toList();
  }

  private PeerVector getOrCreate(DeviceId device) {
    return vectors.computeIfAbsent(device, _ -> new PeerVector(directory));
  }

  private static ByteWriter startKey() {
    return LocalKey.CONFIRMED_VECTOR.startKey();
  }
}
