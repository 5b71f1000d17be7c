// Decodes what the device's `ByteWriter` writes.
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** @param {Uint8Array} bytes in UTF-8 */
export function decodeText(bytes) {
  return decoder.decode(bytes);
}

export class ByteReader {
  offset = 0;

  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.bytes = bytes;
  }

  hasRemaining() {
    return this.offset < this.bytes.length;
  }

  /** A value beyond 2^53 is rounded once, as `JSON.parse` would round it. */
  readVarint() {
    let low = 0;
    for (let shift = 0; shift < 28; shift += 7) {
      const byte = this.#readByte();
      low |= (byte & 0x7f) << shift;
      if (byte < 0x80) return low;
    }
    for (let high = 0, scale = 1; ; scale *= 0x80) {
      const byte = this.#readByte();
      high += (byte & 0x7f) * scale;
      if (byte < 0x80) return high * 2 ** 28 + low;
    }
  }

  readSignedVarint() {
    const value = this.readVarint();
    return value & 1 ? -(value + 1) / 2 : value / 2;
  }

  readBytes(length = this.readVarint()) {
    if (this.offset + length > this.bytes.length) throw this.#createEndError();
    return this.bytes.subarray(this.offset, (this.offset += length));
  }

  readString() {
    return decodeText(this.readBytes());
  }

  readStrings() {
    const strings = [];
    for (let count = this.readVarint(); count > 0; count--) strings.push(this.readString());
    return strings;
  }

  #readByte() {
    const byte = this.bytes[this.offset++];
    if (byte === undefined) throw this.#createEndError();
    return byte;
  }

  #createEndError() {
    return new RangeError(`a value extends beyond the end of its ${this.bytes.length} bytes`);
  }
}

/**
 * Returns a function that finds the first `pattern` from an offset, or -1: Horspool's algorithm.
 * @param {Uint8Array} pattern not empty
 */
export function createByteFinder(pattern) {
  const last = pattern.length - 1;
  const shifts = new Uint32Array(256).fill(pattern.length);
  pattern.subarray(0, last).forEach((byte, index) => (shifts[byte] = last - index));
  return (/** @type {Uint8Array} */ bytes, offset = 0) => {
    for (let start = offset; start + last < bytes.length;) {
      let index = last;
      while (index >= 0 && bytes[start + index] === pattern[index]) index--;
      if (index < 0) return start;
      start += shifts[bytes[start + last] ?? 0] ?? 1;
    }
    return -1;
  };
}
