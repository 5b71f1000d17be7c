package hometree.scan;

import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;

/**
 * Lists directories on worker threads, newest pass first, and hands their entries to the scanner's
 * thread in chunks. Workers only do I/O and apply the ignore rules; they decide nothing.
 */
final class DirectoryLister implements AutoCloseable {

  private static final int CHUNK_ENTRIES = 1024;

  /** Enough for the workers to continue during a commit; about 3 MB. */
  private static final int MAX_UNPROCESSED_ENTRIES = 16_384;

  private final ScanContext context;
  private final Executor scannerThread;
  private final Semaphore entryPermits = new Semaphore(MAX_UNPROCESSED_ENTRIES);
  private final ScanEnvironment.WorkerPool workers;

  private long taskCount;

  DirectoryLister(ScanContext context, Executor scannerThread) {
    this.context = context;
    this.scannerThread = scannerThread;
    workers = context.environment().createWorkerPool("scan-lister-", new PriorityBlockingQueue<>());
  }

  void submitListing(Pass pass, DirectoryComparison comparison) {
    workers.execute(new Task(pass, comparison, taskCount++));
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
      try {
        listDirectory();
      } catch (CancellationException | NoSuchFileException e) {
        scannerThread.execute(() -> pass.abandonListing(comparison, null));
      } catch (IOException e) {
        scannerThread.execute(() -> pass.abandonListing(comparison, e));
      } catch (RuntimeException e) {
        scannerThread.execute(() -> pass.abandonListing(comparison, new IOException(e)));
      }
    }

    private void listDirectory() throws IOException {
      if (pass.isDone()) {
        return;
      }
      if (!context.watcher().watchDirectory(directory)) {
        context.report().addUnwatchedDirectory();
      }
      context.fileSystem().listDirectory(directory.path, this::addEntry);
      deliverChunk(true);
    }

    private void addEntry(FileName name, FileStatus status) {
      if (!pass.rules.isIgnored(directory.path, name, status.isDirectory())) {
        chunk.add(new DiskEntry(directory, name, status));
        if (chunk.size() == CHUNK_ENTRIES) {
          deliverChunk(false);
        }
      } else if (pass.isFull && !IgnoreRules.isMarkerDirectory(name)) {
        context.report().addIgnored(directory.path.resolve(name));
      }
    }

    private void deliverChunk(boolean isLast) {
      FileStatus status = context.tryReadStatus(directory.path);
      if (pass.isDone() || status == null || status.identity() != directory.status.identity()) {
        throw new CancellationException("another directory is now at " + directory.path);
      }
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
