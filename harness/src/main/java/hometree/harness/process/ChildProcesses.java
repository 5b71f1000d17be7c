package hometree.harness.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Starts every child process of the harness, and kills those still running when the JVM exits. */
public final class ChildProcesses {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(5);
  private static final ReentrantReadWriteLock EXIT_LOCK = new ReentrantReadWriteLock();
  private static final List<Process> PROCESSES = new ArrayList<>();
  private static final List<Runnable> EXIT_ACTIONS = new ArrayList<>();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(ChildProcesses::cleanUp, "child-cleanup"));
  }

  private ChildProcesses() {}

  /** Starts a process that does not outlive this JVM, unless the JVM gets SIGKILL. */
  public static Process startProcess(ProcessBuilder builder) {
    EXIT_LOCK.readLock().lock();
    try {
      Process process = builder.start();
      synchronized (PROCESSES) {
        PROCESSES.removeIf(other -> !other.isAlive());
        PROCESSES.add(process);
      }
      return process;
    } catch (IOException e) {
      throw new HarnessException("cannot start " + builder.command(), e);
    } finally {
      EXIT_LOCK.readLock().unlock();
    }
  }

  /** Deletes {@code directory} when the JVM exits, after all children have ended. */
  public static void deleteAtExit(Path directory) {
    runAtExit(() -> deleteDirectoryInUse(directory));
  }

  /** Runs {@code action} when the JVM exits, after all children have ended. */
  public static void runAtExit(Runnable action) {
    synchronized (EXIT_ACTIONS) {
      EXIT_ACTIONS.add(action);
    }
  }

  /** Returns whether the JVM is exiting, when failures of devices are expected. */
  public static boolean isExiting() {
    return EXIT_LOCK.isWriteLocked();
  }

  /** Runs a command to its end and captures its output. */
  public static CommandResult runCommand(ProcessBuilder builder) {
    Process process = startProcess(builder);
    Future<String> stdout = readInBackground(process.getInputStream());
    Future<String> stderr = readInBackground(process.getErrorStream());
    if (!waitForExit(process, COMMAND_TIMEOUT)) {
      killProcess(process);
      throw new HarnessException(builder.command() + " did not end within " + COMMAND_TIMEOUT);
    }
    return new CommandResult(
        builder.command(),
        process.exitValue(),
        Concurrency.getResult(stdout),
        Concurrency.getResult(stderr));
  }

  /** Returns whether {@code process} ended within {@code timeout}. */
  public static boolean waitForExit(Process process, Duration timeout) {
    try {
      return process.waitFor(timeout);
    } catch (InterruptedException e) {
      throw Concurrency.restoreInterrupt(e);
    }
  }

  /** Sends SIGKILL and waits for the process to end. */
  public static void killProcess(Process process) {
    // For a process that has ended, onExit would wait for whichever has its ID now.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  private static Future<String> readInBackground(InputStream stream) {
    FutureTask<String> task = new FutureTask<>(() -> new String(stream.readAllBytes(), UTF_8));
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  // The lock is never released, so that no thread starts a process while the JVM exits.
  @SuppressWarnings("LockNotBeforeTry")
  private static void cleanUp() {
    EXIT_LOCK.writeLock().lock();
    PROCESSES.forEach(Process::destroyForcibly);
    PROCESSES.forEach(ChildProcesses::killProcess);
    synchronized (EXIT_ACTIONS) {
      EXIT_ACTIONS.forEach(Runnable::run);
    }
  }

  /** Other threads still run; after the rename, their writes fail instead of refilling it. */
  private static void deleteDirectoryInUse(Path directory) {
    Path renamed = directory.resolveSibling(directory.getFileName() + ".deleted");
    if (directory.toFile().renameTo(renamed.toFile())) {
      Directories.deleteRecursively(renamed);
    }
    Directories.deleteRecursively(directory);
  }
}
