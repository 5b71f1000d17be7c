package hometree.scan.identity;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.replica.Transaction;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dates the deletions of other devices on this device's clock, with which its candidates are
 * stamped. A deletion precedes its arrival whatever the clock skew.
 */
record DeletionArrivals(KeyValueStore store, Consumer<Consumer<Transaction>> edits) {
  /** Returns when this device first saw {@code source} deleted. The first call stores that time. */
  long recordArrival(MatchContext context, Source source) {
    if (context.roles().hostedVolumes().contains(source.volume())) {
      return source.deletionMillis();
    }
    Id deletion = source.history().revisions().getFirst().id();
    Long stored = findArrival(deletion);
    if (stored != null) {
      return stored;
    }
    byte[] value = new ByteWriter().writeSignedVarint(context.nowMillis()).toByteArray();
    edits.accept(transaction -> transaction.putLocal(new Mutation(createKey(deletion), value)));
    return context.nowMillis();
  }

  /** Returns the time that {@link #recordArrival} has stored, or null. Thread-safe. */
  @Nullable Long findArrival(Id deletion) {
    byte[] stored = store.get(createKey(deletion));
    return stored == null ? null : new ByteReader(stored).readSignedVarint();
  }

  private static byte[] createKey(Id deletion) {
    return LocalKey.DELETION_ARRIVAL.startKey().writeId(deletion).toByteArray();
  }
}
