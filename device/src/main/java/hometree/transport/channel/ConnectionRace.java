package hometree.transport.channel;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs attempts to connect with staggered starts, as in RFC 8305, and keeps the first that
 * succeeds. A failure starts the next attempt at once.
 */
public final class ConnectionRace {
  public interface Attempt {
    /** Registers each socket with {@code scope}, which is disabled unless the attempt wins. */
    Connection connect(SocketRegistry scope) throws IOException;
  }

  private record Outcome(
      SocketRegistry scope, @Nullable Connection connection, @Nullable IOException failure) {}

  private final Executor executor;
  private final Duration attemptDelay;
  private final BooleanSupplier isFirstAttemptProven;
  private final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();

  public ConnectionRace(Executor executor, Duration attemptDelay) {
    this(executor, attemptDelay, () -> false);
  }

  /**
   * While {@code isFirstAttemptProven}, only a failure that is no timeout starts another attempt: a
   * way that is known to work and is slow is congested, and more handshakes would make that worse.
   */
  public ConnectionRace(
      Executor executor, Duration attemptDelay, BooleanSupplier isFirstAttemptProven) {
    this.isFirstAttemptProven = isFirstAttemptProven;
    this.executor = executor;
    this.attemptDelay = attemptDelay;
  }

  /** A running attempt may call this too, before it ends. */
  public void addAttempt(Attempt attempt) {
    attempts.add(attempt);
  }

  /**
   * Returns the first connection.
   *
   * @param target what is being connected to, for the message of a timeout
   * @throws IOException the first failure; a {@link SocketTimeoutException} if any timed out
   */
  public Connection awaitWinner(SocketRegistry sockets, Duration timeout, Object target)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    BlockingQueue<Outcome> outcomes = new LinkedBlockingQueue<>();
    List<SocketRegistry> scopes = new ArrayList<>();
    IOException firstFailure = null;
    boolean hasTimedOut = false;
    try {
      for (int failureCount = 0; failureCount < scopes.size() || !attempts.isEmpty(); ) {
        boolean isFirstAwaited =
            !scopes.isEmpty() && failureCount == 0 && isFirstAttemptProven.getAsBoolean();
        Attempt attempt = isFirstAwaited ? null : attempts.poll();
        if (attempt != null) {
          SocketRegistry scope = sockets.createChild();
          scopes.add(scope);
          executor.execute(() -> outcomes.add(runAttempt(attempt, scope)));
        }
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          throw new SocketTimeoutException("no answer from " + target + " in time");
        }
        Outcome outcome =
            outcomes.poll(Math.min(remainingNanos, attemptDelay.toNanos()), TimeUnit.NANOSECONDS);
        if (outcome != null && outcome.connection() != null) {
          scopes.remove(outcome.scope());
          return outcome.connection();
        }
        if (outcome != null) {
          failureCount++;
          firstFailure = firstFailure == null ? outcome.failure() : firstFailure;
          hasTimedOut |= outcome.failure() instanceof SocketTimeoutException;
          if (hasTimedOut && isFirstAttemptProven.getAsBoolean()) {
            attempts.clear();
          }
        } else if (!sockets.isEnabled()) {
          throw new IOException("the attempt to connect to " + target + " was cancelled");
        }
      }
      if (firstFailure == null) {
        throw new IOException("no address is known");
      }
      // An attempt that timed out may work the next time.
      throw hasTimedOut ? new SocketTimeoutException(firstFailure.getMessage()) : firstFailure;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while connecting to " + target);
    } finally {
      scopes.forEach(scope -> scope.setEnabled(false));
    }
  }

  private static Outcome runAttempt(Attempt attempt, SocketRegistry scope) {
    try {
      return new Outcome(scope, attempt.connect(scope), null);
    } catch (IOException e) {
      scope.setEnabled(false);
      return new Outcome(scope, null, e);
    }
  }
}
