package hometree.content.pin;

import hometree.content.ContentService;
import hometree.content.cache.ContentKey;
import hometree.content.pin.PinPlan.Item;
import hometree.content.pin.PinPlan.PlannedFile;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stored files that were pinned again, and are not ready until their owners have confirmed
 * them. That finds a write that changed no timestamp. Thread-safe.
 */
final class PinConfirmations {
  private static final Logger LOG = LoggerFactory.getLogger(PinConfirmations.class);

  /** The value identifies the request, so that one made during a confirmation outlasts it. */
  private final Map<Item, Object> requestsByVersion = new ConcurrentHashMap<>();

  /** These stay unready until the tree lists the version that has replaced them. */
  private final Set<Item> replacedVersions = ConcurrentHashMap.newKeySet();

  private final ContentService content;

  PinConfirmations(ContentService content) {
    this.content = content;
  }

  void requestConfirmation(PlannedFile file) {
    requestsByVersion.put(file.getVersionItem(), new Object());
  }

  private boolean isRequested(PlannedFile file) {
    return requestsByVersion.containsKey(file.getVersionItem());
  }

  boolean isReady(PlannedFile file) {
    return file.isPinned()
        && !isRequested(file)
        && !replacedVersions.contains(file.getVersionItem());
  }

  /** A replaced version is unreadable offline, so only one is outstanding at a time. */
  void confirmFiles(List<PlannedFile> files, BooleanSupplier isCancelled) {
    for (PlannedFile file : files) {
      if (isRequested(file) && !isCancelled.getAsBoolean()) {
        confirmFile(file, isCancelled);
      }
    }
  }

  private void confirmFile(PlannedFile file, BooleanSupplier isCancelled) {
    Object request = requestsByVersion.get(file.getVersionItem());
    try {
      file.item().store().confirmPinned(file.key(), isCancelled);
    } catch (HometreeException e) {
      // Without its owner, a pin holds the listed version.
      LOG.debug("cannot confirm pinned {}: {}", file.path(), e.getMessage());
      if (e.getCode() == ErrorCode.REVISION_CHANGED) {
        replacedVersions.add(file.getVersionItem());
        fetchReplacement(file, isCancelled);
      }
    }
    if (!isCancelled.getAsBoolean()) {
      requestsByVersion.remove(file.getVersionItem(), request);
    }
  }

  /** Another size waits for the next plan, which checks the budget. So does a failure. */
  private void fetchReplacement(PlannedFile file, BooleanSupplier isCancelled) {
    try {
      ContentKey current = content.confirmRenamedFile(file.key().file());
      if (current != null && current.size() == file.key().size()) {
        file.item().store().copyPinned(current, isCancelled);
      }
    } catch (HometreeException e) {
      LOG.debug("cannot fetch the new version of pinned {}: {}", file.path(), e.getMessage());
    }
  }

  void retainFiles(PinPlan plan) {
    if (!requestsByVersion.isEmpty() || !replacedVersions.isEmpty()) {
      Set<Item> versions =
          plan.getFiles().stream().map(PlannedFile::getVersionItem).collect(Collectors.toSet());
      requestsByVersion.keySet().retainAll(versions);
      replacedVersions.retainAll(versions);
    }
  }
}
