package hometree.node;

import hometree.backup.BackupContext;
import hometree.backup.BackupService;
import hometree.content.ContentService;
import hometree.content.cache.ExcludedContentEvictor;
import hometree.content.pin.PinHold;
import hometree.content.pin.PinManager;
import hometree.platform.Platform;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.tree.service.Tree;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;

/** The fourth stage of a start: reads, the cache, pins and backups. */
record ContentStage(
    ContentService service,
    ExcludedContentEvictor evictor,
    PinManager pins,
    BackupService backups) {

  static ContentStage open(
      StorageStage storage,
      PeerStage peers,
      VolumeStage volumes,
      Scheduler scheduler,
      Resources resources) {
    Replica replica = storage.replica();
    Tree tree = volumes.tree();
    Path cacheDirectory = storage.directory().getCachePath();
    ContentService content =
        resources.add(
            ContentService.create(
                replica,
                tree,
                volumes.manager().getLocalFiles(),
                peers.transport(),
                cacheDirectory,
                storage.directory().getServedRevisionsPath(),
                Platform.detectPlatform().getProgramRunner()));

    resources.add(content.startCacheSync(scheduler));
    ExcludedContentEvictor evictor = resources.add(content.startEvictor(scheduler));
    PinManager pins =
        resources.add(
            PinManager.start(
                scheduler,
                replica,
                tree::getBackgroundView,
                content,
                () -> !peers.allows(Capability.EVICT),
                new PinHold(peers.meteredLink(), volumes.manager().getLocalFiles())));
    BackupService backups =
        resources.add(
            new BackupService(
                new BackupContext(
                    replica,
                    tree,
                    content,
                    volumes.managedVolumes()::findReadableDirectory,
                    file -> !evictor.selectWithdrawn(List.of(file)).isEmpty(),
                    () -> peers.allows(Capability.RECORD),
                    peers.meteredLink()::isMetered,
                    volumes.manager(),
                    scheduler,
                    InstantSource.system())));
    return new ContentStage(content, evictor, pins, backups);
  }
}
