package hometree.api.offline;

import hometree.api.endpoint.CopyEdit;
import hometree.api.endpoint.EditEndpoints;
import hometree.api.endpoint.FolderEndpoints;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.replica.Replica;
import hometree.tree.Delivery;
import hometree.tree.DeliveryId;
import hometree.tree.Edit;
import hometree.tree.TreeEditor;
import hometree.tree.TreeReader;
import hometree.tree.TreeView;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the edits that a client has queued while it was offline, each at most once. */
public final class DeliveryEndpoints implements Endpoints {
  private static final Pattern DELIVERY_ID =
      Pattern.compile("(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})/([1-9][0-9]{0,14})");

  private static final Set<String> ENTRY_ACTIONS = Set.of("annotate", "link", "unlink");
  private static final long MAX_EDIT_MILLIS = Instant.parse("9999-12-31T23:59:59Z").toEpochMilli();

  private final Tree tree;
  private final SessionGate sessions;
  private final EditLeases leases;
  private final DeliveryBases bases;
  private final Replica replica;

  public DeliveryEndpoints(Node node) {
    this.tree = node.getTree();
    this.sessions = node.getSessionGate();
    this.leases = new EditLeases(tree, node.getReplica());
    this.bases = new DeliveryBases(node);
    this.replica = node.getReplica();
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("POST", "/v1/offline/edits", this::deliverEdit).withDeferredSessionCheck());
  }

  private void deliverEdit(Exchange exchange) throws IOException {
    JsonObject body =
        exchange.readJson(
            "delivery_id",
            "edited_at",
            "base_revisions",
            "base_values",
            "base_deliveries",
            "base_changes",
            "seen_entry",
            "seen_ancestor",
            "action",
            "id",
            "set",
            "add_tags",
            "remove_tags",
            "folder",
            "folder_id",
            "folder_delivery",
            "folder_revisions",
            "required_changes",
            "required_token",
            "tree_token");
    // A restored store may lack this delivery's receipt.
    sessions.awaitConfirmedState();
    sessions.awaitCurrentTree();
    String token = ReceiptEndpoints.findSeenToken(exchange, body);
    if (body.hasMember("required_changes") && !sessions.coversToken(token)) {
      try {
        applyDelivery(exchange, body, /* isBehind= */ true);
        return;
      } catch (HometreeException e) {
        // The changes that this member lacks may lift any refusal.
        if (e.getCode() == ErrorCode.STORAGE_FAILURE) {
          throw e;
        }
      }
    }
    sessions.awaitReadable(token, exchange.getQuery().getBoolean(Query.ALLOW_STALE));
    bases.requireBases(
        body,
        parseDelivery(body, exchange.getGrant(), List.of())
            .resolveBases(replica.getSnapshot(), parseBaseValues(body)));
    applyDelivery(exchange, body, /* isBehind= */ false);
  }

  private void applyDelivery(Exchange exchange, JsonObject body, boolean isBehind)
      throws IOException {
    List<CopyEdit> copyEdits = listCopyEdits(exchange.openTree(tree), body);
    Delivery delivery =
        parseDelivery(body, exchange.getGrant(), copyEdits)
            .resolveBases(replica.getSnapshot(), parseBaseValues(body));
    boolean isNew =
        tree.getEditor()
            .deliverEdit(
                delivery,
                editor -> {
                  if (isBehind && !hasDependencies(exchange, body, delivery, editor)) {
                    throw new HometreeException(
                        ErrorCode.REPLICA_BEHIND, "the edit depends on a missing change");
                  }
                  applyAction(exchange, body, copyEdits, editor);
                });
    Delivery.Receipt receipt = delivery.findReceipt(replica.getSnapshot());
    exchange.sendJson(json -> {
      json.writeBooleanField("duplicate", !isNew);
      if (receipt != null) {
        Json.writeText(json, "first_change", receipt.first());
        Json.writeText(json, "receipt", receipt.last());
      }
    });
  }

  /** On a member that is behind, a path may name another folder than the client has seen. */
  private boolean hasDependencies(
      Exchange exchange, JsonObject body, Delivery delivery, TreeEditor editor) {
    return sessions.coversToken(body.findString("required_token"))
        && delivery.canApplyTo(replica.getSnapshot(), parseIds(body, "required_changes"))
        && switch (body.requireString("action")) {
          case "link", "unlink" -> findFolderId(body, editor) != null;
          case "create_folder" -> {
            TreeReader view = exchange.openTree(tree);
            yield view.find(resolveFolderPath(view, body)) == null;
          }
          default -> true;
        };
  }

  static List<Id> parseIds(JsonObject body, String memberName) {
    return body.getStrings(memberName, TreeEditor.MAX_EDITS).stream().map(Id::parse).toList();
  }

  private static List<CopyEdit> listCopyEdits(TreeReader view, JsonObject body) {
    return body.requireString("action").equals("annotate")
        ? CopyEdit.listCopyEdits(view, parseEdit(Id.parse(body.requireString("id")), body))
        : List.of();
  }

  private static Edit parseEdit(Id id, JsonObject body) {
    return new Edit(
        id,
        body.getScalars("set"),
        body.getStrings("add_tags", EditEndpoints.MAX_TAGS_PER_EDIT),
        body.getStrings("remove_tags", EditEndpoints.MAX_TAGS_PER_EDIT),
        Map.of());
  }

  private void applyAction(
      Exchange exchange, JsonObject body, List<CopyEdit> copyEdits, TreeEditor deliveryEditor) {
    TreeReader view = exchange.openTree(tree);
    Grant grant = exchange.getGrant();
    String action = body.requireString("action");
    Id id = action.equals("create_folder") ? Id.NONE : resolveSubject(view, grant, body);
    List<Id> editedIds =
        Stream.concat(Stream.of(id), copyEdits.stream().map(edit -> edit.copy().id())).toList();
    TreeEditor editor = deliveryEditor.withBindings(view.listBindings(editedIds));
    Long leaseStartMillis = grant.isScoped() ? leases.findStartMillis(exchange, id) : null;
    if (leaseStartMillis == null && ENTRY_ACTIONS.contains(action)) {
      view.authorizeEdit(id);
    }
    switch (action) {
      case "annotate" ->
          editor.applyEdits(
              Stream.concat(Stream.of(parseEdit(id, body)), copyEdits.stream().map(CopyEdit::edit))
                  .toList());
      case "link" -> {
        Id folderId = findFolderId(body, editor);
        if (folderId != null && !grant.isScoped() && isDeletedMeanwhile(folderId, body)) {
          editor.addLinkToDeletedFolder(folderId, id);
        } else if (folderId != null && tree.getView().findById(folderId) == null) {
          // Reviving the folder would let a limited client undo the withdrawal of its files.
          view.authorizeDeletedFolder(folderId);
          editor.addInertLink(folderId, id);
        } else {
          writeLinks(view, body, editor, (writer, path) -> writer.addLinks(path, List.of(id)));
        }
      }
      case "unlink" -> {
        Id folderId = findFolderId(body, editor);
        if (folderId != null && tree.getView().findById(folderId) == null) {
          view.authorizeDeletedFolder(folderId);
          editor.removeLinkFromDeletedFolder(folderId, id);
        } else {
          writeLinks(view, body, editor, (writer, path) -> writer.removeLinks(path, List.of(id)));
        }
      }
      case "create_folder" -> {
        String path = resolveFolderPath(view, body);
        if (grant.isScoped()) {
          throw new HometreeException(
              ErrorCode.FORBIDDEN,
              "this client is limited to chosen folders and cannot create " + path);
        }
        // A group or a listed disk entry may have that name.
        if (view.find(path) == null || view.stat(path).folder() == null) {
          editor.createFolder(path, "", List.of());
        }
      }
      default ->
          throw new HometreeException(
              ErrorCode.INVALID_REQUEST,
              "\"action\" is \"" + action + "\": expected annotate, link, unlink or create_folder");
    }
    if (grant.isScoped() && !isInEditScope(tree.getScopedView(grant.folderIds()), id)) {
      if (isInEditScope(view, id)) {
        leases.putLease(exchange, id, System.currentTimeMillis());
      } else if (leaseStartMillis != null) {
        leases.putLease(exchange, id, leaseStartMillis);
      }
    }
  }

  /** A link into a placeholder that the client has seen as one restores nothing. */
  private boolean isDeletedMeanwhile(Id folder, JsonObject body) {
    TreeView view = tree.getView();
    return view.findById(folder) == null
        || (body.hasMember("folder_revisions")
            && view.hasUnseenDeletion(folder, parseIds(body, "folder_revisions")));
  }

  private void writeLinks(
      TreeReader view, JsonObject body, TreeEditor editor, BiConsumer<TreeEditor, String> edit) {
    Id folderId = findFolderId(body, editor);
    if (folderId != null && folderId.toString().equals(body.findString("folder_id"))) {
      FolderEndpoints.writeLinks(view, body, editor, edit);
      return;
    }
    String path =
        folderId == null
            ? resolveFolderPath(view, body)
            : Objects.requireNonNull(view.resolveId(folderId.toString()).path());
    view.authorizeLinks(path);
    edit.accept(editor, path);
  }

  /** A member that lacks {@code folder_id} may have applied the edit that created it. */
  private @Nullable Id findFolderId(JsonObject body, TreeEditor editor) {
    String id = body.findString("folder_id");
    String delivery = body.findString("folder_delivery");
    if (id != null && (delivery == null || replica.getSnapshot().covers(Id.parse(id)))) {
      return Id.parse(id);
    }
    return delivery == null
        ? null
        : editor.findCreatedFolder(parseDeliveryId("folder_delivery", delivery));
  }

  /** Returns {@code folder}, below the present path of {@code seen_ancestor} if that exists. */
  private static String resolveFolderPath(TreeReader view, JsonObject body) {
    String path = body.requireString("folder");
    Map<String, String> ancestor = body.getScalars("seen_ancestor");
    if (ancestor.isEmpty()) {
      return path;
    }
    String seenPath = ancestor.getOrDefault("path", "");
    if (!path.startsWith(seenPath + "/")) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"seen_ancestor\" is "
              + ancestor
              + ": expected the id and path of a folder above "
              + path);
    }
    Id id = Id.parse(ancestor.getOrDefault("id", ""));
    return showsEntry(view, id)
        ? view.resolveId(id.toString()).path() + path.substring(seenPath.length())
        : path;
  }

  private static boolean isInEditScope(TreeReader view, Id id) {
    return showsEntry(view, id) || view.isOmittedCopy(id);
  }

  private static boolean showsEntry(TreeReader view, Id id) {
    try {
      view.resolveId(id.toString());
      return true;
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  private Id resolveSubject(TreeReader view, Grant grant, JsonObject body) {
    Id id = Id.parse(body.requireString("id"));
    Delivery.SeenEntry seen = parseSeenEntry(body.getScalars("seen_entry"));
    return grant.isScoped() && seen != null && tree.getView().findById(id) == null
        ? Objects.requireNonNullElse(MovedFiles.findSuccessor(view, id, seen), id)
        : id;
  }

  private static Delivery parseDelivery(JsonObject body, Grant grant, List<CopyEdit> copyEdits) {
    Set<Id> baseRevisions = new HashSet<>(parseIds(body, "base_revisions"));
    for (CopyEdit edit : copyEdits) {
      if (baseRevisions.contains(edit.copy().shownRevision())) {
        baseRevisions.add(edit.copy().revision());
      }
    }
    String subject = body.findString("id");
    return new Delivery(
        parseDeliveryId("delivery_id", body.requireString("delivery_id")),
        subject == null ? Id.NONE : Id.parse(subject),
        baseRevisions,
        body.hasMember("base_deliveries")
            ? body.getStrings("base_deliveries", TreeEditor.MAX_EDITS).stream()
                .map(text -> parseDeliveryId("base_deliveries", text))
                .collect(Collectors.toSet())
            : null,
        grant.isScoped() ? null : parseSeenEntry(body.getScalars("seen_entry")),
        body.hasMember("edited_at") ? parseEditMillis(body.requireString("edited_at")) : null);
  }

  private static List<Delivery.BaseValue> parseBaseValues(JsonObject body) {
    if (!body.hasMember("base_values")) {
      return List.of();
    }
    return body.requireObjects("base_values", TreeEditor.MAX_EDITS).stream()
        .map(item -> item.restrictTo("revision", "field", "millis", "value"))
        .map(item ->
            new Delivery.BaseValue(
                Id.parse(item.requireString("revision")),
                item.requireString("field"),
                item.requireLong("millis", Long.MIN_VALUE, Long.MAX_VALUE),
                item.findString("value")))
        .toList();
  }

  private static long parseEditMillis(String text) {
    try {
      return Objects.checkIndex(Instant.parse(text).toEpochMilli(), MAX_EDIT_MILLIS);
    } catch (DateTimeException | ArithmeticException | IndexOutOfBoundsException _) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"edited_at\" is \"%s\": expected an RFC 3339 time from 1970 to 9999".formatted(text));
    }
  }

  private static DeliveryId parseDeliveryId(String memberName, String text) {
    Matcher matcher = DELIVERY_ID.matcher(text);
    if (!matcher.matches()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"%s\" has \"%s\": expected a UUID, \"/\" and a positive number"
              .formatted(memberName, text));
    }
    return new DeliveryId(UUID.fromString(matcher.group(1)), Long.parseLong(matcher.group(2)));
  }

  private static Delivery.@Nullable SeenEntry parseSeenEntry(Map<String, String> members) {
    if (members.isEmpty()) {
      return null;
    }
    try {
      return new Delivery.SeenEntry(
          members.getOrDefault("path", ""),
          Objects.checkIndex(Long.parseLong(members.getOrDefault("size", "")), Long.MAX_VALUE),
          Instant.parse(members.getOrDefault("modified", "")).toEpochMilli());
    } catch (NumberFormatException
        | IndexOutOfBoundsException
        | DateTimeException
        | ArithmeticException _) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "\"seen_entry\" is " + members + ": expected the path, size and modified of /v1/stat");
    }
  }
}
