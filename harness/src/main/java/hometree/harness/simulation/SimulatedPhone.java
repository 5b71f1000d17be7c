package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.SECOND;

import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.tree.Delivery;
import hometree.tree.DeliveryId;
import hometree.tree.Edit;
import hometree.tree.Entry;
import hometree.tree.FolderEdit;
import hometree.tree.TreeEditor;
import hometree.tree.service.Tree;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The web page's outbox: it sends a member the oldest edit that this member lacks, and keeps each
 * edit until a second member holds it. A member that is behind its session takes an edit if it has
 * what the edit refers to. A request that the phone has given up on may arrive much later.
 */
final class SimulatedPhone {
  private static final int MAX_EDITS_PER_QUEUE = 16;

  /** With more, the next edit settles the conflicts, because a member refuses to add a ninth. */
  private static final int MAX_UNSETTLED_NOTES = 2;

  private static final long MAX_CLOCK_ERROR_MILLIS = 86_400_000;

  /**
   * @param delivery null for a request that the page sends only online
   * @param references the changes that it refers to, except those of its base deliveries
   * @param handleSuccess receives the vector of the first member that acknowledges it
   */
  private record Request(
      @Nullable Delivery delivery,
      List<Id> references,
      Action action,
      Consumer<VersionVector> handleSuccess,
      List<Delivery.Receipt> receipts) {
    List<Id> listHeldReceipts(ReplicaSnapshot snapshot) {
      return receipts.stream().map(Delivery.Receipt::last).filter(snapshot::covers).toList();
    }

    boolean hasWritten(Id change) {
      return receipts.stream()
          .anyMatch(receipt ->
              receipt.first().compareTo(change) <= 0 && change.compareTo(receipt.last()) <= 0);
    }
  }

  private interface Action {
    /** {@code requiredChanges} is null if {@code process} covers the session. */
    void runOn(SimulatedProcess process, @Nullable List<Id> requiredChanges);
  }

  /** The notes that the next edit replaces, and the revisions or pending edit that wrote them. */
  private record ShownNote(
      List<String> texts, List<Delivery.BaseValue> values, Set<DeliveryId> deliveries) {}

  private final World world;
  private final RandomGenerator random;
  private final DeliveriesCountOnce model;
  private final List<Id> files;
  private final boolean changesAlbums;
  private final List<Request> outbox = new ArrayList<>();

  /** Those of {@link #outbox} that the stored tree has. */
  private List<Request> includedRequests = List.of();

  private final Map<Id, ShownNote> shownNotes = new HashMap<>();
  private final Map<DeliveryId, List<String>> baseTexts = new HashMap<>();
  private final Set<String> ownTexts = new HashSet<>();
  private final List<String> albumPaths = new ArrayList<>();
  private final Map<String, DeliveryId> albumDeliveries = new HashMap<>();
  private final Set<Id> linksOfLastAlbum = new HashSet<>();

  /** By the album's path and the file. */
  private final Map<String, Set<DeliveryId>> linkEdits = new HashMap<>();

  private VersionVector session;

  /** What a kill leaves of {@link #session}, which the browser writes to its disk late. */
  private VersionVector durableSession;

  /** That of the stored tree, on which edits are based. */
  private VersionVector treeVector;

  /** What {@link #waiveLostChanges} had seen, and what the members held of it. */
  private VersionVector waivedVector = VersionVector.EMPTY;

  private VersionVector survivingVector = VersionVector.EMPTY;

  /** Covers the requests that have left {@link #outbox}. */
  private VersionVector predecessors;

  private UUID queueId = new UUID(0, 0);
  private long editCount;

  /** {@code changesAlbums} adds renames and deletions, which bypass the page's outbox. */
  SimulatedPhone(
      World world,
      DeliveriesCountOnce model,
      List<Id> files,
      VersionVector session,
      boolean changesAlbums) {
    this.world = world;
    this.random = world.random;
    this.model = model;
    this.files = files;
    this.session = session;
    this.durableSession = session;
    this.treeVector = session;
    this.predecessors = session;
    this.changesAlbums = changesAlbums;
  }

  boolean hasEdits() {
    return !outbox.isEmpty();
  }

  /**
   * Returns whether {@code snapshot} lacks an edit although it holds all that the edit and the
   * earlier ones refer to.
   */
  boolean hasDeliverableEdit(ReplicaSnapshot snapshot) {
    return outbox.stream()
        .filter(request -> request.listHeldReceipts(snapshot).isEmpty())
        .limit(1)
        .anyMatch(request ->
            snapshot.covers(predecessors)
                && request.references().stream().allMatch(snapshot::covers));
  }

  /** As {@code sync accept-stale} on the members, which all hold {@code snapshot}. */
  void waiveLostChanges(ReplicaSnapshot snapshot) {
    waivedVector = session.join(treeVector);
    survivingVector = snapshot.getFullVector();
    session = session.intersect(survivingVector);
    durableSession = session;
    treeVector = treeVector.intersect(survivingVector);
    outbox.forEach(this::recordLostBases);
  }

  /** A value that this phone wrote is no exception: its edits never conflict with each other. */
  private void recordLostBases(Request request) {
    if (request.references().stream()
        .anyMatch(id -> waivedVector.covers(id) && !survivingVector.covers(id))) {
      DeliveryId id = Objects.requireNonNull(request.delivery()).id();
      model.recordLostBase(
          Objects.requireNonNull(baseTexts.get(id)).stream()
              .filter(text -> !ownTexts.contains(text))
              .toList());
    }
  }

  /** Either kills the browser, or lets it write the session to its disk. */
  void killOrFlushBrowser() {
    if (random.nextBoolean()) {
      world.counters.increment("killed browsers");
      session = durableSession;
    } else {
      durableSession = session;
    }
  }

  void queueRandomEdit() {
    Id file = files.get(random.nextInt(files.size()));
    int action = random.nextInt(12);
    if (action < 6) {
      queueNote(file);
    } else if (albumPaths.isEmpty() || action == 6) {
      queueAlbum();
    } else if (action >= 10 && linksOfLastAlbum.contains(file)) {
      queueUnlink(albumPaths.getLast(), file);
    } else if (action != 9 || !changesAlbums) {
      queueLink(albumPaths.getLast(), file);
    } else {
      linksOfLastAlbum.clear();
      queueAlbumChange(albumPaths.removeLast());
    }
  }

  /**
   * Sends {@code process} the oldest edit that it lacks, or else asks for its receipts and, if
   * {@code syncsTree}, fetches its tree.
   */
  void contactMember(SimulatedProcess process, boolean isLinkLossy, boolean syncsTree) {
    if (!canServe(process)) {
      return;
    }
    ReplicaSnapshot snapshot = process.replica.getSnapshot();
    Request request =
        outbox.stream()
            .filter(queued -> queued.listHeldReceipts(snapshot).isEmpty())
            .findFirst()
            .orElse(null);
    if (request == null) {
      if (snapshot.covers(session.join(treeVector))) {
        if (syncsTree) {
          readNotes(process);
        }
        releaseEdits(process, snapshot);
      }
      return;
    }
    VersionVector sentSession = session.join(treeVector);
    List<Id> requiredChanges =
        Stream.concat(predecessors.getEntries().stream(), request.references().stream()).toList();
    BooleanSupplier send = () -> trySend(process, request, sentSession, requiredChanges);
    boolean isLost = isLinkLossy && request.delivery() != null && random.nextInt(3) == 0;
    if (isLost && random.nextBoolean()) {
      process.schedule(
          random.nextLong(20 * SECOND),
          () -> {
            if (canServe(process) && send.getAsBoolean()) {
              world.counters.increment("delayed requests");
            }
          });
    } else if (send.getAsBoolean() && !isLost) {
      handleResponse(request, process.replica.getSnapshot());
    }
  }

  private void handleResponse(Request request, ReplicaSnapshot snapshot) {
    session = session.join(snapshot.getFullVector());
    if (request.receipts().isEmpty()) {
      request.handleSuccess().accept(snapshot.getFullVector());
    } else {
      world.counters.increment("redelivered edits");
    }
    Delivery delivery = request.delivery();
    if (delivery == null) {
      outbox.remove(request);
      predecessors = predecessors.join(session);
    } else {
      request.receipts().add(Objects.requireNonNull(delivery.findReceipt(snapshot)));
    }
  }

  private void releaseEdits(SimulatedProcess process, ReplicaSnapshot snapshot) {
    List<Request> requests = outbox.stream().filter(includedRequests::contains).toList();
    var _ =
        process
            .engine
            .computeReplicated(snapshot.getFullVector())
            .thenAccept(replicated ->
                requests.stream()
                    .filter(request ->
                        request.listHeldReceipts(snapshot).stream().allMatch(replicated::covers))
                    .forEach(request -> {
                      outbox.remove(request);
                      predecessors =
                          predecessors.join(VersionVector.of(request.listHeldReceipts(snapshot)));
                    }));
  }

  private static boolean canServe(SimulatedProcess process) {
    return process.isAlive() && !process.isFrozen() && !process.engine.isRecovering();
  }

  private boolean trySend(
      SimulatedProcess process, Request request, VersionVector sentSession, List<Id> required) {
    boolean isBehind = !process.replica.getSnapshot().covers(sentSession);
    if (isBehind && request.delivery() == null) {
      return false;
    }
    try {
      process.runBlockingTask(() -> request.action().runOn(process, isBehind ? required : null));
      return process.isAlive();
    } catch (HometreeException e) {
      if (isBehind
          || e.getCode() == ErrorCode.STORAGE_FAILURE
          || e.getCode() == ErrorCode.REPLICA_BEHIND) {
        return false;
      }
      throw e;
    }
  }

  private void readNotes(SimulatedProcess process) {
    var snapshot = process.replica.getSnapshot();
    session = session.join(snapshot.getFullVector());
    treeVector = snapshot.getFullVector();
    includedRequests = List.copyOf(outbox);
    for (Id file : files) {
      List<Revision> leaves = DeliveriesCountOnce.listNotes(snapshot, file);
      List<Revision> base =
          leaves.size() > MAX_UNSETTLED_NOTES ? leaves : leaves.stream().limit(1).toList();
      shownNotes.put(
          file,
          new ShownNote(
              base.stream().map(leaf -> leaf.body().decodeText()).toList(),
              base.stream().map(SimulatedPhone::describeBase).toList(),
              Set.of()));
    }
  }

  private static Delivery.BaseValue describeBase(Revision leaf) {
    String value = leaf.body().deleted() ? null : leaf.body().decodeText();
    return new Delivery.BaseValue(leaf.id(), Fields.NOTE, leaf.timestamp(), value);
  }

  private void queueNote(Id file) {
    ShownNote base = shownNotes.getOrDefault(file, new ShownNote(List.of(), List.of(), Set.of()));
    String text =
        base.texts().stream().limit(1).anyMatch(shown -> !shown.isEmpty()) && random.nextInt(5) == 0
            ? ""
            : model.createNote(file);
    Edit edit = new Edit(file, Map.of(Fields.NOTE, text), List.of(), List.of(), Map.of());
    DeliveryId id =
        queueDelivery(
            file,
            base.values(),
            base.deliveries(),
            (_, editor) -> editor.applyEdits(List.of(edit)),
            vector -> base.texts().forEach(shown -> model.recordReplacement(file, shown, vector)));
    baseTexts.put(id, base.texts());
    ownTexts.add(text);
    recordLostBases(outbox.getLast());
    shownNotes.put(file, new ShownNote(List.of(text), List.of(), Set.of(id)));
  }

  private void queueAlbum() {
    String path = model.createAlbum();
    albumPaths.add(path);
    linksOfLastAlbum.clear();
    albumDeliveries.put(
        path,
        queueDelivery(
            Id.NONE,
            List.of(),
            Set.of(),
            (_, editor) -> editor.putFolder(path, "", List.of()),
            _ -> {}));
  }

  private void queueLink(String path, Id file) {
    model.recordLink(path, file);
    DeliveryId creation = Objects.requireNonNull(albumDeliveries.get(path));
    BiConsumer<Tree, TreeEditor> edit =
        (tree, editor) -> {
          Id album = editor.findCreatedFolder(creation);
          Entry entry =
              album == null ? tree.getView().resolve(path) : tree.getView().findById(album);
          if (entry == null) {
            editor.addLinkToDeletedFolder(Objects.requireNonNull(album), file);
          } else {
            editor.addLinks(Objects.requireNonNullElse(entry.path(), path), List.of(file));
          }
        };
    linksOfLastAlbum.add(file);
    queueLinkEdit(path, file, edit);
  }

  private void queueUnlink(String path, Id file) {
    model.recordUnlink(path, file);
    linksOfLastAlbum.remove(file);
    BiConsumer<Tree, TreeEditor> edit =
        (_, editor) -> {
          Id album = editor.findCreatedFolder(Objects.requireNonNull(albumDeliveries.get(path)));
          // A creation writes no folder where its duplicate has arrived ahead of its receipt.
          if (album == null) {
            editor.removeLinks(path, List.of(file));
          } else {
            editor.removeLinkFromDeletedFolder(album, file);
          }
        };
    queueLinkEdit(path, file, edit);
  }

  private void queueLinkEdit(String path, Id file, BiConsumer<Tree, TreeEditor> edit) {
    Set<DeliveryId> earlierEdits = linkEdits.computeIfAbsent(path + file, _ -> new HashSet<>());
    earlierEdits.add(queueDelivery(file, List.of(), earlierEdits, edit, _ -> {}));
  }

  private void queueAlbumChange(String path) {
    String newPath = random.nextBoolean() ? path + " renamed" : null;
    model.recordAlbumChange(path, newPath);
    Action action =
        (process, _) -> {
          if (process.tree.getView().find(path) == null) {
            return;
          }
          if (newPath == null) {
            process.tree.getEditor().deleteFolder(path);
          } else {
            process
                .tree
                .getEditor()
                .editFolder(path, new FolderEdit(null, null, newPath, Map.of()));
          }
        };
    outbox.add(
        new Request(
            null, List.of(), action, _ -> world.counters.increment("changed albums"), List.of()));
  }

  private DeliveryId queueDelivery(
      Id subject,
      List<Delivery.BaseValue> baseValues,
      Set<DeliveryId> baseDeliveries,
      BiConsumer<Tree, TreeEditor> edit,
      Consumer<VersionVector> handleSuccess) {
    if (editCount++ % MAX_EDITS_PER_QUEUE == 0) {
      queueId = new UUID(random.nextLong(), random.nextLong());
    }
    long editMillis =
        world.getWallClockMillis(world.machines.getFirst())
            + random.nextLong(-MAX_CLOCK_ERROR_MILLIS, MAX_CLOCK_ERROR_MILLIS);
    DeliveryId id = new DeliveryId(queueId, editCount);
    Set<Id> baseRevisions =
        baseValues.stream().map(Delivery.BaseValue::revision).collect(Collectors.toSet());
    List<Id> references = new ArrayList<>(baseRevisions);
    Set<DeliveryId> bases = new HashSet<>(baseDeliveries);
    for (Request retained : outbox) {
      if (references.removeIf(retained::hasWritten)) {
        bases.add(Objects.requireNonNull(retained.delivery()).id());
      }
    }
    Delivery delivery = new Delivery(id, subject, baseRevisions, bases, null, editMillis);
    Action action =
        (process, requiredChanges) -> {
          Delivery resolved = delivery.resolveBases(process.replica.getSnapshot(), baseValues);
          Consumer<TreeEditor> apply =
              editor -> {
                if (requiredChanges != null
                    && !resolved.canApplyTo(process.replica.getSnapshot(), requiredChanges)) {
                  throw new HometreeException(ErrorCode.REPLICA_BEHIND, "a dependency is missing");
                }
                edit.accept(process.tree, editor);
              };
          if (process.tree.getEditor().deliverEdit(resolved, apply)) {
            model.recordApplication(id);
          }
        };
    outbox.add(new Request(delivery, references, action, handleSuccess, new ArrayList<>()));
    return id;
  }
}
