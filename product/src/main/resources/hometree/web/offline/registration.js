const SCRIPT_URL = new URL("../service-worker.js", import.meta.url).href;
const policy = window.trustedTypes?.createPolicy("service-worker", {
  createScriptURL: () => SCRIPT_URL,
});

/** Rejects unless the browser trusts the device's certificate. */
export async function registerServiceWorker() {
  return navigator.serviceWorker.register(policy?.createScriptURL("") ?? SCRIPT_URL, {
    type: "module",
  });
}
