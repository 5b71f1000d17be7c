package hometree.tree;

import hometree.codec.BodyCodec;
import hometree.index.Household;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.tree.column.Kind;
import hometree.tree.column.Names;
import hometree.tree.column.ReferenceOrder;
import hometree.tree.column.TestKinds;
import hometree.tree.listing.Location;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.name.EntryNames;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tree as docs/tree.md defines it, computed naively from a map of winners. It shares only name
 * folding, the suffix format and the names under {@code /Devices} with the product.
 */
final class ReferenceTree {
  static final List<String> RULES =
      List.of(
          "",
          "",
          "kind:photo",
          "tag:red",
          "-tag:red",
          "copies:>1",
          "show:copies",
          "path:alpha",
          "alpha",
          "red",
          "cafe",
          "clutter:only",
          "clutter:exclude",
          "taken:2019",
          "modified:past-14d",
          "under:/Devices/nas/media/alpha",
          "size:>=0");

  private static final Set<String> WORDS = Set.of("alpha", "red", "cafe");
  private static final Set<String> RULES_WITHOUT_CLUTTER =
      Set.of(
          "alpha",
          "red",
          "cafe",
          "kind:photo",
          "taken:2019",
          "modified:past-14d",
          "clutter:exclude");

  /** A disk entry in one listing; {@code nameId} is the entity whose records hold its name. */
  record Item(Id id, Id nameId, String baseName, String name) {}

  /** The names of the subfolders, and the disk entries, of one path. */
  record Directory(List<String> subfolders, List<Item> items) {}

  final Map<String, Directory> directories = new TreeMap<>();
  final Map<Id, String> canonicalPaths = new HashMap<>();
  final ReferenceCopies copies;

  private final Map<RecordKey, Revision> winners;
  private final Map<Id, Body> entities = new TreeMap<>();
  private final Map<Id, List<Id>> neighbors = new HashMap<>();
  private final Set<Id> annotatedIds = new HashSet<>();
  private final Household household;
  private final ReferenceClutter clutter;
  private final Set<Map.Entry<Id, String>> childNames = new HashSet<>();
  private final Map<Id, String> diskPaths = new HashMap<>();
  private final Map<Id, String> deviceNames = new HashMap<>();
  private final Map<Id, List<Id>> diskChildren;
  private final Map<Id, List<Id>> folderChildren;
  private final Set<String> annotationFields = new HashSet<>();

  ReferenceTree(Map<RecordKey, Revision> winners, Household household) {
    this.winners = Map.copyOf(winners);
    this.household = household;
    winners.forEach((key, winner) -> {
      if (key.isEntity()) {
        entities.put(key.subject(), winner.body());
        if (!winner.body().deleted() && winner.body().type() == RecordType.FILE) {
          childNames.add(
              Map.entry(winner.body().parent(), Names.foldText(getDiskName(key.subject()))));
        }
      } else if (Fields.isAnnotation(key.field())) {
        annotatedIds.add(key.subject());
        annotationFields.add(key.field());
      } else if (key.field().startsWith(Fields.EDGE_PREFIX)
          && isLive(key)
          && isLive(new RecordKey(winner.body().parent(), Fields.EDGE_PREFIX + key.subject()))) {
        neighbors
            .computeIfAbsent(key.subject(), _ -> new ArrayList<>())
            .add(winner.body().parent());
      }
    });
    clutter =
        new ReferenceClutter(
            this.winners, (parent, name) -> childNames.contains(Map.entry(parent, name)));
    diskChildren = findChildren(RecordType::isDiskEntry, RecordType.DIRECTORY);
    folderChildren = findChildren(type -> type == RecordType.FOLDER, RecordType.FOLDER);
    addDevices();
    List<Id> entriesOnVolumes =
        deviceNames.keySet().stream()
            .filter(id -> !"Lost and found".equals(deviceNames.get(id)))
            .toList();
    copies = new ReferenceCopies(this.winners, household, entriesOnVolumes, this::rankAnnotations);
    addFolder("", List.of(Id.NONE), new Folder("", "", List.of()));
  }

  long countFiles() {
    return canonicalPaths.keySet().stream()
        .filter(id -> getBody(id).type() == RecordType.FILE)
        .count();
  }

  /** Returns the names of one directory in the order of a listing. */
  List<String> listNames(Directory directory, SortKey sort, boolean descending) {
    Comparator<String> byName = ReferenceOrder.NAMES;
    Comparator<Item> order =
        switch (sort) {
          case NAME ->
              Comparator.comparing(Item::baseName, byName)
                  .thenComparing(Item::nameId)
                  .thenComparing(item -> !item.id().equals(item.nameId()));
          case MODIFIED -> Comparator.comparingLong(item -> getBody(item.id()).modifiedMillis());
          case TAKEN -> Comparator.comparing(item -> getTaken(item.id()));
          case SIZE -> Comparator.comparingLong(item -> getBody(item.id()).size());
        };
    List<String> subfolders = directory.subfolders().stream().sorted(byName).toList();
    List<String> items =
        directory.items().stream().sorted(order.thenComparing(Item::id)).map(Item::name).toList();
    List<String> names = new ArrayList<>(descending ? subfolders.reversed() : subfolders);
    names.addAll(descending ? items.reversed() : items);
    return names;
  }

  List<Id> findMatches(String rule) {
    return findMatches(rule, false);
  }

  List<Id> findSearchResults(String rule) {
    return findMatches(rule, WORDS.contains(rule) || rule.equals("tag:red"));
  }

  private List<Id> findMatches(String rule, boolean listsDirectories) {
    String under =
        rule.startsWith("under:") ? findDirectoryPath("devices", "nas", "media", "alpha") : null;
    Predicate<Id> predicate =
        switch (rule) {
          case "" -> _ -> false;
          case "kind:photo" -> id -> TestKinds.classifyName(getDiskName(id)) == Kind.PHOTO;
          case "tag:red" -> id -> findProperty(id, "tag:red") != null;
          case "path:alpha" -> id -> diskPaths.getOrDefault(id, "").contains("alpha");
          case "taken:2019" -> id -> getTaken(id).getYear() == 2019;
          case "modified:past-14d" ->
              id ->
                  copies.getGroup(id).stream()
                      .map(this::getModified)
                      .noneMatch(household.referenceDate().minusDays(14).atStartOfDay()::isAfter);
          case "-tag:red" ->
              id ->
                  copies.getGroup(id).stream()
                      .allMatch(copy -> findProperty(copy, "tag:red") == null);
          case "copies:>1" -> id -> copies.countDevices(id) > 1;
          case "alpha", "red", "cafe" -> id -> hasWord(id, rule);
          case "clutter:only" -> this::isClutter;
          case "clutter:exclude", "size:>=0", "show:copies" -> _ -> true;
          default ->
              id -> under != null && canonicalPaths.getOrDefault(id, "").startsWith(under + "/");
        };
    List<Id> matches =
        canonicalPaths.keySet().stream()
            .filter(id ->
                getBody(id).type() == RecordType.FILE
                    || (listsDirectories
                        && getBody(id).type() == RecordType.DIRECTORY
                        && !getBody(id).deleted()))
            .filter(id ->
                predicate.test(id) && listAncestors(id).stream().noneMatch(this::hasHiddenFlag))
            .filter(id -> !RULES_WITHOUT_CLUTTER.contains(rule) || !isClutter(id))
            .filter(id -> copies.getGroup(id).stream().noneMatch(this::hasHiddenFlag))
            .toList();
    return rule.equals("show:copies") ? matches : copies.selectPreferredFiles(matches);
  }

  private boolean hasWord(Id id, String word) {
    return Stream.of(getDiskName(id), findProperty(id, Fields.DISPLAY_NAME))
            .anyMatch(name -> name != null && Names.foldText(name).replace('é', 'e').contains(word))
        || findProperty(id, Fields.TAG_PREFIX + word) != null
        || listAncestors(id).stream()
            .anyMatch(ancestor ->
                List.of(Names.foldText(getDiskName(ancestor)).replace('é', 'e').split("[ ._]"))
                    .contains(word));
  }

  private boolean isClutter(Id id) {
    List<ReferenceClutter.Node> chain = new ArrayList<>();
    if (getBody(id).type() == RecordType.FILE) {
      chain.add(createNode(id, getBody(id).parent()));
    }
    listAncestors(id)
        .forEach(each -> chain.add(createNode(each, getShownParent(each, RecordType.DIRECTORY))));
    return clutter.isClutter(chain);
  }

  private ReferenceClutter.Node createNode(Id id, Id parent) {
    return new ReferenceClutter.Node(
        id,
        parent,
        Names.foldText(getDiskName(id)),
        Names.foldText(diskPaths.getOrDefault(id, "")),
        getBody(id).type() == RecordType.DIRECTORY);
  }

  /** For rules, an entry is in the directory that its record names, also at the cut of a cycle. */
  private List<Id> listAncestors(Id id) {
    return Stream.iterate(
            getBody(id).parent(),
            next -> !next.isNone() && getBody(next).type() == RecordType.DIRECTORY,
            next -> getShownParent(next, RecordType.DIRECTORY))
        .toList();
  }

  private int rankAnnotations(Id id) {
    if (findProperty(id, Fields.DISPLAY_NAME) != null && takesDisplayName(id)) {
      return 2;
    }
    // A value that has lost to a removal on another member is an open conflict, and counts.
    boolean hasValue =
        listMembers(id).stream()
            .flatMap(member -> annotationFields.stream().map(field -> new RecordKey(member, field)))
            .anyMatch(this::isLive);
    return hasValue ? 1 : 0;
  }

  private boolean hasHiddenFlag(Id id) {
    return "true".equals(findProperty(id, Fields.HIDDEN));
  }

  private @Nullable String findDirectoryPath(String... segments) {
    String path = "";
    for (String segment : segments) {
      Directory directory =
          path.isEmpty() ? new Directory(List.of("Devices"), List.of()) : directories.get(path);
      List<String> names = new ArrayList<>();
      if (directory != null) {
        directory.subfolders().stream().filter(segment::equalsIgnoreCase).forEach(names::add);
        directory.items().stream()
            .filter(item -> item.baseName().equals(segment))
            .forEach(item -> names.add(item.name()));
      }
      if (names.size() != 1) {
        return null;
      }
      path += "/" + names.getFirst();
    }
    return path;
  }

  /** Returns the shown children of each container; those of {@link Id#NONE} are at the top. */
  private Map<Id, List<Id>> findChildren(
      Predicate<RecordType> isChildType, RecordType containerType) {
    Set<Id> shown = new HashSet<>();
    entities.forEach((id, body) -> {
      if (isChildType.test(body.type()) && !isDeleted(id)) {
        for (Id next = id;
            !next.isNone() && isChildType.test(getBody(next).type());
            next = getShownParent(next, containerType)) {
          shown.add(next);
        }
      }
    });
    return shown.stream()
        .sorted()
        .collect(Collectors.groupingBy(id -> getShownParent(id, containerType)));
  }

  private Id getShownParent(Id id, RecordType containerType) {
    List<Id> chain = new ArrayList<>();
    Id next = id;
    while (!next.isNone() && getBody(next).type() == containerType && !chain.contains(next)) {
      chain.add(next);
      next = getBody(next).parent();
    }
    Id parent = getBody(id).parent();
    boolean isCut = !chain.isEmpty() && next.equals(id) && Collections.min(chain).equals(id);
    boolean isContainer =
        !parent.isNone()
            && List.of(containerType, RecordType.VOLUME).contains(getBody(parent).type());
    return isCut || !isContainer ? Id.NONE : parent;
  }

  private void addDevices() {
    DeviceNamespace namespace = DeviceNamespace.derive(household);
    List<String> names = new ArrayList<>();
    for (DeviceNamespace.DeviceNode device : namespace.devices()) {
      names.add(device.name());
      directories.put(
          "/Devices/" + device.name(),
          new Directory(
              device.volumes().stream().map(DeviceNamespace.VolumeNode::name).toList(), List.of()));
    }
    for (Map.Entry<Id, Volume> entry : household.volumes().entrySet()) {
      if (!household.retiredVolumes().contains(entry.getKey())) {
        DeviceNamespace.VolumeNode node =
            Objects.requireNonNull(namespace.volumes().get(entry.getKey()));
        addDiskDirectory(node.getPath(), node.getPath(), node.id(), node.deviceName());
        if (entry.getValue().portable()) {
          names.add(node.name());
        }
      }
    }
    if (diskChildren.containsKey(Id.NONE)) {
      names.add("Lost and found");
      addDiskDirectory(
          "/Devices/Lost and found", "/Devices/Lost and found", Id.NONE, "Lost and found");
    }
    directories.put("/Devices", new Directory(names, List.of()));
  }

  private void addDiskDirectory(String path, String diskPath, Id container, String deviceName) {
    List<Item> items =
        createItems(diskChildren.getOrDefault(container, List.of()), false, List.of());
    directories.put(path, new Directory(List.of(), items));
    for (Item item : items) {
      canonicalPaths.put(item.id(), path + "/" + item.name());
      diskPaths.put(item.id(), diskPath + "/" + item.baseName());
      deviceNames.put(item.id(), deviceName);
      if (getBody(item.id()).type() == RecordType.DIRECTORY) {
        addDiskDirectory(
            path + "/" + item.name(), diskPath + "/" + item.baseName(), item.id(), deviceName);
      }
    }
  }

  private void addFolder(String path, List<Id> records, Folder folder) {
    Map<String, List<Id>> merged =
        records.stream()
            .flatMap(id -> folderChildren.getOrDefault(id, List.of()).stream())
            .sorted(Comparator.comparing(this::isDeleted).thenComparing(id -> id))
            .collect(
                Collectors.groupingBy(
                    id -> Names.foldText(getFolder(id).name()) + "\n" + getFolder(id).rule()));
    List<String> reserved = path.isEmpty() ? List.of("Devices") : List.of();
    List<String> siblings = new ArrayList<>(reserved);
    merged.values().forEach(ids -> siblings.add(getFolder(ids.getFirst()).name()));
    List<String> subfolders = new ArrayList<>(reserved);
    for (List<Id> ids : merged.values()) {
      Folder child = getFolder(ids.getFirst());
      boolean clashes = siblings.stream().filter(child.name()::equalsIgnoreCase).count() > 1;
      subfolders.add(EntryNames.getUniqueName(child.name(), ids.getFirst(), clashes));
      addFolder(path + "/" + subfolders.getLast(), ids, child);
    }
    Set<Id> members = new HashSet<>();
    records.forEach(id ->
        findLinks(id).stream()
            .filter(link -> isPrimary(link, canonicalPaths::containsKey) && !isHidden(link))
            .forEach(members::add));
    members.addAll(
        findMatches(folder.rule()).stream()
            .filter(id ->
                folder.rule().equals("show:copies")
                    || Collections.disjoint(copies.getGroup(id), members))
            .toList());
    addGroup(path, subfolders, List.copyOf(members), folder.groupBy());
  }

  private void addGroup(
      String path, List<String> fixedSubfolders, List<Id> members, List<String> keys) {
    if (keys.isEmpty()) {
      directories.put(
          path.isEmpty() ? "/" : path,
          new Directory(fixedSubfolders, createItems(members, true, fixedSubfolders)));
      return;
    }
    List<String> subfolders = new ArrayList<>(fixedSubfolders);
    members.stream()
        .collect(Collectors.groupingBy(id -> getGroupName(id, keys.getFirst())))
        .forEach((name, group) -> {
          subfolders.add(
              fixedSubfolders.contains(name)
                  ? EntryNames.appendSuffix(name, Location.OfGroup.getSuffixId(name))
                  : name);
          addGroup(
              path + "/" + subfolders.getLast(), List.of(), group, keys.subList(1, keys.size()));
        });
    directories.put(path, new Directory(subfolders, List.of()));
  }

  private String getGroupName(Id id, String key) {
    LocalDateTime taken = getTaken(id);
    String extension = Names.getExtension(getDiskName(id));
    return switch (key) {
      case "year" -> "%04d".formatted(taken.getYear());
      case "month" -> "%02d".formatted(taken.getMonthValue());
      case "day" ->
          "%04d-%02d-%02d".formatted(taken.getYear(), taken.getMonthValue(), taken.getDayOfMonth());
      case "kind" -> TestKinds.classifyName(getDiskName(id)).getWireName();
      case "ext" -> extension.isEmpty() ? "(none)" : extension;
      default -> Objects.requireNonNull(deviceNames.get(id));
    };
  }

  private List<Item> createItems(List<Id> ids, boolean usesDisplayNames, List<String> subfolders) {
    Map<Id, String> names = new HashMap<>();
    Map<Id, Id> nameIds = new HashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    subfolders.forEach(name -> counts.put(Names.foldText(name), 1));
    for (Id id : ids) {
      String displayName =
          usesDisplayNames && takesDisplayName(id) ? findProperty(id, Fields.DISPLAY_NAME) : null;
      if (displayName != null) {
        nameIds.put(id, findWinner(id, Fields.DISPLAY_NAME).orElseThrow().key().subject());
      }
      String name = displayName == null ? getDiskName(id) : displayName;
      names.put(id, name);
      counts.merge(Names.foldText(name), 1, Integer::sum);
    }
    List<Item> items = new ArrayList<>();
    Map<Id, List<Id>> livePhotos = usesDisplayNames ? copies.findLivePhotos(names) : Map.of();
    names.forEach((id, name) -> {
      List<Id> files = livePhotos.getOrDefault(id, List.of(id));
      boolean clashes =
          files.stream()
              .map(file -> Names.foldText(names.getOrDefault(file, "")))
              .anyMatch(folded -> counts.getOrDefault(folded, 0) > 1);
      items.add(
          new Item(
              id,
              nameIds.getOrDefault(id, id),
              name,
              files.size() > 1 && (clashes || EntryNames.requiresSuffix(name))
                  ? EntryNames.appendPairSuffix(name, files.getFirst(), files.getLast())
                  : EntryNames.getUniqueName(name, id, clashes)));
    });
    return items;
  }

  private List<Id> findLinks(Id folder) {
    String field = Fields.LINK_PREFIX + folder;
    return entities.keySet().stream().filter(id -> findProperty(id, field) != null).toList();
  }

  private boolean isHidden(Id id) {
    return !id.isNone()
        && (hasHiddenFlag(id) || isHidden(getShownParent(id, RecordType.DIRECTORY)));
  }

  private boolean takesDisplayName(Id id) {
    Predicate<Id> isLiveAndShown =
        member -> !getBody(member).deleted() && canonicalPaths.containsKey(member);
    return isPrimary(
        id, listMembers(id).stream().anyMatch(isLiveAndShown) ? isLiveAndShown : _ -> true);
  }

  private boolean isPrimary(Id id, Predicate<Id> isEligible) {
    return listMembers(id).stream()
        .filter(isEligible)
        .max(
            Comparator.<Id, Boolean>comparing(member -> !isOnRetiredDevice(member))
                .thenComparing(annotatedIds::contains)
                .thenComparing(
                    member -> Objects.requireNonNull(winners.get(RecordKey.ofEntity(member)))))
        .equals(Optional.of(id));
  }

  private boolean isOnRetiredDevice(Id entry) {
    Set<Id> visited = new HashSet<>();
    for (Id id = entry; !id.isNone() && visited.add(id); id = getBody(id).parent()) {
      Volume volume = household.volumes().get(id);
      if (volume != null) {
        return !volume.portable() && household.retiredDevices().contains(volume.host());
      }
    }
    return false;
  }

  private List<Id> listMembers(Id id) {
    List<Id> members = new ArrayList<>(List.of(id));
    for (int index = 0; index < members.size(); index++) {
      for (Id neighbor : neighbors.getOrDefault(members.get(index), List.of())) {
        if (!members.contains(neighbor)) {
          members.add(neighbor);
        }
      }
    }
    return members;
  }

  private Optional<Revision> findWinner(Id id, String field) {
    return listMembers(id).stream()
        .flatMap(member -> Stream.ofNullable(winners.get(new RecordKey(member, field))))
        .max(Comparator.naturalOrder());
  }

  private @Nullable String findProperty(Id id, String field) {
    return findWinner(id, field)
        .map(Revision::body)
        .filter(body -> !body.deleted())
        .map(Body::decodeText)
        .orElse(null);
  }

  /** No deletion of {@link RandomHousehold} has seen a link, so any link keeps its folder. */
  private boolean isDeleted(Id id) {
    return getBody(id).deleted()
        && annotatedIds.stream()
            .noneMatch(entry -> isLive(new RecordKey(entry, Fields.LINK_PREFIX + id)));
  }

  private boolean isLive(RecordKey key) {
    Revision winner = winners.get(key);
    return winner != null && !winner.body().deleted();
  }

  private Folder getFolder(Id id) {
    Body body = getBody(id);
    Folder folder =
        body.data().length == 0 ? new Folder("", "", List.of()) : BodyCodec.decodeFolder(body);
    return isDeleted(id) ? new Folder(folder.name(), "", List.of()) : folder;
  }

  private LocalDateTime getTaken(Id id) {
    long seconds = getBody(id).takenSeconds();
    return seconds == Body.NO_DATE
        ? getModified(id)
        : LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC);
  }

  private LocalDateTime getModified(Id id) {
    return LocalDateTime.ofInstant(
        Instant.ofEpochSecond(Math.floorDiv(getBody(id).modifiedMillis(), 1000)),
        ZoneId.of(household.timeZone().id()));
  }

  private String getDiskName(Id id) {
    return Names.decodeName(getBody(id).data());
  }

  private Body getBody(Id id) {
    return Objects.requireNonNull(entities.get(id));
  }
}
