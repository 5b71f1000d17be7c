package hometree.node;

import hometree.codec.BodyCodec;
import hometree.index.Household;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Presence;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.transport.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps this device's presence record equal to its addresses and date. Not thread-safe. */
final class PresencePublisher {
  /** Two running copies of a device overwrite each other's record no more often than this. */
  private static final long REPUBLISH_NANOS = Duration.ofHours(1).toNanos();

  private final Replica replica;
  private @Nullable Presence published;
  private long publishedAtNanos;

  PresencePublisher(Replica replica) {
    this.replica = replica;
  }

  /** Records the reference date. Call it before a change that could set that date back. */
  static void putReachedDate(Transaction transaction) {
    RecordKey key = RecordKey.ofHousehold(Fields.REACHED_DATE);
    Body body = Body.ofText(transaction.getSnapshot().getHousehold().referenceDate().toString());
    RecordState stored = transaction.findState(key);
    if (!transaction.getSnapshot().getHousehold().presences().isEmpty()
        && (stored == null || !stored.winner().body().equals(body))) {
      transaction.putResolved(key, body);
    }
  }

  void publishIfChanged(List<Address> addresses) {
    Household household = replica.getSnapshot().getHousehold();
    Presence presence =
        new Presence(
            addresses.stream().map(Address::toString).toList(),
            household.timeZone().toLocalTime(Instant.now()).toLocalDate());
    if (presence.equals(household.presences().get(replica.getDeviceId()))
        || (presence.equals(published) && System.nanoTime() - publishedAtNanos < REPUBLISH_NANOS)) {
      return;
    }
    RecordKey key = RecordKey.ofHousehold(Fields.PRESENCE_PREFIX + replica.getDeviceId());
    try {
      replica.write(transaction -> {
        putReachedDate(transaction);
        return transaction.put(key, BodyCodec.encodePresence(presence));
      });
      published = presence;
      publishedAtNanos = System.nanoTime();
    } catch (HometreeException e) {
      // The replica reports the storage error, and the next call tries again.
      LoggerFactory.getLogger(PresencePublisher.class).debug("cannot publish the presence", e);
    }
  }
}
