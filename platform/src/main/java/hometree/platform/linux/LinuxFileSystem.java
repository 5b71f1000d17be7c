package hometree.platform.linux;

import static hometree.platform.disk.Syscall.closeDescriptor;
import static hometree.platform.disk.Syscall.isAbsence;
import static hometree.platform.disk.Syscall.requireSuccess;
import static java.nio.charset.StandardCharsets.US_ASCII;

import hometree.model.RecordType;
import hometree.platform.disk.InodeAttributes;
import hometree.platform.disk.LetterCase;
import hometree.platform.disk.ListingFailures;
import hometree.platform.disk.NativeBuffer;
import hometree.platform.disk.NativePaths;
import hometree.platform.disk.Syscall;
import hometree.platform.disk.UnixFileSystem;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A directory on Linux 5.6 or later. The kernel refuses symbolic links while it resolves a path, a
 * listing costs one {@code statx} for each entry, and paths may exceed {@code PATH_MAX}.
 */
public final class LinuxFileSystem extends UnixFileSystem {
  private static final int AT_FDCWD = -100;
  private static final int O_NOCTTY = 0x100;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_NOATIME = 0x40000;
  private static final int O_PATH = 0x200000;
  private static final int O_DIRECTORY = Syscall.isArm() ? 0x4000 : 0x10000;
  private static final int O_NOFOLLOW = Syscall.isArm() ? 0x8000 : 0x20000;
  private static final int RESOLVE_NO_SYMLINKS = 4;
  private static final int SEEK_DATA = 3;
  private static final int F_SETSIG = 10;
  private static final int F_SETLEASE = 1024;
  private static final int F_RDLCK = 0;
  private static final int SIGURG = 23;
  private static final int OPEN_HOW_BYTES = 24;
  private static final int MAX_PATH_BYTES = 4095;

  /** AT_SYMLINK_NOFOLLOW, AT_NO_AUTOMOUNT and AT_EMPTY_PATH. */
  private static final int STATX_FLAGS = 0x100 | 0x800 | 0x1000;

  private static final int AT_STATX_SYNC_AS_STAT = 0;
  private static final int AT_STATX_FORCE_SYNC = 0x2000;
  private static final int AT_STATX_DONT_SYNC = 0x4000;
  private static final int STATX_BTIME = 0x800;

  /**
   * STATX_BASIC_STATS, STATX_BTIME, STATX_MNT_ID and STATX_MNT_ID_UNIQUE, with which Linux 6.8 and
   * later return an ID that no later mount reuses.
   */
  private static final int STATX_MASK = 0x7ff | STATX_BTIME | 0x1000 | 0x4000;

  // Offsets in struct statx, struct linux_dirent64 and struct statfs.
  private static final int STX_NLINK = 16;
  private static final int STX_UID_AND_GID = 20;
  private static final int STX_MODE = 28;
  private static final int STX_INO = 32;
  private static final int STX_SIZE = 40;
  private static final int STX_BLOCKS = 48;
  private static final int STX_BTIME = 80;
  private static final int STX_CTIME = 96;
  private static final int STX_MTIME = 112;
  private static final int STX_DEV = 136;
  private static final int STX_MNT_ID = 144;
  private static final int STATX_BYTES = 256;
  private static final int D_RECLEN = 16;
  private static final int D_NAME = 19;
  private static final int F_TYPE = 0;
  private static final int F_FSID = 56;

  private static final int LISTING_BYTES = 4096;
  private static final long EXT4_MAGIC = 0xef53;
  private static final long XFS_MAGIC = 0x58465342;
  private static final long MSDOS_MAGIC = 0x4d44;
  private static final long EXFAT_MAGIC = 0x2011bab0;
  private static final long FUSE_MAGIC = 0x65735546;
  private static final long UNKNOWN_MAGIC = 0;

  /** Omits the upper 10 bits, in which {@code xino} numbers an overlay's at most 500 layers. */
  private static final long LAYER_INODE_MASK = -1L >>> 10;

  /** ext4, XFS, Btrfs, F2FS, ZFS and tmpfs, which only this kernel writes. */
  private static final Set<Long> LOCAL_MAGICS =
      Set.of(EXT4_MAGIC, XFS_MAGIC, 0x9123683eL, 0xf2f52010L, 0x2fc12fc1L, 0x01021994L);

  /** ext2 to ext4, XFS and NFS, whose handles outlast a mount and name one use of an inode. */
  private static final Set<Long> GENERATION_MAGICS = Set.of(EXT4_MAGIC, XFS_MAGIC, 0x6969L);

  /** tmpfs, ramfs, hugetlbfs and overlayfs, where a sync may leave a mapped page writable. */
  private static final Set<Long> NO_WRITE_BACK_MAGICS =
      Set.of(0x01021994L, 0x858458f6L, 0x958458f6L, 0x794c7630L);

  /** Smaller files can live inside their inode, without any block. */
  private static final long MIN_PLACEHOLDER_BYTES = 4096;

  /** By default the kernel revokes a lease after 45 s. */
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(50);

  private static final Duration LEASE_POLL_INTERVAL = Duration.ofMillis(5);

  /** A disk that takes over a device number is mounted later, so its older files are durable. */
  private static final Map<Long, ReadDurability> DURABILITIES_BY_DEVICE = new ConcurrentHashMap<>();

  private final byte[] root;

  /** By mount. Cleared whenever the root is examined, because the kernel reuses mount IDs. */
  private final Map<Long, Long> fileSystemMagics = new ConcurrentHashMap<>();

  private final AtomicReference<@Nullable HeldRoot> heldRoot = new AtomicReference<>();

  public LinuxFileSystem(Path root) {
    super(root);
    this.root = NativePaths.getBytes(root);
  }

  /** Returns whether the kernel has {@code openat2}, the newest call used here. */
  public static boolean hasSystemCalls() {
    long descriptor = openAt(AT_FDCWD, new byte[] {'/'}, O_PATH, 0);
    if (descriptor >= 0) {
      closeDescriptor(descriptor);
    }
    return descriptor >= 0;
  }

  @Override
  public void holdRoot() {
    super.holdRoot();
    long descriptor = heldRoot.get() == null ? openAt(AT_FDCWD, root, O_PATH | O_DIRECTORY, 0) : -1;
    if (descriptor >= 0 && !heldRoot.compareAndSet(null, new HeldRoot((int) descriptor))) {
      closeDescriptor(descriptor);
    }
  }

  @Override
  public void releaseRoot() {
    super.releaseRoot();
    HeldRoot held = heldRoot.getAndSet(null);
    if (held != null) {
      held.releaseReference();
    }
  }

  @Override
  public @Nullable FileStatus readStatus(VolumePath path) throws IOException {
    FileStatus status = lookUpStatus(path);
    return filterByLetterCase(path, holdNestedDisk(path, status) ? lookUpStatus(path) : status);
  }

  @Override
  public @Nullable FileStatus readChildStatus(
      VolumePath path, Predicate<FileStatus> isExpectedParent) throws IOException {
    VolumePath parent = path.getParent();
    int directory = requireSuccess(openPath(parent, O_PATH | O_DIRECTORY), parent);
    try {
      requireParent(path, readStatus(directory, parent), isExpectedParent);
      long child =
          openAt(directory, path.getName().bytes(), O_PATH | O_NOFOLLOW, RESOLVE_NO_SYMLINKS);
      return filterByLetterCase(path, readStatusAndClose(child, path));
    } finally {
      closeDescriptor(directory);
    }
  }

  @Override
  public long readFileSystemId(VolumePath path) throws IOException {
    int descriptor = requireSuccess(openPath(path, O_PATH | O_DIRECTORY), path);
    try {
      return readStatfsField(descriptor, F_FSID, path);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  /** The other file systems without birth times derive {@code f_fsid} from the device number. */
  @Override
  public long readDiskSerial() throws IOException {
    VolumePath path = VolumePath.ROOT;
    int descriptor = requireSuccess(openPath(path, O_PATH | O_DIRECTORY), path);
    try {
      return readMagic(descriptor, path) == EXT4_MAGIC
          ? readStatfsField(descriptor, F_FSID, path)
          : super.readDiskSerial();
    } finally {
      closeDescriptor(descriptor);
    }
  }

  /** ntfs-3g gives it as an extended attribute, which no listing of attributes includes. */
  @Override
  public long readDriverBirthTime(VolumePath path) throws IOException {
    int descriptor = requireSuccess(openPath(path, O_PATH | O_NOFOLLOW), path);
    byte[] name = "system.ntfs_crtime\0".getBytes(US_ASCII);
    byte[] link = ("/proc/self/fd/" + descriptor + "\0").getBytes(US_ASCII);
    try (NativeBuffer buffer = NativeBuffer.allocate(Long.BYTES + name.length + link.length)) {
      buffer.bytes().putLong(0).put(name).put(link);
      long nameAddress = buffer.address() + Long.BYTES;
      long length =
          Syscall.GETXATTR.invoke(
              nameAddress + name.length, nameAddress, buffer.address(), Long.BYTES, 0);
      return length == Long.BYTES ? buffer.bytes().getLong(0) : 0;
    } finally {
      closeDescriptor(descriptor);
    }
  }

  private @Nullable FileStatus filterByLetterCase(VolumePath path, @Nullable FileStatus status)
      throws IOException {
    return status == null
            || LetterCase.isStoredDifferently(path, this::lookUpStatus, this::listNames)
        ? null
        : status;
  }

  @Override
  public @Nullable FileStatus readStatusWithoutLayerNumber(VolumePath path) throws IOException {
    int descriptor = requireSuccess(openPath(path, O_PATH | O_NOFOLLOW), path);
    try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + 1)) {
      return readEntry(
          descriptor, buffer, STATX_BYTES, path, AT_STATX_SYNC_AS_STAT, LAYER_INODE_MASK);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  @Override
  public boolean mayHaveLowerLayerOrigin(VolumePath path) throws IOException {
    int descriptor = requireSuccess(openPath(path, O_PATH | O_NOFOLLOW), path);
    try {
      // Without a handle, nothing proves that the inode number is the file's own.
      return !FileHandles.namesUpperLayer(descriptor);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  private @Nullable FileStatus lookUpStatus(VolumePath path) throws IOException {
    if (!path.isRoot()) {
      return readStatusAndClose(openPath(path, O_PATH | O_NOFOLLOW), path);
    }
    fileSystemMagics.clear();
    long descriptor = openAt(AT_FDCWD, root, O_PATH, 0);
    if (isAbsence(descriptor)) {
      return null;
    }
    requireSuccess(descriptor, path);
    try {
      requireHeldRoot(descriptor);
      return readStatus(descriptor, path);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  private void requireHeldRoot(long descriptor) throws IOException {
    HeldRoot held = heldRoot.get();
    if (held == null || !held.tryAddReference()) {
      return;
    }
    try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + 1)) {
      InodeWatches.InodeKey expected =
          readInodeKey(statDescriptor(held.descriptor, buffer, VolumePath.ROOT));
      if (!expected.equals(readInodeKey(statDescriptor(descriptor, buffer, VolumePath.ROOT)))) {
        throw new IOException("another disk has taken its place during the scan");
      }
    } finally {
      held.releaseReference();
    }
  }

  /** {@code descriptor} may be a negated error code. */
  private @Nullable FileStatus readStatusAndClose(long descriptor, VolumePath path)
      throws IOException {
    if (isAbsence(descriptor)) {
      return null;
    }
    requireSuccess(descriptor, path);
    try {
      return readStatus(descriptor, path);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  @Override
  public void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor)
      throws IOException {
    ListingFailures failures = new ListingFailures();
    visitEntries(
        directory,
        (descriptor, buffer, nameOffset, name) -> {
          FileStatus status = null;
          try {
            status = readEntry(descriptor, buffer, nameOffset, directory, AT_STATX_SYNC_AS_STAT);
          } catch (IOException e) {
            failures.addFailure(name, e);
          }
          if (status != null) {
            visitor.accept(name, status);
          }
        });
    failures.requireNone();
  }

  private void listNames(VolumePath directory, Consumer<FileName> visitor) throws IOException {
    visitEntries(directory, (_, _, _, name) -> visitor.accept(name));
  }

  /** Receives an entry of the directory {@code descriptor}, named at {@code nameOffset}. */
  private interface EntryVisitor {
    void visitEntry(int descriptor, NativeBuffer buffer, int nameOffset, FileName name)
        throws IOException;
  }

  private void visitEntries(VolumePath directory, EntryVisitor visitor) throws IOException {
    int descriptor = requireSuccess(openPath(directory, O_DIRECTORY), directory);
    try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + LISTING_BYTES)) {
      long start = buffer.address() + STATX_BYTES;
      int length;
      do {
        length =
            requireSuccess(
                Syscall.GETDENTS64.invoke(descriptor, start, LISTING_BYTES, 0, 0), directory);
        int offset = STATX_BYTES;
        while (offset < STATX_BYTES + length) {
          FileName name = buffer.readName(offset + D_NAME);
          if (name.isValid()) {
            visitor.visitEntry(descriptor, buffer, offset + D_NAME, name);
          }
          offset += buffer.bytes().getChar(offset + D_RECLEN);
        }
      } while (length > 0);
    } finally {
      closeDescriptor(descriptor);
    }
  }

  @Override
  public OpenFile openFile(VolumePath path) throws IOException {
    int descriptor =
        requireSuccess(awaitLeaseRelease(() -> openPath(path, O_NONBLOCK | O_NOCTTY)), path);
    try {
      long magic = readMagic(descriptor, path);
      OpenFile file =
          new LinuxOpenFile(this, descriptor, path, NO_WRITE_BACK_MAGICS.contains(magic));
      awaitRunningWrite(descriptor, file);
      syncFile(descriptor, path, magic);
      watchInode(descriptor, path, LOCAL_MAGICS.contains(magic));
      return file;
    } catch (IOException e) {
      closeDescriptor(descriptor);
      throw e;
    }
  }

  @Override
  public OpenDirectory openDirectory(VolumePath directory) throws IOException {
    return new LinuxOpenDirectory(
        requireSuccess(openPath(directory, O_PATH | O_DIRECTORY), directory), directory);
  }

  @Override
  public Watcher startWatcher(ChangeListener listener) throws IOException {
    return new LinuxWatcher(root, listener);
  }

  @Override
  public VolumeFileSystem openOther(Path otherRoot) {
    return new LinuxFileSystem(otherRoot);
  }

  /**
   * Repeats {@code open} while a file server gives up its lease. O_NONBLOCK, which keeps a FIFO
   * from blocking, makes the kernel start that and not wait for it.
   */
  private static long awaitLeaseRelease(LongSupplier open) {
    long deadlineNanos = System.nanoTime() + LEASE_TIMEOUT.toNanos();
    long result = open.getAsLong();
    while (result == -Syscall.EAGAIN
        && System.nanoTime() - deadlineNanos < 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(LEASE_POLL_INTERVAL.toNanos());
      result = open.getAsLong();
    }
    return result;
  }

  /**
   * Waits for the end of a buffered write, which holds the inode's lock and has already set the
   * ctime. ext4, Btrfs, F2FS and tmpfs take that lock for {@code SEEK_DATA}, and XFS for a read.
   */
  private static void awaitRunningWrite(int descriptor, OpenFile file) throws IOException {
    // Both offsets are past the end of the file, so neither call reads the disk.
    long offset = file.readStatus().size();
    Syscall.LSEEK.invoke(descriptor, offset, SEEK_DATA, 0, 0);
    file.read(ByteBuffer.allocate(1), offset);
  }

  private static void syncFile(int descriptor, VolumePath path, long magic) throws IOException {
    if (magic != EXT4_MAGIC && magic != XFS_MAGIC) {
      ReadDurability.flushFile(descriptor);
      return;
    }
    try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + 1)) {
      ByteBuffer statx = statDescriptor(descriptor, buffer, path);
      DURABILITIES_BY_DEVICE
          .computeIfAbsent(statx.getLong(STX_DEV), _ -> new ReadDurability())
          .syncFile(descriptor, readMillis(statx, STX_CTIME), statx.getLong(STX_SIZE));
    }
  }

  private static void watchInode(int descriptor, VolumePath path, boolean isLocal)
      throws IOException {
    try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + 1)) {
      InodeWatches.PROCESS.watchFile(
          descriptor,
          readInodeKey(statDescriptor(descriptor, buffer, path)),
          isLocal,
          () -> readSample(statDescriptor(descriptor, buffer, path)));
    }
  }

  private static long readChangeTime(long parent, NativeBuffer buffer, int nameOffset) {
    ByteBuffer statx = buffer.bytes();
    InodeWatches.InodeKey key = readInodeKey(statx);
    return InodeWatches.PROCESS.isWatched(key)
        ? InodeWatches.PROCESS.correctChangeTime(
            key, readSample(statx), () -> hasNoWriter(parent, buffer.readName(nameOffset)))
        : readNanos(statx, STX_CTIME);
  }

  /**
   * Takes a read lease for an instant, which the kernel grants only while no process has the file
   * open for writing, and only to its owner or root. An empty name means {@code parent} itself.
   */
  private static boolean hasNoWriter(long parent, FileName name) {
    long file =
        name.isValid()
            ? openAt(parent, name.bytes(), O_NONBLOCK | O_NOCTTY, RESOLVE_NO_SYMLINKS)
            : openAt(AT_FDCWD, ("/proc/self/fd/" + parent).getBytes(US_ASCII), O_NONBLOCK, 0);
    if (file < 0) {
      return false;
    }
    // A writer's open signals the lease's holder. SIGIO would end this process; SIGURG is ignored.
    boolean isLeased =
        Syscall.FCNTL.invoke(file, F_SETSIG, SIGURG, 0, 0) == 0
            && Syscall.FCNTL.invoke(file, F_SETLEASE, F_RDLCK, 0, 0) == 0;
    closeDescriptor(file);
    return isLeased;
  }

  private static InodeWatches.InodeKey readInodeKey(ByteBuffer statx) {
    return new InodeWatches.InodeKey(statx.getLong(STX_DEV), statx.getLong(STX_INO));
  }

  private static InodeWatches.Sample readSample(ByteBuffer statx) {
    return new InodeWatches.Sample(
        readNanos(statx, STX_CTIME),
        readNanos(statx, STX_MTIME),
        statx.getLong(STX_SIZE),
        new InodeWatches.Metadata(
            statx.getChar(STX_MODE), statx.getLong(STX_UID_AND_GID), statx.getInt(STX_NLINK)));
  }

  /** Returns a descriptor or a negated error code. Only the root may be a symbolic link. */
  private long openPath(VolumePath path, int flags) {
    HeldRoot held = heldRoot.get();
    if (held != null && held.tryAddReference()) {
      try {
        return openBelow(held.descriptor, path, flags);
      } finally {
        held.releaseReference();
      }
    }
    if (path.isRoot()) {
      return openAt(AT_FDCWD, root, flags & ~O_NOFOLLOW, 0);
    }
    byte[] absolute = path.appendTo(root);
    if (absolute.length <= MAX_PATH_BYTES) {
      long descriptor = openAt(AT_FDCWD, absolute, flags, RESOLVE_NO_SYMLINKS);
      // The link may be on the way to the root, where it is allowed.
      if (descriptor != -Syscall.ELOOP) {
        return descriptor;
      }
    }
    long directory = openAt(AT_FDCWD, root, O_PATH, 0);
    return directory < 0 ? directory : descend(directory, path, flags);
  }

  /** Opens {@code path} in {@code directory}, in several steps if it exceeds {@code PATH_MAX}. */
  private static long openBelow(long directory, VolumePath path, int flags) {
    List<FileName> names = path.getNames();
    ByteArrayOutputStream relative = new ByteArrayOutputStream();
    relative.write('.');
    for (int index = 0; index < names.size(); index++) {
      if (index > 0 && relative.size() + 1 + names.get(index).bytes().length > MAX_PATH_BYTES) {
        long ancestor = openAt(directory, relative.toByteArray(), O_PATH, RESOLVE_NO_SYMLINKS);
        return ancestor < 0
            ? ancestor
            : descend(ancestor, VolumePath.ofSuffix(names, index), flags);
      }
      relative.write('/');
      relative.writeBytes(names.get(index).bytes());
    }
    return openAt(directory, relative.toByteArray(), flags, RESOLVE_NO_SYMLINKS);
  }

  /** As {@link #openBelow}, and closes {@code directory}. */
  private static long descend(long directory, VolumePath path, int flags) {
    long descriptor = openBelow(directory, path, flags);
    closeDescriptor(directory);
    return descriptor;
  }

  private static long openAt(long directory, byte[] path, int flags, int resolveFlags) {
    try (NativeBuffer buffer = NativeBuffer.allocate(OPEN_HOW_BYTES + path.length + 1)) {
      buffer.bytes().putLong(flags | Syscall.O_CLOEXEC).putLong(0).putLong(resolveFlags).put(path);
      return Syscall.OPENAT2.invoke(
          directory, buffer.address() + OPEN_HOW_BYTES, buffer.address(), OPEN_HOW_BYTES, 0);
    }
  }

  @Nullable FileStatus readStatus(long descriptor, VolumePath path) throws IOException {
    try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + 1)) {
      // Cached attributes hide a write that bypasses a pool or a network mount.
      return readEntry(descriptor, buffer, STATX_BYTES, path, AT_STATX_FORCE_SYNC);
    }
  }

  static int readPermissions(long descriptor, VolumePath path) throws IOException {
    try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + 1)) {
      return statDescriptor(descriptor, buffer, path).getChar(STX_MODE) & 0777;
    }
  }

  /** Fills {@code buffer}, which has one zero byte after the structure. */
  private static ByteBuffer statDescriptor(long descriptor, NativeBuffer buffer, VolumePath path)
      throws IOException {
    long emptyName = buffer.address() + STATX_BYTES;
    requireSuccess(
        Syscall.STATX.invoke(descriptor, emptyName, STATX_FLAGS, STATX_MASK, buffer.address()),
        path);
    return buffer.bytes();
  }

  /** Reads the entry named at {@code nameOffset}, or with an empty name {@code parent} itself. */
  private @Nullable FileStatus readEntry(
      long parent, NativeBuffer buffer, int nameOffset, VolumePath path, int syncMode)
      throws IOException {
    return readEntry(parent, buffer, nameOffset, path, syncMode, /* inodeMask= */ -1);
  }

  private @Nullable FileStatus readEntry(
      long parent,
      NativeBuffer buffer,
      int nameOffset,
      VolumePath path,
      int syncMode,
      long inodeMask)
      throws IOException {
    // A server that does not answer must not block the listing of its mount point's directory.
    boolean isRemote = isRemoteMountPoint(path, buffer, nameOffset);
    int flags = STATX_FLAGS | (isRemote ? AT_STATX_DONT_SYNC : syncMode);
    long result =
        Syscall.STATX.invoke(
            parent, buffer.address() + nameOffset, flags, STATX_MASK, buffer.address());
    if (isAbsence(result)) {
      return null;
    }
    requireSuccess(result, path);
    ByteBuffer statx = buffer.bytes();
    RecordType type = InodeAttributes.decodeType(statx.getChar(STX_MODE));
    if (type == null) {
      return null;
    }
    // Kernels before 5.8 leave the mount ID zero; the device then tells most mounts apart.
    long mountId =
        statx.getLong(STX_MNT_ID) != 0 ? statx.getLong(STX_MNT_ID) : statx.getLong(STX_DEV);
    Long magic = isRemote ? Long.valueOf(UNKNOWN_MAGIC) : fileSystemMagics.get(mountId);
    if (magic == null) {
      magic = readMagic(parent, buffer.readName(nameOffset), path);
      fileSystemMagics.put(mountId, magic);
    }
    // FUSE does not name its driver. Those without a ctime, such as exfat-fuse and sshfs, report
    // the mtime in whole seconds in its place.
    boolean lacksChangeTime =
        magic == FUSE_MAGIC
            && statx.getInt(STX_CTIME + Long.BYTES) == 0
            && readNanos(statx, STX_CTIME) == readNanos(statx, STX_MTIME);
    long size = statx.getLong(STX_SIZE);
    FileStatus status =
        new InodeAttributes(
                type,
                size,
                readMillis(statx, STX_MTIME),
                readNanos(statx, STX_MTIME),
                lacksChangeTime ? FileStatus.NO_CHANGE_TIME : readMillis(statx, STX_CTIME),
                readChangeTime(parent, buffer, nameOffset),
                (statx.getInt(0) & STATX_BTIME) == 0 ? 0 : readNanos(statx, STX_BTIME),
                statx.getLong(STX_INO) & inodeMask,
                mountId,
                magic != MSDOS_MAGIC && magic != EXFAT_MAGIC,
                statx.getLong(STX_BLOCKS) == 0 && size > MIN_PLACEHOLDER_BYTES)
            .toStatus();
    if (type == RecordType.FILE && status.hasChangeTime()) {
      return status.withPermissions(
          statx.getChar(STX_MODE) & FileStatus.ALL_PERMISSIONS,
          InodeWatches.PROCESS.hasModeChange(readInodeKey(statx)));
    }
    return status.isDirectory() && !status.hasUniqueIdentity() && GENERATION_MAGICS.contains(magic)
        ? status.withGeneration(FileHandles.hashHandle(parent, buffer.address() + nameOffset))
        : status;
  }

  private static long readMagic(long parent, FileName name, VolumePath path) throws IOException {
    long entry = name.isValid() ? openAt(parent, name.bytes(), O_PATH | O_NOFOLLOW, 0) : -1;
    try {
      return readMagic(entry < 0 ? parent : entry, path);
    } finally {
      if (entry >= 0) {
        closeDescriptor(entry);
      }
    }
  }

  private static long readMagic(long descriptor, VolumePath path) throws IOException {
    return readStatfsField(descriptor, F_TYPE, path);
  }

  private static long readStatfsField(long descriptor, int offset, VolumePath path)
      throws IOException {
    try (NativeBuffer statfs = NativeBuffer.allocate(STATX_BYTES)) {
      requireSuccess(Syscall.FSTATFS.invoke(descriptor, statfs.address(), 0, 0, 0), path);
      return statfs.bytes().getLong(offset);
    }
  }

  private boolean isRemoteMountPoint(VolumePath path, NativeBuffer buffer, int nameOffset) {
    if (getRemoteMountPoints().isEmpty()) {
      return false;
    }
    FileName name = buffer.readName(nameOffset);
    return getRemoteMountPoints().contains(name.isValid() ? path.resolve(name) : path);
  }

  private static long readMillis(ByteBuffer statx, int offset) {
    return statx.getLong(offset) * 1000 + statx.getInt(offset + Long.BYTES) / 1_000_000;
  }

  private static long readNanos(ByteBuffer statx, int offset) {
    return statx.getLong(offset) * 1_000_000_000 + statx.getInt(offset + Long.BYTES);
  }

  /** Opens files without updating their access times, where the kernel permits that. */
  private final class LinuxOpenDirectory implements OpenDirectory {
    private final int descriptor;
    private final VolumePath path;
    private int flags = O_NONBLOCK | O_NOCTTY | O_NOATIME;

    LinuxOpenDirectory(int descriptor, VolumePath path) {
      this.descriptor = descriptor;
      this.path = path;
    }

    @Override
    public @Nullable FileStatus readStatus(FileName name) throws IOException {
      try (NativeBuffer buffer = NativeBuffer.allocate(STATX_BYTES + name.bytes().length + 1)) {
        buffer.bytes().put(STATX_BYTES, name.bytes());
        return readEntry(descriptor, buffer, STATX_BYTES, path, AT_STATX_SYNC_AS_STAT);
      }
    }

    @Override
    public OpenFile openFile(FileName name) throws IOException {
      VolumePath filePath = path.resolve(name);
      long file =
          awaitLeaseRelease(() -> openAt(descriptor, name.bytes(), flags, RESOLVE_NO_SYMLINKS));
      if (file == -Syscall.EPERM) {
        // Only a file's owner may use O_NOATIME.
        flags &= ~O_NOATIME;
        file =
            awaitLeaseRelease(() -> openAt(descriptor, name.bytes(), flags, RESOLVE_NO_SYMLINKS));
      }
      return new LinuxOpenFile(
          LinuxFileSystem.this,
          requireSuccess(file, filePath),
          filePath,
          /* mayHideWrites= */ true);
    }

    @Override
    public void close() {
      closeDescriptor(descriptor);
    }
  }
}
