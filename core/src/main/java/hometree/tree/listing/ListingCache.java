package hometree.tree.listing;

import java.time.InstantSource;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The slots of one table's listings, evicted least recently used first. Thread-safe. */
public final class ListingCache {
  /** A listing that a client read within this time is probably on a screen. */
  private static final long ACTIVE_MILLIS = 10_000;

  private static final int MAX_ACTIVE_LISTINGS = 4;

  private final InstantSource clock;

  private final LinkedHashMap<ListingKey, CacheSlot> slots = new LinkedHashMap<>();
  private long budgetBytes;
  private long usedBytes;
  private volatile boolean isRetired;
  private volatile @Nullable StoredMatches storedMatches;

  public ListingCache(long budgetBytes, InstantSource clock) {
    this.budgetBytes = budgetBytes;
    this.clock = clock;
  }

  /** Returns the starting points of the rules that have no slot. */
  public @Nullable StoredMatches findStoredMatches() {
    return storedMatches;
  }

  /** The state of {@code matches} must be one from which the later users of this cache derive. */
  public void setStoredMatches(StoredMatches matches) {
    storedMatches = matches;
  }

  synchronized @Nullable CacheSlot findSlot(ListingKey key) {
    return slots.get(key);
  }

  /** Returns the slot of {@code key}. A new one is the first to be evicted until it is used. */
  synchronized CacheSlot getSlot(ListingKey key) {
    CacheSlot slot = slots.get(key);
    if (slot == null) {
      slot = new CacheSlot(key);
      slots.putFirst(key, slot);
    }
    return slot;
  }

  /** Records that a client has used {@code slot}. */
  synchronized void markUsed(CacheSlot slot) {
    slot.lastUseMillis = clock.millis();
    slot.useCount.incrementAndGet();
    if (slot.equals(slots.get(slot.key))) {
      slots.putLast(slot.key, slot);
    }
  }

  /** Replaces the membership of {@code slot} unless it has a newer one. */
  void storeMembership(CacheSlot slot, CacheSlot.Membership membership) {
    CacheSlot.Membership current = slot.membership;
    if (current == null || current.rowCount() <= membership.rowCount()) {
      slot.membership = membership;
      chargeSlot(slot);
    }
  }

  /** Accounts for the current size of {@code slot} and evicts slots to stay within the budget. */
  void chargeSlot(CacheSlot slot) {
    long bytes = slot.getSizeInBytes();
    synchronized (this) {
      if (slot.equals(slots.get(slot.key))) {
        usedBytes += bytes - slot.chargedBytes;
        slot.chargedBytes = bytes;
        evictOverBudget(slot);
      }
    }
  }

  /** Returns whether a client has recently read a cached listing. */
  public synchronized boolean isInUse() {
    return !slots.isEmpty()
        && slots.lastEntry().getValue().lastUseMillis >= clock.millis() - ACTIVE_MILLIS;
  }

  /** Returns the keys of the listings that are worth updating ahead of the next request. */
  public synchronized List<ListingKey> listActiveKeys() {
    long oldestUse = clock.millis() - ACTIVE_MILLIS;
    return slots.sequencedValues().reversed().stream()
        .takeWhile(slot -> slot.lastUseMillis >= oldestUse)
        .filter(slot -> !slot.isDisposable())
        .limit(MAX_ACTIVE_LISTINGS)
        .map(slot -> slot.key)
        .toList();
  }

  /** Returns the slots, most recently used first. */
  synchronized List<CacheSlot> copySlots() {
    return List.copyOf(slots.sequencedValues().reversed());
  }

  synchronized long getBudgetBytes() {
    return budgetBytes;
  }

  /** Empties the cache and halves its budget, once only cursors still read its table. */
  public synchronized void retire() {
    isRetired = true;
    budgetBytes /= 2;
    evictDownTo(0);
  }

  public boolean isRetired() {
    return isRetired;
  }

  /** Disposable slots go first, or typing a search would evict the folders in use. */
  private void evictOverBudget(CacheSlot grownSlot) {
    for (Iterator<CacheSlot> iterator = slots.values().iterator();
        usedBytes > budgetBytes && iterator.hasNext(); ) {
      CacheSlot slot = iterator.next();
      if (slot.isDisposable() && !slot.equals(grownSlot)) {
        iterator.remove();
        usedBytes -= slot.chargedBytes;
      }
    }
    evictDownTo(budgetBytes);
  }

  private void evictDownTo(long maxBytes) {
    while (usedBytes > maxBytes) {
      Map.Entry<ListingKey, CacheSlot> eldest = slots.pollFirstEntry();
      usedBytes -= eldest.getValue().chargedBytes;
    }
  }
}
