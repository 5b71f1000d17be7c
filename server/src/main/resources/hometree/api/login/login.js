// Exchanges the one-time code in the URL's fragment for a cookie, then opens the web page.
// A redirect from an outdated address has the code in the query, and the page's view in the fragment.
async function signIn() {
  const redirectCode = new URLSearchParams(location.search).get("code");
  // The name of a view may follow a code in the fragment.
  const [code, view] = redirectCode ? [redirectCode] : location.hash.slice(1).split("/");
  const fragment = redirectCode ? location.hash : view && `#/${view}`;
  for (const section of document.querySelectorAll("section")) section.hidden = true;
  history.replaceState(null, "", location.pathname);
  try {
    const response = await fetch("/v1/login", {
      method: "POST",
      body: JSON.stringify({ code }),
    });
    const result = await response.json();
    if (!response.ok) throw new Error(result.detail);
    flushCookieStore();
    if (location.protocol === "https:") storePairingPath(result.path);
    if (location.protocol === "http:" || (await installPage(result.path))) {
      location.replace(result.path + (fragment ?? ""));
      return;
    }
    document.getElementById("message").textContent = "This phone is paired.";
    document.getElementById("continue").href = result.path;
    document.getElementById("certificate").hidden = false;
    document.getElementById("paired").hidden = false;
  } catch (error) {
    document.getElementById("message").textContent = `Cannot sign in: ${error.message}`;
  }
}

/** Chromium writes its cookies to disk only after 30 s, or once 512 changes are pending. */
function flushCookieStore() {
  for (let changeCount = 0; changeCount < 512; changeCount += 2) {
    document.cookie = "flush=1; Path=/login/; Max-Age=60; SameSite=Strict";
    document.cookie = "flush=; Path=/login/; Max-Age=0; SameSite=Strict";
  }
}

/** Resolves to false if the browser does not trust the certificate, and so refuses the service worker. */
async function installPage(path) {
  const { registerServiceWorker } = await import(`${path}offline/registration.js`);
  return registerServiceWorker().then(Boolean, () => false);
}

/** An installed page starts at "/", and continues to `path`. */
function storePairingPath(path) {
  try {
    localStorage.setItem("pairing-path", path);
  } catch {
    // With full or denied storage, the page still works at `path`.
  }
}

/** Only a tab on iOS has `standalone` false. The code stays unused for the installed page. */
function startSignIn() {
  if (location.protocol === "http:" || navigator.standalone !== false) return signIn();
  document.getElementById("message").textContent = "Install the page before you pair this phone.";
  document.getElementById("certificate").hidden = false;
  document.getElementById("install").hidden = false;
}

document.getElementById("copy-link").addEventListener("click", async ({ target }) => {
  await navigator.clipboard.writeText(location.href);
  target.textContent = "Copied";
});
document.getElementById("pair-tab").addEventListener("click", signIn);
addEventListener("hashchange", startSignIn);
startSignIn();
