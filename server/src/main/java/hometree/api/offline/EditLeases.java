package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.model.Id;
import hometree.model.Sha256;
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

/**
 * The files that a limited client's own edit has moved out of its folders. Its other queued edits
 * of them were made while it could see them, and stay allowed for {@link #DURATION}. They can move
 * a file back in, so any other change of the file or its annotations ends the lease. Thread-safe.
 */
final class EditLeases {
  private static final Duration DURATION = Duration.ofHours(1);
  private static final int MAX_LEASES = 20_000;

  /** {@code credentialDigest} distinguishes clients that have equal grants. */
  private record Key(String credentialDigest, Grant grant, Id entry) {
    Key(Exchange exchange, Id entry) {
      this(
          computeDigest(
              exchange.findHeader("Authorization") + " " + exchange.findListHeader("Cookie")),
          exchange.getGrant(),
          entry);
    }
  }

  private record Lease(long startNanos, String stateDigest) {}

  private final Tree tree;
  private final SequencedMap<Key, Lease> leasesByKey = new LinkedHashMap<>();

  EditLeases(Tree tree) {
    this.tree = tree;
  }

  synchronized void startLease(Exchange exchange, Id entry) {
    putLease(new Key(exchange, entry), System.nanoTime());
  }

  /** Accepts the state of {@code entry} after an edit under its lease, and keeps the expiry. */
  synchronized void updateLease(Exchange exchange, Id entry) {
    Key key = new Key(exchange, entry);
    Lease lease = leasesByKey.remove(key);
    if (lease != null) {
      putLease(key, lease.startNanos());
    }
  }

  synchronized boolean hasLease(Exchange exchange, Id entry) {
    Lease lease = leasesByKey.get(new Key(exchange, entry));
    return lease != null
        && System.nanoTime() - lease.startNanos() < DURATION.toNanos()
        && lease.stateDigest().equals(computeStateDigest(entry));
  }

  synchronized void endLease(Exchange exchange, Id entry) {
    leasesByKey.remove(new Key(exchange, entry));
  }

  private void putLease(Key key, long startNanos) {
    String stateDigest = computeStateDigest(key.entry());
    if (stateDigest != null) {
      leasesByKey.putLast(key, new Lease(startNanos, stateDigest));
    }
    if (leasesByKey.size() > MAX_LEASES) {
      leasesByKey.pollFirstEntry();
    }
  }

  /** Returns null for a deleted entry, and for a directory, whose revisions omit its subtree. */
  private @Nullable String computeStateDigest(Id id) {
    TreeView view = tree.getView();
    if (view.findById(id) == null) {
      return null;
    }
    EntryDetails details = view.statById(id.toString());
    if (details.entry().isDirectory()) {
      return null;
    }
    String state =
        Stream.concat(Stream.of(details), details.annotatedCopies().stream())
            .map(copy -> copy.entry().revision() + copy.path() + new TreeMap<>(copy.revisions()))
            .collect(Collectors.joining("\n"));
    return computeDigest(state);
  }

  private static String computeDigest(String text) {
    return HexFormat.of().formatHex(Sha256.computeDigest(text.getBytes(UTF_8)));
  }
}
