package hometree.node;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.ByteReader;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.status.VolumeActivity;
import hometree.scan.status.VolumeStatus;
import hometree.store.DirectoryTrees;
import hometree.transport.TransportOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollbackWitnessTest {
  private final AtomicReference<CompletableFuture<Boolean>> diskResponse =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  @Test
  void editIsAcknowledgedWhileADiskBlocksAndIsWitnessedWhenItAnswers(@TempDir Path root)
      throws IOException {
    Path file = Files.createDirectories(root.resolve("disk/.hometree")).resolve("witness");
    VolumeActivity volume =
        new VolumeActivity(
            new Id(1, 1),
            createSlowPath(root.resolve("disk")),
            false,
            VolumeStatus.State.IDLE,
            null);
    try (TestHousehold household = new TestHousehold(root)) {
      Node nas = household.startFounder("nas");
      household.startMember(nas, "laptop").close();
      try (RollbackWitness witness =
          new RollbackWitness(
              nas.getReplica(),
              nas.getSessionGate(),
              nas.getDeviceRegistry(),
              () -> List.of(volume),
              null)) {
        waitUntil("the first witness is written", () -> Files.exists(file));
        diskResponse.set(new CompletableFuture<>());
        Id edit = Id.NONE;
        for (int count = 0; count < 3; count++) {
          Runnable awaitWitness = witness.startRequest();
          edit =
              nas.getReplica()
                  .write(transaction ->
                      transaction.put(RecordKey.ofHousehold("note"), Body.ofText("")));
          awaitWitness.run();
        }
        Id lastEdit = edit;
        assertThat(namesChange(file, lastEdit)).isFalse();

        diskResponse.get().complete(true);
        waitUntil("the edit is witnessed", () -> namesChange(file, lastEdit));
      }
    }
  }

  @Test
  void changeOfAccessWaitsForADiskThatSpinsUp(@TempDir Path root) throws IOException {
    Path file = Files.createDirectories(root.resolve("disk/.hometree")).resolve("witness");
    VolumeActivity volume =
        new VolumeActivity(
            new Id(1, 1),
            createSlowPath(root.resolve("disk")),
            false,
            VolumeStatus.State.IDLE,
            null);
    try (TestHousehold household = new TestHousehold(root)) {
      Node nas = household.startFounder("nas");
      try (RollbackWitness witness =
          new RollbackWitness(
              nas.getReplica(),
              nas.getSessionGate(),
              nas.getDeviceRegistry(),
              () -> List.of(volume),
              null)) {
        waitUntil("the first witness is written", () -> Files.exists(file));
        diskResponse.set(
            new CompletableFuture<Boolean>().completeOnTimeout(true, 1500, TimeUnit.MILLISECONDS));

        Runnable awaitWitness = witness.startRequest();
        nas.announceRevocations(List.of(UUID.randomUUID().toString()));
        awaitWitness.run();

        assertThat(
                Witness.decode(nas.getReplica().getDeviceId(), Files.readAllBytes(file))
                    .statements())
            .hasSize(1);
      }
    }
  }

  @Test
  void usersWitnessTellsARestoreAfterACrashFromAMove(@TempDir Path root) throws IOException {
    Path userState = root.resolve("user");
    try (TestHousehold household = new TestHousehold(root)) {
      Node nas = household.startFounder("nas");
      household.startMember(nas, "laptop").close();
      household.copyHome("laptop", "backup");
      Path home = household.getHome("laptop");
      TestHousehold.writeMarker(nas, "later");
      Id later =
          nas.getReplica().getSnapshot().findWinner(RecordKey.ofHousehold("marker:later")).id();
      try (Node laptop = Node.start(home, userState, TransportOptions.ofLoopback(), false)) {
        UserWitnessFile file =
            new UserWitnessFile(userState, home, laptop.getReplica().getDeviceId());
        waitUntil(
            "the change is witnessed before a stop",
            () -> file.readWitness().vector().covers(later));
      }
      nas.close();

      household.copyHome("laptop", "moved");
      assertThat(hasPendingLoss(household.getHome("moved"), userState)).isFalse();
      DirectoryTrees.deleteRecursively(home);
      household.copyHome("moved", "laptop");
      assertThat(hasPendingLoss(home, userState)).as("a copy that has lost nothing").isFalse();
      for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
        DirectoryTrees.deleteRecursively(home);
        household.copyHome("backup", "laptop");
        assertThat(hasPendingLoss(home, userState)).isTrue();
      }
    }
  }

  private static boolean hasPendingLoss(Path home, Path userState) {
    try (Node node = Node.start(home, userState, TransportOptions.ofLoopback(), false)) {
      return node.getReplica().getRollbackStatus().hasPendingLoss();
    }
  }

  /** Returns {@code path}, each of whose methods waits for {@link #diskResponse}. */
  private Path createSlowPath(Path path) {
    return (Path)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Path.class},
            (_, method, arguments) -> {
              diskResponse.get().join();
              return method.invoke(path, arguments);
            });
  }

  private static boolean namesChange(Path file, Id change) {
    try {
      ByteReader reader = ByteReader.ofChecksummed(Files.readAllBytes(file));
      reader.readDeviceId();
      reader.readLong();
      return reader.readVector().covers(change);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
