package hometree.scan.status;

import hometree.model.Id;

/** A running full scan of {@code volume}, with the counts of {@link VolumeStatus}. */
public record ScanProgress(Id volume, long scannedEntryCount, long knownEntryCount) {}
