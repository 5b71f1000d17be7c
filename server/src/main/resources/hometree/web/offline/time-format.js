// Formats times as the device's API does.
/** The years 1 to 9999. */
const [MIN_MILLIS, MAX_MILLIS] = [-62_135_596_800_000, 253_402_300_799_999];

/**
 * Returns the date and time in RFC 3339, without an offset.
 * @param {number} millis
 */
export function formatMillis(millis) {
  const clamped = Math.max(MIN_MILLIS, Math.min(MAX_MILLIS, millis));
  return new Date(clamped).toISOString().replace(/(\.000)?Z/, "");
}
