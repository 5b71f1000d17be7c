package hometree.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import hometree.replica.Replica;
import hometree.scan.read.LocalFiles;
import hometree.scan.status.ScanProgress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One volume in memory that follows the contract of {@link LocalFiles}. */
final class MemoryVolume implements LocalFiles {
  /** A file on the disk; {@code version} is {@link Id#NONE} until its change has been recorded. */
  @SuppressWarnings("ArrayRecordComponent")
  private record DiskFile(String name, byte[] bytes, Id version) {}

  final AtomicInteger successfulOpenCount = new AtomicInteger();
  final AtomicInteger closeCount = new AtomicInteger();
  final AtomicInteger diskTaskCount = new AtomicInteger();
  final AtomicLong readByteCount = new AtomicLong();
  final Map<Id, Storage> storages = new ConcurrentHashMap<>();
  volatile int permissions = 0644;
  volatile Path mountDirectory = Path.of(System.getProperty("java.io.tmpdir"));
  volatile boolean attached = true;
  volatile boolean mayHideWrites;

  /** The volume counts as available, but its disk is absent. */
  volatile boolean isMountPointEmpty;

  /** A drive that has moved to another host, and whose scanner here has not noticed yet. */
  volatile Id formerVolumeId = Id.NONE;

  volatile List<ScanProgress> runningScans = List.of();
  volatile Runnable beforeOpen = () -> {};
  volatile Runnable beforeRead = () -> {};

  private final Replica replica;
  final Id volumeId;
  private final Map<Id, DiskFile> files = new ConcurrentHashMap<>();

  MemoryVolume(Replica replica, String name, boolean portable) {
    this.replica = replica;
    Body body = BodyCodec.encodeVolume(new Volume(name, replica.getDeviceId(), portable));
    this.volumeId = replica.write(transaction -> transaction.create(body));
  }

  Id createFile(String name, byte[] bytes) {
    Id id = replica.write(transaction -> transaction.create(createBody(name, bytes)));
    files.put(id, new DiskFile(name, bytes, id));
    return id;
  }

  Id createFile(String name, byte[] bytes, long modifiedMillis) {
    byte[] data = createBody(name, bytes).data();
    Body body =
        new Body(
            RecordType.FILE,
            false,
            volumeId,
            data,
            bytes.length,
            modifiedMillis,
            Body.NO_DATE,
            Id.NONE);
    Id id = replica.write(transaction -> transaction.create(body));
    files.put(id, new DiskFile(name, bytes, id));
    return id;
  }

  /** Changes the disk without recording it, as a save that the scanner has not noticed. */
  void overwriteFile(Id file, byte[] bytes) {
    files.put(file, new DiskFile(getFile(file).name(), bytes, Id.NONE));
  }

  synchronized void saveFile(Id file, byte[] bytes) {
    String name = getFile(file).name();
    Body body = createBody(name, bytes);
    Id version = replica.write(transaction -> transaction.put(RecordKey.ofEntity(file), body));
    files.put(file, new DiskFile(name, bytes, version));
  }

  void renameFile(Id file, String name) {
    DiskFile old = getFile(file);
    Body body = createBody(name, old.bytes(), old.version());
    replica.write(transaction -> transaction.put(RecordKey.ofEntity(file), body));
    files.put(file, new DiskFile(name, old.bytes(), old.version()));
  }

  void deleteFile(Id file) {
    Body tombstone = Body.ofTombstone(RecordType.FILE);
    replica.write(transaction -> transaction.put(RecordKey.ofEntity(file), tombstone));
  }

  @Override
  public StorageProbe createStorageProbe() {
    return file -> {
      requireDisk();
      return storages.getOrDefault(file, new Storage(0, false, false));
    };
  }

  @Override
  public boolean isAvailable(Id volume) {
    return (attached && volume.equals(volumeId))
        || (!volume.isNone() && volume.equals(formerVolumeId));
  }

  @Override
  public Path findMountDirectory(Id file) {
    return mountDirectory;
  }

  @Override
  public boolean runOnDisk(Id file, List<Runnable> tasks) {
    diskTaskCount.addAndGet(tasks.size());
    tasks.parallelStream().forEach(Runnable::run);
    return true;
  }

  @Override
  public List<ScanProgress> listRunningScans() {
    return runningScans;
  }

  @Override
  public Reader open(Id file, Id contentVersion) {
    beforeOpen.run();
    requireDisk();
    byte[] bytes = verifyFile(file, contentVersion);
    successfulOpenCount.incrementAndGet();
    return new Reader() {
      @Override
      public long getSize() {
        return bytes.length;
      }

      @Override
      public int getPermissions() {
        return permissions;
      }

      @Override
      public boolean mayHideWrites() {
        return mayHideWrites;
      }

      @Override
      public int read(ByteBuffer target, long position) {
        beforeRead.run();
        verifyFile(file, contentVersion);
        int count = Math.clamp(bytes.length - position, 0, target.remaining());
        target.put(bytes, (int) position, count);
        readByteCount.addAndGet(count);
        return count;
      }

      @Override
      public void close() {
        closeCount.incrementAndGet();
      }
    };
  }

  @Override
  public @Nullable UnverifiedFile findUnverified(Id file) {
    return null;
  }

  @Override
  public Reader openUnverified(UnverifiedFile file, Id contentVersion) {
    return open(file.id(), contentVersion);
  }

  @Override
  public void confirmVersions(List<UnverifiedFile> unverifiedFiles) {}

  @Override
  public void renewVersions(List<UnverifiedFile> unverifiedFiles) {}

  @Override
  public synchronized void rejectVersion(Id file, Id contentVersion) {
    if (getFile(file).version().equals(contentVersion)) {
      saveFile(file, getFile(file).bytes());
    }
  }

  private synchronized byte[] verifyFile(Id file, Id contentVersion) {
    DiskFile current = getFile(file);
    if (current.version().equals(contentVersion)) {
      return current.bytes();
    }
    if (current.version().isNone()) {
      saveFile(file, current.bytes());
    }
    throw new HometreeException(ErrorCode.REVISION_CHANGED, "the file has changed");
  }

  private void requireDisk() {
    if (isMountPointEmpty) {
      throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, "its directory is not mounted");
    }
  }

  private DiskFile getFile(Id file) {
    return Objects.requireNonNull(files.get(file));
  }

  private Body createBody(String name, byte[] bytes) {
    return createBody(name, bytes, Id.NONE);
  }

  private Body createBody(String name, byte[] bytes, Id contentVersion) {
    return new Body(
        RecordType.FILE,
        false,
        volumeId,
        name.getBytes(UTF_8),
        bytes.length,
        0,
        Body.NO_DATE,
        contentVersion);
  }
}
