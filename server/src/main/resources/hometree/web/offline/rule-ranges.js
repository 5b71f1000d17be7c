// Parses the values of the keys that take a number, a date, a comparison or a range; see the device's
// `RangeParser`. Dates become days since 1970.
export const DAY_MILLIS = 86_400_000;
export const DAY_SECONDS = DAY_MILLIS / 1000;
const MAX_RATING = 5;
const SIZE = /^(\d{1,9})(?:\.(\d{1,3}))?(?:([kmgt])(i?)b?|b)?$/;
const DATE = /^(19[5-9]\d|20\d\d)(?:-(\d\d)(?:-(\d\d))?)?$/;
const PAST = /^past-(\d{1,3})([dw])$|^past-(\d{1,2})([my])$/;
/** The days for which the page has the time zone; see the device's `OutlineEncoder`. */
const [MIN_DAY, MAX_DAY] = [Date.UTC(1950, 0) / DAY_MILLIS, Date.UTC(2100, 0) / DAY_MILLIS];

/**
 * Returns an inclusive range, or null if the page does not know the spelling of `text`.
 * @param {string} key
 * @param {string} text in lower case
 * @param {string} referenceDate
 * @returns {{min: number, max: number, isRecent?: boolean} | null}
 */
export function parseRange(key, text, referenceDate) {
  const isDate = key === "taken" || key === "modified";
  const relative = isDate && parseRelativeDate(text, new Date(`${referenceDate}T00:00Z`));
  if (relative) return relative;
  const parseValue = isDate ? parseDate : key === "size" ? parseSize : parseRating;
  const [lowest, highest] = [isDate ? -Infinity : 0, key === "rating" ? MAX_RATING : Infinity];
  const comparison = text.replace(/^\.\.(\d)/, "<=$1").replace(/^(\d.*\w)\.\.$/, ">=$1");
  const [, operator, first = "", second] =
    /^(>=|<=|>|<)?(.+?)(?:\.\.(.+))?$/.exec(comparison) ?? [];
  const [value, upper] = [parseValue(first), parseValue(second ?? first)];
  // The device reads "1..5MB" as a mistake.
  const hasSharedUnit = key === "size" && /\d$/.test(first) && /\D$/.test(second ?? "");
  if (!value || !upper || (operator && second) || hasSharedUnit) return null;
  const [min, max] = /** @type {[number, number]} */ (
    {
      ">": [value.max + 1, highest],
      ">=": [value.min, highest],
      "<": [lowest, value.min - 1],
      "<=": [lowest, value.max],
    }[operator ?? ""] ?? [value.min, upper.max]
  );
  return min <= max ? { min, max } : null;
}

/** @param {string} text */
function parseRating(text) {
  return /^[0-5]$/.test(text) ? { min: Number(text), max: Number(text) } : null;
}

/** @param {string} text */
function parseSize(text) {
  const [match, whole = "", fraction = "", prefix, binaryMark] = SIZE.exec(text) ?? [];
  if (!match) return null;
  const unit = (binaryMark ? 1024n : 1000n) ** BigInt(prefix ? "kmgt".indexOf(prefix) + 1 : 0);
  const thousandths = BigInt(whole + fraction.padEnd(3, "0")) * unit;
  const size = Number((thousandths + 500n) / 1000n);
  return Number.isSafeInteger(size + 1) ? { min: size, max: size } : null;
}

/** @param {string} text */
function parseDate(text) {
  const [match, year, month, day] = DATE.exec(text) ?? [];
  const first = new Date(Date.UTC(Number(year), Number(month ?? 1) - 1, Number(day ?? 1)));
  if (!match || !first.toISOString().startsWith(text)) return null;
  const next = new Date(first);
  if (day) next.setUTCDate(next.getUTCDate() + 1);
  else next.setUTCMonth(next.getUTCMonth() + (month ? 1 : 12));
  return { min: first.getTime() / DAY_MILLIS, max: next.getTime() / DAY_MILLIS - 1 };
}

/**
 * @param {string} text
 * @param {Date} today
 */
function parseRelativeDate(text, today) {
  const day = today.getTime() / DAY_MILLIS;
  if (!(day > MIN_DAY && day < MAX_DAY)) return null;
  if (text === "yesterday") return { min: day - 1, max: day - 1 };
  const [match, dayCount, dayUnit, monthCount, monthUnit] = PAST.exec(text) ?? [];
  if (!match && text !== "today") return null;
  const month = today.getUTCMonth() - Number(monthCount ?? 0) * (monthUnit === "y" ? 12 : 1);
  // A day that the month lacks becomes its last one.
  const millis = Math.min(
    Date.UTC(today.getUTCFullYear(), month, today.getUTCDate()),
    Date.UTC(today.getUTCFullYear(), month + 1, 0),
  );
  const min = millis / DAY_MILLIS - Number(dayCount ?? 0) * (dayUnit === "w" ? 7 : 1);
  return min >= MIN_DAY ? { min, max: Infinity, isRecent: true } : null;
}
