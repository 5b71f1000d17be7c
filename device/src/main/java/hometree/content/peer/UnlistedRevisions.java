package hometree.content.peer;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.content.ListedFile;
import hometree.content.cache.ContentCache;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revisions that owners have served ahead of replication. A read without the owner must not go
 * back behind them, also after a restart. Thread-safe.
 */
public final class UnlistedRevisions {
  private static final Logger LOG = LoggerFactory.getLogger(UnlistedRevisions.class);

  private final Replica replica;
  private final Map<Id, Revision> revisionsByFile = new ConcurrentHashMap<>();

  public UnlistedRevisions(Replica replica) {
    this.replica = replica;
    byte[] prefix = startKey().toByteArray();
    replica
        .getStore()
        .scan(
            prefix,
            (key, value) -> {
              Id file = new ByteReader(key, prefix.length, key.length).readId();
              revisionsByFile.put(file, Protocol.decodeRevision(file, new ByteReader(value)));
              return true;
            });
  }

  /** Returns {@code listed} with the newest revision that this device has listed or served. */
  ListedFile resolveNewest(ListedFile listed) {
    Revision served = revisionsByFile.get(listed.revision().key().subject());
    return served != null && isAhead(served, listed.revision())
        ? new ListedFile(served, listed.volumeId(), listed.volume())
        : listed;
  }

  /** Records that the owner has answered a request for {@code listed} with {@code served}. */
  void addRevision(Revision served, Revision listed) {
    if (isAhead(served, listed)) {
      storeRevision(served);
    }
  }

  private synchronized void storeRevision(Revision served) {
    Id file = served.key().subject();
    Revision previous = revisionsByFile.get(file);
    if (previous != null && previous.compareTo(served) >= 0) {
      return;
    }
    List<Mutation> mutations = removeListedRevisions();
    if (previous == null && revisionsByFile.size() >= ContentCache.MAX_ENTRY_COUNT) {
      throw new HometreeException(
          ErrorCode.REPLICA_BEHIND,
          "%d files were read before their changes arrived; run `hometree sync wait`"
              .formatted(revisionsByFile.size()));
    }
    revisionsByFile.put(file, served);
    mutations.add(
        new Mutation(
            createKey(file), Protocol.writeRevision(new ByteWriter(), served).toByteArray()));
    try {
      replica.getStore().write(mutations, /* sync= */ true);
    } catch (HometreeException e) {
      // A full state directory fails no read.
      LOG.warn("cannot store the served revision {}: {}", served.id(), e.getMessage());
    }
  }

  private List<Mutation> removeListedRevisions() {
    List<Mutation> deletions = new ArrayList<>();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    revisionsByFile.forEach((file, served) -> {
      if (snapshot.covers(served.id())) {
        revisionsByFile.remove(file);
        deletions.add(new Mutation(createKey(file), null));
      }
    });
    return deletions;
  }

  private static boolean isAhead(Revision served, Revision listed) {
    return !served.contentVersion().equals(listed.contentVersion()) && served.compareTo(listed) > 0;
  }

  private static byte[] createKey(Id file) {
    return startKey().writeId(file).toByteArray();
  }

  private static ByteWriter startKey() {
    return LocalKey.UNLISTED_REVISION.startKey();
  }
}
