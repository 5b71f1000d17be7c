package hometree.tree.view;

import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.runtime.ResourceBudget;
import hometree.tree.ComponentDetails;
import hometree.tree.Conflict;
import hometree.tree.DeletedFolder;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.EntryFactory;
import hometree.tree.LostFile;
import hometree.tree.MissingEntry;
import hometree.tree.MissingQuery;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.RecordSource;
import hometree.tree.RowAccess;
import hometree.tree.RuleSummary;
import hometree.tree.TreeView;
import hometree.tree.clutter.Clutter;
import hometree.tree.column.RowColumns;
import hometree.tree.copies.CopyGroups;
import hometree.tree.identity.Component;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.ContainerResolver;
import hometree.tree.listing.Contents;
import hometree.tree.listing.ListingKey;
import hometree.tree.listing.ListingLoader;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import hometree.tree.page.CursorStore;
import hometree.tree.page.CursorStores;
import hometree.tree.page.PageSource;
import hometree.tree.rule.Dependency;
import hometree.tree.rule.DirectoryResolver;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleDiagnostics;
import hometree.tree.structure.FolderTree;
import hometree.tree.structure.PlaceholderMoves;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The view of one {@link TreeState}. */
public final class SnapshotView extends AbstractView implements TreeView {
  private final CursorStores cursors;
  private final boolean isForGuest;

  public SnapshotView(TreeState state, CursorStores cursors) {
    this(state, cursors, /* isForGuest= */ false);
  }

  private SnapshotView(TreeState state, CursorStores cursors, boolean isForGuest) {
    super(state, cursors.entries());
    this.cursors = cursors;
    this.isForGuest = isForGuest;
  }

  @Override
  public TreeView createGuestView() {
    return new SnapshotView(state, cursors, /* isForGuest= */ true);
  }

  @Override
  public boolean isWithheld(Id id) {
    return state.isWithheld(Component.of(state.snapshot, id), isForGuest);
  }

  @Override
  boolean isVisible(Location location) {
    return true;
  }

  @Override
  Location resolvePath(String path) {
    return navigator.resolvePath(path);
  }

  @Override
  @Nullable Contents findContents(Location location) {
    return navigator.findContents(location);
  }

  @Override
  public RowColumns getColumns() {
    return state.getColumns();
  }

  @Override
  public DirectoryResolver getDirectoryResolver() {
    return new ContainerResolver(state);
  }

  @Override
  public CopyGroups getCopyGroups() {
    return state.getCopyGroups();
  }

  @Override
  public Clutter getClutter() {
    return state.getClutter();
  }

  @Override
  public RowAccess getRowAccess() {
    return new RowAccess(state);
  }

  @Override
  public RecordSource getRecordSource() {
    return new RecordSource(
        state,
        this,
        new Navigator(state, false)::findContents,
        rule -> new ListingLoader(state, false).loadMatchesWithCopies(Rule.parseSearch(rule)),
        null,
        List.of());
  }

  @Override
  public long getFileCount() {
    return state.getFileCount();
  }

  @Override
  public @Nullable Entry find(String path) {
    Location location = navigator.findLocation(TreePaths.splitPath(path));
    return location == null ? null : new EntryFactory(state).createEntry(location);
  }

  @Override
  public @Nullable Entry findById(Id id) {
    Location location = Identities.findLocation(state, id);
    return location == null ? null : createCanonicalEntry(location);
  }

  @Override
  public boolean hasUnseenDeletion(Id id, List<Id> seenRevisions) {
    FolderTree.Node folder = state.folders.findNode(id);
    return folder != null
        && folder.getDefinition().deleted()
        && Stream.iterate(folder, node -> node.parent != null, node -> node.parent)
            .map(node -> state.snapshot.findWinner(RecordKey.ofEntity(node.getDefinition().id())))
            .anyMatch(winner ->
                winner != null
                    && PlaceholderMoves.isDeleted(state.snapshot, winner)
                    && !seenRevisions.contains(winner.id()));
  }

  @Override
  public Entry resolveId(String id) {
    return createCanonicalEntry(resolveLocation(id));
  }

  @Override
  public EntryDetails stat(String path) {
    Location location = navigator.resolvePath(path);
    return createDetails(
        location,
        new EntryFactory(state)
            .createEntry(location)
            .withPath(CanonicalPaths.getPath(state, location)));
  }

  @Override
  public EntryDetails statById(String id) {
    Location location = resolveLocation(id);
    return createDetails(location, createCanonicalEntry(location));
  }

  @Override
  @Nullable EntryDetails findDetailsIn(TreeState listedState, Entry entry) {
    return readDetails(listedState, entry);
  }

  static @Nullable EntryDetails readDetails(TreeState state, Entry entry) {
    Location location = Identities.findLocation(state, entry.recordId());
    if (location == null) {
      return null;
    }
    // The entries of a directory stand for no copies, so its listing need not wait for the groups.
    return entry.copyCount() == 0
        ? new Inspector(state).createDetails(location, entry, "")
        : CopyDetails.createDetails(state, location, entry, "");
  }

  @Override
  public RuleSummary summarizeFolder(String path) {
    return switch (navigator.resolvePath(path)) {
      case Location.OfFolder folder -> summarizeRule(folder.node().getDefinition().rule(), true);
      case Location.OfGroup group -> summarizeRule(group.folder().getDefinition().rule(), false);
      default -> RuleSummary.EMPTY;
    };
  }

  @Override
  public RuleSummary summarizeSearch(String rule) {
    return summarizeRule(Rule.parseSearch(rule), true);
  }

  @Override
  public Page<Conflict> listConflicts(int limit, @Nullable String cursor) {
    return readListPage(
        cursors.conflicts(), new Conflicts(state, isForGuest)::openSource, limit, cursor);
  }

  @Override
  public Page<Conflict> findConflict(Id revision) {
    return readListPage(
        cursors.conflicts(), () -> new Conflicts(state, isForGuest).openSource(revision), 1, null);
  }

  @Override
  public Page<MissingEntry> searchMissing(MissingQuery query, int limit, @Nullable String cursor) {
    return readListPage(
        cursors.missingEntries(),
        () -> new MissingEntries(state, isForGuest).openSource(query),
        limit,
        cursor);
  }

  @Override
  public Page<DeletedFolder> listDeletedFolders(int limit, @Nullable String cursor) {
    return readListPage(
        cursors.deletedFolders(), () -> DeletedFolders.openSource(state), limit, cursor);
  }

  @Override
  public Page<LostFile> listLostFiles(int limit, @Nullable String cursor) {
    return readListPage(
        cursors.lostFiles(),
        () ->
            ResourceBudget.PROCESS
                .getReportPool()
                .computeResult(
                    state.household.retiredDevices().isEmpty() ? 0 : state.getRowCount() / 2,
                    () -> new LostFiles(this)),
        limit,
        cursor);
  }

  @Override
  public ComponentDetails describeComponent(Id id) {
    return Components.describeEntry(state, id, isForGuest);
  }

  private <T> Page<T> readListPage(
      CursorStore<T> store,
      Supplier<PageSource<T>> openSource,
      int limit,
      @Nullable String cursor) {
    PageRequest.checkLimit(limit);
    return cursor == null
        ? store.readFirstPage(state, openSource, _ -> 0, limit)
        : store.readNextPage(cursor, limit);
  }

  private Entry createCanonicalEntry(Location location) {
    EntryFactory factory = new EntryFactory(state);
    if (location instanceof Location.OfRow entry) {
      CanonicalPaths paths = new CanonicalPaths(state, entry.row());
      return factory.createDiskEntry(
          entry.row(), paths.getName(entry.row()), paths.getPath(entry.row()));
    }
    return factory.createEntry(location).withPath(CanonicalPaths.getPath(state, location));
  }

  private EntryDetails createDetails(Location location, Entry entryWithPath) {
    return CopyDetails.createDetails(
        state, location, entryWithPath, String.valueOf(entryWithPath.path()));
  }

  private RuleSummary summarizeRule(@Nullable Rule rule, boolean isWholeResult) {
    if (rule == null) {
      return RuleSummary.EMPTY;
    }
    ListingLoader loader = new ListingLoader(state, false);
    int clutterCount = isWholeResult ? loader.countClutter(rule) : 0;
    List<String> warnings = createDiagnostics().describeUnknownNames(rule);
    Rule hiddenMatches = isWholeResult ? rule.findHiddenCopiesRule() : null;
    if (hiddenMatches != null && loader.hasMatches(hiddenMatches)) {
      warnings =
          Stream.concat(
                  warnings.stream(),
                  Stream.of(
                      "hidden files match too, but are left out: add hidden:true,false to list them"))
              .toList();
    }
    if (warnings.isEmpty() && isWholeResult && clutterCount == 0 && !loader.hasMatches(rule)) {
      warnings = RuleDiagnostics.explainEmptyResult(rule);
    }
    return new RuleSummary(rule.dependsOn(Dependency.REFERENCE_DATE), clutterCount, warnings);
  }

  private RuleDiagnostics createDiagnostics() {
    return new RuleDiagnostics(
        state.namespace.listDeviceNames(),
        state.namespace.volumes().values().stream().map(node -> node.volume().name()).toList(),
        path -> new ContainerResolver(state).findLocation(path) != null,
        state.table);
  }

  @Override
  Contents getMatches(String rule) {
    return new Contents(
        List.of(),
        new ListingLoader(state, true).loadListing(new ListingKey.Matches(Rule.parseSearch(rule))));
  }
}
