package hometree.replica;

import hometree.index.IndexCompaction;
import java.util.concurrent.CompletableFuture;

/** Compacts the index of a running replica when a test asks for it. */
public final class IndexCompactions {
  private IndexCompactions() {}

  /** Returns once the index has discarded the rows of replaced revisions. */
  public static void compactIndex(Replica replica) {
    synchronized (replica.secondIndexLock) {
      Runnable replaceTable =
          replica.prepareReplacement(new IndexCompaction(replica.getSnapshot()), () -> {});
      CompletableFuture.runAsync(replaceTable, replica.environment.applyExecutor()).join();
    }
  }
}
