package hometree.node;

import hometree.index.FileImageStore;
import hometree.index.OffHeapPageAllocator;
import hometree.platform.Platform;
import hometree.replica.Environment;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.runtime.ApplyThread;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.store.KeyValueStore;
import hometree.store.log.ColumnCompression;
import hometree.transport.tls.DeviceKey;
import hometree.transport.tls.Tls;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/** The first stage of a start: the locked state directory, its store and the loaded replica. */
record StorageStage(
    StateDirectory directory,
    Identity identity,
    DeviceKey key,
    Tls tls,
    KeyValueStore store,
    Replica replica,
    RestoreDetector restoreDetector,
    AtomicReference<List<String>> warnings) {

  static StorageStage open(
      Path home, boolean isDamageSuspected, Scheduler scheduler, Resources resources) {
    StateDirectory directory = resources.add(StateDirectory.open(home));
    Identity identity = Identity.load(directory);
    Executor background = scheduler.getExecutor(WorkClass.REPLICATION);

    CompletableFuture<DeviceKey> key =
        CompletableFuture.supplyAsync(() -> Identity.loadKey(directory), background);
    CompletableFuture<Tls> tls = key.thenApplyAsync(Tls::new, background);
    var _ = tls.thenAcceptAsync(Tls::warmUp, background);

    AtomicReference<List<String>> warnings = new AtomicReference<>(List.of());
    Runnable updateWarnings = () -> warnings.set(StoreOpener.findWarnings(directory));
    resources.add(new StateSync(directory)).syncRequiredFiles();
    KeyValueStore store =
        resources.add(
            StoreOpener.openStore(
                directory,
                Futures.awaitResult(key).getDeviceId(),
                updateWarnings,
                isDamageSuspected));
    updateWarnings.run();

    FileImageStore images =
        new FileImageStore(
            directory.getIndexPath(),
            new OffHeapPageAllocator(directory.getPath()),
            Platform.detectPlatform().getPageMemory(),
            scheduler.createExecutor(WorkClass.BLOCKING, 1));
    if (isDamageSuspected) {
      images.deleteManifest();
    }
    Environment environment =
        Environment.ofSystem(
            resources.add(new ApplyThread(images::deleteManifest)), scheduler, images);
    Replica replica = Replica.open(store, Futures.awaitResult(key).getDeviceId(), environment);
    resources.add(replica::closeIndexImage);
    background.execute(ColumnCompression::warmUp);
    RestoreDetector restoreDetector =
        new RestoreDetector(directory.getPath(), replica.getRollbackStatus());
    restoreDetector.renewFile();
    return new StorageStage(
        directory,
        identity,
        Futures.awaitResult(key),
        Futures.awaitResult(tls),
        store,
        replica,
        restoreDetector,
        warnings);
  }

  void updateWarnings() {
    warnings.set(StoreOpener.findWarnings(directory));
  }
}
