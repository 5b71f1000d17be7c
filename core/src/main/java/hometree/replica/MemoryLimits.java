package hometree.replica;

import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;

/** Divides {@link HeapShare#REPLICATION}. Each limit may be passed by one batch or frame. */
public final class MemoryLimits {
  private static final long SHARE_BYTES =
      ResourceBudget.PROCESS.getShareBytes(HeapShare.REPLICATION);

  /** The largest possible responses to the outstanding batch requests. */
  public static final long MAX_REQUESTED_BYTES = SHARE_BYTES * 35 / 100;

  /** Received batches that wait to be applied. More would not speed up a computer. */
  public static final long MAX_QUEUED_BYTES = Math.min(8 << 20, SHARE_BYTES * 20 / 100);

  /** The decoded rows of the received batches in one commit. */
  static final long MAX_COMMIT_BYTES = SHARE_BYTES * 15 / 100;

  /** Responses that wait to be sent, to all peers together. */
  public static final long MAX_UNSENT_BYTES = SHARE_BYTES * 20 / 100;

  /** Announcements and pushed batches that wait for the apply thread. */
  public static final long MAX_UNSOLICITED_BYTES = SHARE_BYTES * 10 / 100;

  /** The part of the log that a replay keeps in memory. It reads the rest twice. */
  static final long MAX_REPLAY_BYTES = SHARE_BYTES;

  /** The table with which the writer of a checkpoint, which is a job, finds repeated hashes. */
  static final long MAX_HASH_TABLE_BYTES = ResourceBudget.PROCESS.getShareBytes(HeapShare.JOBS) / 2;

  /** The records that a verification loads at once. They take about 2% of the heap. */
  static final long MAX_COMPARED_RECORDS = ResourceBudget.PROCESS.getHeapBytes() / 64;

  private MemoryLimits() {}
}
