package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.SECOND;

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
import hometree.tree.Tree;
import hometree.tree.TreeEditor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The web page's outbox: it sends its oldest edit to any member that covers its session, and sends
 * it again after a lost response. A request that it has given up on may arrive much later.
 */
final class SimulatedPhone {
  private static final int MAX_EDITS_PER_QUEUE = 16;

  /** With more, the next edit settles the conflicts, because a member refuses to add a ninth. */
  private static final int MAX_UNSETTLED_NOTES = 2;

  private static final long MAX_CLOCK_ERROR_MILLIS = 86_400_000;

  /** {@code delivery} is null for a request that the page sends only online. */
  private record Request(
      @Nullable Delivery delivery,
      Consumer<SimulatedProcess> action,
      Consumer<VersionVector> handleSuccess) {}

  /** The notes that the next edit replaces, and the revisions or pending edit that wrote them. */
  private record ShownNote(List<String> texts, Set<Id> revisions, Set<DeliveryId> deliveries) {}

  private final World world;
  private final RandomGenerator random;
  private final DeliveriesCountOnce model;
  private final List<Id> files;
  private final Deque<Request> outbox = new ArrayDeque<>();
  private final Map<Id, ShownNote> shownNotes = new HashMap<>();
  private final List<String> albumPaths = new ArrayList<>();
  private final Map<String, DeliveryId> albumDeliveries = new HashMap<>();
  private VersionVector session;
  private UUID queueId = new UUID(0, 0);
  private long editCount;

  SimulatedPhone(World world, DeliveriesCountOnce model, List<Id> files, VersionVector session) {
    this.world = world;
    this.random = world.random;
    this.model = model;
    this.files = files;
    this.session = session;
  }

  boolean hasPendingEdits() {
    return !outbox.isEmpty();
  }

  void queueRandomEdit() {
    Id file = files.get(random.nextInt(files.size()));
    int action = random.nextInt(10);
    if (action < 6) {
      queueNote(file);
    } else if (albumPaths.isEmpty() || action == 6) {
      queueAlbum();
    } else if (action < 9) {
      queueLink(albumPaths.getLast(), file);
    } else {
      queueAlbumChange(albumPaths.removeLast());
    }
  }

  /** Sends the oldest edit to {@code process}, or fetches its tree if there is none. */
  void contactMember(SimulatedProcess process, boolean isLinkLossy) {
    if (!canServe(process, session)) {
      return;
    }
    Request request = outbox.peek();
    if (request == null) {
      readNotes(process);
      return;
    }
    boolean isLost = isLinkLossy && request.delivery() != null && random.nextInt(3) == 0;
    if (isLost && random.nextBoolean()) {
      VersionVector sentSession = session;
      process.schedule(
          random.nextLong(20 * SECOND),
          () -> {
            if (canServe(process, sentSession) && trySend(process, request)) {
              world.counters.increment("delayed requests");
            }
          });
    } else if (trySend(process, request) && !isLost) {
      outbox.remove();
      session = session.join(process.replica.getSnapshot().getFullVector());
      request.handleSuccess().accept(session);
    }
  }

  private static boolean canServe(SimulatedProcess process, VersionVector requiredVector) {
    return process.isAlive()
        && !process.isFrozen()
        && !process.engine.isRecovering()
        && process.replica.getSnapshot().covers(requiredVector);
  }

  private boolean trySend(SimulatedProcess process, Request request) {
    try {
      process.runBlockingTask(() -> request.action().accept(process));
      return process.isAlive();
    } catch (HometreeException e) {
      if (e.getCode() == ErrorCode.STORAGE_FAILURE || e.getCode() == ErrorCode.REPLICA_BEHIND) {
        return false;
      }
      throw e;
    }
  }

  private void readNotes(SimulatedProcess process) {
    var snapshot = process.replica.getSnapshot();
    session = session.join(snapshot.getFullVector());
    for (Id file : files) {
      List<Revision> leaves = DeliveriesCountOnce.listNotes(snapshot, file);
      List<Revision> base =
          leaves.size() > MAX_UNSETTLED_NOTES ? leaves : leaves.stream().limit(1).toList();
      shownNotes.put(
          file,
          new ShownNote(
              base.stream().map(leaf -> leaf.body().decodeText()).toList(),
              base.stream().map(Revision::id).collect(Collectors.toSet()),
              Set.of()));
    }
  }

  private void queueNote(Id file) {
    ShownNote base = shownNotes.getOrDefault(file, new ShownNote(List.of(), Set.of(), Set.of()));
    String text =
        base.texts().stream().limit(1).anyMatch(shown -> !shown.isEmpty()) && random.nextInt(5) == 0
            ? ""
            : model.createNote(file);
    Edit edit = new Edit(file, Map.of(Fields.NOTE, text), List.of(), List.of(), Map.of());
    DeliveryId id =
        queueDelivery(
            file,
            base.revisions(),
            base.deliveries(),
            (_, editor) -> editor.applyEdits(List.of(edit)),
            vector -> base.texts().forEach(shown -> model.recordReplacement(file, shown, vector)));
    shownNotes.put(file, new ShownNote(List.of(text), Set.of(), Set.of(id)));
  }

  private void queueAlbum() {
    String path = model.createAlbum();
    albumPaths.add(path);
    albumDeliveries.put(
        path,
        queueDelivery(
            Id.NONE,
            Set.of(),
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
            editor.addLinks(Objects.requireNonNull(entry.path()), List.of(file));
          }
        };
    queueDelivery(file, Set.of(), Set.of(), edit, _ -> {});
  }

  private void queueAlbumChange(String path) {
    String newPath = random.nextBoolean() ? path + " renamed" : null;
    model.recordAlbumChange(path, newPath);
    Consumer<SimulatedProcess> action =
        process -> {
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
    outbox.add(new Request(null, action, _ -> world.counters.increment("changed albums")));
  }

  private DeliveryId queueDelivery(
      Id subject,
      Set<Id> baseRevisions,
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
    Delivery delivery = new Delivery(id, subject, baseRevisions, baseDeliveries, null, editMillis);
    Consumer<SimulatedProcess> action =
        process -> {
          if (process
              .tree
              .getEditor()
              .deliverEdit(delivery, editor -> edit.accept(process.tree, editor))) {
            model.recordApplication(id);
          }
        };
    outbox.add(new Request(delivery, action, handleSuccess));
    return id;
  }
}
