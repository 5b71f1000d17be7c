// Reads a chunk's JSON without decoding all of it. A browser frees decoded text only in a full
// garbage collection, so a scan of all chunks would otherwise accumulate hundreds of megabytes.
const LOWER_CASE_BIT = 0x20;
const [COMMA = 0, MINUS = 0, ZERO = 0, CLOSING_BRACKET = 0] = new TextEncoder().encode(",-0]");

/**
 * Returns the index after the first `text` in `bytes`, or -1. Ignores the bit of the letter case,
 * also in other characters.
 * @param {Uint8Array} bytes
 * @param {string} text in ASCII
 */
export function findTextEnd(bytes, text) {
  const pattern = Array.from(text, (character) => character.charCodeAt(0) | LOWER_CASE_BIT);
  // Horspool's algorithm.
  const last = pattern.length - 1;
  const shifts = new Array(256).fill(pattern.length);
  pattern.slice(0, -1).forEach((byte, index) => (shifts[byte] = last - index));
  for (let start = 0; start + last < bytes.length;) {
    let length = 0;
    while (
      length < pattern.length &&
      ((bytes[start + length] ?? 0) | LOWER_CASE_BIT) === pattern[length]
    )
      length++;
    if (length === pattern.length) return start + length;
    start += shifts[(bytes[start + last] ?? 0) | LOWER_CASE_BIT];
  }
  return -1;
}

/**
 * Returns the first member `name`, an array of integers, or undefined. No string can contain the
 * searched text, because its quotes would be escaped.
 * @param {Uint8Array} bytes
 * @param {string} name
 */
export function parseIntegers(bytes, name) {
  let index = findTextEnd(bytes, `"${name}":[`);
  if (index < 0) return undefined;
  const values = [];
  while (bytes[index] !== CLOSING_BRACKET && index < bytes.length) {
    if (bytes[index] === COMMA) index++;
    const sign = bytes[index] === MINUS ? -1 : 1;
    let value = 0;
    for (
      index += sign < 0 ? 1 : 0;
      index < bytes.length && bytes[index] !== COMMA && bytes[index] !== CLOSING_BRACKET;
      index++
    )
      value = value * 10 + ((bytes[index] ?? 0) - ZERO);
    values.push(sign * value);
  }
  return values;
}

/**
 * @param {Uint8Array} bytes
 * @returns {Run[]}
 */
export function parseRuns(bytes) {
  const nextMember = '"names":[';
  const prefix = new TextDecoder().decode(bytes.subarray(0, findTextEnd(bytes, nextMember)));
  return JSON.parse(`${prefix}]}`).runs;
}

/**
 * @param {Uint8Array} bytes
 * @returns {IdColumn}
 */
export function parseIds(bytes) {
  const nextMember = ',"revisions":{';
  const rest = bytes.subarray(findTextEnd(bytes, '"ids":{') - 1);
  const end = findTextEnd(rest, nextMember) - nextMember.length;
  return JSON.parse(new TextDecoder().decode(rest.subarray(0, end)));
}
