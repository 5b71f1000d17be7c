package hometree.upload;

import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.model.Sha256;
import hometree.replica.Replica;
import hometree.scan.VolumeManager;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.PathClasses;
import hometree.scan.read.LocalFiles;
import hometree.tree.copies.Fingerprint;
import hometree.tree.service.Tree;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One managed volume on its host: its disk, its records and its scanner. Thread-safe. */
record HostContext(
    Id volume, ManagedDirectory disk, Replica replica, Tree tree, VolumeManager volumes) {
  VolumeRecords readRecords() {
    return new VolumeRecords(replica.getSnapshot(), volume);
  }

  LocalFiles getLocalFiles() {
    return volumes.getLocalFiles();
  }

  /** Returns the recorded SHA-256 of {@code file} if the disk still holds that content, or null. */
  @Nullable String findVerifiedDigest(Revision file) {
    Id id = file.key().subject();
    byte[] digest = Fingerprint.findSha256(replica.getSnapshot(), id, file.contentVersion());
    if (digest == null || getLocalFiles().findUnverified(id) != null) {
      return null;
    }
    try (LocalFiles.Reader _ = getLocalFiles().open(id, file.contentVersion())) {
      return HexFormat.of().formatHex(digest);
    } catch (HometreeException changed) {
      return null;
    }
  }

  /** Reads the file {@code path} and returns its SHA-256, or null if the read fails. */
  @Nullable String hashFile(VolumePath path) {
    MessageDigest digest = Sha256.createDigest();
    try (InputStream input =
        new DigestInputStream(Channels.newInputStream(disk.openFile(path)), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digest.digest());
    } catch (IOException e) {
      return null;
    }
  }

  /**
   * Throws {@code INVALID_PATH} if the scanner would not list an entry at {@code path}, or if it
   * has the name of a credential, which every device could then read.
   */
  void requireListed(VolumePath path, boolean isDirectory) {
    if (volumes.isIgnored(volume, path, isDirectory)) {
      throw createIgnoredFailure(path);
    }
    VolumePath credential = PathClasses.findCredential(path, isDirectory, this::listIgnoreRules);
    if (credential != null) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          ("\"%s\" has the name of a credential, and every device could read it; to share it, add"
                  + " the line \"!%s\" to .hometreeignore in the volume's root, on its host")
              .formatted(credential, credential.getName()));
    }
  }

  /** As the other form, for a file. */
  void requireListed(VolumePath path) {
    requireListed(path, /* isDirectory= */ false);
  }

  /** Returns whether the scanner would leave out a file at {@code path}. */
  boolean isFileIgnored(VolumePath path) {
    return volumes.isIgnored(volume, path, /* isDirectory= */ false);
  }

  private List<String> listIgnoreRules() {
    return volumes.listVolumes().stream()
        .filter(status -> status.id().equals(volume))
        .flatMap(status -> status.ignoreRules().stream())
        .toList();
  }

  /** Throws {@code EDIT_CONFLICT}, as WebDAV requires, unless the parent is a directory. */
  void requireParent(VolumePath path) {
    BasicFileAttributes parent = disk.readAttributes(path.getParent());
    if (parent == null || !parent.isDirectory()) {
      throw new HometreeException(
          ErrorCode.EDIT_CONFLICT,
          "the directory \"%s\" does not exist; create it first".formatted(path.getParent()));
    }
  }

  static HometreeException createIgnoredFailure(VolumePath path) {
    return new HometreeException(
        ErrorCode.INVALID_PATH,
        "\"%s\" would not be listed, because the volume ignores or excludes it; choose another path"
            .formatted(path));
  }
}
