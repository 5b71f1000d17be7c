package hometree.sync;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.replica.Replica;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import hometree.sync.peer.Message.Skew;
import hometree.sync.peer.Message.Skews;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the clock skew of each device and passes it on, so that it reaches every peer before that
 * device's changes do. See {@code journal/bugs/clock-skew-hides-renamed-move.md}.
 */
final class SkewRelay {
  private static final Logger LOG = LoggerFactory.getLogger(SkewRelay.class);
  private static final byte[] KEY = LocalKey.CLOCK_SKEWS.getKey();

  /** A smaller change of a measurement is latency, and is neither stored nor sent. */
  private static final long MIN_CHANGE_MILLIS = 10_000;

  private final Replica replica;
  private final List<PeerSession> sessions;

  /** Retains retired devices too: a forgotten skew would be adopted and passed on without end. */
  private final Map<DeviceId, Skew> skews = new TreeMap<>();

  SkewRelay(Replica replica, List<PeerSession> sessions) {
    this.replica = replica;
    this.sessions = sessions;
    try {
      byte[] stored = replica.getStore().get(KEY);
      if (stored != null) {
        ByteReader.ofChecksummed(stored).readList(Skew::readFrom).forEach(this::putSkew);
      }
    } catch (MalformedDataException e) {
      LOG.warn("ignoring the damaged clock skews: {}", e.getMessage());
    }
  }

  /** Must follow the hello to {@code peer}, and precede any batch. */
  void sendAll(PeerSession peer) {
    sendSkews(peer, List.copyOf(skews.values()));
  }

  /** Takes the skew of {@code peer} from a status that reported {@code changeCount}. */
  void recordMeasurement(PeerSession peer, long changeCount) {
    Skew measured = new Skew(peer.device, peer.getClockSkewMillis(), changeCount);
    if (putSkew(measured)) {
      publishSkews(peer, List.of(measured));
    }
  }

  /** Adopts the skews that {@code peer} knows, unless this device has a later measurement. */
  void absorbRelayed(PeerSession peer, List<Skew> relayed) {
    List<Skew> changed = new ArrayList<>();
    for (Skew skew : relayed) {
      Skew known = skews.get(skew.device());
      Skew converted =
          new Skew(skew.device(), skew.millis() + peer.getClockSkewMillis(), skew.changeCount());
      if (!skew.device().equals(replica.getDeviceId())
          && (known == null || known.changeCount() < skew.changeCount())
          && putSkew(converted)) {
        changed.add(converted);
      }
    }
    if (!changed.isEmpty()) {
      publishSkews(peer, changed);
    }
  }

  /** Returns whether {@code skew} is new, or has changed by {@link #MIN_CHANGE_MILLIS}. */
  private boolean putSkew(Skew skew) {
    replica.getClockSkews().putSkewMillis(skew.device(), skew.millis());
    Skew known = skews.get(skew.device());
    boolean hasChanged =
        known == null || Math.abs(known.millis() - skew.millis()) >= MIN_CHANGE_MILLIS;
    // The published value is retained, so that a slow drift accumulates.
    long millis = known == null || hasChanged ? skew.millis() : known.millis();
    skews.put(skew.device(), new Skew(skew.device(), millis, skew.changeCount()));
    return hasChanged;
  }

  private void publishSkews(PeerSession source, List<Skew> changed) {
    sessions.stream()
        .filter(peer -> !peer.device.equals(source.device))
        .forEach(peer -> sendSkews(peer, changed));
    byte[] value =
        new ByteWriter()
            .writeList(List.copyOf(skews.values()), (writer, skew) -> skew.writeTo(writer))
            .toChecksummedArray();
    try {
      replica.getStore().write(List.of(new Mutation(KEY, value)), false);
    } catch (HometreeException e) {
      LOG.debug("cannot save the clock skews: {}", e.getMessage());
    }
  }

  private static void sendSkews(PeerSession peer, List<Skew> skews) {
    List<Skew> others = skews.stream().filter(skew -> !skew.device().equals(peer.device)).toList();
    if (!others.isEmpty() && !peer.getSourceId().isBundle()) {
      peer.send(new Skews(others));
    }
  }
}
