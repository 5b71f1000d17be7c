package hometree.backup;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.model.Sha256;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.tree.column.Names;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The histories of one {@link Catalog} by file, in the device's store. It can be rebuilt from the
 * catalog's segments. Reads are thread-safe, and one thread writes.
 */
final class CatalogIndex {
  private static final int PAGE_SIZE = 1000;

  /** Thousands of files can have had one path, such as that of a lock file. */
  private static final int MAX_FOUND_VERSIONS = 16;

  private static final int KEY_HASH_BYTES = 8;

  private final KeyValueStore store;
  private final String catalogName;
  private Runnable stepListener = () -> {};

  CatalogIndex(KeyValueStore store, String catalogName) {
    this.store = store;
    this.catalogName = catalogName;
  }

  /** {@code listener} runs after each page of {@link #forEachPage} and of {@link #clear}. */
  void setStepListener(Runnable listener) {
    stepListener = listener;
  }

  /** Loads {@code state} and returns the name of the last applied segment, or null if none was. */
  @Nullable String loadState(CatalogState state) {
    byte[] value = store.get(startKey('s').toByteArray());
    if (value == null) {
      return null;
    }
    ByteReader reader = new ByteReader(value);
    state.decodeSettings(reader);
    state.decodeCounts(reader);
    String segmentName = reader.readString();
    state.decodeCoverage(reader);
    return segmentName;
  }

  @Nullable FileHistory findHistory(Id file) {
    byte[] value = store.get(encodeFileKey(file));
    return value == null ? null : FileHistory.decode(new ByteReader(value));
  }

  /** Returns the next histories after the file {@code position}; none at the end. */
  List<FileHistory> listAfter(Id position) {
    List<FileHistory> page = new ArrayList<>();
    store.scan(
        startKey('f').toByteArray(),
        encodeFileKey(position.next()),
        (_, value) ->
            page.add(FileHistory.decode(new ByteReader(value))) && page.size() < PAGE_SIZE);
    return page;
  }

  /** Passes all histories to {@code action}, which may change them. */
  void forEachPage(Consumer<List<FileHistory>> action) {
    for (List<FileHistory> page = listAfter(Id.NONE);
        !page.isEmpty();
        page = listAfter(page.getLast().file())) {
      action.accept(page);
      stepListener.run();
    }
  }

  /** Returns whether a copy has {@code currentPath}, in any letter case or Unicode form. */
  boolean isPathTaken(String currentPath) {
    return store.get(encodePathKey(currentPath)) != null;
  }

  /** Returns the latest versions that have {@code key}, the latest first. */
  List<Predecessors.Version> findVersions(String key) {
    Set<Id> files = new LinkedHashSet<>();
    store.scan(
        startVersionKey(key).toByteArray(),
        (_, value) -> {
          files.add(new ByteReader(value).readId());
          return files.size() < MAX_FOUND_VERSIONS;
        });
    return files.stream()
        .<FileHistory>flatMap(file -> Stream.ofNullable(findHistory(file)))
        .flatMap(Predecessors::streamVersions)
        .filter(version -> version.streamKeys().anyMatch(key::equals))
        .sorted(Comparator.comparingLong(version -> ~version.span().toMillis()))
        .toList();
  }

  /** Adds the keys of {@link #findVersions} to an index of format 1. */
  void indexVersions() {
    byte[] marker = startKey('i').toByteArray();
    if (store.get(marker) == null) {
      forEachPage(
          page -> store.write(page.stream().flatMap(this::streamVersionEntries).toList(), false));
      store.write(List.of(new Mutation(marker, new byte[0])), false);
    }
  }

  /** Applies the {@code histories} of a segment, and counts them in {@code state}. */
  void applySegment(String segmentName, List<FileHistory> histories, CatalogState state) {
    List<Mutation> removals = new ArrayList<>();
    List<Mutation> additions = new ArrayList<>();
    for (FileHistory history : histories) {
      FileHistory replaced = findHistory(history.file());
      state.countHistory(replaced, -1);
      state.countHistory(history, 1);
      streamPathKeys(replaced).forEach(key -> removals.add(new Mutation(key, null)));
      streamPathKeys(history).forEach(key -> additions.add(new Mutation(key, new byte[0])));
      Stream.ofNullable(replaced)
          .flatMap(this::streamVersionEntries)
          .forEach(entry -> removals.add(new Mutation(entry.key(), null)));
      streamVersionEntries(history).forEach(additions::add);
      ByteWriter value = new ByteWriter();
      FileHistory.encode(value, history);
      additions.add(
          new Mutation(
              encodeFileKey(history.file()),
              history.spans().isEmpty() ? null : value.toByteArray()));
    }
    ByteWriter value =
        state.encodeCounts(state.encodeSettings(new ByteWriter())).writeString(segmentName);
    state.encodeCoverage(value);
    additions.add(new Mutation(startKey('s').toByteArray(), value.toByteArray()));
    removals.addAll(additions);
    store.write(removals, false);
  }

  /** The state goes first, so that a crash leaves an index that is cleared again. */
  void clear() {
    List<Mutation> removals =
        new ArrayList<>(List.of(new Mutation(startKey('s').toByteArray(), null)));
    while (!removals.isEmpty()) {
      store.write(removals, false);
      stepListener.run();
      byte[] lastKey = removals.getLast().key();
      byte[] prefix = KeySpace.BACKUP.startKey().writeString(catalogName).toByteArray();
      byte[] startKey = Arrays.equals(lastKey, startKey('s').toByteArray()) ? prefix : lastKey;
      removals.clear();
      store.scan(
          prefix,
          startKey,
          (key, _) -> removals.add(new Mutation(key, null)) && removals.size() < PAGE_SIZE);
    }
  }

  private Stream<byte[]> streamPathKeys(@Nullable FileHistory history) {
    return Stream.ofNullable(history)
        .flatMap(each -> each.copies().stream())
        .map(Copy::currentPath)
        .filter(path -> !path.isEmpty())
        .map(this::encodePathKey);
  }

  private Stream<Mutation> streamVersionEntries(FileHistory history) {
    return Predecessors.streamVersions(history)
        .flatMap(version -> {
          byte[] file = new ByteWriter().writeId(history.file()).toByteArray();
          byte[] age =
              ByteBuffer.allocate(Long.BYTES)
                  .putLong(Long.MAX_VALUE - version.span().toMillis())
                  .array();
          return version
              .streamKeys()
              .map(key ->
                  startVersionKey(key).writeRaw(age, 0, age.length).writeRaw(file, 0, file.length))
              .map(key -> new Mutation(key.toByteArray(), file));
        });
  }

  private ByteWriter startVersionKey(String key) {
    return startKey('v')
        .writeRaw(Sha256.computeDigest(key.getBytes(StandardCharsets.UTF_8)), 0, KEY_HASH_BYTES);
  }

  private byte[] encodeFileKey(Id file) {
    byte[] id =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(file.stream()).putLong(file.sequence()).array();
    return startKey('f').writeRaw(id, 0, id.length).toByteArray();
  }

  private byte[] encodePathKey(String path) {
    return startKey('p').writeString(Names.foldText(path)).toByteArray();
  }

  private ByteWriter startKey(char tag) {
    return KeySpace.BACKUP.startKey().writeString(catalogName).writeByte(tag);
  }
}
