package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.api.access.Credential;
import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.http.Exchange;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Sha256;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.tree.EntryDetails;
import hometree.tree.TreeView;
import hometree.tree.service.Tree;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The entries that a limited client's own edit has moved out of its folders. Its other queued edits
 * of them were made while it could see them, and stay allowed for {@link #DURATION}. They can move
 * an entry back in, so any other change of the entry, its subtree, its annotations or the folders'
 * rules ends the lease. A lease is a property of its entry, so every member honours it.
 * Thread-safe.
 */
final class EditLeases {
  private static final Duration DURATION = Duration.ofHours(1);
  private static final int DIGEST_CHARACTERS = 32;

  private record Lease(long startMillis, String stateDigest) {
    static Lease decodeBody(Body body) {
      ByteReader reader = new ByteReader(body.data());
      return new Lease(reader.readLong(), reader.readString());
    }

    Body encodeBody() {
      ByteWriter writer = new ByteWriter().writeLong(startMillis).writeString(stateDigest);
      return Body.of(RecordType.PROPERTY, Id.NONE, writer.toByteArray());
    }

    /** The clock of the member that wrote it may be ahead. */
    boolean isExpired() {
      return Math.abs(System.currentTimeMillis() - startMillis) >= DURATION.toMillis();
    }
  }

  private final Tree tree;
  private final Replica replica;

  EditLeases(Tree tree, Replica replica) {
    this.tree = tree;
    this.replica = replica;
  }

  /** Returns the start of the client's lease of {@code entry}, or null if it has no valid one. */
  @Nullable Long findStartMillis(Exchange exchange, Id entry) {
    // Members that have not synced each write one.
    return Stream.ofNullable(replica.getSnapshot().findState(createKey(exchange, entry)))
        .flatMap(state -> state.leaves().stream())
        .map(leaf -> Lease.decodeBody(leaf.body()))
        .filter(lease ->
            !lease.isExpired() && lease.stateDigest().equals(computeStateDigest(exchange, entry)))
        .map(Lease::startMillis)
        .findAny()
        .orElse(null);
  }

  /** Accepts the present state of {@code entry}. The edit is saved by now, so this cannot fail. */
  void putLease(Exchange exchange, Id entry, long startMillis) {
    String stateDigest = computeStateDigest(exchange, entry);
    if (stateDigest == null) {
      return;
    }
    Body body = new Lease(startMillis, stateDigest).encodeBody();
    try {
      Futures.awaitResult(
          replica.submit(transaction -> transaction.putResolved(createKey(exchange, entry), body)));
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
            .map(copy -> copy.entry().revision() + copy.path() + describeAnnotations(copy))
            .collect(Collectors.joining("\n"));
    String inputs =
        exchange.getGrant().folderIds() + exchange.openTree(tree).describeGrantInputs(id);
    return HexFormat.of()
        .formatHex(Sha256.computeDigest((inputs + "\n" + state).getBytes(UTF_8)))
        .substring(0, DIGEST_CHARACTERS);
  }

  /** The duplicates of an edit have different revisions, but equal timestamps and values. */
  private static String describeAnnotations(EntryDetails details) {
    Map<String, String> winners = new TreeMap<>();
    details.revisions().forEach((field, revision) -> winners.put(field, revision.toString()));
    details.history().stream()
        .filter(info -> info.revision().equals(details.revisions().get(info.field())))
        .forEach(info -> winners.put(info.field(), info.timestampMillis() + " " + info.value()));
    return winners.toString();
  }

  private static RecordKey createKey(Exchange exchange, Id entry) {
    String clientId =
        Credential.computeClientId(Objects.requireNonNull(exchange.findClientToken()));
    return new RecordKey(entry, Fields.LEASE_PREFIX + clientId.substring(0, DIGEST_CHARACTERS));
  }
}
