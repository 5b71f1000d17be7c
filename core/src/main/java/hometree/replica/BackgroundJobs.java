package hometree.replica;

import hometree.index.RecordTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.WorkClass;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs jobs that read the index in the background and finish on the apply thread. */
public final class BackgroundJobs {
  private BackgroundJobs() {}

  /**
   * Runs {@code job} in the background, and the action that it returns on the apply thread.
   *
   * @param onEnd then runs on the apply thread, whatever was thrown, and receives whether either
   *     failed
   */
  public static void startJob(
      Replica replica, String jobName, Supplier<Runnable> job, Consumer<Boolean> onEnd) {
    Environment environment = replica.environment;
    environment
        .scheduler()
        .getExecutor(WorkClass.MAINTENANCE)
        .execute(() -> {
          Runnable completion = prepareCompletion(replica.getSnapshot().getTable(), job);
          replica.memoryReleaser.scheduleRelease();
          environment
              .applyExecutor()
              .execute(() -> onEnd.accept(!replica.getJobMonitor().runJob(jobName, completion)));
        });
  }

  private static Runnable prepareCompletion(RecordTable table, Supplier<Runnable> job) {
    try {
      return runAndDiagnose(table, job);
    } catch (InternalError e) {
      // SIGBUS: a mapped page is unreadable.
      return () -> {
        throw table.reportDamage(e.toString());
      };
    } catch (RuntimeException | Error e) {
      return () -> {
        throw e;
      };
    }
  }

  private static Runnable runAndDiagnose(RecordTable table, Supplier<Runnable> job) {
    try {
      return job.get();
    } catch (RuntimeException e) {
      throw diagnoseFailure(table, e);
    }
  }

  /** Returns {@code e}, or the damage in {@code table} if that can have caused it. */
  public static RuntimeException diagnoseFailure(RecordTable table, RuntimeException e) {
    boolean isExpected =
        e instanceof CancellationException
            || (e instanceof HometreeException failure
                && failure.getCode() == ErrorCode.STORAGE_FAILURE);
    return isExpected ? e : table.diagnoseFailure(e);
  }
}
