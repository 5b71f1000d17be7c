# Libraries for the page

`./hometree` must build with a JDK and Maven alone, so a library has to be a Maven artifact.

| Hand-written part | Tried | Result |
|---|---|---|
| SHA-256 of a stream | hash-wasm, js-sha256 | js-sha256 0.11.1 replaces it. No webjar of hash-wasm was available |
| `PageBundler`, 88 lines | Closure Compiler v20261118 | It rejects private class members, which most of the page's classes have |
| | esbuild-java 2.1.2 | Its jar has no bundler: it runs Deno, which is no part of a JDK. That of 1.5.6 has none either, and needs a native executable for each platform |
| `database.js` | idb | Read, not run. Only the webjar of 7.0.1, from 2022, was available. It would replace about 15 lines; the rest reconnects, and ends transactions at `pagehide` for WebKit |
