// Decodes what the device's `ByteWriter` writes.
const MIN_DECODED_LENGTH = 64;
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
    const first = this.bytes[this.offset] ?? 0x80;
    if (first >= 0x80) return this.#readLongVarint();
    this.offset++;
    return first;
  }

  #readLongVarint() {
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
    if (value < 0x40000000) return (value >>> 1) ^ -(value & 1);
    return value & 1 ? -(value + 1) / 2 : value / 2;
  }

  readLong() {
    const { buffer, byteOffset } = this.readBytes(8);
    return new DataView(buffer).getBigInt64(byteOffset);
  }

  readBytes(length = this.readVarint()) {
    if (this.offset + length > this.bytes.length) throw this.#createEndError();
    return this.bytes.subarray(this.offset, (this.offset += length));
  }

  readString() {
    const bytes = this.readBytes();
    // The decoder has a high cost for each call.
    return bytes.length < MIN_DECODED_LENGTH && bytes.every((byte) => byte < 0x80)
      ? String.fromCharCode.apply(null, /** @type {any} */ (bytes))
      : decodeText(bytes);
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
