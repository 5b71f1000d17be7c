package hometree.store;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The location of one copy of a {@link MirroredKeyValueStore}. */
public interface StoreCopy {
  /** Opens and verifies the copy. Returns null if it is missing or damaged. */
  @Nullable KeyValueStore openIfIntact();

  /**
   * Replaces the copy, which must be closed, with a new store that {@code initializer} has filled,
   * and opens that. If {@code initializer} throws, the copy is unchanged.
   */
  KeyValueStore replaceStore(Consumer<KeyValueStore> initializer);
}
