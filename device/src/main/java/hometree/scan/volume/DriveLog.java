package hometree.scan.volume;

import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.replica.Replica;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.status.ScanStoppedException;
import hometree.store.log.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log on a portable drive, from which its next host gets the latest records without
 * a network. For the scanner's thread.
 *
 * <p>A <i>segment</i> is a bundle with the batches of one commit, and the earlier changes that a
 * host may lack and the drive does not carry yet. It counts only once the marker lists it. A new
 * segment replaces the latest ones that are not much larger, so their number is logarithmic.
 */
final class DriveLog {
  /** The file {@code name} leads a replica from {@code base} to {@code vector}. */
  private record Segment(String name, VersionVector base, VersionVector vector) {
    long countChanges() {
      return vector.countChanges() - base.countChanges();
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(DriveLog.class);

  /** The change that the marker named before the segment's commit, and that commit's last one. */
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("([0-9a-f]{16}-[0-9]{1,10})\\.([0-9a-f]{16}-[0-9]{1,10})\\.segment");

  private final Replica replica;
  private final Path root;
  private final VolumeFileSystem fileSystem;
  private final DriveBundles bundles;

  /** The result of the latest {@link #writeSegment}. */
  private List<Segment> segments = List.of();

  DriveLog(Replica replica, Path root, VolumeFileSystem fileSystem, DriveBundles bundles) {
    this.replica = replica;
    this.root = root;
    this.fileSystem = fileSystem;
    this.bundles = bundles;
  }

  static boolean isSegmentName(String name) {
    return SEGMENT_NAME.matcher(name).matches();
  }

  /**
   * Applies the segments of {@code marker}, and returns the first failure's description, or null.
   */
  @Nullable String importSegments(Marker marker) {
    List<String> failures = new ArrayList<>();
    for (String name : marker.segments()) {
      String prefix = "cannot import %s/%s: ".formatted(VolumeFileSystem.MARKER_DIRECTORY, name);
      try (InputStream input = fileSystem.getMetadataFiles().openFile(name)) {
        List<Batch> batches = bundles.importSegment(input);
        batches.forEach(batch -> batch.forEachChange(_ -> {}));
        replica.getDriveStreams().applyBatches(batches);
      } catch (IOException e) {
        failures.add(prefix + ScanStoppedException.describeFailure(e));
      } catch (HometreeException e) {
        failures.add(prefix + e.getMessage());
      }
    }
    return failures.isEmpty() ? null : failures.getFirst();
  }

  /**
   * Makes {@code batches} durable, and returns the segments that the successor of {@code marker}
   * must list.
   */
  List<String> writeSegment(Marker marker, List<Batch> batches) throws IOException {
    boolean isContinued = !segments.isEmpty() && listNames().equals(marker.segments());
    if (!isContinued) {
      // The segment would otherwise repeat this device's whole bundle.
      bundles.updateBundle(root, false);
    }
    VersionVector carried = bundles.computeCarriedVector(root);
    Id lastChange = batches.getLast().getLast();
    VersionVector vector =
        replica.getSnapshot().getFullVector().join(VersionVector.of(List.of(lastChange)));
    List<Segment> retained = new ArrayList<>();
    if (isContinued
        && carried.covers(segments.getFirst().base())
        && fileSystem.getMetadataFiles().listFiles().containsAll(marker.segments())) {
      segments.stream().filter(segment -> !carried.covers(segment.vector())).forEach(retained::add);
    }
    while (!retained.isEmpty()
        && retained.getLast().countChanges()
            < 2 * (vector.countChanges() - retained.getLast().vector().countChanges())) {
      retained.removeLast();
    }
    VersionVector base = retained.isEmpty() ? carried : retained.getLast().vector().join(carried);
    String name = marker.lastChange() + "." + lastChange + ".segment";
    fileSystem
        .getMetadataFiles()
        .replaceFile(name, output -> bundles.exportSegment(base, batches, output));
    retained.add(new Segment(name, base, vector));
    segments = retained;
    return listNames();
  }

  /**
   * Deletes the segments that {@code current} does not list, if this device has their commit or it
   * was never completed. Another may hold the last changes of a lost device.
   */
  void deleteObsoleteSegments(Marker previous, Marker current) {
    try {
      for (String name : fileSystem.getMetadataFiles().listFiles()) {
        Matcher parts = SEGMENT_NAME.matcher(name);
        if (parts.matches()
            && !current.segments().contains(name)
            && (parts.group(1).equals(previous.lastChange().toString())
                || replica.getSnapshot().covers(Id.parse(parts.group(2))))) {
          fileSystem.getMetadataFiles().deleteFile(name);
        }
      }
    } catch (IOException | HometreeException e) {
      logger.debug("cannot delete the obsolete segments under {}", root, e);
    }
  }

  private List<String> listNames() {
    return segments.stream().map(Segment::name).toList();
  }
}
