package hometree.node;

import hometree.codec.BodyCodec;
import hometree.index.Household;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Presence;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.transport.address.Address;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps this device's presence record equal to its addresses and date. Not thread-safe. */
final class PresencePublisher {
  /** Two running copies of a device overwrite each other's record no more often than this. */
  private static final long REPUBLISH_NANOS = Duration.ofHours(1).toNanos();

  private static final RecordKey REACHED_DATE_KEY = RecordKey.ofHousehold(Fields.REACHED_DATE);

  private final Replica replica;
  private @Nullable Presence published;
  private long publishedAtNanos;

  PresencePublisher(Replica replica) {
    this.replica = replica;
  }

  /** Records the reference date. Call it before a change that could set that date back. */
  static void putReachedDate(Transaction transaction) {
    LocalDate date = transaction.getSnapshot().getHousehold().referenceDate();
    transaction.putResolved(REACHED_DATE_KEY, Body.ofText(date.toString()));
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
        Revision reached = transaction.getSnapshot().findWinner(REACHED_DATE_KEY);
        // A recorded date that no clock agrees with any more was wrong.
        if (presence.date().isBefore(household.referenceDate())
            || (reached != null
                && BodyCodec.decodeDate(reached.body()).isAfter(household.referenceDate()))) {
          putReachedDate(transaction);
        }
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
