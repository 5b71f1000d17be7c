/** @import { IconName } from "../ui/icons.js" */
import { buildSearchLink } from "../core/router.js";
import { createHint } from "../ui/controls.js";
import { createBox, createElement } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";

/** @type {[icon: IconName, label: string, rule: string][]} */
const EXAMPLES = [
  ["photo", "Photos from the past year", "kind:photo taken:past-1y"],
  ["document", "Recent documents", "kind:document modified:past-14d"],
  ["star", "Favourites", "rating:>=4"],
  ["video", "Large videos", "kind:video size:>500MB"],
  ["warning", "Photos with only one copy", "kind:photo copies:1"],
];

export function createSearchIdeas() {
  return createBox(
    "stack",
    createElement("h2", {}, "Find anything"),
    createHint(
      "Search covers every device, even those that are switched off. Type part of a name, a month such as july 2016, or a rule:",
    ),
    createBox(
      "search-ideas",
      EXAMPLES.map(([icon, label, rule]) =>
        createElement(
          "a",
          { href: buildSearchLink(rule) },
          createIcon(icon),
          createBox("grow", createElement("p", {}, label), createElement("code", {}, rule)),
        ),
      ),
    ),
  );
}
