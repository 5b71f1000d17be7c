package hometree.content.pin;

import hometree.content.ContentService;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.index.ReplicaSnapshot;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.tree.copies.Fingerprint;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks owners to record the digest of each pinned file, once per content version and start. With a
 * digest, an owner finds an edit that a rename has hidden without being asked for the file.
 */
final class DigestRequests {
  private static final Logger LOG = LoggerFactory.getLogger(DigestRequests.class);

  private final ContentService content;

  /** By source volume, whose task is the only user of its set. */
  private final Map<Id, Set<Id>> requestedVersions = new ConcurrentHashMap<>();

  DigestRequests(ContentService content) {
    this.content = content;
  }

  void requestDigests(
      ReplicaSnapshot snapshot, Id source, List<PlannedFile> files, BooleanSupplier isCancelled) {
    Set<Id> requested = requestedVersions.computeIfAbsent(source, _ -> new HashSet<>());
    Set<Id> pendingVersions = new HashSet<>();
    for (PlannedFile file : files) {
      if (isCancelled.getAsBoolean()) {
        return;
      }
      Id version = file.key().version();
      if (!(file.item().store() instanceof PinStore.Originals)
          || !file.isPinned()
          || Fingerprint.findDigestTest(snapshot, file.key().file(), version) != null) {
        continue;
      }
      try {
        if (!requested.contains(version) && !content.tryQueueDigest(file.key().file())) {
          return;
        }
      } catch (HometreeException e) {
        LOG.debug("cannot request the digest of pinned {}: {}", file.path(), e.getMessage());
      }
      requested.add(version);
      pendingVersions.add(version);
    }
    requested.retainAll(pendingVersions);
  }

  void retainSources(Set<Id> sources) {
    requestedVersions.keySet().retainAll(sources);
  }
}
