package hometree.upload;

import hometree.managed.ChangeGuard;
import hometree.managed.FileChange;
import hometree.managed.ManagedDirectory;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.DirectoryTraits;
import hometree.scan.read.LocalFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/** Checks one request against the host's disk, at the instant of each of its renames. */
final class UploadGuard implements ChangeGuard {
  private final HostContext host;
  private final VolumeRecords records;
  private final Requester requester;
  private VolumePath conditionPath = VolumePath.ROOT;

  /** The file at {@link #conditionPath} that has the required content version, if any. */
  private @Nullable BasicFileAttributes verifiedFile;

  UploadGuard(HostContext host, VolumeRecords records, Requester requester) {
    this.host = host;
    this.records = records;
    this.requester = requester;
  }

  /**
   * Throws {@code PRECONDITION_FAILED} unless the disk holds {@code version} at {@code path}, now
   * and when that entry is replaced or moved.
   *
   * @param version see {@link Operation#ANY_VERSION}
   */
  void requireVersion(VolumePath path, Id version) {
    if (version.isNone()) {
      return;
    }
    BasicFileAttributes attributes = host.disk().readAttributes(path);
    if (attributes != null && version.equals(Operation.ANY_VERSION)) {
      return;
    }
    Revision entry = records.findEntry(path);
    if (attributes == null || entry == null || !entry.contentVersion().equals(version)) {
      throw createConditionFailure(path);
    }
    if (entry.body().type() == RecordType.FILE) {
      try (LocalFiles.Reader _ = host.getLocalFiles().open(entry.key().subject(), version)) {
        conditionPath = path;
        verifiedFile = attributes;
      } catch (HometreeException e) {
        throw e.getCode() == ErrorCode.OWNER_UNREACHABLE ? e : createConditionFailure(path);
      }
    }
  }

  @Override
  public void checkBefore(FileChange change) {
    VolumePath source =
        switch (change) {
          case FileChange.Put put -> put.file().getPath();
          case FileChange.Move move -> move.source();
          default -> null;
        };
    requireMounted(change.path());
    if (change instanceof FileChange.Move move) {
      requireMounted(move.source());
    }
    if (source != null && !Versions.isVersionPath(change.path())) {
      refuseStateFile(source, change.path());
    }
    if (verifiedFile != null
        && (conditionPath.equals(source) || conditionPath.equals(change.path()))
        && !ManagedDirectory.isSameFile(verifiedFile, host.disk().readAttributes(conditionPath))) {
      throw createConditionFailure(conditionPath);
    }
    requireConnected();
  }

  /** A returning disk would hide what is written into its empty mount point. */
  void requireMounted(VolumePath path) {
    for (VolumePath ancestor = path; !ancestor.isRoot(); ancestor = ancestor.getParent()) {
      Revision entry = records.findEntry(ancestor);
      if (entry != null
          && host.volumes().isUnmounted(host.volume(), entry.key().subject(), ancestor)) {
        throw new HometreeException(
            ErrorCode.OWNER_UNREACHABLE,
            "the disk of \"%s\" is not mounted on the host; mount it, or run \"hometree volume accept\" there"
                .formatted(ancestor));
      }
    }
  }

  void requireConnected() {
    if (!requester.isConnected()) {
      throw Requester.createEndedFailure();
    }
  }

  /** Together with the files beside it, a new name can change what its directory lists. */
  @Override
  public void checkAfter(FileChange change) {
    if (!Versions.isVersionPath(change.path())
        && host.volumes().isIgnored(host.volume(), change.path(), isDirectory(change))) {
      throw HostContext.createIgnoredFailure(change.path());
    }
  }

  private boolean isDirectory(FileChange change) {
    BasicFileAttributes attributes =
        change instanceof FileChange.Put ? null : host.disk().readAttributes(change.path());
    return attributes != null && attributes.isDirectory();
  }

  static HometreeException createConditionFailure(VolumePath path) {
    return new HometreeException(
        ErrorCode.PRECONDITION_FAILED,
        "\"%s\" is not in the state that the request's condition names".formatted(path));
  }

  private void refuseStateFile(VolumePath source, VolumePath target) {
    try {
      if (DirectoryTraits.isStateFile(
          target.getName(), () -> Channels.newInputStream(host.disk().openFile(source)))) {
        throw HostContext.createIgnoredFailure(target);
      }
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "cannot read the content for \"%s\": %s".formatted(target, e.getMessage()),
          e);
    } catch (HometreeException e) {
      // A directory has no content.
      if (e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }
}
