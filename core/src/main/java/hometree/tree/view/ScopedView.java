package hometree.tree.view;

import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.RecordSource;
import hometree.tree.RevisionInfo;
import hometree.tree.RuleSummary;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.identity.Component;
import hometree.tree.identity.ContentBinding;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.ContainerResolver;
import hometree.tree.listing.Contents;
import hometree.tree.listing.Listing;
import hometree.tree.listing.ListingKey;
import hometree.tree.listing.ListingLoader;
import hometree.tree.listing.Location;
import hometree.tree.listing.TreeState;
import hometree.tree.name.TreePaths;
import hometree.tree.page.CursorStore;
import hometree.tree.rule.Rule;
import hometree.tree.rule.RuleDiagnostics;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The part of a view that is in a {@link Scope}. The ancestors of the scope's folders list only the
 * children that lead to them. Any other entry fails exactly as one that does not exist.
 */
final class ScopedView extends AbstractView {
  private static final Set<String> DISK_ENTRY_FIELDS = Set.of("file", "directory", "symlink");

  private final Scope scope;
  private final TreeView view;
  private final ContainerResolver resolver;

  ScopedView(Scope scope, TreeView view, CursorStore<Entry> cursors) {
    super(scope.state, cursors);
    this.scope = scope;
    this.view = view;
    this.resolver = new ContainerResolver(state, scope::showsContainer);
  }

  @Override
  boolean isVisible(Location location) {
    return scope.showsLocation(location);
  }

  @Override
  public @Nullable Entry find(String path) {
    return findLocation(path) == null ? null : view.find(path);
  }

  @Override
  public Entry resolveId(String id) {
    Location location = resolveLocation(id);
    return view.resolveId(id).withPath(getPath(location));
  }

  @Override
  IntFunction<String> preparePaths(CanonicalPaths canonicalPaths, int... rows) {
    return new ScopedPaths(scope, canonicalPaths, rows)::getPath;
  }

  private String getPath(Location location) {
    return location instanceof Location.OfRow entry
        ? preparePaths(new CanonicalPaths(state, entry.row()), entry.row()).apply(entry.row())
        : CanonicalPaths.getPath(state, location);
  }

  @Override
  public EntryDetails stat(String path) {
    return restrictDetails(resolvePath(path), view.stat(path));
  }

  @Override
  public EntryDetails statById(String id) {
    return restrictDetails(resolveLocation(id), view.statById(id));
  }

  @Override
  @Nullable EntryDetails findDetailsIn(TreeState listedState, Entry entry) {
    Location location = Identities.findLocation(state, entry.recordId());
    EntryDetails details = SnapshotView.readDetails(listedState, entry);
    return location == null || details == null ? null : restrictDetails(location, details);
  }

  /** A summary counts files that are not listed, and so not in the scope. */
  @Override
  public RuleSummary summarizeFolder(String path) {
    return RuleSummary.EMPTY;
  }

  /** Warns only of paths, because the other warnings depend on entries outside the scope. */
  @Override
  public RuleSummary summarizeSearch(String rule) {
    return new RuleSummary(
        false, 0, RuleDiagnostics.describeUnknownPaths(Rule.parseSearch(rule), this::showsPath));
  }

  private boolean showsPath(String path) {
    return resolver.findLocation(path) != null && findLocation(path) != null;
  }

  @Override
  public RecordSource getRecordSource() {
    return new RecordSource(
        state,
        this,
        this::findContents,
        rule -> Objects.requireNonNull(getMatches(rule).listing()).rows,
        scope.computeShownRows(),
        scope.getFolderListings().stream()
            .map(each -> new RecordSource.PathFolder(each.location(), each.grantedRows()))
            .toList());
  }

  @Override
  public void authorizeEdit(Id id) {
    Location location = Identities.findLocation(state, id);
    // An offline edit names the copy that was listed when it was made.
    if (!isOmittedCopy(id)) {
      requireInScope(resolveLocation(id.toString()));
    }
    if (location instanceof Location.OfRow entry && canEditWidenScope(entry.row())) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "\"%s\" shares its annotations with an entry outside this client's folders: edit it on a device, or separate the two with \"hometree detach\""
              .formatted(scope.containsLocation(entry) ? entry.name() : id));
    }
  }

  @Override
  public boolean isOmittedCopy(Id id) {
    return Identities.findLocation(state, id) instanceof Location.OfRow file
        && scope.isOmittedCopy(file.row());
  }

  @Override
  public List<OmittedCopy> listOmittedCopies(Id id, String field) {
    if (!(Identities.findLocation(state, id) instanceof Location.OfRow file)) {
      return List.of();
    }
    List<Revision> shownValues = listValues(file.row(), field);
    List<OmittedCopy> copies = new ArrayList<>();
    for (int row : state.getCopyGroups().getMembers(file.row())) {
      for (Revision value : listValues(row, field)) {
        Revision shown =
            shownValues.stream()
                .filter(each -> each.body().equals(value.body()))
                .findFirst()
                .orElse(null);
        if (shown != null
            && shownValues.stream().map(Revision::id).noneMatch(value.id()::equals)
            && scope.isOmittedCopy(row)
            && !canEditWidenScope(row)) {
          Id copy = state.table.getRecordId(state.table.getRecord(row));
          copies.add(new OmittedCopy(copy, value.id(), shown.id()));
        }
      }
    }
    return copies;
  }

  /** Returns the live values of {@code field}. A tag has one for each spelling. */
  private List<Revision> listValues(int row, String field) {
    String foldedField = Names.foldText(field);
    List<Revision> values = new ArrayList<>();
    Component.ofRecord(state.snapshot, state.table.getRecord(row))
        .forEachValueRow(
            other -> Names.foldText(other).equals(foldedField),
            valueRow -> values.add(state.table.readWinner(valueRow)));
    return values;
  }

  /**
   * An edit of {@code row} applies to its whole component: an album then lists the primary member,
   * and a rule any member. A compared copy of {@code row} has no other content to reveal.
   */
  private boolean canEditWidenScope(int row) {
    Component component = Component.ofRecord(state.snapshot, state.table.getRecord(row));
    return component
        .streamMemberRows()
        .filter(member -> member != row && state.isShown(member) && !scope.rows.contains(member))
        .anyMatch(member ->
            member == component.findPrimaryRow(state::isShown)
                || IntStream.of(state.getCopyGroups().getMembers(row))
                    .noneMatch(copy -> copy == member));
  }

  @Override
  public List<ContentBinding> listBindings(List<Id> ids) {
    return ids.stream()
        .map(id -> scope.findBinding(Identities.findDiskEntry(state, id)))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public String describeGrantInputs(Id id) {
    RoaringBitmap hiddenRecords = state.annotations.getHiddenRecords();
    // A sum, because the order of rows can differ after a restart.
    long subtreeHash = 0;
    for (int row : new Scope(state, List.of(id.toString())).rows) {
      Id revision = state.table.getRevisionId(row);
      int hiddenBit = hiddenRecords.contains(state.table.getRecord(row)) ? 1 : 0;
      subtreeHash +=
          HashCommon.murmurHash3(revision.stream() + revision.sequence() * 2 + hiddenBit);
    }
    return subtreeHash + " " + scope.listRules();
  }

  @Override
  public void authorizeLinks(String folderPath) {
    requireInScope(resolvePath(folderPath));
  }

  @Override
  public void authorizeDeletedFolder(Id id) {
    if (!scope.containsStoredFolder(id)) {
      throw Identities.createNotFoundError(id.toString());
    }
  }

  private void requireInScope(Location location) {
    if (!scope.containsLocation(location)) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          CanonicalPaths.getPath(state, location) + " is outside this client's folders");
    }
  }

  private @Nullable Location findLocation(String path) {
    Location location = new Location.OfFolder(state.folders.root);
    for (String segment : TreePaths.splitPath(path)) {
      location = navigator.findChild(location, segment);
      if (location == null || !scope.showsLocation(location)) {
        return null;
      }
    }
    return location;
  }

  @Override
  Location resolvePath(String path) {
    Location location = findLocation(path);
    if (location == null) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND, "this client's folders have no entry " + path);
    }
    return location;
  }

  @Override
  @Nullable Contents findContents(Location location) {
    if (!scope.containsLocation(location)) {
      return listAncestor(location);
    }
    // A linked directory is in the scope without its hidden entries, also at its canonical path.
    Contents contents = navigator.findContents(location);
    Listing listing = contents == null ? null : contents.listing();
    return contents != null && listing != null && !scope.rows.contains(listing.rows)
        ? new Contents(contents.subfolders(), listing.filterRows(scope::showsRow))
        : contents;
  }

  private Contents listAncestor(Location ancestor) {
    return new Contents(
        scope.listChildNames(CanonicalPaths.getPath(state, ancestor)).stream()
            .map(name -> Objects.requireNonNull(navigator.findChild(ancestor, name)))
            .toList(),
        null);
  }

  @Override
  Contents getMatches(String text) {
    // Otherwise a negated term would test the annotations of copies outside the scope.
    Rule rule = Rule.parseSearch(text).withoutCopyAnnotations();
    RoaringBitmap matches =
        new ListingLoader(state, true)
            .selectMatches(
                rule, scope.rows, resolver, scope.getWithheldAnnotations()::correctMatches);
    return new Contents(List.of(), new Listing(state, new ListingKey.Matches(rule), matches));
  }

  private EntryDetails restrictDetails(Location location, EntryDetails details) {
    if (!scope.containsLocation(location)) {
      return new EntryDetails(
          details.entry(),
          details.path(),
          Map.of(),
          Map.of(),
          List.of(),
          Map.of(),
          null,
          List.of(),
          List.of(),
          List.of());
    }
    List<EntryDetails> copies =
        details.annotatedCopies().stream()
            .map(this::restrictCopy)
            .filter(Objects::nonNull)
            .toList();
    // In a virtual folder, the details include the annotations of every copy.
    EntryDetails visible =
        details.annotatedCopies().isEmpty()
            ? details
            : new Inspector(state).createDetails(location, details.entry(), details.path());
    boolean includesCopies =
        !(visible.attributes().equals(details.attributes())
            && visible.tags().equals(details.tags())
            && visible.linkFolderIds().equals(details.linkFolderIds()));
    if (location instanceof Location.OfRow entry) {
      visible = scope.getWithheldAnnotations().omitFrom(entry.row(), visible);
    }
    if (includesCopies) {
      visible = CopyDetails.mergeAnnotations(visible, copies, copies);
    }
    Map<String, Id> linkFolderIds = new TreeMap<>(visible.linkFolderIds());
    linkFolderIds.keySet().removeIf(path -> !scope.containsFolder(path));
    // The details of a listed entry have no path.
    String path = visible.path().isEmpty() ? "" : getPath(location);
    return new EntryDetails(
        visible.entry().path() == null ? visible.entry() : visible.entry().withPath(path),
        path,
        visible.attributes(),
        visible.revisions(),
        visible.tags(),
        linkFolderIds,
        visible.folder(),
        restrictRevisions(visible.conflicts(), visible.entry()),
        restrictRevisions(visible.history(), visible.entry()),
        copies);
  }

  /** Returns null if {@code copy} is outside the scope. */
  private @Nullable EntryDetails restrictCopy(EntryDetails copy) {
    Location location = Identities.findLocation(state, copy.entry().recordId());
    return location != null && scope.containsLocation(location)
        ? restrictDetails(location, copy)
        : null;
  }

  /**
   * The value of a link is the path of its folder, and that of a folder starts with its path. That
   * of a disk entry has a name which it may have had outside the scope.
   */
  private List<RevisionInfo> restrictRevisions(List<RevisionInfo> revisions, Entry entry) {
    return revisions.stream()
        .filter(revision ->
            !DISK_ENTRY_FIELDS.contains(revision.field())
                || revision.revision().equals(entry.revision()))
        .filter(revision ->
            !(revision.field().startsWith(Fields.LINK_PREFIX) || revision.field().equals("folder"))
                || (revision.value() != null && scope.containsFolder(revision.value())))
        .toList();
  }
}
