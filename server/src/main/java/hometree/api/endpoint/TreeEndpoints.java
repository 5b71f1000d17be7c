package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.ContentSender;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Query;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.Entry;
import hometree.tree.EntryDetails;
import hometree.tree.Page;
import hometree.tree.PageRequest;
import hometree.tree.RuleSummary;
import hometree.tree.SortKey;
import hometree.tree.TreeReader;
import hometree.tree.column.TakenSources;
import java.io.IOException;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the tree: listings, searches, details and content. */
public final class TreeEndpoints implements Endpoints {
  private static final int EXPECTED_BYTES_PER_ENTRY = 280;
  private static final int MAX_ANCHORS = 9;
  private static final Pattern ANCHOR = Pattern.compile("([0-9]{1,9}):(.+)", Pattern.DOTALL);

  private final Node node;
  private final EntryWriter entryWriter;

  public TreeEndpoints(Node node) {
    this.node = node;
    entryWriter = new EntryWriter(node.getContentService());
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/list", this::sendListing)
            .withParameters(
                "path",
                "sort",
                "order",
                "directories_first",
                "limit",
                "cursor",
                "offset",
                "anchors",
                "annotations",
                "months"),
        Route.of("GET", "/v1/search", this::sendMatches)
            .withParameters(
                "rule",
                "sort",
                "order",
                "directories_first",
                "limit",
                "cursor",
                "offset",
                "anchors",
                "annotations",
                "months"),
        Route.of("GET", "/v1/stat", this::sendDetails).withParameters("path", "id"),
        Route.of("GET", "/v1/content", this::sendContent)
            .withParameters("path", "id", "revision", "download"));
  }

  /** Returns the {@code limit} parameter of a paged request. */
  public static int parseLimit(Query query) {
    return query.getInt("limit", 1, PageRequest.MAX_LIMIT, PageRequest.DEFAULT_LIMIT);
  }

  /** Returns the entry that exactly one of the parameters {@code path} and {@code id} names. */
  public static Entry resolveEntry(TreeReader view, Query query) {
    String id = findEntryId(query);
    return id == null ? view.resolve(query.requireString("path")) : view.resolveId(id);
  }

  private void sendListing(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    TreeReader view = exchange.openTree(node.getTree());
    String path = query.getString("path", "/");
    PageRequest request = parsePageRequest(query);
    sendPage(
        exchange,
        view,
        view.list(path, request),
        request.cursor() == null ? view.summarizeFolder(path) : RuleSummary.EMPTY,
        findMonths(query, request, () -> view.countListedMonths(path)));
  }

  private void sendMatches(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    TreeReader view = exchange.openTree(node.getTree());
    String rule = query.getString("rule", "");
    PageRequest request = parsePageRequest(query);
    sendPage(
        exchange,
        view,
        view.search(rule, request),
        request.cursor() == null ? view.summarizeSearch(rule) : RuleSummary.EMPTY,
        findMonths(query, request, () -> view.countMatchingMonths(rule)));
  }

  /** Returns the counts in the direction of {@code request}, or null unless it asks for them. */
  private static @Nullable Map<YearMonth, Integer> findMonths(
      Query query, PageRequest request, Supplier<NavigableMap<YearMonth, Integer>> countMonths) {
    if (!query.getBoolean("months") || request.cursor() != null) {
      return null;
    }
    return request.descending() ? countMonths.get().descendingMap() : countMonths.get();
  }

  private void sendPage(
      Exchange exchange,
      TreeReader view,
      Page<Entry> page,
      RuleSummary summary,
      @Nullable Map<YearMonth, Integer> months)
      throws IOException {
    String cursor = exchange.getQuery().findString("cursor");
    Json.ItemWriter<Entry> writer =
        exchange.getQuery().getBoolean("annotations")
            ? (json, entry) -> writeAnnotatedEntry(json, entry, view.findDetails(entry, cursor))
            : entryWriter;
    exchange.sendJson(
        json -> {
          EntryWriter.writePage(json, page, writer);
          json.writeNumberField("offset", page.offset());
          if (months != null) {
            Json.writeObjects(
                json,
                "months",
                List.copyOf(months.entrySet()),
                (item, month) -> {
                  Json.writeText(item, "month", month.getKey());
                  item.writeNumberField("count", month.getValue());
                });
          }
          if (summary.clutterCount() > 0) {
            json.writeNumberField("clutter_count", summary.clutterCount());
          }
          EntryWriter.writeRuleWarnings(json, summary);
          if (summary.isRelative()) {
            Json.writeText(
                json, "reference_date", view.getSnapshot().getHousehold().referenceDate());
          }
        },
        (page.entries().size() + 1) * EXPECTED_BYTES_PER_ENTRY);
  }

  private void writeAnnotatedEntry(JsonGenerator json, Entry entry, @Nullable EntryDetails details)
      throws IOException {
    entryWriter.writeMembers(json, entry);
    if (details != null && !details.tags().isEmpty()) {
      Json.writeStrings(json, "tags", details.tags());
    }
    if (details != null && details.attributes().containsKey(Fields.RATING)) {
      json.writeStringField("rating", details.attributes().get(Fields.RATING));
    }
  }

  private void sendDetails(Exchange exchange) throws IOException {
    TreeReader view = exchange.openTree(node.getTree());
    String id = findEntryId(exchange.getQuery());
    EntryDetails details =
        id == null ? view.stat(exchange.getQuery().requireString("path")) : view.statById(id);
    exchange.sendJson(json -> {
      entryWriter.writeEntry(json, details.entry(), details.path());
      if (!details.entry().isDirectory()) {
        json.writeStringField(
            "taken_source", TakenSources.getSource(view.getSnapshot(), details.entry().recordId()));
      }
      EntryWriter.writeAnnotations(json, details);
    });
  }

  private void sendContent(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    String revision = query.findString("revision");
    Entry entry = resolveEntry(exchange.openTree(node.getTree()), query);
    // Only a file of this device is checked against its disk.
    if (!node.getReplica().getDeviceId().equals(entry.host())
        && !query.getBoolean(Query.ALLOW_STALE)) {
      node.getSessionGate().awaitCurrentTree();
    }
    new ContentSender(node.getContentService(), exchange.createReadAuthorizer(node))
        .sendFile(
            exchange,
            entry,
            entry.path() == null ? query.requireString("path") : entry.path(),
            revision == null ? null : Id.parse(revision),
            query.getBoolean("download"));
  }

  public static PageRequest parsePageRequest(Query query) {
    return new PageRequest(
        SortKey.parse(query.getString("sort", "name")),
        query.getChoice("order", "asc", "desc").equals("desc"),
        query.getBoolean("directories_first"),
        query.getInt("offset", 0, Integer.MAX_VALUE, 0),
        parseAnchors(query.findString("anchors")),
        parseLimit(query),
        query.findString("cursor"));
  }

  private static List<PageRequest.Anchor> parseAnchors(@Nullable String text) {
    if (text == null) {
      return List.of();
    }
    List<PageRequest.Anchor> anchors = new ArrayList<>();
    // The ID of a group contains its name, which may contain a comma.
    for (String item : text.split(",(?=[0-9]+:)", -1)) {
      Matcher matcher = ANCHOR.matcher(item);
      if (!matcher.matches() || anchors.size() == MAX_ANCHORS) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "query parameter \"anchors\" is \"%s\"; expected up to %d pairs INDEX:ID, separated by commas"
                .formatted(text, MAX_ANCHORS));
      }
      anchors.add(new PageRequest.Anchor(matcher.group(2), Integer.parseInt(matcher.group(1))));
    }
    return anchors;
  }

  /** Returns the {@code id} parameter, or null if the entry is named by {@code path}. */
  private static @Nullable String findEntryId(Query query) {
    String id = query.findString("id");
    if ((id == null) == (query.findString("path") == null)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "give exactly one of the query parameters \"path\" and \"id\"");
    }
    return id;
  }
}
