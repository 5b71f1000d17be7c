// A slider beside a grid that is sorted by date. Each month that has entries gets an equal share of it,
// so a month with three photos is as easy to reach as one with thirty thousand.
/** @import { Section } from "./grid-layout.js" */
/** @import { VirtualScroller } from "./virtual-scroller.js" */
import { formatPeriod } from "../core/search-words.js";
import { createBox, createElement } from "../ui/dom.js";

const MIN_LABEL_DISTANCE_PIXELS = 22;
const STEPS_BY_KEY = new Map([
  ["ArrowUp", -1],
  ["ArrowDown", 1],
  ["PageUp", -12],
  ["PageDown", 12],
  ["Home", -Infinity],
  ["End", Infinity],
]);

/** @param {VirtualScroller} scroller */
export function createDateScrubber(scroller) {
  const years = createBox("scrubber-years");
  const label = createElement("span");
  const thumb = createBox("scrubber-thumb", label);
  const element = createElement(
    "div",
    {
      id: "scrubber",
      role: "slider",
      tabindex: 0,
      hidden: true,
      "aria-label": "Month",
      "aria-orientation": "vertical",
      "aria-valuemin": 0,
      onpointerdown: (/** @type {PointerEvent} */ event) => {
        element.setPointerCapture(event.pointerId);
        followPointer(event);
      },
      onpointermove: followPointer,
      onpointerleave: renderThumb,
      onkeydown: (/** @type {KeyboardEvent} */ event) => {
        const step = STEPS_BY_KEY.get(event.key);
        if (!step) return;
        event.preventDefault();
        scrollToMonth(findCurrentIndex() + step);
      },
    },
    years,
    thumb,
  );
  let sections = /** @type {Section[]} */ ([]);
  /** The last months cannot reach the top, so the chosen one stays current until the next scroll. */
  let choice = { index: 0, position: -1 };

  /** @param {number} index */
  const clampIndex = (index) => Math.max(0, Math.min(sections.length - 1, index));
  /** @param {number} index */
  const getFraction = (index) => (index + 0.5) / sections.length;

  function findCurrentIndex() {
    const { layout, position } = scroller;
    // The first section of a layout has no month.
    return clampIndex(
      position === choice.position ? choice.index : layout.findSectionIndex(position + 1) - 1,
    );
  }

  /** @param {number} index */
  function scrollToMonth(index) {
    scroller.scrollToIndex(sections[clampIndex(index)]?.start ?? 0, 0);
    choice = { index: clampIndex(index), position: scroller.position };
    renderThumb();
  }

  /**
   * A pointer that only hovers previews its month.
   * @param {PointerEvent} event
   */
  function followPointer(event) {
    const { top, height } = element.getBoundingClientRect();
    const index = clampIndex(Math.floor(((event.clientY - top) / height) * sections.length));
    if (element.hasPointerCapture(event.pointerId)) scrollToMonth(index);
    else moveThumb(index);
  }

  /** @param {number} index */
  function moveThumb(index) {
    thumb.style.top = `${getFraction(index) * 100}%`;
    if (thumb.dataset.month === sections[index]?.month) return;
    thumb.dataset.month = sections[index]?.month ?? "";
    label.textContent = formatPeriod(thumb.dataset.month);
  }

  function renderThumb() {
    if (element.hidden) return;
    const index = findCurrentIndex();
    moveThumb(index);
    element.ariaValueNow = String(index);
    element.ariaValueText = label.textContent;
    // A heading at the top names the month already.
    thumb.classList.toggle("at-heading", scroller.position <= (sections[index]?.top ?? 0));
  }

  /** Call it after each change of the scroller's layout. */
  function renderScale() {
    sections = scroller.layout.sections.slice(1);
    element.hidden = sections.length < 2 || !scroller.isScrollable;
    element.ariaValueMax = String(sections.length - 1);
    if (element.hidden) return;
    const minDistance = (MIN_LABEL_DISTANCE_PIXELS / element.clientHeight) * sections.length;
    const labels = /** @type {HTMLElement[]} */ ([]);
    let [lastYear, lastIndex] = ["", -Infinity];
    sections.forEach(({ month }, index) => {
      const year = month?.slice(0, 4) ?? "";
      if (year !== lastYear && index - lastIndex >= minDistance) {
        const yearLabel = createElement("span", {}, year);
        yearLabel.style.top = `${getFraction(index) * 100}%`;
        labels.push(yearLabel);
        lastIndex = index;
      }
      lastYear = year;
    });
    years.replaceChildren(...labels);
  }

  return { element, renderScale, renderThumb };
}
