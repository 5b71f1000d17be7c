package hometree.node;

import hometree.managed.ManagedVolumes;
import hometree.node.bundle.BundleService;
import hometree.node.bundle.PortableDrives;
import hometree.platform.Platform;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.SystemEnvironment;
import hometree.scan.VolumeManager;
import hometree.tree.service.Tree;
import hometree.upload.UploadService;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The third stage of a start: the tree, and everything that scans or writes a volume. */
record VolumeStage(
    Tree tree,
    BundleService bundles,
    PortableDrives drives,
    VolumeManager manager,
    ManagedVolumes managedVolumes,
    UploadService uploads,
    ComparerJob comparer) {

  static VolumeStage open(
      StorageStage storage,
      PeerStage peers,
      @Nullable Path userStateDirectory,
      Scheduler scheduler,
      Resources resources) {
    Replica replica = storage.replica();
    Tree tree = resources.add(Tree.start(replica));
    // The rescans of a start would take half of the processors from the first page.
    CompletableFuture<?> firstView =
        CompletableFuture.runAsync(tree::prepareView, scheduler.getExecutor(WorkClass.BLOCKING));

    BundleService bundles =
        new BundleService(
            replica,
            peers.engine(),
            storage.key(),
            storage.identity().household(),
            storage.identity().admissions(),
            peers.devices()::getMembership);
    PortableDrives drives = new PortableDrives(replica, bundles);
    VolumeManager volumes =
        resources.add(
            VolumeManager.open(
                replica,
                new SystemEnvironment(scheduler, firstView),
                storage.directory().getPath(),
                () -> !peers.allows(Capability.SCAN),
                drives,
                Platform.detectPlatform()::openVolume));
    ManagedVolumes managedVolumes =
        resources.add(
            new ManagedVolumes(volumes, Platform.detectPlatform()::openDirectory, scheduler));
    UploadService uploads =
        resources.add(
            new UploadService(
                replica,
                tree,
                volumes,
                managedVolumes,
                peers.transport(),
                peers.transport()::openUploadStream,
                scheduler));
    RollbackWitness witness =
        resources.add(
            new RollbackWitness(
                replica,
                peers.gate(),
                peers.devices(),
                volumes::listActivities,
                userStateDirectory == null
                    ? null
                    : new UserWitnessFile(
                        userStateDirectory, storage.directory().getPath(), replica.getDeviceId())));
    peers.gate().setWitness(witness);
    ComparerJob comparer =
        resources.add(
            new ComparerJob(
                scheduler,
                replica,
                tree,
                volumes.getLocalFiles(),
                () -> !peers.allows(Capability.SCAN) || volumes.isScanning()));
    volumes.setDigestRequester(comparer::requestDigest);
    return new VolumeStage(tree, bundles, drives, volumes, managedVolumes, uploads, comparer);
  }
}
