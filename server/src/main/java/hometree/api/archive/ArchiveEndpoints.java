package hometree.api.archive;

import hometree.content.Availability;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.runtime.BytePool;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import hometree.tree.Entry;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.SortKey;
import hometree.tree.TreeEditor;
import hometree.tree.TreeReader;
import hometree.tree.name.TreePaths;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes and sends the archive of a folder, of a rule's matches or of selected entries. */
public final class ArchiveEndpoints implements Endpoints {
  /** The entries {@code ids}, as the listing of the path {@code parent} shows them. */
  private record Selection(List<String> ids, @Nullable String parent) {}

  private static final int MAX_SELECTION_COUNT = 8;

  private final Node node;

  /** A download can take hours, so all of them together leave half of the share to other jobs. */
  private final BytePool archivePool =
      new BytePool(ResourceBudget.PROCESS.getShareBytes(HeapShare.JOBS) / 2);

  /** By token, oldest first. A browser downloads by URL, which is too short for the IDs. */
  private final SequencedMap<String, Selection> selections = new LinkedHashMap<>();

  public ArchiveEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/archive", this::sendArchive)
            .withParameters("path", "rule", "selection", "skip_unavailable"),
        Route.of("GET", "/v1/archive/summary", this::sendSummary)
            .withParameters("path", "rule", "selection"),
        Route.of("POST", "/v1/archive/selections", this::createSelection));
  }

  private void createSelection(Exchange exchange) throws IOException {
    TreeReader view = exchange.openTree(node.getTree());
    JsonObject request = exchange.readJson("ids", "parent");
    List<String> ids =
        request.requireStrings("ids", TreeEditor.MAX_EDITS).stream()
            .map(id -> view.resolveId(id).id())
            .distinct()
            .toList();
    String token = UUID.randomUUID().toString();
    synchronized (selections) {
      selections.put(token, new Selection(ids, request.findString("parent")));
      if (selections.size() > MAX_SELECTION_COUNT) {
        selections.pollFirstEntry();
      }
    }
    exchange.sendJson(json -> json.writeStringField("selection", token));
  }

  private void sendSummary(Exchange exchange) throws IOException {
    TreeReader view = exchange.openTree(node.getTree());
    try (ArchivePlan plan = new ArchivePlan(view, archivePool)) {
      addMembers(plan, view, exchange.getQuery());
      exchange.sendJson(json -> {
        json.writeNumberField("file_count", streamFiles(plan).count());
        json.writeNumberField("byte_count", streamFiles(plan).mapToLong(Entry::size).sum());
        Json.writeObjects(
            json,
            "unavailable",
            countOfflineFiles(plan).entrySet(),
            (item, device) -> {
              item.writeStringField("device", device.getKey());
              item.writeNumberField("file_count", device.getValue());
            });
      });
    }
  }

  private void sendArchive(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    boolean skipsUnavailable = query.getBoolean("skip_unavailable");
    TreeReader view = exchange.openTree(node.getTree());
    try (ArchivePlan plan = new ArchivePlan(view, archivePool)) {
      addMembers(plan, view, query);
      String name = getArchiveName(view, query);
      OutputStream body = ZipWriter.openDownload(exchange, name);
      if (!exchange.isHead()) {
        ArchiveWriter.writeArchive(
            plan,
            node.getContentService(),
            exchange.createReadAuthorizer(node),
            exchange.getGrant(),
            skipsUnavailable,
            body);
      }
    }
  }

  /** Returns the name of the folder or the only selected directory, and otherwise "". */
  private String getArchiveName(TreeReader view, Query query) {
    String token = query.findString("selection");
    if (token == null) {
      return view.resolve(query.getString("path", "/")).name();
    }
    List<String> ids = getSelection(token).ids();
    Entry entry = ids.size() == 1 ? view.resolveId(ids.getFirst()) : null;
    return entry != null && entry.isDirectory() ? entry.name() : "";
  }

  private void addMembers(ArchivePlan plan, TreeReader view, Query query) {
    String path = query.findString("path");
    String rule = query.findString("rule");
    if (Stream.of(path, rule, query.findString("selection")).filter(Objects::nonNull).count()
        != 1) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "give exactly one of the query parameters \"path\", \"rule\" and \"selection\"");
    }
    if (path != null) {
      String prefix = path.endsWith("/") ? path : path + "/";
      view.iterate(path, 0)
          .forEachRemaining(entry -> plan.addSubtree(prefix + entry.name(), entry));
    } else if (rule != null) {
      PageRequest request = PageRequest.ofFirst(SortKey.NAME, false, PageRequest.DEFAULT_LIMIT);
      do {
        Page<Entry> page = view.search(rule, request);
        page.entries().stream()
            .filter(entry -> !entry.isDirectory())
            .forEach(entry -> addAtCanonicalPath(plan, entry));
        request = request.withCursor(page.nextCursor());
      } while (request.cursor() != null);
    } else {
      addSelection(plan, view, getSelection(query.requireString("selection")));
    }
  }

  /** Below an album, a directory omits the hidden entries that it has at its canonical path. */
  private static void addSelection(ArchivePlan plan, TreeReader view, Selection selection) {
    Map<String, String> directoryPaths = new HashMap<>();
    String parent = selection.parent();
    if (parent != null
        && selection.ids().stream().map(view::resolveId).anyMatch(Entry::isDirectory)) {
      view.iterate(parent, 0)
          .forEachRemaining(entry -> {
            if (entry.isDirectory()) {
              directoryPaths.put(entry.id(), TreePaths.joinPath(parent, entry.name()));
            }
          });
    }
    for (String id : selection.ids()) {
      Entry entry = view.resolveId(id);
      plan.addSubtree(
          directoryPaths.getOrDefault(entry.id(), Objects.requireNonNull(entry.path())), entry);
    }
  }

  private static void addAtCanonicalPath(ArchivePlan plan, Entry entry) {
    plan.addSubtree(Objects.requireNonNull(entry.path()), entry);
  }

  private Selection getSelection(String token) {
    synchronized (selections) {
      Selection selection = selections.get(token);
      if (selection == null) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND,
            "selection \"" + token + "\" has expired: start the download again");
      }
      return selection;
    }
  }

  private Map<String, Long> countOfflineFiles(ArchivePlan plan) {
    return streamFiles(plan)
        .filter(entry -> node.getContentService().getAvailability(entry) == Availability.OFFLINE)
        .collect(Collectors.groupingBy(Entry::device, TreeMap::new, Collectors.counting()));
  }

  private static Stream<Entry> streamFiles(ArchivePlan plan) {
    return plan.getMembers().stream()
        .map(ArchivePlan.Member::entry)
        .filter(entry -> !entry.isDirectory());
  }
}
