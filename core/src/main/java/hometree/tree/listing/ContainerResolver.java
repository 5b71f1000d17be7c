package hometree.tree.listing;

import static hometree.index.RecordTable.NONE;

import hometree.model.HometreeException;
import hometree.model.RecordType;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.AnnotationIndex;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.name.TreePaths;
import hometree.tree.order.Segments;
import hometree.tree.rule.DirectoryResolver;
import hometree.tree.structure.DiskLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers a rule's questions about positions, and records the paths that it resolved. */
public final class ContainerResolver implements DirectoryResolver {
  final Map<String, Integer> resolvedPaths = new ConcurrentHashMap<>();

  private final TreeState state;
  private final IntPredicate nameVisibility;

  public ContainerResolver(TreeState state) {
    this(state, _ -> true);
  }

  /** {@code nameVisibility} implements {@link #isNameVisible}. */
  public ContainerResolver(TreeState state, IntPredicate nameVisibility) {
    this.state = state;
    this.nameVisibility = nameVisibility;
  }

  @Override
  public boolean isNameVisible(int containerRecord) {
    return nameVisibility.test(containerRecord);
  }

  /** Returns whether the names of {@code containerRecord} and of all its ancestors are visible. */
  public boolean isPathVisible(int containerRecord) {
    return IntStream.iterate(containerRecord, record -> record != NONE, this::getParentContainer)
        .allMatch(nameVisibility);
  }

  @Override
  public int getParentContainer(int containerRecord) {
    int parent = state.layout.getParentContainer(containerRecord);
    // A parent that is no container adds no segment to paths: it stands for LOST itself.
    return parent == DiskLayout.LOST && !state.layout.isContainer(containerRecord) ? NONE : parent;
  }

  @Override
  public @Nullable String findVolumePath(int containerRecord) {
    if (!state.layout.isContainer(containerRecord)) {
      return TreePaths.LOST;
    }
    DeviceNamespace.VolumeNode volume =
        state.namespace.volumes().get(state.table.getRecordId(containerRecord));
    return volume == null ? null : volume.getPath();
  }

  @Override
  public int findContainer(String path) {
    int container = lookUpContainer(path);
    resolvedPaths.put(path, container);
    return container;
  }

  @Override
  public void forEachChild(int container, IntConsumer action) {
    state.snapshot.forEachChild(container, action);
    if (state.layout.hasInvalidParents()) {
      state.layout.getAdoptedRows(container).forEach((int row) -> action.accept(row));
    }
  }

  @Override
  public boolean addDescendants(IntArrayList pending, IntArrayList rows, int limit) {
    IntSet visited = new IntOpenHashSet();
    IntConsumer visitChild =
        row -> {
          rows.add(row);
          if (state.table.getType(row) == RecordType.DIRECTORY) {
            pending.add(state.table.getRecord(row));
          }
        };
    while (!pending.isEmpty() && rows.size() <= limit) {
      int directory = pending.popInt();
      if (visited.add(directory)) {
        forEachChild(directory, visitChild);
      }
    }
    return rows.size() <= limit;
  }

  @Override
  public CopyGroups getCopyGroups() {
    return state.getCopyGroups();
  }

  @Override
  public Segments getSegments() {
    return state.segments;
  }

  @Override
  public boolean showsAllVolumes() {
    return state.showsAllVolumes();
  }

  @Override
  public AnnotationIndex getAnnotationIndex() {
    return state.annotations;
  }

  private int lookUpContainer(String path) {
    Location location = findLocation(path);
    int container = location == null ? NONE : new Navigator(state, false).getContainer(location);
    return isPathVisible(container) ? container : NONE;
  }

  /** Returns the entry at {@code path} under {@code /Devices}, or null. */
  public @Nullable Location findLocation(String path) {
    List<String> segments;
    try {
      segments = TreePaths.splitPath(path);
    } catch (HometreeException _) {
      return null;
    }
    // A path through a virtual folder would make a rule depend on other rules, or on itself.
    if (segments.isEmpty() || !segments.getFirst().equalsIgnoreCase(TreePaths.DEVICES_NAME)) {
      return null;
    }
    return new Navigator(state, false).findLocation(segments);
  }
}
