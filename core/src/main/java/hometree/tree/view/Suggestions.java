package hometree.tree.view;

import static hometree.index.RecordTable.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Sha256;
import hometree.tree.MissingQuery;
import hometree.tree.Suggestion;
import hometree.tree.Suggestion.Evidence;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.Fingerprint;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.Exclusions;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.TreeState;
import hometree.tree.name.EntryNames;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Ranks the existing entries that resemble some missing ones, in one pass over the rows.
 *
 * <p>A <i>rank</i> is a pair of a {@link Content} and a {@link Location}, and 0 is the best. A
 * missing entry has one 64-bit key for each rank, and each key retains two rows, which is enough to
 * detect a tie. The cost therefore stays linear when thousands of entries share a name or a digest.
 */
final class Suggestions {
  private static final int MAX_SUGGESTIONS = 3;
  private static final long NO_KEY = 0;
  private static final long ANY_CONTENT = 1;
  private static final List<Content> CONTENTS = List.of(Content.values());
  private static final List<Location> LOCATIONS = List.of(Location.values());

  /** The last pair shares nothing, and is no rank. */
  private static final int RANK_COUNT = CONTENTS.size() * LOCATIONS.size() - 1;

  /** The rank of a match by the name alone. */
  private static final int NAME_RANK = RANK_COUNT - 1;

  private enum Content {
    DIGEST,
    SIZE_AND_MTIME,
    ANY
  }

  private enum Location {
    POSITION,
    LAST_THREE_NAMES,
    LAST_TWO_NAMES,
    NAME,
    ANY
  }

  /** What was last known of a missing entry. */
  record Subject(int row, Id member, Anchor anchor, String lastPath) {}

  private record Match(int row, int rank) {}

  /** The suggestions of all subjects, without the keys that have found them. */
  static final class Results {
    private final RecordTable table;
    private final CanonicalPaths paths;
    private final Map<Integer, List<Match>> matchesByRow;
    private final RoaringBitmap unambiguousRows = new RoaringBitmap();

    private Results(
        RecordTable table, CanonicalPaths paths, Map<Integer, List<Match>> matchesByRow) {
      this.table = table;
      this.paths = paths;
      this.matchesByRow = matchesByRow;
    }

    /** Returns the suggestions for the missing entry in {@code row}, the best first. */
    List<Suggestion> listSuggestions(int row) {
      List<Match> matches = matchesByRow.getOrDefault(row, List.of());
      return matches.stream()
          .map(match ->
              new Suggestion(
                  table.getRecordId(table.getRecord(match.row())),
                  paths.getPath(match.row()),
                  listEvidence(match),
                  match.equals(matches.getFirst()) && unambiguousRows.contains(row)))
          .toList();
    }
  }

  private final TreeState state;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final MissingEntries missingEntries;
  private final CanonicalPaths paths;
  private final List<String> sourceNames;
  private final List<String> targetNames;
  private final long[] targetPath;

  /** By stored name hash: how many keys of {@link #NAME_RANK} lack their second row. */
  private final Int2IntOpenHashMap openNameKeyCounts = new Int2IntOpenHashMap();

  // Every other key of a subject includes its last two names, its size and mtime, or its digest.
  private final LongSet namePairs = new LongOpenHashSet();
  private final LongSet metadataHashes = new LongOpenHashSet();
  private final LongSet digestHashes = new LongOpenHashSet();
  private final LongSet sizesWithDigest = new LongOpenHashSet();

  private final Long2IntMap firstRows = new Long2IntOpenHashMap();
  private final Long2IntMap secondRows = new Long2IntOpenHashMap();
  private final Map<Integer, Subject> subjectsByRow = new HashMap<>();
  private final Map<Integer, List<Match>> matchesByRow = new HashMap<>();

  /** By existing row: the rank at which each subject has it as its first match. */
  private final Map<Integer, IntList> claimedRanks = new HashMap<>();

  /** The directory of the latest candidate, whose siblings mostly have the next rows. */
  private int directoryRecord = NONE;

  private long[] directoryPath = new long[0];

  Suggestions(TreeState state, MissingQuery query, List<Subject> subjects) {
    this.state = state;
    snapshot = state.snapshot;
    table = state.table;
    missingEntries = new MissingEntries(state);
    sourceNames = splitFolded(query.sourcePath());
    targetNames = splitFolded(query.targetPath());
    targetPath = hashNames(targetNames);
    SampleSearch samples = new SampleSearch(snapshot);
    for (Subject subject : subjects) {
      addSubject(subject);
      samples.addDirectory(subject.member());
    }
    if (!subjects.isEmpty()) {
      examineRows(samples);
    }
    for (Subject subject : subjects) {
      for (int row : samples.listCopies(subject.member())) {
        addCandidate(row, NO_KEY, hashText(subject.member().toString()));
      }
      rankMatches(subject);
    }
    claimedRanks.values().forEach(ranks -> ranks.sort(null));
    paths =
        new CanonicalPaths(
            state,
            matchesByRow.values().stream().flatMap(List::stream).mapToInt(Match::row).toArray());
  }

  /** Returns whether {@code path} is at or below {@code ancestor}, whatever the case and form. */
  static boolean isWithin(String path, String ancestor) {
    return startsWith(splitFolded(path), splitFolded(ancestor));
  }

  /**
   * Also compares the best matches with the missing entries that are no subjects.
   *
   * @param findMissing returns the missing entries among those whose anchors it accepts
   */
  Results collectResults(Function<Predicate<Anchor>, Stream<Subject>> findMissing) {
    Map<Integer, long[]> bestKeysByRow = new HashMap<>();
    LongSet sizes = new LongOpenHashSet();
    matchesByRow.forEach((row, matches) -> {
      if (isUnambiguous(Objects.requireNonNull(subjectsByRow.get(row)), matches)) {
        Match best = matches.getFirst();
        long[] path = Objects.requireNonNull(findPath(best.row()));
        long[] keys =
            computeKeys(
                table.getType(best.row()),
                hashText(findDigest(best.row())),
                hashMetadata(best.row()),
                path,
                path);
        bestKeysByRow.put(row, Arrays.copyOf(keys, best.rank() + 1));
        if (table.getSize(best.row()) > 0) {
          sizes.add(table.getSize(best.row()));
        }
      }
    });
    LongSet uncontestedKeys = new LongOpenHashSet();
    bestKeysByRow.values().forEach(keys -> Arrays.stream(keys).forEach(uncontestedKeys::add));
    if (!uncontestedKeys.isEmpty()) {
      findMissing
          .apply(anchor ->
              sizes.contains(anchor.getSize())
                  || openNameKeyCounts.containsKey(
                      Names.computeHash(Names.foldText(Names.decodeName(anchor.getName())))))
          .filter(other -> !subjectsByRow.containsKey(other.row()))
          .forEach(other -> Arrays.stream(computeKeys(other)).forEach(uncontestedKeys::remove));
    }
    Results results = new Results(table, paths, matchesByRow);
    bestKeysByRow.forEach((row, keys) -> {
      if (Arrays.stream(keys).allMatch(key -> key == NO_KEY || uncontestedKeys.contains(key))) {
        results.unambiguousRows.add(row);
      }
    });
    return results;
  }

  private void addSubject(Subject subject) {
    subjectsByRow.put(subject.row(), subject);
    List<String> lastPath = splitFolded(subject.lastPath());
    for (List<String> path : List.of(lastPath, computePosition(subject))) {
      int nameHash = Names.computeHash(path.getLast());
      openNameKeyCounts.addTo(nameHash, 0);
      namePairs.add(mixHash(Names.computeHash(path.get(Math.max(0, path.size() - 2))), nameHash));
    }
    long[] keys = computeKeys(subject);
    if (!firstRows.containsKey(keys[NAME_RANK])) {
      openNameKeyCounts.addTo(Names.computeHash(lastPath.getLast()), 1);
    }
    Anchor anchor = subject.anchor();
    if (anchor.getSize() > 0) {
      metadataHashes.add(hashMetadata(anchor.getSize(), anchor.getModifiedMillis()));
    }
    String digest = findDigest(subject);
    if (digest != null) {
      digestHashes.add(hashText(digest));
      sizesWithDigest.add(anchor.getSize());
    }
    for (long key : keys) {
      if (key != NO_KEY) {
        firstRows.put(key, NONE);
      }
    }
  }

  private void examineRows(SampleSearch samples) {
    RowColumns columns = state.getColumns();
    for (int row = 0; row < snapshot.getRowCount(); row++) {
      if (snapshot.isLive(row) && table.getType(row).isDiskEntry()) {
        examineRow(row, columns);
        samples.examineRow(row);
      }
    }
  }

  private void examineRow(int row, RowColumns columns) {
    long size = table.getSize(row);
    long digest = sizesWithDigest.contains(size) ? hashText(findDigest(row)) : NO_KEY;
    long metadata = hashMetadata(row);
    if (mayMatchByNames(row, columns)
        || metadataHashes.contains(metadata)
        || digestHashes.contains(digest)) {
      addCandidate(row, digest, metadata);
    }
  }

  private boolean mayMatchByNames(int row, RowColumns columns) {
    int nameHash = columns.getNameHash(row);
    int openKeyCount = openNameKeyCounts.getOrDefault(nameHash, -1);
    if (openKeyCount != 0) {
      return openKeyCount > 0;
    }
    int parentRow = snapshot.findRow(table.getParentRecord(row));
    return parentRow == NONE
        || table.getType(parentRow) != RecordType.DIRECTORY
        || !snapshot.isLive(parentRow)
        || namePairs.contains(mixHash(columns.getNameHash(parentRow), nameHash));
  }

  private void addCandidate(int row, long digest, long metadata) {
    long[] path = state.isShown(row) ? findPath(row) : null;
    if (path == null
        || path.length < targetPath.length
        || !Arrays.equals(path, 0, targetPath.length, targetPath, 0, targetPath.length)) {
      return;
    }
    long[] keys = computeKeys(table.getType(row), digest, metadata, path, path);
    if (!hasRoom(keys) || Anchor.describeEntry(snapshot, getId(row)) == null) {
      return;
    }
    for (long key : keys) {
      int firstRow = firstRows.getOrDefault(key, row);
      if (firstRow == NONE) {
        firstRows.put(key, row);
      } else if (firstRow != row && !secondRows.containsKey(key)) {
        secondRows.put(key, row);
        if (key == keys[NAME_RANK]) {
          openNameKeyCounts.addTo(state.getColumns().getNameHash(row), -1);
        }
      }
    }
  }

  private boolean hasRoom(long[] keys) {
    for (long key : keys) {
      if (firstRows.containsKey(key) && !secondRows.containsKey(key)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the hash of each name in the path of {@code row}, or null if it has none. */
  private long @Nullable [] findPath(int row) {
    String name = Names.decodeName(table.readData(row));
    if (!EntryNames.isValid(name) || table.getParentRecord(row) != directoryRecord) {
      Anchor anchor = Anchor.describeEntry(snapshot, getId(row));
      if (anchor == null) {
        return null;
      }
      long[] path = hashNames(splitFolded(missingEntries.formatPath(anchor)));
      if (EntryNames.isValid(name)) {
        directoryRecord = table.getParentRecord(row);
        directoryPath = Arrays.copyOf(path, path.length - 1);
      }
      return path;
    }
    long[] path = Arrays.copyOf(directoryPath, directoryPath.length + 1);
    path[directoryPath.length] = hashText(Names.foldText(name));
    return path;
  }

  private void rankMatches(Subject subject) {
    Component component = Component.of(snapshot, subject.member());
    String digest = findDigest(subject);
    Map<Integer, Match> matches = new LinkedHashMap<>();
    long[] keys = computeKeys(subject);
    for (int rank = 0; rank < RANK_COUNT && matches.size() < MAX_SUGGESTIONS; rank++) {
      for (Long2IntMap rows : List.of(firstRows, secondRows)) {
        int row = rows.getOrDefault(keys[rank], NONE);
        if (row == NONE || component.isDetachedFrom(Component.of(snapshot, getId(row)))) {
          continue;
        }
        // Two known digests have either matched at a better rank, or they differ.
        if (getContent(rank) != Content.SIZE_AND_MTIME
            || digest == null
            || findDigest(row) == null) {
          matches.putIfAbsent(row, new Match(row, rank));
        }
      }
    }
    List<Match> best = matches.values().stream().limit(MAX_SUGGESTIONS).toList();
    if (!best.isEmpty()) {
      matchesByRow.put(subject.row(), best);
      claimedRanks
          .computeIfAbsent(best.getFirst().row(), _ -> new IntArrayList(1))
          .add(best.getFirst().rank());
    }
  }

  private boolean isUnambiguous(Subject subject, List<Match> matches) {
    Match best = matches.getFirst();
    IntList ranks = Objects.requireNonNull(claimedRanks.get(best.row()));
    // Only a person may publish the annotations of an excluded entry on another one.
    return Component.of(snapshot, subject.member()).listMembers().stream()
            .noneMatch(member -> Exclusions.isExcluded(snapshot, member))
        && !secondRows.containsKey(computeKeys(subject)[best.rank()])
        && (ranks.size() == 1 || ranks.getInt(1) > best.rank())
        && Component.of(snapshot, subject.member())
            .listDifferingFields(Component.of(snapshot, getId(best.row())))
            .isEmpty();
  }

  private static List<Evidence> listEvidence(Match match) {
    Stream<Evidence> content =
        switch (getContent(match.rank())) {
          case DIGEST -> Stream.of(Evidence.DIGEST);
          case SIZE_AND_MTIME -> Stream.of(Evidence.SIZE_AND_MTIME);
          case ANY -> Stream.empty();
        };
    Stream<Evidence> location =
        switch (getLocation(match.rank())) {
          case POSITION -> Stream.of(Evidence.POSITION);
          case LAST_THREE_NAMES, LAST_TWO_NAMES, NAME -> Stream.of(Evidence.NAME);
          case ANY -> Stream.empty();
        };
    return Stream.concat(content, location).toList();
  }

  /** Returns the path that {@code subject} has if the source directory became the target. */
  private List<String> computePosition(Subject subject) {
    List<String> path = splitFolded(subject.lastPath());
    return sourceNames.isEmpty() || targetNames.isEmpty() || !startsWith(path, sourceNames)
        ? path
        : Stream.concat(targetNames.stream(), path.stream().skip(sourceNames.size())).toList();
  }

  private long[] computeKeys(Subject subject) {
    RecordType type = table.getType(subject.row());
    return computeKeys(
        type,
        hashText(findDigest(subject)),
        type == RecordType.DIRECTORY
            ? hashText(subject.member().toString())
            : hashMetadata(subject.anchor().getSize(), subject.anchor().getModifiedMillis()),
        hashNames(splitFolded(subject.lastPath())),
        hashNames(computePosition(subject)));
  }

  /** Returns the key of each rank; {@link #NO_KEY} where its content is unknown. */
  private static long[] computeKeys(
      RecordType type, long digest, long metadata, long[] path, long[] position) {
    long[] keys = new long[RANK_COUNT];
    for (int rank = 0; rank < RANK_COUNT; rank++) {
      long content =
          switch (getContent(rank)) {
            case DIGEST -> digest;
            case SIZE_AND_MTIME -> metadata;
            case ANY -> ANY_CONTENT;
          };
      if (content == NO_KEY) {
        continue;
      }
      long key = mixHash(mixHash(content, rank), type.getCode());
      keys[rank] =
          switch (getLocation(rank)) {
            case POSITION -> mixLastNames(key, position, position.length);
            case LAST_THREE_NAMES -> mixLastNames(key, path, 3);
            case LAST_TWO_NAMES -> mixLastNames(key, path, 2);
            case NAME -> mixLastNames(key, path, 1);
            case ANY -> key;
          };
    }
    return keys;
  }

  private static long mixLastNames(long hash, long[] path, int nameCount) {
    long result = hash;
    for (int index = Math.max(0, path.length - nameCount); index < path.length; index++) {
      result = mixHash(result, path[index]);
    }
    return result;
  }

  private static long mixHash(long hash, long value) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(hash) + value);
  }

  private static long[] hashNames(List<String> names) {
    return names.stream().mapToLong(Suggestions::hashText).toArray();
  }

  private static long hashText(@Nullable String text) {
    return text == null
        ? NO_KEY
        : ByteBuffer.wrap(Sha256.computeDigest(text.getBytes(UTF_8))).getLong();
  }

  private long hashMetadata(int row) {
    return table.getType(row) == RecordType.DIRECTORY
        ? NO_KEY
        : hashMetadata(table.getSize(row), table.getModifiedMillis(row));
  }

  /** Empty files have no content to compare. */
  private static long hashMetadata(long size, long modifiedMillis) {
    return size == 0 ? NO_KEY : mixHash(size, modifiedMillis);
  }

  private @Nullable String findDigest(Subject subject) {
    Anchor last = subject.anchor();
    // A tombstone names no content version that the entry's own revision had created.
    Anchor stored =
        last.getContentVersion().isNone() ? Anchor.findStored(snapshot, subject.member()) : last;
    return stored == null
            || last.getSize() == 0
            || stored.getSize() != last.getSize()
            || stored.getModifiedMillis() != last.getModifiedMillis()
        ? null
        : findDigest(subject.member(), stored.getContentVersion());
  }

  private @Nullable String findDigest(int row) {
    return findDigest(getId(row), table.readWinner(row).contentVersion());
  }

  private @Nullable String findDigest(Id file, Id contentVersion) {
    byte[] digest = Fingerprint.findSha256(snapshot, file, contentVersion);
    return digest == null ? null : HexFormat.of().formatHex(digest);
  }

  private Id getId(int row) {
    return table.getRecordId(table.getRecord(row));
  }

  private static Content getContent(int rank) {
    return CONTENTS.get(rank / LOCATIONS.size());
  }

  private static Location getLocation(int rank) {
    return LOCATIONS.get(rank % LOCATIONS.size());
  }

  private static List<String> splitFolded(@Nullable String path) {
    return path == null
        ? List.of()
        : Arrays.stream(path.split("/"))
            .filter(name -> !name.isEmpty())
            .map(Names::foldText)
            .toList();
  }

  private static boolean startsWith(List<String> path, List<String> prefix) {
    return path.size() >= prefix.size() && path.subList(0, prefix.size()).equals(prefix);
  }
}
