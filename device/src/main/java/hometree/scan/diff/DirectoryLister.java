package hometree.scan.diff;

import static java.util.Objects.requireNonNull;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.UnreadableEntriesException;
import hometree.scan.ignore.DirectoryTraits;
import hometree.scan.ignore.IgnoreRules;
import hometree.scan.ignore.IgnoreScope;
import hometree.scan.record.Directory;
import hometree.scan.record.DiskEntry;
import hometree.scan.status.IgnoreReason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists directories on worker threads, newest pass first, and hands their entries to the scanner's
 * thread in chunks. Workers only do I/O and apply the ignore rules; they decide nothing.
 */
public final class DirectoryLister implements AutoCloseable {

  private static final int CHUNK_ENTRIES = 1024;

  /** Enough for the workers to continue during a commit; about 3 MB. */
  private static final int MAX_UNPROCESSED_ENTRIES = 16_384;

  final RescanPacer pacer;
  private final ScanContext context;
  private final Executor scannerThread;
  private final Semaphore entryPermits = new Semaphore(MAX_UNPROCESSED_ENTRIES);
  private final ScanEnvironment.WorkerPool workers;

  private long taskCount;

  /** {@code isAwaited} returns whether a caller waits for the scanner. */
  public DirectoryLister(ScanContext context, Executor scannerThread, BooleanSupplier isAwaited) {
    pacer = new RescanPacer(context.replica().environment.scheduler(), isAwaited);
    this.context = context;
    this.scannerThread = scannerThread;
    workers = context.environment().createWorkerPool("scan-lister-", new PriorityBlockingQueue<>());
  }

  void submitListing(Pass pass, DirectoryComparison comparison) {
    workers.execute(new Task(pass, comparison, taskCount++));
  }

  void resumeListings() {
    pacer.resumeListings(workers);
  }

  @Override
  public void close() {

    workers.close();
  }

  private final class Task implements Runnable, Comparable<Task> {
    private final Pass pass;
    private final DirectoryComparison comparison;
    private final Directory directory;
    private final long number;
    private List<DiskEntry> chunk = new ArrayList<>();
    private @Nullable IgnoreScope scope;

    Task(Pass pass, DirectoryComparison comparison, long number) {
      this.pass = pass;
      this.comparison = comparison;
      this.directory = comparison.directory;
      this.number = number;
    }

    @Override
    public int compareTo(Task other) {
      int order = Long.compare(other.pass.number, pass.number);
      return order != 0 ? order : Long.compare(number, other.number);
    }

    @Override
    public void run() {
      if (pass.isFull && !pass.isDone() && pacer.tryDefer(this)) {
        return;
      }
      try {
        listDirectory();
      } catch (CancellationException e) {
        scannerThread.execute(() -> pass.abandonListing(comparison, null));
      } catch (IOException e) {
        abandonListing(e);
      } catch (UncheckedIOException e) {
        abandonListing(requireNonNull(e.getCause()));
      } catch (RuntimeException | Error e) {
        abandonListing(new IOException(e));
      }
    }

    private void abandonListing(IOException failure) {
      scannerThread.execute(() ->
          pass.abandonListing(comparison, failure instanceof NoSuchFileException ? null : failure));
    }

    private void listDirectory() throws IOException {
      if (pass.isDone()) {
        return;
      }
      if (pass.isFull) {
        context.replica().getCommitPacer().awaitSlowWrites();
      }
      if (!context.watcher().watchDirectory(directory)) {
        context.report().addUnwatchedDirectory();
      }
      requireSameDirectory();
      try {
        context.fileSystem().listDirectory(directory.getPath(), this::addEntry);
      } catch (UnreadableEntriesException e) {
        e.getFailures().forEach(this::addUnreadableEntry);
      }
      deliverChunk(true);
    }

    private void addEntry(FileName name, FileStatus status) {
      chunk.add(new DiskEntry(directory, name, status));
      if (chunk.size() == CHUNK_ENTRIES) {
        deliverChunk(false);
      }
    }

    /** Its record stays, because a deletion needs the name to be absent. */
    private void addUnreadableEntry(FileName name, IOException failure) {
      if (!reportIfIgnored(name, loadScope(false).findReason(name, true, true))) {
        context.reportUnreadable(directory.getPath().resolve(name), failure);
      }
    }

    private boolean reportIfIgnored(FileName name, @Nullable IgnoreReason reason) {
      if (reason != null && pass.isFull && !IgnoreRules.isMarkerDirectory(name)) {
        context.report().addIgnored(directory.getPath().resolve(name), reason);
      }
      return reason != null;
    }

    /** {@code isComplete} says that the chunk holds every entry, unless the scope is loaded. */
    private IgnoreScope loadScope(boolean isComplete) {
      if (scope == null) {
        try {
          scope =
              directory.loadIgnoreScope(
                  pass.rules,
                  isComplete ? collectSignatureNames() : DirectoryTraits.SIGNATURE_NAMES);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      return scope;
    }

    private Set<FileName> collectSignatureNames() {
      Set<FileName> names = new HashSet<>();
      for (DiskEntry entry : chunk) {
        if (DirectoryTraits.SIGNATURE_NAMES.contains(entry.name())) {
          names.add(entry.name());
        }
      }
      return names;
    }

    /** Runs before and after a reading, during which a disk can leave its path or return to it. */
    private void requireSameDirectory() {
      FileStatus status = context.tryReadStatus(directory.getPath());
      if (pass.isDone() || status == null || !directory.isSameDirectory(status)) {
        throw new CancellationException("another directory is now at " + directory.getPath());
      }
    }

    private void deliverChunk(boolean isLast) {
      IgnoreScope loaded = loadScope(isLast);
      chunk.removeIf(entry -> reportIfIgnored(entry.name(), entry.findIgnoreReason(loaded)));
      requireSameDirectory();
      // Records are created in this order, and sorted names compress a quarter better.
      chunk.sort(
          (first, second) -> Arrays.compareUnsigned(first.name().bytes(), second.name().bytes()));
      List<DiskEntry> entries = chunk;
      chunk = new ArrayList<>();
      try {
        entryPermits.acquire(entries.size());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CancellationException("the scanner is closed");
      }
      scannerThread.execute(() -> {
        entryPermits.release(entries.size());
        pass.acceptEntries(comparison, entries, isLast);
      });
    }
  }
}
