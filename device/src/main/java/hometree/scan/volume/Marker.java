package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The content of {@code .hometree/volume}: which volume a disk holds, and how recent it is.
 *
 * @param lastChange the latest change of the volume's records, which was durable before the marker
 *     named it; {@link Id#NONE} in a marker of an earlier version
 * @param segments the files of a drive's {@link DriveLog} that lead to {@code lastChange}, oldest
 *     first
 * @param restriction the result of {@link AttachmentRecords#findRestriction} on {@code writer}
 * @param generations by device, the last generation that it wrote to this disk or to the one that
 *     this was copied from; empty if unknown
 * @param isUnconfirmed whether the disk is one of the writer's {@link UnconfirmedDisks}
 */
record Marker(
    Id volume,
    ScanPosition position,
    DeviceId writer,
    Id lastChange,
    List<String> segments,
    Id restriction,
    Map<DeviceId, Long> generations,
    boolean isUnconfirmed) {
  /** With more, the marker could exceed the 4 KiB that are read of it. */
  static final int MAX_GENERATIONS = 32;

  private static final Logger logger = LoggerFactory.getLogger(Marker.class);
  private static final String GENERATION_PREFIX = "generation.";

  Marker(Id volume, ScanPosition position, DeviceId writer) {
    this(volume, position, writer, volume, List.of(), Id.NONE, Map.of(), false);
  }

  /** Returns the marker on {@code fileSystem}, or null if it is absent or damaged. */
  static @Nullable Marker readFrom(VolumeFileSystem fileSystem) throws IOException {
    byte[] content = fileSystem.readMarker();
    return content == null ? null : parseContent(content);
  }

  /** Returns the marker that {@code content} encodes, or null if it is damaged. */
  static @Nullable Marker parseContent(byte[] content) throws IOException {
    try {
      Properties fields = new Properties();
      fields.load(new ByteArrayInputStream(content));
      Map<DeviceId, Long> generations = new TreeMap<>();
      for (String key : fields.stringPropertyNames()) {
        if (key.startsWith(GENERATION_PREFIX)) {
          generations.put(
              DeviceId.parse(key.substring(GENERATION_PREFIX.length())),
              Long.parseLong(fields.getProperty(key, "")));
        }
      }
      return new Marker(
          Id.parse(fields.getProperty("volume", "")),
          ScanPosition.parse(fields.getProperty("position", "")),
          DeviceId.parse(fields.getProperty("writer", "")),
          parseOptionalId(fields, "change"),
          Stream.of(fields.getProperty("segments", "").split(" "))
              .filter(DriveLog::isSegmentName)
              .toList(),
          parseOptionalId(fields, "restriction"),
          generations,
          fields.containsKey("unconfirmed"));
    } catch (HometreeException | IllegalArgumentException e) {
      return null;
    }
  }

  /** Returns whether this marker was evidently copied to {@code root} from another one. */
  boolean isCopied(VolumeFileSystem fileSystem, FileStatus root) throws IOException {
    return !(root.hasUniqueIdentity() && root.identity() == position.rootIdentity())
        && fileSystem.isMarkerFromOtherDisk(root);
  }

  /**
   * Returns whether another active device has scanned a copy since that left this disk's history.
   *
   * @param mayBeShared whether two hosts may write this very marker, as on a network share
   */
  boolean hasConcurrentScan(ReplicaSnapshot snapshot, FileStatus root, boolean mayBeShared) {
    // All FAT roots have one identity.
    boolean mayHaveEqualRoot = !root.hasUniqueIdentity() && !mayBeShared;
    for (Revision revision : ScanPosition.listRevisions(snapshot, volume)) {
      DeviceId author = snapshot.getAuthor(revision.id());
      ScanPosition other = ScanPosition.decodeBody(revision.body());
      if (other != null
          && !generations.isEmpty()
          && !author.equals(writer)
          && snapshot.getHousehold().isActive(author)
          && (mayHaveEqualRoot || other.rootIdentity() != root.identity())
          && other.generation() > generations.getOrDefault(author, 0L)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code snapshot} holds every change that this marker stands for. */
  boolean isCoveredBy(ReplicaSnapshot snapshot) {
    // A new volume has a marker of generation 1 before any scan.
    return lastChange.isNone()
        ? position.generation()
            <= Math.max(1, ScanPosition.findLatest(snapshot, volume).generation())
        : snapshot.covers(lastChange);
  }

  /** Returns whether the marker was written, which a read-only or full disk prevents. */
  boolean tryWriteTo(VolumeFileSystem fileSystem) {
    try {
      writeTo(fileSystem);
      return true;
    } catch (IOException failure) {
      logger.debug("cannot write the marker of volume {}", volume, failure);
      return false;
    }
  }

  void writeTo(VolumeFileSystem fileSystem) throws IOException {
    String text =
        """
        # hometree recognises this volume, and old copies of it, by this file.
        volume=%s
        position=%s
        writer=%s
        """
            .formatted(volume, position, writer);
    if (!lastChange.isNone()) {
      text += "change=" + lastChange + "\n";
    }
    if (!segments.isEmpty()) {
      text += "segments=" + String.join(" ", segments) + "\n";
    }
    if (!restriction.isNone()) {
      text += "restriction=" + restriction + "\n";
    }
    if (isUnconfirmed) {
      text += "unconfirmed=true\n";
    }
    text +=
        generations.entrySet().stream()
            .map(entry -> GENERATION_PREFIX + entry.getKey() + "=" + entry.getValue() + "\n")
            .collect(Collectors.joining());
    // After an unmount, the write must fail for lack of a directory in the empty mount point.
    if (fileSystem.readMarker() == null) {
      requireRoot(fileSystem);
      fileSystem.createMarkerDirectory();
    }
    if (!requireRoot(fileSystem).hasUniqueIdentity()) {
      fileSystem.writeMarkerTag(volume.toString());
    }
    fileSystem.writeMarker(text.getBytes(StandardCharsets.US_ASCII));
  }

  private FileStatus requireRoot(VolumeFileSystem fileSystem) throws IOException {
    FileStatus root = fileSystem.readStatus(VolumePath.ROOT);
    if (root == null || root.identity() != position.rootIdentity()) {
      throw new IOException("the root directory is not that of position " + position);
    }
    return root;
  }

  private static Id parseOptionalId(Properties fields, String key) {
    return fields.containsKey(key) ? Id.parse(fields.getProperty(key, "")) : Id.NONE;
  }
}
