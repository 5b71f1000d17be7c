package hometree.content.peer;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.content.ListedFile;
import hometree.content.cache.ContentCache;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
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

  private final ServedRevisionLog log;
  private volatile Runnable listener = () -> {};

  /** Loads the revisions from the store, and from the file {@code logPath}. */
  public UnlistedRevisions(Replica replica, Path logPath) {
    this.replica = replica;
    log = new ServedRevisionLog(logPath);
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
    try {
      for (Revision served : log.loadRevisions()) {
        revisionsByFile.merge(
            served.key().subject(), served, BinaryOperator.maxBy(Revision::compareTo));
      }
    } catch (IOException e) {
      LOG.warn("cannot read the served revisions in {}: {}", logPath, e.toString());
    }
    log.allocateSpace();
  }

  /** Runs {@code newListener}, which must not block, after each new revision. */
  public void setListener(Runnable newListener) {
    listener = newListener;
  }

  /** Returns the revision of {@code file} that was served ahead of the listed one, or null. */
  public @Nullable Revision findRevision(Id file) {
    Revision served = revisionsByFile.get(file);
    Revision listed =
        served == null ? null : replica.getSnapshot().findWinner(RecordKey.ofEntity(file));
    return served != null && listed != null && isAhead(served, listed) ? served : null;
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
    if (!log.isEmpty()) {
      revisionsByFile.values().forEach(each -> mutations.add(createMutation(each)));
    }
    mutations.add(createMutation(served));
    try {
      replica.getStore().write(mutations, /* sync= */ true);
      resetLog();
    } catch (HometreeException e) {
      appendToLog(served, e);
    }
    revisionsByFile.put(file, served);
    listener.run();
  }

  private void resetLog() {
    try {
      if (!log.isEmpty()) {
        log.clearRevisions();
      }
      log.allocateSpace();
    } catch (IOException e) {
      LOG.debug("cannot empty the log of served revisions: {}", e.toString());
    }
  }

  /** A revision that a restart would forget is not served. */
  private void appendToLog(Revision served, HometreeException storeFailure) {
    try {
      log.appendRevision(served);
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "it has changed, and this device cannot record that (%s): %s"
              .formatted(e.getMessage(), storeFailure.getMessage()),
          e);
    }
  }

  private static Mutation createMutation(Revision served) {
    return new Mutation(
        createKey(served.key().subject()),
        Protocol.writeRevision(new ByteWriter(), served).toByteArray());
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
