import { createElement } from "./dom.js";

/**
 * Has the browser download `url`.
 * @param {string} url
 * @param {string} [fileName] by default, the name in the response
 */
export function saveFile(url, fileName = "") {
  // A link's download bypasses the service worker, through which the page reaches other members.
  if (url.startsWith("members/"))
    document.body.append(createElement("iframe", { src: url, hidden: true }));
  else createElement("a", { href: url, download: fileName }).click();
}
