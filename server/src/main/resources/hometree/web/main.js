// Assembles the page and shows the view that the URL's fragment names.
import { createBrowsePage } from "./browse/browse-page.js";
import { IS_PAIRED } from "./core/api.js";
import { startLiveUpdates } from "./core/live.js";
import { restoreTabState } from "./core/relocation.js";
import { getRoute } from "./core/router.js";
import { startOfflineSupport } from "./offline/background.js";
import { PAGE_FACTORIES } from "./pages/index.js";
import { createBanner } from "./shell/banner.js";
import { createHeader } from "./shell/header.js";
import { findInstalledPairingPath } from "./shell/pairing.js";
import { installShortcuts } from "./shell/shortcuts.js";
import { createSidebar } from "./shell/sidebar.js";
import { createElement } from "./ui/dom.js";

const main = createElement("main");
let pageLifetime = new AbortController();
/** It outlives a change of folder or rule, so that typing a search does not blank the results. */
let browsePage = /** @type {ReturnType<typeof createBrowsePage> | null} */ (null);

function showRoute() {
  const { page, parameters } = getRoute();
  const createPage = PAGE_FACTORIES.get(page);
  if (createPage || !browsePage) {
    pageLifetime.abort();
    pageLifetime = new AbortController();
    browsePage = null;
  }
  if (createPage) {
    main.replaceChildren(createPage(parameters, pageLifetime.signal));
    return;
  }
  if (!browsePage) {
    browsePage = createBrowsePage(pageLifetime.signal);
    main.replaceChildren(browsePage.element);
  }
  browsePage.showRoute(parameters);
}

async function startPage() {
  if (IS_PAIRED) await startOfflineSupport();
  else restoreTabState();
  document.body.append(
    createSidebar(),
    createElement("div", { class: "workspace" }, createHeader(), createBanner(), main),
  );
  addEventListener("hashchange", showRoute);
  installShortcuts();
  showRoute();
  startLiveUpdates();
}

const pairingPath = findInstalledPairingPath();
if (pairingPath) location.replace(pairingPath);
else await startPage();
