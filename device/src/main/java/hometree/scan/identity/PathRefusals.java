package hometree.scan.identity;

import hometree.model.Id;
import hometree.replica.Transaction;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.util.function.Consumer;

/**
 * Stores that another entry held a path between a source and a candidate. That entry's history
 * shows it only until it is deleted.
 */
record PathRefusals(KeyValueStore store, Consumer<Consumer<Transaction>> edits) {
  boolean hasRefusal(Source source, Candidate candidate) {
    return store.get(createKey(source, candidate)) != null;
  }

  void addRefusal(Source source, Candidate candidate) {
    Mutation mutation = new Mutation(createKey(source, candidate), new byte[] {1});
    edits.accept(transaction -> transaction.putLocal(mutation));
  }

  private static byte[] createKey(Source source, Candidate candidate) {
    Id deletion = source.history().revisions().getFirst().id();
    return KeySpace.SCAN
        .startKey()
        .writeByte('x')
        .writeId(deletion)
        .writeId(candidate.getId())
        .toByteArray();
  }
}
