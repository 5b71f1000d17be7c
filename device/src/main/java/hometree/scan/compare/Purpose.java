package hometree.scan.compare;

/** The kinds of a {@link CopyComparer}'s work, most urgent first. */
enum Purpose {
  WITHDRAWAL,
  REQUESTED_DIGEST,
  FINGERPRINT,
  STORAGE_CHECK,
  VERIFICATION,
  CONFIRMATION
}
