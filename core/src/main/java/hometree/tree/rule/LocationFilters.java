package hometree.tree.rule;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Volume;
import hometree.tree.column.NameBuffer;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.rule.Expression.Literal;
import hometree.tree.rule.Expression.Term;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/**
 * Creates the filters that depend on where a file is in the tree. The filters that different
 * threads create for one term share a cache.
 */
final class LocationFilters {
  private static final byte[] SEPARATOR = {'/'};
  private static final Term SHOWN = new Literal(Key.UNDER, "/");
  private static final Term HIDDEN = new Literal(Key.HIDDEN, "true");

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final Household household;
  private final DirectoryResolver resolver;
  private final int recordCount;
  private final Map<Term, InheritedValues.Cache<Boolean>> resultCaches = new HashMap<>();
  private final Map<Term, InheritedValues.Cache<long[]>> stateCaches = new HashMap<>();

  /** {@code recordCount} is how many records the filters will visit, and sizes their caches. */
  LocationFilters(ReplicaSnapshot snapshot, DirectoryResolver resolver, int recordCount) {
    this.recordCount = recordCount;
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.household = snapshot.getHousehold();
    this.resolver = resolver;
  }

  /** Matches the files on volumes that the tree shows. */
  RowFilter createShownFilter() {
    return createContainerFilter(SHOWN, root -> resolver.findVolumePath(root) != null, _ -> false);
  }

  /** Matches the files below one of the records {@code hiddenDirectories}. */
  RowFilter createHiddenFilter(RoaringBitmap hiddenDirectories) {
    return createContainerFilter(HIDDEN, _ -> false, hiddenDirectories::contains);
  }

  /** Matches by the name under {@code /Devices}: a portable drive is a device of its own. */
  RowFilter createDeviceFilter(Term term, Glob glob) {
    return createVolumeFilter(
        term,
        glob,
        volume -> volume.portable() ? volume.name() : household.getDeviceName(volume.host()));
  }

  RowFilter createVolumeFilter(Term term, Glob glob, Function<Volume, String> nameFunction) {
    return createContainerFilter(
        term,
        root -> {
          Volume volume = household.volumes().get(table.getRecordId(root));
          return volume != null && glob.matchesText(nameFunction.apply(volume));
        },
        _ -> false);
  }

  RowFilter createUnderFilter(Literal term, int container) {
    String path = Names.foldText(term.value());
    return createContainerFilter(
        term,
        root -> root == container || Names.foldText(getRootPath(root)).startsWith(path + "/"),
        directory -> directory == container);
  }

  /** Matches the entries below a directory whose row passes {@code rowTest}. */
  RowFilter createAncestorFilter(Term term, IntPredicate rowTest) {
    return createContainerFilter(
        term,
        _ -> false,
        directory ->
            rowTest.test(snapshot.findRow(directory)) && resolver.isNameVisible(directory));
  }

  /** Matches the volume's path followed by the on-disk names down to the file's. */
  RowFilter createPathFilter(Term term, RowColumns columns, Glob glob) {
    NameBuffer buffer = new NameBuffer(table);
    InheritedValues<long[]> states =
        new InheritedValues<>(
            getCache(stateCaches, term),
            resolver,
            root -> {
              byte[] path = glob.foldToBytes(getRootPath(root));
              return glob.advanceState(glob.getInitialState(), path, 0, path.length);
            },
            (state, directory) -> {
              if (!resolver.isNameVisible(directory)) {
                return state;
              }
              int row = snapshot.findRow(directory);
              int length = row == NONE ? 0 : glob.loadText(buffer, row);
              return glob.advanceState(
                  glob.advanceState(state, buffer.getBytes(), 0, length), SEPARATOR, 0, 1);
            });
    // A match that does not end within the directory's path has its final segment in the name.
    return RowFilter.ofAny(
        createParentFilter(parent -> glob.isMatch(states.getValue(parent))),
        new NameFilter(
            columns,
            glob,
            glob.getFinalSegment(),
            row -> states.getValue(table.getParentRecord(row))));
  }

  /** Matches the files below a root or a directory that the respective test accepts. */
  private RowFilter createContainerFilter(
      Term term, IntPredicate rootTest, IntPredicate directoryTest) {
    InheritedValues<Boolean> results =
        new InheritedValues<>(
            getCache(resultCaches, term),
            resolver,
            rootTest::test,
            (isMatch, record) -> isMatch || directoryTest.test(record));
    return createParentFilter(results::getValue);
  }

  /** Consecutive rows mostly share their parent, which is then tested once. */
  private RowFilter createParentFilter(IntPredicate parentTest) {
    return new RowFilter() {
      private final int[] rows = new int[Long.SIZE];
      private final long[] parents = new long[Long.SIZE];
      private int lastParent = NONE;
      private long lastResult;

      @Override
      public long filterWord(int firstRow, long candidates) {
        int count = RangeFilters.listRows(firstRow, candidates, rows);
        table.readParentRecords(rows, count, parents);
        long matches = 0;
        for (int index = 0; index < count; index++) {
          int parent = (int) parents[index];
          if (parent != lastParent) {
            lastParent = parent;
            lastResult = parentTest.test(parent) ? 1 : 0;
          }
          matches |= lastResult << rows[index];
        }
        return matches;
      }
    };
  }

  /** Each further term gets a smaller cache, which bounds the memory of a long rule. */
  private synchronized <T> InheritedValues.Cache<T> getCache(
      Map<Term, InheritedValues.Cache<T>> caches, Term term) {
    int divisor = 1 + resultCaches.size() + stateCaches.size();
    return caches.computeIfAbsent(
        term, _ -> new InheritedValues.Cache<>(recordCount / divisor / divisor));
  }

  private String getRootPath(int root) {
    String path = resolver.isNameVisible(root) ? resolver.findVolumePath(root) : null;
    return Objects.requireNonNullElse(path, "") + "/";
  }
}
