package hometree.scan.volume;

import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The content of {@code .hometree/volume}: which volume a disk holds, and how recent it is.
 *
 * @param restriction the result of {@link AttachmentRecords#findRestriction} on {@code writer}
 */
record Marker(Id volume, ScanPosition position, DeviceId writer, Id restriction) {
  private static final Logger logger = LoggerFactory.getLogger(Marker.class);

  Marker(Id volume, ScanPosition position, DeviceId writer) {
    this(volume, position, writer, Id.NONE);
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
      return new Marker(
          Id.parse(fields.getProperty("volume", "")),
          ScanPosition.parse(fields.getProperty("position", "")),
          DeviceId.parse(fields.getProperty("writer", "")),
          fields.containsKey("restriction")
              ? Id.parse(fields.getProperty("restriction", ""))
              : Id.NONE);
    } catch (HometreeException | IllegalArgumentException e) {
      return null;
    }
  }

  /** Returns whether the marker was written, which a read-only or full disk prevents. */
  boolean tryWriteTo(VolumeFileSystem fileSystem) {
    String text =
        """
        # hometree recognises this volume, and old copies of it, by this file.
        volume=%s
        position=%s
        writer=%s
        """
            .formatted(volume, position, writer);
    if (!restriction.isNone()) {
      text += "restriction=" + restriction + "\n";
    }
    try {
      // After an unmount, the write must fail for lack of a directory in the empty mount point.
      if (fileSystem.readMarker() == null) {
        requireRoot(fileSystem);
        fileSystem.createMarkerDirectory();
      }
      if (!requireRoot(fileSystem).hasUniqueIdentity()) {
        fileSystem.writeMarkerTag(volume.toString());
      }
      fileSystem.writeMarker(text.getBytes(StandardCharsets.US_ASCII));
      return true;
    } catch (IOException e) {
      logger.debug("cannot write the marker of volume {}", volume, e);
      return false;
    }
  }

  private FileStatus requireRoot(VolumeFileSystem fileSystem) throws IOException {
    FileStatus root = fileSystem.readStatus(VolumePath.ROOT);
    if (root == null || root.identity() != position.rootIdentity()) {
      throw new IOException("the root directory is not that of position " + position);
    }
    return root;
  }
}
