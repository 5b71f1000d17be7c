const BYTE_UNITS = ["B", "KB", "MB", "GB", "TB", "PB"];
const NO_DATE = "1970-01-01T00:00:00Z";
const getIntegerFormat = createLazily(() => new Intl.NumberFormat());
const getSizeFormat = createLazily(
  () => new Intl.NumberFormat(undefined, { maximumSignificantDigits: 3 }),
);
const getDateFormat = createLazily(
  () => new Intl.DateTimeFormat(undefined, { dateStyle: "medium" }),
);
const TIME_OPTIONS = /** @type {const} */ ({ dateStyle: "medium", timeStyle: "short" });
const getTimeFormat = createLazily(() => new Intl.DateTimeFormat(undefined, TIME_OPTIONS));
const getUtcTimeFormat = createLazily(
  () => new Intl.DateTimeFormat(undefined, { ...TIME_OPTIONS, timeZone: "UTC" }),
);
const getRelativeFormat = createLazily(() => new Intl.RelativeTimeFormat("en"));
const SECONDS_PER_UNIT = /** @type {const} */ ([
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
]);

/** @param {number} value */
export function formatInteger(value) {
  return getIntegerFormat().format(value);
}

/**
 * @param {number} count
 * @param {string} singular
 * @param {string} [plural]
 */
export function formatCount(count, singular, plural = `${singular}s`) {
  return `${formatInteger(count)} ${count === 1 ? singular : plural}`;
}

/**
 * Uses powers of 1000, as rules do.
 * @param {number} byteCount
 */
export function formatBytes(byteCount) {
  let unitIndex = 0;
  let value = byteCount;
  for (; value >= 999.5 && unitIndex < BYTE_UNITS.length - 1; unitIndex++) value /= 1000;
  return `${getSizeFormat().format(value)} ${BYTE_UNITS[unitIndex]}`;
}

/** @param {string} timestamp RFC 3339 */
export function formatDate(timestamp) {
  return timestamp === NO_DATE ? "" : getDateFormat().format(new Date(timestamp));
}

/** @param {string} timestamp RFC 3339 */
export function formatTime(timestamp) {
  return timestamp === NO_DATE ? "" : getTimeFormat().format(new Date(timestamp));
}

/**
 * Formats a camera's time as written, whatever the browser's time zone.
 * @param {string} localTime such as 2019-12-31T23:30:00
 */
export function formatLocalTime(localTime) {
  return getUtcTimeFormat().format(new Date(`${localTime}Z`));
}

/** @param {string} timestamp RFC 3339 */
export function formatAge(timestamp) {
  const seconds = (Date.now() - Date.parse(timestamp)) / 1000;
  const unit = SECONDS_PER_UNIT.find(([, length]) => seconds >= length);
  return unit ? getRelativeFormat().format(-Math.floor(seconds / unit[1]), unit[0]) : "just now";
}

/**
 * Returns the message of `error`, or a line from the API, as a sentence.
 * @param {unknown} error
 */
export function formatError(error) {
  const text = error instanceof Error ? error.message : String(error);
  // The page's user has seen no ID and no option of the command line.
  return text
    .replace(/\bno ([a-z ]+) has the ID [^\s:]+/, "this $1 was not found")
    .replace("another --name", "another name")
    .replace(/^(?!hometree)./, (letter) => letter.toUpperCase());
}

/**
 * Creating a format loads locale data, which would delay the first page.
 * @template Value
 * @param {() => Value} create
 */
function createLazily(create) {
  let value = /** @type {Value | undefined} */ (undefined);
  return () => (value ??= create());
}
