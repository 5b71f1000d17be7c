package hometree.sync;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.Page;
import hometree.index.PageAllocator;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.replica.Environment;
import hometree.replica.Limits;
import hometree.replica.Replica;
import hometree.replica.Transaction;
import hometree.runtime.ManualTaskRunner;
import hometree.runtime.Scheduler;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.peer.PeerLink;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Replicas on one thread with simulated time, whose uplinks carry 20 Mbit/s by default. */
public final class TestNetwork {
  private record Delivery(long timeNanos, long order, Runnable action) {}

  public record RecordingAllocator(List<Page> pages, List<ByteBuffer> linkPages)
      implements PageAllocator {
    @Override
    public int getPageShift() {
      return HEAP.getPageShift();
    }

    @Override
    public ByteBuffer allocatePage(int byteCount) {
      linkPages.add(HEAP.allocatePage(byteCount));
      return linkPages.getLast();
    }

    @Override
    public Page allocateColumnPage(int byteCount) {
      pages.add(HEAP.allocateColumnPage(byteCount));
      return pages.getLast();
    }

    /** Flips a bit in the only occurrence of {@code text} in the index. */
    public void damageText(String text) {
      int flipCount = 0;
      for (Page page : pages) {
        byte[] bytes = page.getBuffer().array();
        int offset = new String(bytes, ISO_8859_1).indexOf(text);
        if (offset >= 0) {
          bytes[offset] ^= 1;
          flipCount++;
        }
      }
      assertThat(flipCount).isOne();
    }
  }

  /** Applies to the devices that are started afterwards. */
  long streamCapacityBytes = Long.MAX_VALUE;

  private final Limits limits;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Delivery> deliveries =
      new PriorityQueue<>(
          Comparator.comparingLong(Delivery::timeNanos).thenComparingLong(Delivery::order));
  private final List<Device> devices = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private long deliveryCount;

  public TestNetwork() {
    this(Limits.DEFAULT);
  }

  public TestNetwork(Limits limits) {
    this.limits = limits;
  }

  public final class Device {
    public final Replica replica;
    public final SyncEngine engine;

    /** The pages of the columns of every index that this device has built. */
    public final List<Page> pages = new ArrayList<>();

    public final List<ByteBuffer> linkPages = new ArrayList<>();
    public final RecordingAllocator allocator = new RecordingAllocator(pages, linkPages);

    final List<String> closeReasons = new ArrayList<>();
    long nanosPerByte = 400;

    /** If positive, all links to this device share this rate fairly, and have no other limit. */
    int downlinkBytesPerMillisecond;

    /** Added to every frame that this device sends or receives. */
    long delayMillis;

    /** How long each change of a commit occupies the apply thread. */
    long applyNanosPerChange;

    private long appliedChangeCount;

    private final Queue<Runnable> delayedApplyTasks = new ArrayDeque<>();
    private long applyFreeAtNanos;

    /** Its timers fire only if a test runs them. */
    public final ManualTaskRunner taskRunner = new ManualTaskRunner(() -> nowNanos, tasks::add);

    public long sentBytes;
    int sentFrameCount;
    public long clockOffsetMillis;
    public boolean isRunning = true;
    private long uplinkFreeAtNanos;
    private final Queue<Link> busyDownlinks = new ArrayDeque<>();

    private Device(int number, KeyValueStore store) {
      Environment environment =
          new Environment(
              () -> nowNanos / 1_000_000 + clockOffsetMillis,
              random.split(),
              task -> tasks.add(applyNanosPerChange == 0 ? task : () -> delayApplyTask(task)),
              new Scheduler(taskRunner, Integer.MAX_VALUE),
              allocator,
              limits);
      replica = Replica.open(store, new DeviceId(0, number), environment);
      engine = new SyncEngine(replica, streamCapacityBytes);
      engine.endStartupGrace();
      replica.addListener(snapshot -> {
        long changeCount = snapshot.getChangeCount() - appliedChangeCount;
        appliedChangeCount += changeCount;
        applyFreeAtNanos = nowNanos + changeCount * applyNanosPerChange;
      });
    }

    private void delayApplyTask(Runnable task) {
      delayedApplyTasks.add(task);
      runDelayedApplyTasks();
    }

    private void runDelayedApplyTasks() {
      while (nowNanos >= applyFreeAtNanos && !delayedApplyTasks.isEmpty()) {
        delayedApplyTasks.remove().run();
      }
    }
  }

  public final class Link implements PeerLink {
    private final Device sender;
    private Device receiver;
    public PeerSession receiverSession;
    private final Queue<byte[]> queuedFrames = new ArrayDeque<>();
    private int deliveredBytes;

    private Link(Device sender) {
      this.sender = sender;
    }

    @Override
    public void send(byte[] frame) {
      if (receiver.downlinkBytesPerMillisecond > 0) {
        if (queuedFrames.isEmpty()) {
          receiver.busyDownlinks.add(this);
        }
        queuedFrames.add(frame);
      } else if (sender.isRunning) {
        sender.sentFrameCount++;
        sender.sentBytes += frame.length;
        sender.uplinkFreeAtNanos =
            Math.max(nowNanos, sender.uplinkFreeAtNanos) + frame.length * sender.nanosPerByte;
        deliveries.add(
            new Delivery(
                sender.uplinkFreeAtNanos + (sender.delayMillis + receiver.delayMillis) * 1_000_000,
                deliveryCount++,
                () -> {
                  if (receiver.isRunning) {
                    receiverSession.receive(frame);
                  }
                }));
      }
    }

    private void useDownlinkForOneMillisecond() {
      receiverSession.failureDetector.recordFrame(nowNanos);
      deliveredBytes += receiver.downlinkBytesPerMillisecond;
      byte[] frame = queuedFrames.element();
      if (deliveredBytes >= frame.length) {
        deliveredBytes = 0;
        tasks.add(() -> receiverSession.receive(frame));
        queuedFrames.remove();
      }
      if (!queuedFrames.isEmpty()) {
        receiver.busyDownlinks.add(this);
      }
    }

    @Override
    public void close(String reason) {
      sender.closeReasons.add(reason);
    }
  }

  public Device start(int number) {
    return start(number, new MemoryKeyValueStore());
  }

  public Device start(int number, KeyValueStore store) {
    Device device = new Device(number, store);
    devices.add(device);
    return device;
  }

  /** Connects two devices and returns the link from {@code left} to {@code right}. */
  public Link connect(Device left, Device right) {
    Link toRight = new Link(left);
    Link toLeft = new Link(right);
    toRight.receiver = right;
    toLeft.receiver = left;
    toLeft.receiverSession = left.engine.connect(right.replica.getDeviceId(), toRight);
    toRight.receiverSession = right.engine.connect(left.replica.getDeviceId(), toLeft);
    return toRight;
  }

  public void runFor(long millis) {
    for (long i = 0; i < millis; i++) {
      nowNanos += 1_000_000;
      if (nowNanos / 1_000_000 % SyncEngine.TICK_INTERVAL_MILLIS == 0) {
        devices.stream().filter(device -> device.isRunning).forEach(device -> device.engine.tick());
      }
      for (Device device : devices) {
        device.runDelayedApplyTasks();
        if (!device.busyDownlinks.isEmpty()) {
          device.busyDownlinks.remove().useDownlinkForOneMillisecond();
        }
      }
      while (!deliveries.isEmpty() && deliveries.peek().timeNanos() <= nowNanos) {
        deliveries.remove().action().run();
      }
      runTasks();
    }
  }

  /** Runs what is queued, also by other threads, without advancing the time. */
  public void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  public static long countBytes(KeyValueStore store, KeySpace space) {
    long[] total = {0};
    store.scan(
        space.startKey().toByteArray(),
        (key, value) -> {
          total[0] += value.length;
          return true;
        });
    return total[0];
  }

  public static KeyValueStore copyStore(KeyValueStore store) {
    KeyValueStore copy = new MemoryKeyValueStore();
    store.scan(
        new byte[0],
        (key, value) -> {
          copy.putDurably(key, value);
          return true;
        });
    return copy;
  }

  public List<Device> startMesh(int count) {
    List<Device> devices = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      Device device = start(number);
      devices.forEach(other -> connect(device, other));
      devices.add(device);
    }
    runFor(10);
    return devices;
  }

  public List<Id> createFiles(Device device, int count) {
    return write(device, createFileWriter(count));
  }

  public static Function<Transaction, List<Id>> createFileWriter(int count) {
    Random random = new Random(count);
    return transaction ->
        IntStream.range(0, count)
            .mapToObj(i ->
                transaction.create(
                    new Body(
                        RecordType.FILE,
                        false,
                        Id.NONE,
                        ("file " + random.nextInt()).getBytes(UTF_8),
                        random.nextInt(1 << 20),
                        random.nextInt(),
                        Body.NO_DATE,
                        Id.NONE)))
            .toList();
  }

  public static long countFiles(Device device) {
    return device.replica.getSnapshot().getFileCount();
  }

  public Id setNote(Device device, String field, String text) {
    return write(
        device, transaction -> transaction.put(RecordKey.ofHousehold(field), Body.ofText(text)));
  }

  public <T> T write(Device device, Function<Transaction, T> function) {
    CompletableFuture<T> result = device.replica.submit(function);
    runFor(1);
    return result.resultNow();
  }
}
