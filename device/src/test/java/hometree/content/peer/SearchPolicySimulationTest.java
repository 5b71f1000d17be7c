package hometree.content.peer;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.content.ContentPeers;
import hometree.content.OwnerBehindException;
import hometree.content.PathState;
import hometree.content.ReadDeadline;
import hometree.content.peer.Attempt.Stage;
import hometree.content.peer.SearchPolicy.Decision;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.EOFException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One read in virtual time, under random sequences of faults of the owner and of the holders. */
class SearchPolicySimulationTest {
  private static final int SEED_COUNT = 50_000;
  private static final DeviceId OWNER = new DeviceId(0, 0);
  private static final long POLL_MILLIS = IdleTimeout.POLL_INTERVAL.toMillis();
  private static final long PROMISED_MILLIS = Protocol.PROMISED_REFUSAL_TIME.toMillis();

  /** The owner's state. The first three are reachable. */
  private enum Phase {
    HEALTHY,
    /** A stream takes seconds, or never opens. */
    CONGESTED,
    /** Congested, and it answers that it has not caught up. */
    BEHIND,
    KILLED,
    SILENT,
    ONE_WAY,
    BLACK_HOLE,
    /** It answers probes, and resets most streams. The others hang. */
    RESETTING;

    boolean isReachable() {
      return compareTo(BEHIND) <= 0;
    }
  }

  private enum Holder {
    LACKS_FILE,
    SILENT,
    RESETS,
    /** Opens the file, and then delivers less than a chunk. */
    STALLS,
    SERVES
  }

  private record Event(long dueMillis, Runnable action) {}

  private static final class Read implements SearchPolicy.Actions {
    final Random random;
    final NavigableMap<Long, Phase> phases = new TreeMap<>();
    final List<Holder> holders = new ArrayList<>();
    long nowMillis;
    boolean isServed;
    int ownerAttemptCount;

    /** The share of the time in which the reader's process runs. */
    int runningPercent = 100;

    /** For each phase {@link Phase#RESETTING}, its first reset. Until then the owner seems slow. */
    final Map<Long, Long> firstResetMillis = new HashMap<>();

    private final Queue<Event> events =
        new PriorityQueue<>(Comparator.comparingLong(Event::dueMillis));
    private final List<Attempt> attempts = new ArrayList<>();
    private final Set<Attempt> failedAttempts = new HashSet<>();
    private final ReadDeadline deadline =
        new ReadDeadline(Duration.ZERO, () -> nowMillis * 1_000_000);
    private final SearchPolicy policy = new SearchPolicy(createPeers(), OWNER, deadline);

    Read(int seed) {
      random = new Random(seed);
    }

    /** Runs until the read is served or refused. The polling thread is up to 50 ms late. */
    void runSearch() {
      while (!isServed && policy.advanceSearch(this, deadline.getBusyDeadline()) == Decision.WAIT) {
        long pollMillis = nowMillis + POLL_MILLIS + random.nextInt(50);
        if (events.isEmpty() || events.element().dueMillis() > pollMillis) {
          nowMillis = pollMillis;
        } else {
          nowMillis = events.element().dueMillis();
          events.remove().action().run();
        }
      }
    }

    @Override
    public void startAttempt(Attempt attempt) {
      if (attempt.getDevice().equals(OWNER)) {
        startOwnerAttempt(attempt);
        return;
      }
      int delayMillis = 1 + random.nextInt(random.nextBoolean() ? 300 : 1500);
      switch (holders.get((int) attempt.getDevice().low() - 1)) {
        case LACKS_FILE ->
            scheduleFailure(
                attempt, delayMillis, new HometreeException(ErrorCode.OWNER_UNREACHABLE, "absent"));
        case SILENT -> scheduleFailure(attempt, 1800, new SocketTimeoutException());
        case RESETS -> scheduleFailure(attempt, delayMillis, new EOFException());
        case STALLS -> schedule(delayMillis, () -> attempt.setStage(Stage.OPENED));
        case SERVES -> schedule(1 + random.nextInt(400), () -> isServed = true);
      }
    }

    @Override
    public List<DeviceId> listHolders() {
      return IntStream.rangeClosed(1, holders.size()).mapToObj(id -> new DeviceId(0, id)).toList();
    }

    @Override
    public boolean isCached() {
      return false;
    }

    @Override
    public boolean isOwnersDiskBlocked() {
      return false;
    }

    /** Ends the route of all streams at {@code dueMillis}. Later ones take a route that works. */
    void scheduleRouteChange(long dueMillis) {
      phases.put(dueMillis, Phase.HEALTHY);
      schedule(
          dueMillis, () -> attempts.forEach(each -> scheduleFailure(each, 0, new EOFException())));
    }

    Phase getPhase() {
      return phases.floorEntry(nowMillis).getValue();
    }

    long getPhaseAgeMillis() {
      return nowMillis - phases.floorKey(nowMillis);
    }

    private void startOwnerAttempt(Attempt attempt) {
      ownerAttemptCount++;
      attempts.add(attempt);
      switch (getPhase()) {
        case HEALTHY -> schedule(1 + random.nextInt(300), () -> answerAttempt(attempt));
        case CONGESTED, BEHIND -> {
          if (random.nextInt(4) > 0) {
            schedule(2400 + random.nextInt(6000), () -> answerAttempt(attempt));
          }
        }
        case RESETTING -> {
          if (ownerAttemptCount > 1 || random.nextInt(4) > 0) {
            scheduleFailure(attempt, 1 + random.nextInt(100), new EOFException());
          }
        }
        case BLACK_HOLE -> {
          schedule(1 + random.nextInt(300), () -> attempt.setStage(Stage.OPENED));
          scheduleFailure(attempt, 500 + random.nextInt(1300), new SocketTimeoutException());
        }
        case KILLED, SILENT, ONE_WAY -> {}
      }
      scheduleFailure(attempt, 10_000, new SocketTimeoutException());
    }

    private void answerAttempt(Attempt attempt) {
      if (getPhase() == Phase.BEHIND) {
        scheduleFailure(attempt, 0, new OwnerBehindException("behind"));
      } else if (getPhase() == Phase.RESETTING) {
        scheduleFailure(attempt, 0, new EOFException());
      } else {
        isServed |= getPhase().isReachable() && !failedAttempts.contains(attempt);
      }
    }

    private void scheduleFailure(Attempt attempt, long delayMillis, Exception failure) {
      schedule(
          delayMillis,
          () -> {
            if (failedAttempts.add(attempt)) {
              if (getPhase() == Phase.RESETTING
                  && failure instanceof EOFException
                  && attempt.getDevice().equals(OWNER)) {
                firstResetMillis.putIfAbsent(phases.floorKey(nowMillis), nowMillis);
              }
              policy.recordFailure(attempt, failure);
            }
          });
    }

    private void schedule(long delayMillis, Runnable action) {
      events.add(new Event(nowMillis + delayMillis, action));
    }

    private Duration subtractStalls(Duration age) {
      return age.multipliedBy(runningPercent).dividedBy(100);
    }

    private ContentPeers createPeers() {
      InvocationHandler handler =
          (_, method, arguments) -> {
            Phase phase = getPhase();
            boolean isSilent = phase == Phase.KILLED || phase == Phase.SILENT;
            Duration age = Duration.ofMillis(getPhaseAgeMillis());
            return switch (method.getName()) {
              case "isReachable" -> phase != Phase.KILLED;
              case "subtractStalls" -> subtractStalls((Duration) arguments[0]);
              case "getSilence" -> isSilent ? age : Duration.ZERO;
              case "getReplyAge" -> isSilent || phase == Phase.ONE_WAY ? age : Duration.ZERO;
              case "getPathState" ->
                  switch (phase) {
                    case CONGESTED, BEHIND -> PathState.CONGESTED;
                    case BLACK_HOLE ->
                        age.toMillis() > 1500 ? PathState.BLACK_HOLE : PathState.NORMAL;
                    default -> PathState.NORMAL;
                  };
              default -> throw new UnsupportedOperationException(method.getName());
            };
          };
      return (ContentPeers)
          Proxy.newProxyInstance(
              ContentPeers.class.getClassLoader(), new Class<?>[] {ContentPeers.class}, handler);
    }
  }

  @Test
  void everyRefusalFollowsTheRequestOrAFaultWithinThePromisedTime() {
    int refusalCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Read read = new Read(seed);
      long startMillis = 0;
      for (int count = read.random.nextInt(4); count >= 0; count--) {
        read.phases.put(startMillis, pickValue(read.random, Phase.values()));
        startMillis += 1 + read.random.nextInt(5000);
      }
      read.phases.put(startMillis + 10_000, Phase.HEALTHY);
      for (int count = read.random.nextInt(4); count > 0; count--) {
        read.holders.add(pickValue(read.random, Holder.values()));
      }
      read.runSearch();
      long faultMillis =
          read.phases.headMap(read.nowMillis, true).entrySet().stream()
              .filter(entry -> !entry.getValue().isReachable())
              .mapToLong(
                  entry -> read.firstResetMillis.getOrDefault(entry.getKey(), entry.getKey()))
              .max()
              .orElse(0);
      if (!read.isServed) {
        refusalCount++;
        assertThat(read.nowMillis - faultMillis)
            .as("seed %d: %s, %s", seed, read.phases, read.holders)
            .isLessThan(PROMISED_MILLIS);
      }
    }
    assertThat(refusalCount).isBetween(SEED_COUNT / 10, SEED_COUNT * 9 / 10);
  }

  @Test
  void starvedReaderRefusesAnOwnerThatIsGoneWithinThePromisedTime() {
    for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
      Read read = new Read(seed);
      read.runningPercent = 25 + read.random.nextInt(75);
      read.phases.put(0L, read.random.nextBoolean() ? Phase.SILENT : Phase.ONE_WAY);
      read.holders.add(pickValue(read.random, Holder.values()));
      read.runSearch();
      assertThat(read.nowMillis).as("seed %d", seed).isLessThan(PROMISED_MILLIS);
      assertThat(read.isServed).as("seed %d", seed).isEqualTo(read.holders.contains(Holder.SERVES));
    }
  }

  @Test
  void readerThatWasStalledDoesNotRefuseAnOwnerThatItCouldNotHear() {
    Read read = new Read(0);
    read.runningPercent = 2;
    read.phases.put(0L, Phase.SILENT);
    read.phases.put(10_000L, Phase.HEALTHY);
    read.runSearch();
    assertThat(read.isServed).isTrue();
  }

  @Test
  void reachableOwnerServesTheReadHoweverSlowlyItAnswers() {
    for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
      Read read = new Read(seed);
      read.phases.put(0L, read.random.nextBoolean() ? Phase.CONGESTED : Phase.BEHIND);
      read.phases.put(1L + read.random.nextInt(30_000), Phase.HEALTHY);
      read.holders.add(pickValue(read.random, Holder.values()));
      read.runSearch();
      assertThat(read.isServed).as("seed %d", seed).isTrue();
      assertThat(read.ownerAttemptCount).as("seed %d", seed).isLessThan(20);
    }
  }

  @Test
  void streamsThatEndWithTheirRouteDoNotEndTheRead() {
    for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
      Read read = new Read(seed);
      read.phases.put(0L, Phase.CONGESTED);
      read.scheduleRouteChange(1 + read.random.nextInt(12_000));
      read.runSearch();
      assertThat(read.isServed).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void holderServesTheReadWhateverTheOwnersFault() {
    for (int seed = 0; seed < SEED_COUNT / 10; seed++) {
      Read read = new Read(seed);
      read.phases.put(0L, pickValue(read.random, Phase.values()));
      read.holders.addAll(List.of(pickValue(read.random, Holder.values()), Holder.SERVES));
      read.runSearch();
      assertThat(read.isServed).as("seed %d: %s", seed, read.phases).isTrue();
    }
  }

  private static <T> T pickValue(Random random, T[] values) {
    return values[random.nextInt(values.length)];
  }
}
