// Folds names in UTF-8 without decoding them, which with normalizing costs 20 times as much. No step
// of folding crosses the start of a cluster, a character with the marks that follow it, so the forms
// of a name are those of its clusters, and each cluster is folded once.
import { foldCase } from "../core/paths.js";
import { decodeText } from "./byte-reader.js";

/** May combine with the previous character: a mark, a Hangul vowel or final, or a rare letter. */
const DEPENDENT_START = /^(?:[\p{M}\u1160-\u11ff]|(?![\0-\uffff])\p{L})/u;
const MAX_CLUSTER_COUNT = 50_000;
const MAX_CONTINUATION_BYTES = 3;
const MAX_FORM_BYTES = 4096;
const encoder = new TextEncoder();

/**
 * @typedef {object} Cluster
 * @property {string} text
 * @property {Uint8Array} folded
 * @property {Uint8Array} searchForm `folded` itself if they are equal
 * @property {boolean} isDependent
 * @property {Map<Cluster, Cluster> | null} successors by the next dependent character
 */

export class ClusterFolder {
  /** The results of `foldName`. */
  foldedLength = 0;
  searchForm = new Uint8Array(MAX_FORM_BYTES);
  searchLength = 0;
  isSimplified = false;
  #simplifyText;
  /** @type {Cluster[]} */
  #asciiCharacters = [];
  /** @type {Map<number, Cluster>} by their bytes */
  #otherCharacters = new Map();
  #clusterCount = Infinity;

  /** @param {(folded: string) => string} simplifyText replaces each character by itself */
  constructor(simplifyText) {
    this.#simplifyText = simplifyText;
  }

  /**
   * Writes the folded name to `target`. Returns false if a form does not fit.
   * @param {{bytes: Uint8Array, length: number}} name
   * @param {Uint8Array} target
   */
  foldName({ bytes, length }, target) {
    if (this.#clusterCount > MAX_CLUSTER_COUNT) this.#resetClusters();
    this.foldedLength = this.searchLength = 0;
    this.isSimplified = false;
    let cluster = /** @type {Cluster | null} */ (null);
    for (let index = 0; index < length;) {
      const start = index;
      let code = bytes[index++] ?? 0;
      let character;
      if (code < 0x80) character = /** @type {Cluster} */ (this.#asciiCharacters[code]);
      else {
        const end = Math.min(length, index + MAX_CONTINUATION_BYTES);
        while (index < end && ((bytes[index] ?? 0) & 0xc0) === 0x80)
          code = (code << 8) | (bytes[index++] ?? 0);
        character =
          this.#otherCharacters.get(code) ?? this.#addCharacter(code, bytes, start, index);
      }
      if (cluster && character.isDependent) character = this.#extendCluster(cluster, character);
      else if (cluster) this.#appendCluster(cluster, target);
      cluster = character;
    }
    if (cluster) this.#appendCluster(cluster, target);
    return this.foldedLength <= target.length && this.searchLength <= MAX_FORM_BYTES;
  }

  /**
   * A typed array ignores writes beyond its end.
   * @param {Cluster} cluster
   * @param {Uint8Array} target
   */
  #appendCluster({ folded, searchForm }, target) {
    for (let index = 0; index < folded.length; index++)
      target[this.foldedLength++] = folded[index] ?? 0;
    for (let index = 0; index < searchForm.length; index++)
      this.searchForm[this.searchLength++] = searchForm[index] ?? 0;
    if (searchForm !== folded) this.isSimplified = true;
  }

  #resetClusters() {
    this.#clusterCount = 0;
    this.#otherCharacters.clear();
    this.#asciiCharacters = Array.from({ length: 0x80 }, (_, code) =>
      this.#createCluster(String.fromCharCode(code)),
    );
  }

  /**
   * @param {number} code
   * @param {Uint8Array} bytes
   * @param {number} start
   * @param {number} end
   */
  #addCharacter(code, bytes, start, end) {
    const character = this.#createCluster(decodeText(bytes.subarray(start, end)));
    this.#otherCharacters.set(code, character);
    return character;
  }

  /**
   * @param {Cluster} cluster
   * @param {Cluster} character
   */
  #extendCluster(cluster, character) {
    let successor = (cluster.successors ??= new Map()).get(character);
    if (!successor) {
      successor = this.#createCluster(cluster.text + character.text);
      cluster.successors.set(character, successor);
    }
    return successor;
  }

  /**
   * @param {string} text
   * @returns {Cluster}
   */
  #createCluster(text) {
    this.#clusterCount++;
    const foldedText = foldCase(text);
    const [folded, simplified] = [encoder.encode(foldedText), this.#simplifyText(foldedText)];
    return {
      text,
      folded,
      searchForm: simplified === foldedText ? folded : encoder.encode(simplified),
      isDependent: [text, foldedText].some((each) => DEPENDENT_START.test(each.normalize("NFD"))),
      successors: null,
    };
  }
}
