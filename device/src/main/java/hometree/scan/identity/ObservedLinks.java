package hometree.scan.identity;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.replica.Transaction;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.util.function.Consumer;

/**
 * Stores locally which entries were seen as hard links of an annotated file, that is, while the
 * file still had the inode. When a save later leaves the inode only at such a link, it has not
 * moved.
 */
public final class ObservedLinks {
  private ObservedLinks() {}

  /** Returns whether {@code file} was seen with its inode after {@code link} had been recorded. */
  public static boolean isObservedLink(KeyValueStore store, Id file, EntryHistory link) {
    byte[] stored = store.get(createKey(file));
    return stored != null
        && link.isCreationRetained()
        && link.getCreationMillis() <= new ByteReader(stored).readSignedVarint();
  }

  /** Stores that {@code link}, and each older link, existed beside {@code file}. */
  static Consumer<Transaction> createEdit(Id file, EntryHistory link) {
    byte[] value = new ByteWriter().writeSignedVarint(link.getCreationMillis()).toByteArray();
    return transaction -> transaction.putLocal(new Mutation(createKey(file), value));
  }

  private static byte[] createKey(Id file) {
    return LocalKey.OBSERVED_LINKS.startKey().writeId(file).toByteArray();
  }
}
