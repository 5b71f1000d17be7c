package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.index.Household;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.Volume;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.scan.RescanInterval;
import hometree.scan.VolumeManager;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.ScanProgress;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.ManagedFlag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Adds, lists, rescans and removes volumes. */
public final class VolumeEndpoints implements Endpoints {
  private static final int MAX_EXCLUDED_PATHS = 10_000;

  private final Node node;
  private final VolumeManager volumes;

  public VolumeEndpoints(Node node) {
    this.node = node;
    this.volumes = node.getVolumeManager();
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/volumes", this::sendVolumes)
            .withParameters("volume")
            .withoutSessionCheck(),
        Route.of("POST", "/v1/volumes", this::addVolume)
            .withRequiredRole(Route.Role.OWNER)
            .withDeferredSessionCheck(),
        Route.of("DELETE", "/v1/volumes", this::removeVolume)
            .withParameters("volume")
            .withRequiredRole(Route.Role.OWNER),
        Route.of("POST", "/v1/volumes/restore", this::restoreVolume)
            .withParameters("volume")
            .withRequiredRole(Route.Role.OWNER),
        Route.of("POST", "/v1/volumes/settings", this::updateSettings)
            .withParameters("volume", "rescan_minutes")
            .withRequiredRole(Route.Role.OWNER),
        Route.of("POST", "/v1/volumes/rescan", this::rescanVolumes).withParameters("volume"),
        Route.of("POST", "/v1/volumes/accept", this::acceptVolume)
            .withParameters("volume")
            .withRequiredRole(Route.Role.OWNER));
  }

  /** Only the owner learns the names of what this device does not share. */
  static List<VolumeStatus> restrictToGrant(List<VolumeStatus> volumes, Grant grant) {
    return grant.equals(Grant.OWNER)
        ? volumes
        : volumes.stream().map(VolumeStatus::omitWithheldNames).toList();
  }

  /** Writes a volume of this device, without its ignore rules. */
  static void writeLocalVolume(JsonGenerator json, VolumeStatus volume, String deviceName)
      throws IOException {
    writeIdentity(json, volume.id(), volume.name(), deviceName, volume.portable());
    json.writeStringField("path", volume.path());
    json.writeStringField("state", volume.state().name().toLowerCase(Locale.ROOT));
    json.writeNumberField("scanned_count", volume.scannedEntryCount());
    json.writeNumberField("known_count", volume.knownEntryCount());
    json.writeNumberField("pending_capture_date_count", volume.pendingCaptureDateCount());
    json.writeNumberField("ignored_count", volume.countIgnored());
    json.writeBooleanField("fully_watched", volume.fullyWatched());
    json.writeStringField(
        "last_scan",
        volume.lastScanMillis() == 0 ? null : Timestamps.formatInstant(volume.lastScanMillis()));
    List<String> errors = new ArrayList<>();
    if (volume.message() != null) {
      errors.add(volume.message());
    }
    Stream.concat(volume.problems().stream(), volume.warnings().stream())
        .forEach(problem -> errors.add(problem.path() + ": " + problem.message()));
    Json.writeStrings(json, "errors", errors);
  }

  private void sendVolumes(Exchange exchange) throws IOException {
    Household household = node.getReplica().getSnapshot().getHousehold();
    Map<Id, Json.MemberWriter> writers = new LinkedHashMap<>();
    for (VolumeStatus volume : restrictToGrant(volumes.listVolumes(), exchange.getGrant())) {
      writers.put(volume.id(), json -> writeDetails(json, volume));
    }
    household
        .volumes()
        .forEach((id, volume) -> {
          if (!household.retiredVolumes().contains(id)) {
            writers.putIfAbsent(id, json -> writeRemoteVolume(json, id, volume, household));
          }
        });
    String selected = exchange.getQuery().findString("volume");
    if (selected != null) {
      writers.keySet().retainAll(List.of(volumes.resolveVolume(selected)));
    }
    exchange.sendJson(json -> {
      Json.writeObjects(
          json, "volumes", writers.values(), (item, writer) -> writer.writeMembers(item));
      Json.writeObjects(
          json,
          "removed_volumes",
          volumes.listRestorableVolumes().entrySet(),
          (item, removed) -> {
            Volume volume = removed.getValue();
            writeIdentity(
                item,
                removed.getKey(),
                volume.name(),
                household.getDeviceName(volume.host()),
                volume.portable());
          });
    });
  }

  private void addVolume(Exchange exchange) throws IOException {
    JsonObject body =
        exchange.readJson(
            "path",
            "name",
            "portable",
            "managed",
            "exclude",
            "default_ignores",
            "include_clutter",
            "include_credentials");
    boolean includesAll = !body.getBoolean("default_ignores", true);
    Path path = LocalDirectoryEndpoints.parseAbsolutePath(body.requireString("path"));
    volumes.recoverFromDrive(path);
    node.getSessionGate()
        .awaitReadable(
            exchange.findHeader(SessionGate.HEADER),
            exchange.getQuery().getBoolean(Query.ALLOW_STALE));
    String name = body.hasMember("name") ? body.requireString("name") : null;
    boolean portable = body.getBoolean("portable", false);
    List<VolumePath> excludedPaths = omitLinks(path, parseExcludedPaths(body));
    VolumeStatus volume =
        body.getBoolean("managed", false)
            ? volumes.addManagedVolume(path, body.requireString("name"), portable)
            : volumes.addVolume(
                path,
                name,
                portable,
                readOptions(body, new IgnoreOptions(includesAll, includesAll)),
                excludedPaths);
    exchange.sendJson(json -> writeDetails(json, volume));
  }

  /**
   * Omits the links whose targets are not shared. Excluding the target of another one unasked would
   * also take it out of the backups.
   */
  private static List<VolumePath> omitLinks(Path root, List<VolumePath> excludedPaths) {
    List<VolumePath> directories = new ArrayList<>();
    for (VolumePath excluded : excludedPaths) {
      try {
        Path realRoot = root.toRealPath();
        Path link = realRoot.resolve(excluded.toString());
        if (!Files.isSymbolicLink(link) || !Files.isDirectory(link)) {
          directories.add(excluded);
          continue;
        }
        Path target = link.toRealPath();
        if (target.startsWith(realRoot)
            && excludedPaths.stream()
                .noneMatch(other -> target.startsWith(realRoot.resolve(other.toString())))) {
          throw new HometreeException(
              ErrorCode.INVALID_PATH,
              "\"%s\" is a link to %s, which would stay shared: leave out both, or neither"
                  .formatted(excluded, target));
        }
      } catch (IOException | InvalidPathException refusedLater) {
        directories.add(excluded);
      }
    }
    return directories;
  }

  private static List<VolumePath> parseExcludedPaths(JsonObject body) {
    List<String> paths =
        body.hasMember("exclude") ? body.requireStrings("exclude", MAX_EXCLUDED_PATHS) : List.of();
    if (!paths.isEmpty() && body.getBoolean("managed", false)) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST, "a managed volume starts empty, so \"exclude\" must be empty");
    }
    try {
      return paths.stream().map(VolumePath::parse).toList();
    } catch (IllegalArgumentException e) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          "\"exclude\" is %s: expected relative paths without \".\" and \"..\"".formatted(paths),
          e);
    }
  }

  private void updateSettings(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("include_clutter", "include_credentials");
    int rescanMinutes = exchange.getQuery().getInt("rescan_minutes", 0, Integer.MAX_VALUE, -1);
    VolumeStatus volume =
        volumes.updateOptions(
            exchange.getQuery().requireString("volume"), options -> readOptions(body, options));
    if (rescanMinutes >= 0) {
      RescanInterval.saveMinutes(node.getReplica().getStore(), volume.id(), rescanMinutes);
    }
    exchange.sendJson(json -> writeDetails(json, volume));
  }

  private static IgnoreOptions readOptions(JsonObject body, IgnoreOptions defaults) {
    return new IgnoreOptions(
        body.getBoolean("include_clutter", defaults.includesClutter()),
        body.getBoolean("include_credentials", defaults.includesCredentials()));
  }

  private void restoreVolume(Exchange exchange) throws IOException {
    volumes.restoreVolume(exchange.getQuery().requireString("volume"));
    exchange.sendSuccess();
  }

  private void removeVolume(Exchange exchange) throws IOException {
    volumes.removeVolume(exchange.getQuery().requireString("volume"));
    exchange.sendSuccess();
  }

  private void rescanVolumes(Exchange exchange) throws IOException {
    String volume = exchange.getQuery().findString("volume");
    List<VolumeStatus> scanned =
        volume == null
            ? volumes.rescanAll()
            : List.of(requireScanned(volumes.rescanVolume(volume)));
    exchange.sendJson(json ->
        Json.writeObjects(
            json, "volumes", restrictToGrant(scanned, exchange.getGrant()), this::writeDetails));
  }

  private void acceptVolume(Exchange exchange) throws IOException {
    VolumeStatus volume =
        requireScanned(volumes.acceptVolume(exchange.getQuery().requireString("volume")));
    exchange.sendJson(json -> writeDetails(json, volume));
  }

  static VolumeStatus requireScanned(VolumeStatus volume) {
    if (volume.message() != null) {
      throw new HometreeException(
          ErrorCode.OWNER_UNREACHABLE,
          "cannot scan volume \"%s\": %s".formatted(volume.name(), volume.message()));
    }
    return volume;
  }

  private void writeDetails(JsonGenerator json, VolumeStatus volume) throws IOException {
    Household household = node.getReplica().getSnapshot().getHousehold();
    writeLocalVolume(json, volume, household.getDeviceName(node.getReplica().getDeviceId()));
    writeManagedFlag(json, volume.id());
    Json.writeStrings(json, "ignore_rules", volume.ignoreRules());
    Json.writeStrings(json, "ignored_paths", volume.listIgnoredPaths());
    Json.writeObjects(
        json,
        "ignored",
        volume.ignored(),
        (item, entries) -> {
          item.writeStringField("reason", entries.reason().name().toLowerCase(Locale.ROOT));
          item.writeStringField("description", entries.reason().getDescription());
          item.writeNumberField("count", entries.count());
          Json.writeStrings(item, "paths", entries.paths());
        });
    json.writeBooleanField("include_clutter", volume.options().includesClutter());
    json.writeBooleanField("include_credentials", volume.options().includesCredentials());
    Json.writeStrings(
        json,
        "readable_by",
        household.getActiveMembers().stream().map(Member::name).sorted().toList());
  }

  private void writeRemoteVolume(JsonGenerator json, Id id, Volume volume, Household household)
      throws IOException {
    writeIdentity(
        json, id, volume.name(), household.getDeviceName(volume.host()), volume.portable());
    writeManagedFlag(json, id);
    json.writeNullField("path");
    json.writeStringField("state", "remote");
    ScanProgress scan = node.getContentService().findRemoteScan(id, volume.host());
    if (scan != null) {
      json.writeNumberField("scanned_count", scan.scannedEntryCount());
      json.writeNumberField("known_count", scan.knownEntryCount());
    }
    Json.writeStrings(json, "errors", List.of());
  }

  private void writeManagedFlag(JsonGenerator json, Id volume) throws IOException {
    json.writeBooleanField(
        "managed", ManagedFlag.isManaged(node.getReplica().getSnapshot(), volume));
  }

  private static void writeIdentity(
      JsonGenerator json, Id id, String name, String deviceName, boolean portable)
      throws IOException {
    json.writeStringField("id", id.toString());
    json.writeStringField("name", name);
    json.writeStringField("device", deviceName);
    json.writeBooleanField("portable", portable);
  }
}
