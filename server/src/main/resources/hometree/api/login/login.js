// Exchanges the one-time code in the URL's fragment for a cookie, then opens the web page.
async function signIn() {
  const code = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
  try {
    const response = await fetch("/v1/login", {
      method: "POST",
      body: JSON.stringify({ code }),
    });
    const result = await response.json();
    if (!response.ok) throw new Error(result.detail);
    flushCookieStore();
    if (location.protocol === "http:" || (await installPage(result.path))) {
      location.replace(result.path);
      return;
    }
    document.getElementById("message").textContent = "This phone is paired.";
    document.getElementById("continue").href = result.path;
    document.getElementById("certificate").hidden = false;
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

addEventListener("hashchange", signIn);
signIn();
