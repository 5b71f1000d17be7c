package hometree.scan.identity;

import hometree.model.Id;
import hometree.replica.Transaction;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.util.function.Consumer;

/**
 * Stores that another entry held a path between a source and a candidate. That entry's history
 * shows it only until it is deleted.
 */
public record PathRefusals(KeyValueStore store, Consumer<Consumer<Transaction>> edits) {
  /** Stores that the path was vacant long before {@code deletion} was recorded. */
  public static void refuseAllCandidates(Transaction transaction, Id deletion) {
    transaction.putLocal(new Mutation(createKey(deletion, Id.NONE), new byte[] {1}));
  }

  boolean hasRefusal(Source source, Candidate candidate) {
    return store.get(createKey(source, candidate.getId())) != null
        // Closing a conflict repeats a deletion under a new ID.
        || source.history().revisions().stream()
            .takeWhile(revision -> revision.body().deleted())
            .anyMatch(deletion -> store.get(createKey(deletion.id(), Id.NONE)) != null);
  }

  boolean hasRefusal(Id departure, Candidate candidate) {
    return store.get(createKey(departure, candidate.getId())) != null;
  }

  void addRefusal(Source source, Candidate candidate) {
    addRefusal(source.history().revisions().getFirst().id(), candidate);
  }

  /** {@code departure} is the deletion or rename that vacated the path. */
  void addRefusal(Id departure, Candidate candidate) {
    Mutation mutation = new Mutation(createKey(departure, candidate.getId()), new byte[] {1});
    edits.accept(transaction -> transaction.putLocal(mutation));
  }

  /** Stores that an unrelated file has taken the path of {@code source}. */
  void addRefusalOfAll(Source source) {
    if (store.get(createKey(source, Id.NONE)) == null) {
      Id deletion = source.history().revisions().getFirst().id();
      edits.accept(transaction -> refuseAllCandidates(transaction, deletion));
    }
  }

  private static byte[] createKey(Source source, Id candidate) {
    return createKey(source.history().revisions().getFirst().id(), candidate);
  }

  private static byte[] createKey(Id deletion, Id candidate) {
    return LocalKey.PATH_REFUSAL.startKey().writeId(deletion).writeId(candidate).toByteArray();
  }
}
