package hometree.store;

import hometree.store.KeyValueStore.Mutation;
import hometree.store.KeyValueStore.Visitor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The values that keys had before writes whose outcome is unknown. Immutable. */
final class UndoOverlay {
  static final UndoOverlay EMPTY = new UndoOverlay(new TreeMap<>(Arrays::compareUnsigned));

  private final NavigableMap<byte[], Mutation> mutations;

  private UndoOverlay(NavigableMap<byte[], Mutation> mutations) {
    this.mutations = mutations;
  }

  /** Returns an overlay that also undoes {@code failedWrite}. */
  UndoOverlay addWrite(
      List<Mutation> failedWrite, Function<byte[], byte @Nullable []> readPreviousValue) {
    NavigableMap<byte[], Mutation> extended = new TreeMap<>(mutations);
    for (Mutation mutation : failedWrite) {
      extended.computeIfAbsent(
          mutation.key(), key -> new Mutation(key, readPreviousValue.apply(key)));
    }
    return new UndoOverlay(extended);
  }

  /** Returns the mutations that restore the previous values. */
  Collection<Mutation> getMutations() {
    return mutations.values();
  }

  @Nullable Mutation findMutation(byte[] key) {
    return mutations.get(key);
  }

  /** Passes the entries of {@code scan} to {@code visitor}, with the previous values restored. */
  void scanThrough(byte[] prefix, byte[] startKey, Consumer<Visitor> scan, Visitor visitor) {
    Deque<Mutation> pending =
        new ArrayDeque<>(
            mutations.tailMap(startKey).values().stream()
                .filter(mutation -> KeyValueStore.hasPrefix(mutation.key(), prefix))
                .toList());
    scan.accept((key, value) ->
        visitPending(pending, key, visitor)
            && (mutations.containsKey(key) || visitEntry(pending, key, value, visitor)));
    if (!pending.isEmpty()) {
      visitPending(pending, pending.getLast().key(), visitor);
    }
  }

  private static boolean visitPending(Deque<Mutation> pending, byte[] maxKey, Visitor visitor) {
    while (!pending.isEmpty() && Arrays.compareUnsigned(pending.getFirst().key(), maxKey) <= 0) {
      Mutation next = pending.removeFirst();
      byte[] value = next.value();
      if (value != null && !visitEntry(pending, next.key(), value, visitor)) {
        return false;
      }
    }
    return true;
  }

  /** Clears {@code pending} if {@code visitor} ends the scan. */
  private static boolean visitEntry(
      Deque<Mutation> pending, byte[] key, byte[] value, Visitor visitor) {
    boolean continuesScan = visitor.visit(key, value);
    if (!continuesScan) {
      pending.clear();
    }
    return continuesScan;
  }
}
