/** @type {ScriptUrlPolicy} */
const rules = { createScriptURL: (name) => new URL(name, import.meta.url).href };
const policy = window.trustedTypes?.createPolicy("workers", rules) ?? rules;

/**
 * Installs the device's release for the next start. Chromium postpones its own check while the
 * event stream is open, and omits it if the page is reloaded or the browser is killed.
 */
export async function updateServiceWorker() {
  await (await navigator.serviceWorker.getRegistration())?.update();
}

/** Rejects unless the browser trusts the device's certificate. */
export async function registerServiceWorker() {
  return navigator.serviceWorker.register(policy.createScriptURL("../service-worker.js"), {
    type: "module",
  });
}
