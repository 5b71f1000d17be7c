// The suffixes that make names unique and valid, as the device's `EntryNames` derives them from IDs.
import { foldCase } from "../core/paths.js";
import { hashString } from "./name-keys.js";

const MAX_NAME_BYTES = 255;
const MAX_EXTENSION_BYTES = 16;
const RADIX = 36;
const HASH_DIGITS = 6;
const CHECK_DIGITS = 2;
const SUFFIX_PATTERN = /~([0-9a-z]{6})([0-9a-z]{2})([0-9a-z]{1,6})(?:\.[^~]*)?$/;
const LONG_MASK = (1n << 64n) - 1n;
const encoder = new TextEncoder();

/** @param {string} id */
export function splitId(id) {
  return { stream: id.slice(0, 16), sequence: Number(id.slice(17)) };
}

/**
 * Returns a text that is ordered as `id` is on a device.
 * @param {string} id
 */
export function padId(id) {
  return id.slice(0, 16) + id.slice(17).padStart(10, "0");
}

/** @param {string} name */
export function findExtensionDot(name) {
  const dot = name.lastIndexOf(".");
  const isInside = dot > 0 && dot < name.length - 1;
  return isInside && countBytes(foldCase(name.slice(dot + 1))) <= MAX_EXTENSION_BYTES
    ? dot
    : name.length;
}

/** @param {string} name */
export function isValidName(name) {
  return !/^\.{0,2}$|[/\0]/.test(name) && countBytes(name) <= MAX_NAME_BYTES;
}

/** @param {string} name */
export function requiresSuffix(name) {
  return !isValidName(name) || parseSuffix(name) !== null;
}

/** @param {string} name */
export function parseSuffix(name) {
  const [, streamDigits, checkDigits, digits = ""] = SUFFIX_PATTERN.exec(foldCase(name)) ?? [];
  const sequence = parseInt(digits, RADIX);
  return streamDigits && checkDigits === computeCheckDigits(streamDigits, sequence)
    ? { streamDigits, sequence }
    : null;
}

/** @param {string} stream */
export function computeStreamDigits(stream) {
  return encodeHash(BigInt(`0x${stream}`), HASH_DIGITS);
}

/**
 * Returns what precedes the photo's suffix in both names of a Live Photo.
 * @param {string} videoId
 */
export function computeVideoPart(videoId) {
  const { stream, sequence } = splitId(videoId);
  return `~${encodeHash(mixBits(BigInt(`0x${stream}`)) + BigInt(sequence), HASH_DIGITS)}`;
}

/**
 * @param {string} name
 * @param {string} id
 */
export function appendSuffix(name, id, videoPart = "") {
  const { stream, sequence } = splitId(id);
  const clean = name.replace(/[/\0]/g, "_");
  const dot = findExtensionDot(clean);
  const stemEnd = clean.includes("~", dot) ? clean.length : dot;
  const streamDigits = computeStreamDigits(stream);
  const digits =
    streamDigits + computeCheckDigits(streamDigits, sequence) + sequence.toString(RADIX);
  const ending = `${videoPart}~${digits}${clean.slice(stemEnd)}`;
  const space = new Uint8Array(MAX_NAME_BYTES - countBytes(ending));
  return clean.slice(0, encoder.encodeInto(clean.slice(0, stemEnd), space).read) + ending;
}

/** @param {string} text */
function countBytes(text) {
  return /^[ -~]*$/.test(text) ? text.length : encoder.encode(text).length;
}

/**
 * @param {string} streamDigits
 * @param {number} sequence
 */
function computeCheckDigits(streamDigits, sequence) {
  return encodeHash((BigInt(hashString(streamDigits)) << 32n) | BigInt(sequence), CHECK_DIGITS);
}

/**
 * @param {bigint} value
 * @param {number} digitCount
 */
function encodeHash(value, digitCount) {
  const digits = (mixBits(value) >> 1n).toString(RADIX).padStart(digitCount, "0");
  return [...digits].reverse().slice(0, digitCount).join("");
}

/**
 * The 64-bit finalizer of MurmurHash3.
 * @param {bigint} value
 */
function mixBits(value) {
  // A loop over `BigInt.asUintN` crashes the optimizing compiler of V8 11.3.
  const foldBits = (/** @type {bigint} */ bits) => (bits & LONG_MASK) ^ ((bits & LONG_MASK) >> 33n);
  return foldBits(foldBits(foldBits(value) * 0xff51afd7ed558ccdn) * 0xc4ceb9fe1a85ec53n);
}
