package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.http.Exchange;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Sha256;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.tree.EntryDetails;
import hometree.tree.Tree;
import hometree.tree.TreeView;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The entries that a limited client's own edit has moved out of its folders. Its other queued edits
 * of them were made while it could see them, and stay allowed for {@link #DURATION}. They can move
 * an entry back in, so any other change of the entry, its subtree, its annotations or the folders'
 * rules ends the lease. Leases are stored, and so outlast a restart. Thread-safe.
 */
final class EditLeases {
  private static final Duration DURATION = Duration.ofHours(1);
  private static final int MAX_LEASES = 20_000;

  private record Lease(long startMillis, String stateDigest) {
    boolean isExpired() {
      long ageMillis = System.currentTimeMillis() - startMillis;
      return ageMillis < 0 || ageMillis >= DURATION.toMillis();
    }
  }

  private final Tree tree;
  private final KeyValueStore store;
  private final SequencedMap<String, Lease> leasesByKey = new LinkedHashMap<>();

  EditLeases(Tree tree, KeyValueStore store) {
    this.tree = tree;
    this.store = store;
    store.scan(
        startStoreKey().toByteArray(),
        (_, value) -> {
          ByteReader reader = new ByteReader(value);
          leasesByKey.put(reader.readString(), new Lease(reader.readLong(), reader.readString()));
          return true;
        });
  }

  synchronized void startLease(Exchange exchange, Id entry) {
    putLease(exchange, entry, System.currentTimeMillis());
  }

  /** Accepts the state of {@code entry} after an edit under its lease, and keeps the expiry. */
  synchronized void updateLease(Exchange exchange, Id entry) {
    Lease lease = leasesByKey.get(createKey(exchange, entry));
    if (lease != null) {
      putLease(exchange, entry, lease.startMillis());
    }
  }

  synchronized boolean hasLease(Exchange exchange, Id entry) {
    Lease lease = leasesByKey.get(createKey(exchange, entry));
    return lease != null
        && !lease.isExpired()
        && lease.stateDigest().equals(computeStateDigest(exchange, entry));
  }

  synchronized void endLease(Exchange exchange, Id entry) {
    deleteLease(createKey(exchange, entry));
  }

  private void putLease(Exchange exchange, Id entry, long startMillis) {
    String key = createKey(exchange, entry);
    String stateDigest = computeStateDigest(exchange, entry);
    if (stateDigest == null) {
      deleteLease(key);
      return;
    }
    while (!leasesByKey.isEmpty()
        && (leasesByKey.size() >= MAX_LEASES || leasesByKey.firstEntry().getValue().isExpired())) {
      deleteLease(leasesByKey.firstEntry().getKey());
    }
    leasesByKey.putLast(key, new Lease(startMillis, stateDigest));
    writeValue(
        key,
        new ByteWriter()
            .writeString(key)
            .writeLong(startMillis)
            .writeString(stateDigest)
            .toByteArray());
  }

  private void deleteLease(String key) {
    if (leasesByKey.remove(key) != null) {
      writeValue(key, null);
    }
  }

  /** The edit is saved by now. A stored lease that is outdated fails the test of its digest. */
  private void writeValue(String key, byte @Nullable [] value) {
    try {
      store.putDurably(startStoreKey().writeString(key).toByteArray(), value);
    } catch (HometreeException e) {
      LoggerFactory.getLogger(EditLeases.class).debug("cannot store a lease: {}", e.getMessage());
    }
  }

  /** Returns null for a deleted entry. */
  private @Nullable String computeStateDigest(Exchange exchange, Id id) {
    TreeView view = tree.getView();
    if (view.findById(id) == null) {
      return null;
    }
    EntryDetails details = view.statById(id.toString());
    String state =
        Stream.concat(Stream.of(details), details.annotatedCopies().stream())
            .map(copy -> copy.entry().revision() + copy.path() + new TreeMap<>(copy.revisions()))
            .collect(Collectors.joining("\n"));
    return computeDigest(exchange.openTree(tree).describeGrantInputs(id) + "\n" + state);
  }

  /** The credential distinguishes clients that have equal grants. */
  private static String createKey(Exchange exchange, Id entry) {
    return computeDigest(
        "%s %s %s %s"
            .formatted(
                exchange.findHeader("Authorization"),
                exchange.findListHeader("Cookie"),
                exchange.getGrant().folderIds(),
                entry));
  }

  private static ByteWriter startStoreKey() {
    return KeySpace.NODE.startKey().writeByte('e');
  }

  private static String computeDigest(String text) {
    return HexFormat.of().formatHex(Sha256.computeDigest(text.getBytes(UTF_8)));
  }
}
