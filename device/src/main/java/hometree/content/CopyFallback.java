package hometree.content;

import static hometree.index.RecordTable.NONE;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.content.peer.ConnectionPool;
import hometree.content.peer.PeerRequest;
import hometree.content.peer.Reachability;
import hometree.content.peer.SourceSearch;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.runtime.SystemTaskRunner;
import hometree.tree.Entry;
import hometree.tree.TreeView;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.Fingerprint;
import hometree.tree.copies.VanishedFiles;
import hometree.tree.service.Tree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a file from a confirmed copy, if this device holds one or the owner is unreachable.
 * Thread-safe.
 */
final class CopyFallback {
  private static final Logger LOG = LoggerFactory.getLogger(CopyFallback.class);

  /** A group can have thousands of members, and a page examines one group per entry. */
  private static final int MAX_COPIES_PER_LISTED_ENTRY = 32;

  /** A hard disk reads this much in half a second. */
  private static final long MAX_PROMPTLY_HASHED_BYTES = 64 << 20;

  /** Opens the newest reachable revision of a file. */
  interface Opener {
    /** {@code prefetches} tells whether a remote owner should send the first chunks at once. */
    OpenedFile openFile(ListedFile file, boolean prefetches);
  }

  private record Copy(int row, ListedFile file, Availability availability, boolean isConfirmed) {}

  private final Tree tree;
  private final ContentCache cache;
  private final Reachability reachability;
  private final ConnectionPool pool;
  private final CopyVerifier verifier;

  CopyFallback(
      Tree tree,
      ContentCache cache,
      Reachability reachability,
      ConnectionPool pool,
      CopyVerifier verifier) {
    this.verifier = verifier;
    this.tree = tree;
    this.cache = cache;
    this.reachability = reachability;
    this.pool = pool;
  }

  /** Returns the best availability among the confirmed copies of {@code entry}. Never blocks. */
  Availability getAvailability(Entry entry) {
    CopyGroups groups = tree.findRecentCopyGroups();
    return groups == null
        ? Availability.OFFLINE
        : listReachableCopies(
                groups, entry.recordId(), entry.contentVersion(), MAX_COPIES_PER_LISTED_ENTRY)
            .stream()
            .filter(Copy::isConfirmed)
            // The file itself is not on an attached volume, so a pin must still store it.
            .map(copy ->
                copy.availability() == Availability.LOCAL
                    ? Availability.CACHED
                    : copy.availability())
            .findFirst()
            .orElse(Availability.OFFLINE);
  }

  /**
   * Opens {@code file}, or a copy under the revision of {@code file}. No byte of a copy is returned
   * before all of it has been hashed. As for a cached file, a reachable owner confirms that
   * revision before a copy on this device is read. If the file or the copy may hide writes, that
   * proves no equality, and the file itself is read.
   */
  OpenedFile openFile(ListedFile file, ReadDeadline deadline, Opener opener) {
    List<Copy> localCopies = listLocalCopies(file);
    OpenedFile original;
    try {
      original = opener.openFile(file, localCopies.isEmpty());
    } catch (HometreeException failure) {
      return readCopy(
          file.getKey(),
          copy -> adoptCopy(file, copy, opener.openFile(copy, true), () -> false, deadline),
          failure,
          deadline);
    }
    if (localCopies.isEmpty()
        || !ContentKey.of(original.revision()).equals(file.getKey())
        || original.reader().mayHideWrites()) {
      return original;
    }
    Function<BooleanSupplier, Optional<ChunkReader>> copyOpener =
        isCancelled ->
            Optional.ofNullable(
                    tryCopies(
                        localCopies,
                        copy ->
                            adoptCopy(
                                file,
                                copy,
                                requireVisibleWrites(opener.openFile(copy, true)),
                                isCancelled,
                                deadline),
                        deadline))
                .map(OpenedFile::reader);
    return new OpenedFile(
        original.revision(),
        new PreferredCopyReader(
            original.reader(),
            copyOpener,
            verifier.countUnhashedBytes(localCopies.getFirst().file().getKey())
                    <= MAX_PROMPTLY_HASHED_BYTES
                ? Runnable::run
                : SystemTaskRunner.BLOCKING_EXECUTOR));
  }

  private static boolean isHashedPromptly(ListedFile file) {
    return file.getKey().size() <= MAX_PROMPTLY_HASHED_BYTES;
  }

  /**
   * Applies {@code reader} to the confirmed copies on this device, then to {@code file} and, if its
   * owner is unreachable, to the other confirmed copies, until one succeeds. For a copy, {@code
   * reader} must read exactly the given content version. A copy is first checked as for {@link
   * #openFile}, but a large one only by its status, because the owner replaces the result later.
   */
  <T> T readFile(
      ListedFile file, ReadDeadline deadline, Opener opener, Function<ListedFile, T> reader) {
    Function<ListedFile, T> copyReader =
        copy -> {
          OpenedFile opened = opener.openFile(copy, false);
          boolean needsDigest =
              isHashedPromptly(file)
                  || !ContentKey.of(opened.revision()).equals(copy.getKey())
                  || opened.reader().mayHideWrites()
                  || !opened.reader().isConfirmedByOwner();
          (needsDigest ? adoptCopy(file, copy, opened, () -> false, deadline) : opened)
              .reader()
              .close();
          return reader.apply(copy);
        };
    T result = tryCopies(listLocalCopies(file), copyReader, deadline);
    try {
      return result != null ? result : reader.apply(file);
    } catch (HometreeException failure) {
      return readCopy(file.getKey(), copyReader, failure, deadline);
    }
  }

  /** Returns this device's confirmed copies of {@code file}, unless it holds the file itself. */
  private List<Copy> listLocalCopies(ListedFile file) {
    return reachability.isAttached(file.volumeId())
            || cache.findComplete(file.getKey().version()) != null
        ? List.of()
        : listReachableCopies(tree.getView(), file.getKey()).stream()
            .filter(copy -> copy.isConfirmed() && copy.availability().isOnThisDevice())
            .toList();
  }

  /** Applies {@code reader} to one confirmed copy per volume, and returns the first result. */
  private <T> @Nullable T tryCopies(
      List<Copy> copies, Function<ListedFile, T> reader, ReadDeadline deadline) {
    Set<Id> triedVolumes = new HashSet<>();
    for (Copy copy : copies) {
      if (copy.isConfirmed()
          && mayAnswer(copy, deadline)
          && triedVolumes.add(copy.file().volumeId())) {
        try {
          return reader.apply(copy.file());
        } catch (HometreeException e) {
          LOG.debug("cannot read the copy {}: {}", copy.file().getKey(), e.getMessage());
        }
      }
    }
    return null;
  }

  private <T> T readCopy(
      ContentKey key,
      Function<ListedFile, T> reader,
      HometreeException refusal,
      ReadDeadline deadline) {
    if (refusal.getCode() != ErrorCode.OWNER_UNREACHABLE) {
      throw refusal;
    }
    TreeView view = tree.getView();
    List<Copy> copies = listReachableCopies(view, key);
    T result = tryCopies(copies, reader, deadline);
    if (result != null) {
      return result;
    }
    throw listLikelyCopies(view, key).stream()
        .filter(copy -> mayAnswer(copy, deadline))
        .findFirst()
        .map(copy ->
            new HometreeException(
                ErrorCode.OWNER_UNREACHABLE,
                "%s, or open \"%s\", a likely copy whose SHA-256 has not been compared"
                    .formatted(
                        refusal.getMessage(),
                        view.getRowAccess().createEntries(copy.row()).getFirst().path())))
        .orElse(refusal);
  }

  private boolean mayAnswer(Copy copy, ReadDeadline deadline) {
    return copy.availability() != Availability.ONLINE
        || !pool.createRefusalTimeout(copy.file().volume().host(), deadline).isExceeded();
  }

  /** Returns {@code copy}; closes it and fails if only its digest can show that it is unchanged. */
  private static OpenedFile requireVisibleWrites(OpenedFile copy) {
    if (copy.reader().mayHideWrites()) {
      copy.reader().close();
      throw new HometreeException(
          ErrorCode.REVISION_CHANGED, "the copy may have changed since it was compared");
    }
    return copy;
  }

  /** Returns {@code opened} under the revision of {@code file}; closes it if its bytes differ. */
  private OpenedFile adoptCopy(
      ListedFile file,
      ListedFile copy,
      OpenedFile opened,
      BooleanSupplier isCancelled,
      ReadDeadline deadline) {
    try {
      if (!hasSameContent(
          file, copy, opened.revision(), () -> hashCopy(copy, opened, isCancelled, deadline))) {
        throw new HometreeException(
            ErrorCode.REVISION_CHANGED, "the copy has changed since it was compared");
      }
    } catch (RuntimeException e) {
      opened.reader().close();
      throw e;
    }
    int permissions = opened.reader().getPermissions() & 0700; // The original may be private.
    return new OpenedFile(
        file.revision(), new CopyReader(opened.reader(), file.getKey().version(), permissions));
  }

  /**
   * Compares the {@code current} revision of {@code copy} with {@code file}. The first read after a
   * rename, or after a drive has changed its host, gives unchanged bytes a new content version.
   */
  private boolean hasSameContent(
      ListedFile file, ListedFile copy, Revision current, Supplier<byte[]> digestLoader) {
    ReplicaSnapshot snapshot = tree.getView().getSnapshot();
    int row = findFingerprintedRow(snapshot, file.getKey().file(), file.getKey().version());
    Fingerprint expected = row == NONE ? null : VanishedFiles.findLastFingerprint(snapshot, row);
    ContentKey key = ContentKey.of(current);
    if (expected == null
        || key.size() != file.getKey().size()
        || current.body().modifiedMillis() != copy.revision().body().modifiedMillis()) {
      return false;
    }
    return expected.matchesDigest(digestLoader.get());
  }

  /** Returns the digest of the bytes that {@code opened} reads, computed where they are. */
  private byte[] hashCopy(
      ListedFile copy, OpenedFile opened, BooleanSupplier isCancelled, ReadDeadline deadline) {
    ContentKey key = ContentKey.of(opened.revision());
    ChunkReader reader = opened.reader();
    if (!reader.isConfirmedByOwner()) {
      byte[] cachedDigest = reader.hashUnconfirmedBytes();
      return cachedDigest != null ? cachedDigest : reader.computeDigest(key.size(), isCancelled);
    }
    if (reachability.isAttached(copy.volumeId())) {
      return verifier.hashCopy(key, isCancelled);
    }
    try (CacheLease lease = cache.acquireCompleteLease(key)) {
      if (lease != null && !reader.mayHideWrites()) {
        return lease.computeDigestIfAbsent(() -> reader.computeDigest(key.size(), isCancelled));
      }
    }
    return new SourceSearch(pool, reachability, copy, deadline)
        .fetchResult(PeerRequest.ofHashCopy(key));
  }

  private Availability getAvailability(ListedFile file) {
    Availability availability =
        reachability.getVolumeAvailability(file.volumeId(), file.volume().host());
    if (availability != Availability.LOCAL && cache.findComplete(file.getKey().version()) != null) {
      return Availability.CACHED;
    }
    return availability == Availability.OFFLINE
        ? reachability.getBackupAvailability(file.getKey())
        : availability;
  }

  private List<Copy> listReachableCopies(TreeView view, ContentKey key) {
    int row = findFingerprintedRow(view.getSnapshot(), key.file(), key.version());
    if (row == NONE) {
      return List.of();
    }
    CopyGroups groups = view.getCopyGroups();
    return selectReachable(
        groups,
        row,
        VanishedFiles.hasVanished(view.getSnapshot(), row)
            ? groups.listCopiesOfVanishedFile(row)
            : groups.getOtherMembers(row, Integer.MAX_VALUE));
  }

  private List<Copy> listLikelyCopies(TreeView view, ContentKey key) {
    int row = findFingerprintedRow(view.getSnapshot(), key.file(), key.version());
    if (row == NONE) {
      return List.of();
    }
    CopyGroups groups = view.getCopyGroups();
    return selectReachable(groups, row, groups.listLikelyCopies(row, MAX_COPIES_PER_LISTED_ENTRY));
  }

  private List<Copy> listReachableCopies(CopyGroups groups, Id file, Id version, int limit) {
    int row = findFingerprintedRow(groups.getSnapshot(), file, version);
    return row == NONE
        ? List.of()
        : selectReachable(groups, row, groups.getOtherMembers(row, limit));
  }

  /** Returns those of {@code otherRows} that are not offline, the nearest first. */
  private List<Copy> selectReachable(CopyGroups groups, int row, int[] otherRows) {
    ReplicaSnapshot snapshot = groups.getSnapshot();
    RecordTable table = snapshot.getTable();
    List<Copy> copies = new ArrayList<>();
    for (int other : otherRows) {
      ListedFile copy = ListedFile.resolve(snapshot, table.getRecordId(table.getRecord(other)));
      Availability availability = getAvailability(copy);
      if (availability != Availability.OFFLINE) {
        copies.add(new Copy(other, copy, availability, groups.areConfirmed(row, other)));
      }
    }
    copies.sort(Comparator.comparing(Copy::availability));
    return copies;
  }

  /** Returns the row of {@code file} if it lists {@code version} with a fingerprint, or NONE. */
  private static int findFingerprintedRow(ReplicaSnapshot snapshot, Id file, Id version) {
    int row = snapshot.findRow(RecordKey.ofEntity(file));
    return row != NONE
            && VanishedFiles.findLastFingerprint(snapshot, row) != null
            && snapshot.getTable().readWinner(row).contentVersion().equals(version)
        ? row
        : NONE;
  }

  /** Gives the verified chunks of a copy the checksums of the content version {@code version}. */
  private record CopyReader(ChunkReader source, Id version, int permissions)
      implements ChunkReader {
    @Override
    public ChunkRun read(long position, long end) {
      ChunkRun run = source.read(position, end);
      return ChunkRun.of(version, run.position(), run.data());
    }

    @Override
    public int getPermissions() {
      return permissions;
    }

    @Override
    public void close() {
      source.close();
    }
  }
}
