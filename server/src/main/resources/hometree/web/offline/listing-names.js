// Maps between the rows of one listing and their unique names, as the device's `ListingNames` and
// `LivePhotos` do. Names are compared by a hash of 53 bits.
/** @import { StoredTree } from "./stored-tree.js" */
import { foldCase } from "../core/paths.js";
import { PHOTO_EXTENSIONS, VIDEO_EXTENSIONS } from "./name-keys.js";
import { forEachNamedRow } from "./name-lookup.js";
import {
  appendSuffix,
  computeStreamDigits,
  computeVideoPart,
  findExtensionDot,
  padId,
  parseSuffix,
  requiresSuffix,
} from "./name-suffix.js";
import { createRowSet, hasRow } from "./sorted-arrays.js";

const PAIRABLE_EXTENSIONS = [...PHOTO_EXTENSIONS, ...VIDEO_EXTENSIONS];

/** @typedef {{row: number, id: string, clashes: boolean, directories: string[]}} PairMember */
/** @typedef {{photo: PairMember, video: PairMember}} LivePhoto */

export class ListingNames {
  #tree;
  #rows;
  #displayNames;
  #takenNames;

  /**
   * @param {StoredTree} tree
   * @param {ListingContents} contents
   */
  constructor(tree, { rows, displayNames, subfolders, isDirectory }) {
    this.#tree = tree;
    this.#rows = rows;
    this.#displayNames = displayNames;
    this.#takenNames = new Set(subfolders.map(({ name }) => foldCase(name)));
    this.hasPairs = !isDirectory;
  }

  /** @param {ListedRow[]} members */
  async getUniqueNames(members) {
    const names = members.map((member) => this.#getBaseName(member));
    const { getRows, pairsByRow } = await this.#lookUpNames(names, members);
    return members.map(({ row, id }, index) => {
      const name = names[index] ?? "";
      const pair = pairsByRow.get(row);
      const clashes = pair
        ? pair.photo.clashes || pair.video.clashes
        : getRows(name).some((other) => other !== row) || this.#takenNames.has(foldCase(name));
      if (!clashes && !requiresSuffix(name)) return name;
      return appendSuffix(name, pair?.photo.id ?? id, pair && computeVideoPart(pair.video.id));
    });
  }

  /**
   * A suffixed name finds its entry whether or not that still clashes. Among clashing names, a
   * unique exact spelling is accepted.
   * @param {string} name
   * @returns {Promise<ListedRow | null>}
   */
  async findMember(name) {
    const suffix = parseSuffix(name);
    if (suffix) return this.#findBySuffix(name, suffix);
    const members = await this.#tree.readRows(createRowSet((await this.#findRows([name]))(name)));
    const exact = members.filter((member) => this.#getBaseName(member) === name);
    const [best = null, second] = exact.length > 0 ? exact : members;
    return second ? null : best;
  }

  /**
   * @param {string} name
   * @param {{streamDigits: string, sequence: number}} suffix
   */
  async #findBySuffix(name, { streamDigits, sequence }) {
    const tree = this.#tree;
    const streams = await tree.mapBlocks(({ values }) => values.listStreams(), this.#rows);
    const [videoPart] = /~[^~]{6}(?=~[^~]*$)/.exec(name) ?? [];
    for (const stream of new Set(streams.flat())) {
      const id = `${stream}-${sequence}`;
      const row = computeStreamDigits(stream) === streamDigits ? await tree.findRow(id) : -1;
      if (!hasRow(this.#rows, row)) continue;
      const isMatch = (/** @type {ListedRow} */ member, part = "") =>
        foldCase(name) === foldCase(appendSuffix(this.#getBaseName(member), id, part));
      const member = await tree.readRow(row);
      const baseName = this.#getBaseName(member);
      const isPhoto = PHOTO_EXTENSIONS.includes(splitName(baseName).extension);
      if (isMatch(member) || (isPhoto && isMatch(member, videoPart))) return member;
      const pair = (await this.#lookUpNames([baseName])).pairsByRow.get(row);
      const video = pair && (await tree.readRow(pair.video.row));
      if (video && isMatch(video, computeVideoPart(video.id))) return video;
    }
    return null;
  }

  /** @param {ListedRow} member */
  #getBaseName(member) {
    return (this.#displayNames.get(member.row) ?? member).name;
  }

  /**
   * Finds the members that have one of `names`, and the Live Photos that have one of their stems.
   * @param {string[]} names
   * @param {ListedRow[]} [members] that have some of them
   */
  async #lookUpNames(names, members = []) {
    const pairable = (this.hasPairs ? names.map(splitName) : []).filter(({ extension }) =>
      PAIRABLE_EXTENSIONS.includes(extension),
    );
    const stems = [...new Set(pairable.map(({ stem }) => stem))];
    const variants = stems.flatMap((stem) => PAIRABLE_EXTENSIONS.map((each) => stem + each));
    const getRows = await this.#findRows([...names, ...variants], members);
    /** @type {Map<number, LivePhoto>} */
    const pairsByRow = new Map();
    const addPairs = async (/** @type {string} */ stem) => {
      const [photos = [], videos = []] = [PHOTO_EXTENSIONS, VIDEO_EXTENSIONS].map((extensions) =>
        extensions.flatMap((extension) => {
          const rows = getRows(stem + extension);
          const clashes = rows.length > 1 || this.#takenNames.has(stem + extension);
          return rows.map((row) => ({ row, clashes }));
        }),
      );
      if (photos.length === 0 || videos.length === 0) return;
      for (const pair of findPairs(
        await this.#describeRows(photos),
        await this.#describeRows(videos),
      ))
        pairsByRow.set(pair.photo.row, pair).set(pair.video.row, pair);
    };
    await Promise.all(stems.map(addPairs));
    return { getRows, pairsByRow };
  }

  /**
   * @param {{row: number, clashes: boolean}[]} members
   * @returns {Promise<PairMember[]>}
   */
  #describeRows(members) {
    return Promise.all(
      members.map(async ({ row, clashes }) => {
        const { values, rank } = await this.#tree.locateRow(row);
        const others = values.getText("copy directories", rank).split(" ").filter(Boolean);
        const directories = [await this.#tree.readParentId(row), ...others];
        return { row, clashes, id: values.getId(rank), directories };
      }),
    );
  }

  /**
   * Resolves to a function that returns the rows with one of `names`.
   * @param {string[]} names
   * @param {ListedRow[]} [members] that have some of them
   */
  async #findRows(names, members = []) {
    const [tree, rows] = [this.#tree, this.#rows];
    const hashName = (/** @type {string} */ name) => tree.nameKeys.loadText(name).computeHash();
    const hashesByName = new Map(names.map((name) => [name, hashName(name)]));
    /** @type {Map<number | undefined, number[]>} */
    const rowsByHash = new Map();
    for (const hash of hashesByName.values()) rowsByHash.set(hash, []);
    const knownRows = members.map(({ row, name }) => ({
      row,
      hash: hashesByName.get(name) ?? hashName(name),
    }));
    await forEachNamedRow(
      tree,
      rows,
      [...new Set(hashesByName.values())],
      knownRows,
      (row, hash) => {
        if (!this.#displayNames.has(row)) rowsByHash.get(hash)?.push(row);
      },
    );
    for (const [row, { name }] of this.#displayNames) rowsByHash.get(hashName(name))?.push(row);
    return (/** @type {string} */ name) => rowsByHash.get(hashesByName.get(name)) ?? [];
  }
}

/** @param {string} name */
function splitName(name) {
  const folded = foldCase(name);
  const dot = findExtensionDot(folded);
  return { stem: folded.slice(0, dot), extension: folded.slice(dot) };
}

/**
 * A photo and a video are a pair if each is the other's adjacent file of least ID.
 * @param {PairMember[]} photos
 * @param {PairMember[]} videos
 */
function findPairs(photos, videos) {
  const videosByPhoto = findLeastAdjacent(photos, videos);
  return [...findLeastAdjacent(videos, [...videosByPhoto.keys()])]
    .filter(([video, photo]) => videosByPhoto.get(photo) === video)
    .map(([video, photo]) => ({ photo, video }));
}

/**
 * Maps each of `members` that shares a directory with one of `others` to the least of those.
 * @param {PairMember[]} members
 * @param {PairMember[]} others
 */
function findLeastAdjacent(members, others) {
  /** @type {<Key>(map: Map<Key, PairMember>, key: Key, member?: PairMember) => void} */
  const keepLeast = (map, key, member) => {
    const known = map.get(key);
    if (member && (!known || padId(member.id) < padId(known.id))) map.set(key, member);
  };
  /** @type {Map<string, PairMember>} */
  const othersByDirectory = new Map();
  for (const other of others)
    other.directories.forEach((directory) => keepLeast(othersByDirectory, directory, other));
  /** @type {Map<PairMember, PairMember>} */
  const adjacent = new Map();
  for (const member of members)
    member.directories.forEach((each) => keepLeast(adjacent, member, othersByDirectory.get(each)));
  return adjacent;
}
