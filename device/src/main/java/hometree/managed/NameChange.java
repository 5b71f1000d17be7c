package hometree.managed;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Sha256;
import hometree.scan.disk.DirectoryHandle.RenameMode;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.tree.column.Names;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rename of one {@link FileChange.Put} or {@link FileChange.Move}, and its reversal. Neither
 * destroys a file that another program saves at the target meanwhile. Not thread-safe.
 */
final class NameChange {
  private final ManagedDirectory volume;
  private final @Nullable StagedFile staged;
  private final VolumePath target;
  private final @Nullable VolumePath versionPath;
  final VolumePath source;

  /** The file at {@link #target} when its version was made, or null if the name was free. */
  private @Nullable BasicFileAttributes replaced;

  private boolean hasCreatedVersion;
  private boolean isRespelling;
  private boolean isRenamed;

  NameChange(ManagedDirectory volume, FileChange.Put put) {
    this.volume = volume;
    staged = put.file();
    source = put.file().getPath();
    target = put.path();
    versionPath = put.versionPath();
  }

  NameChange(ManagedDirectory volume, FileChange.Move move) {
    this.volume = volume;
    staged = null;
    source = move.source();
    target = move.path();
    versionPath = move.versionPath();
  }

  /** Returns the path of the replaced file's version, or null if nothing is replaced. */
  @Nullable VolumePath findVersionPath() {
    return replaced == null ? null : versionPath;
  }

  /** Gives the file at the target, if there is one, a second name at its version's path. */
  void keepVersion(OpenDirectories directories) throws IOException {
    if (staged == null && directories.readAttributes(source) == null) {
      throw new HometreeException(ErrorCode.NOT_FOUND, source + " does not exist");
    }
    BasicFileAttributes current = directories.readAttributes(target);
    isRespelling = current != null && isSourceUnderOtherSpelling(directories);
    if (current == null || isRespelling) {
      return;
    }
    if (versionPath == null || !current.isRegularFile()) {
      throw new FileAlreadyExistsException(target.toString());
    }
    directories.createDirectories(versionPath.getParent());
    BasicFileAttributes existing = directories.readAttributes(versionPath);
    if (existing == null) {
      if (!tryLinkFile(directories, target, versionPath)) {
        copyVersion(directories, versionPath, current);
      }
      hasCreatedVersion = true;
    } else if (!existing.isRegularFile()
        || !Arrays.equals(
            computeDigest(directories, versionPath), computeDigest(directories, target))) {
      // An equal file is what an interrupted attempt has left.
      throw new FileAlreadyExistsException(versionPath.toString());
    }
    replaced = current;
  }

  void renameSource(OpenDirectories directories) throws IOException {
    try {
      directories.createDirectories(target.getParent());
      VolumePath version = findVersionPath();
      if (version != null) {
        replaceTarget(directories, version);
      } else if (isRespelling) {
        respellEntry(directories, source, target);
      } else {
        renameToFreeName(directories, source, target, /* isPrivate= */ staged != null);
      }
      isRenamed = true;
    } catch (NoSuchFileException e) {
      if (directories.readAttributes(source) == null) {
        throw e;
      }
      // The FUSE driver of exFAT refuses a name with ENOENT.
      throw new InvalidPathException(
          target.toString(), "the volume's file system does not allow this name");
    }
  }

  /** Puts both names back, as far as no other program has changed them since. */
  void undoChange(OpenDirectories directories) throws IOException {
    VolumePath version = findVersionPath();
    if (!isRenamed) {
      if (version != null && hasCreatedVersion && isTargetUnchanged(directories)) {
        directories.deleteEntry(version);
      }
    } else if (isRespelling) {
      respellEntry(directories, target, source);
    } else if (staged == null
        || hasEqualSizeAndTime(
            staged.getCommittedAttributes(), directories.readAttributes(target))) {
      renameToFreeName(directories, target, source, /* isPrivate= */ false);
      isRenamed = false;
      if (version != null) {
        renameToFreeName(directories, version, target, /* isPrivate= */ false);
      }
    }
  }

  private void replaceTarget(OpenDirectories directories, VolumePath version) throws IOException {
    if (!isTargetUnchanged(directories)) {
      throw new HometreeException(
          ErrorCode.EDIT_CONFLICT,
          "another program on the host has changed \"%s\" meanwhile; try again".formatted(target));
    }
    if (!directories.tryRenameEntry(source, target, RenameMode.EXCHANGE)) {
      directories.renameEntry(source, target);
      return;
    }
    // The source's name now has the file that was really replaced.
    try {
      boolean isKept =
          ManagedDirectory.isSameFile(
              directories.readAttributes(source), directories.readAttributes(version));
      if (isKept && staged != null) {
        directories.deleteEntry(source);
        return;
      }
      if (isKept) {
        // A rename between two links of one file does nothing.
        directories.deleteEntry(version);
      }
      directories.renameEntry(source, version);
    } catch (IOException e) {
      directories.tryRenameEntry(source, target, RenameMode.EXCHANGE);
      throw e;
    }
  }

  private boolean isTargetUnchanged(OpenDirectories directories) throws IOException {
    return ManagedDirectory.isSameFile(replaced, directories.readAttributes(target));
  }

  /** A file system that ignores case finds the source under the target's name. */
  private boolean isSourceUnderOtherSpelling(OpenDirectories directories) throws IOException {
    if (!source.getParent().equals(target.getParent())
        || !Names.foldText(source.toString()).equals(Names.foldText(target.toString()))) {
      return false;
    }
    boolean[] isListed = {false};
    directories.openParent(target).visitNames(name -> isListed[0] |= name.equals(target.getName()));
    return !isListed[0];
  }

  /** Some file systems that ignore case do nothing if both names lead to one entry. */
  private static void respellEntry(OpenDirectories directories, VolumePath from, VolumePath to)
      throws IOException {
    VolumePath temporary = from.getParent().resolve(FileName.of(UUID.randomUUID().toString()));
    directories.renameEntry(from, temporary);
    try {
      renameToFreeName(directories, temporary, to, /* isPrivate= */ false);
    } catch (IOException e) {
      renameToFreeName(directories, temporary, from, /* isPrivate= */ false);
      throw e;
    }
  }

  /** {@code isPrivate} means that no other program writes the name {@code from}. */
  private static void renameToFreeName(
      OpenDirectories directories, VolumePath from, VolumePath to, boolean isPrivate)
      throws IOException {
    if (directories.tryRenameEntry(from, to, RenameMode.NO_REPLACE)) {
      return;
    }
    if (isPrivate && tryLinkFile(directories, from, to)) {
      try {
        directories.deleteEntry(from);
      } catch (IOException leftInStaging) {
        // The hourly cleanup deletes the second link.
      }
    } else if (directories.readAttributes(to) == null) {
      directories.renameEntry(from, to);
    } else {
      throw new FileAlreadyExistsException(to.toString());
    }
  }

  /** FAT and exFAT have no hard links. */
  private static boolean tryLinkFile(OpenDirectories directories, VolumePath from, VolumePath to) {
    try {
      directories.linkFile(from, to);
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
  }

  private void copyVersion(
      OpenDirectories directories, VolumePath version, BasicFileAttributes attributes)
      throws IOException {
    try (StagedFile copy = volume.stageFile();
        InputStream content = Channels.newInputStream(directories.openFile(target))) {
      copy.transferFrom(content);
      copy.finish(attributes.lastModifiedTime().toMillis());
      copy.syncContent(directories.openParent(copy.getPath()));
      directories.renameEntry(copy.getPath(), version);
      copy.markCommitted();
    }
  }

  private static byte[] computeDigest(OpenDirectories directories, VolumePath file)
      throws IOException {
    MessageDigest digest = Sha256.createDigest();
    try (InputStream content = Channels.newInputStream(directories.openFile(file))) {
      content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
    return digest.digest();
  }

  /** Some file systems derive a file's key from its path. */
  private static boolean hasEqualSizeAndTime(
      BasicFileAttributes expected, @Nullable BasicFileAttributes actual) {
    return actual != null
        && actual.size() == expected.size()
        && Objects.equals(actual.lastModifiedTime(), expected.lastModifiedTime());
  }
}
