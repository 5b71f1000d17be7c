package hometree.upload;

import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import java.util.List;

/**
 * A request to the host of a managed volume. Paths are relative to the volume's root. The target of
 * a replacing write, a move or a copy may be spelled otherwise than the entries on the disk, which
 * then adopt that spelling.
 */
public sealed interface Operation {
  /**
   * A {@code requiredVersion} that every existing entry meets. {@link Id#NONE} requires nothing,
   * and any other value is the content version that the host's disk must hold.
   */
  Id ANY_VERSION = new Id(-1, Id.MAX_SEQUENCE);

  /** What a write does if its name is taken. */
  enum OnConflict {
    /** Different content gets a name such as {@code a (2).jpg}. Missing parents are created. */
    ADD_SUFFIX,
    /** What has the name becomes a version. The parent must exist. */
    REPLACE,
    /** Fails with {@code PRECONDITION_FAILED}. The parent must exist. */
    REFUSE
  }

  /**
   * Stores those of {@code files} whose content the host already has in the uploader's directory.
   *
   * @param directory the one that the client has requested
   * @param skipsKnownMedia whether a photo or video counts as stored, instead of being copied, if
   *     it is anywhere below {@code directory}, or below a phone's upload directory
   */
  record Offer(VolumePath directory, List<FileOffer> files, boolean skipsKnownMedia)
      implements Operation {
    public static final int MAX_FILES = 1000;
  }

  /**
   * Stores the request's body.
   *
   * @param offset {@link #WHOLE_FILE}, or the position of the body in a resumable upload. Such a
   *     body may end early, and what has arrived is kept. A file that arrives in several bodies
   *     needs its digest with the last
   * @param requiredVersion of the replaced file; see {@link #ANY_VERSION}
   */
  record Write(FileOffer file, OnConflict onConflict, long offset, Id requiredVersion)
      implements Operation {
    public static final long WHOLE_FILE = -1;
  }

  /** With {@code createsParents}, an existing directory is no failure. */
  record CreateDirectory(VolumePath path, boolean createsParents) implements Operation {}

  /** {@code requiredVersion} is that of {@code source}, as in a copy. */
  record Move(VolumePath source, VolumePath path, boolean replaces, Id requiredVersion)
      implements Operation {}

  /** Without {@code isRecursive}, the copy of a directory is empty. */
  record Copy(
      VolumePath source, VolumePath path, boolean replaces, boolean isRecursive, Id requiredVersion)
      implements Operation {}

  /**
   * Makes the file or directory {@code path} a version. {@code requestedPath} is the same path in
   * the client's letter case.
   */
  record Delete(VolumePath path, VolumePath requestedPath, Id requiredVersion)
      implements Operation {
    public Delete(VolumePath path, Id requiredVersion) {
      this(path, path, requiredVersion);
    }
  }

  /** Lists the versions of the files at or below {@code path}, newest first. */
  record ListVersions(VolumePath path, int offset, int limit) implements Operation {
    public static final int MAX_LIMIT = 1001;
  }

  /** Puts back the files of {@code version} at or below {@code path}. */
  record RestoreVersion(VolumePath path, String version) implements Operation {}

  /**
   * Deletes the files of {@code version} at or below {@code path} permanently. Only on the host.
   */
  record DeleteVersion(VolumePath path, String version) implements Operation {}
}
