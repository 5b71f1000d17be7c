// Compares the CPU time that Chromium needs to write and read 100 MB in each kind of storage.
// Usage: node storage.mjs
import { spawn } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";

async function runPage() {
  const report = (name) => fetch(`/report?${name}`);
  const createBytes = (length) => { const bytes = new Uint8Array(length);
    for (let start = 0; start < length; start += 65536) crypto.getRandomValues(bytes.subarray(start, start + 65536));
    return bytes.map((byte, index) => (index & 4 ? byte : byte & 3)); };
  const source = createBytes(4e6);
  const await_ = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const open = indexedDB.open("test"); open.onupgradeneeded = () => open.result.createObjectStore("values");
  const database = await await_(open);
  const getStore = (mode) => database.transaction("values", mode, { durability: "strict" }).objectStore("values");
  await new Promise((resolve) => setTimeout(resolve, 4000));
  await report("start");
  for (const [kind, length] of [["buffer", 2e4], ["buffer", 5e5], ["blob", 5e5], ["blob", 4e6]]) {
    const count = 4e6 / length, name = `${kind}-${length}`;
    for (let batch = 0; batch < 25; batch++) {
      const store = getStore("readwrite");
      for (let index = 0; index < count; index++) {
        const bytes = source.slice(index * length, (index + 1) * length);
        store.put(kind === "blob" ? new Blob([bytes]) : bytes.buffer, `${name} ${batch * count + index}`);
      }
      await new Promise((resolve) => (store.transaction.oncomplete = resolve));
    }
    await report(`indexeddb-${name}-write`);
    for (let batch = 0; batch < 25; batch++) {
      const store = getStore("readonly");
      await Promise.all(Array.from({ length: count }, async (_, index) => {
        const value = await await_(store.get(`${name} ${batch * count + index}`));
        return kind === "blob" ? value.arrayBuffer() : value; }));
    }
    await report(`indexeddb-${name}-read`);
    if (kind === "blob") {
      const store = getStore("readonly");
      const blobs = await Promise.all(Array.from({ length: 25 }, (_, index) => await_(store.get(`${name} ${index}`))));
      await Promise.all(Array.from({ length: 500 }, (_, index) => blobs[index % 25].slice(index * 500, index * 500 + 2e4).arrayBuffer()));
      await report(`indexeddb-${name}-500-slices`);
    }
  }
  const directory = await navigator.storage.getDirectory();
  const getFile = (name) => directory.getFileHandle(name, { create: true });
  for (let batch = 0; batch < 25; batch++) {
    const stream = await (await getFile(`stream${batch}`)).createWritable();
    await stream.write(source); await stream.close();
  }
  await report("opfs-stream-write");
  const files = await Promise.all(Array.from({ length: 25 }, async (_, batch) => (await getFile(`stream${batch}`)).getFile()));
  for (const file of files) await file.arrayBuffer();
  await report("opfs-file-read");
  await Promise.all(Array.from({ length: 500 }, (_, index) => files[index % 25].slice(index * 500, index * 500 + 2e4).arrayBuffer()));
  await report("opfs-file-500-slices");
  const worker = new Worker(URL.createObjectURL(new Blob([`onmessage = async ({ data: [action, source] }) => {
    const directory = await navigator.storage.getDirectory();
    for (let batch = 0; batch < 25 && action; batch++) {
      const handle = await (await directory.getFileHandle("sync" + batch, { create: true })).createSyncAccessHandle();
      if (action === "write") { handle.write(source); handle.flush(); }
      else if (action === "read") handle.read(new Uint8Array(4e6));
      else for (let index = 0; index < 20; index++) handle.read(new Uint8Array(2e4), { at: index * 1e5 });
      handle.close();
    }
    postMessage(null); }`])));
  for (const action of ["", "write", "read", "500-slices"]) {
    await new Promise((resolve) => { worker.onmessage = resolve; worker.postMessage([action, source]); });
    await report(`opfs-worker-${action || "start"}`);
  }
  await report("end");
}

const profile = fs.mkdtempSync(`${os.tmpdir()}/storage-`);
let previous = {};
function readCpuMillis(group) {
  const millis = {};
  for (const id of fs.readdirSync("/proc").filter((name) => /^\d+$/.test(name))) {
    try {
      const fields = fs.readFileSync(`/proc/${id}/stat`, "utf8").split(") ")[1].split(" ");
      if (Number(fields[2]) !== group) continue;
      const type = /--type=(\w+)/.exec(fs.readFileSync(`/proc/${id}/cmdline`, "utf8"))?.[1] ?? "browser";
      millis[type] = (millis[type] ?? 0) + 10 * (Number(fields[11]) + Number(fields[12]));
    } catch {} // The process has ended.
  }
  return millis;
}
const server = http.createServer((request, response) => {
  const name = request.url.split("?")[1];
  response.setHeader("Content-Type", "text/html");
  response.end(name ? "" : `<script>(${runPage})()</script>`);
  if (!name) return;
  const current = readCpuMillis(browser.pid);
  console.log(name, ["browser", "renderer", "utility"].map((type) => `${type} ${current[type] - (previous[type] ?? 0)} ms`).join(", "));
  previous = current;
  if (name === "end") { process.kill(-browser.pid, "SIGKILL"); server.close(); server.closeAllConnections(); }
}).listen(0, "127.0.0.1");
await new Promise((resolve) => server.on("listening", resolve));
const browser = spawn("chromium", ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--disable-component-update", "--no-first-run", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-port=0", `--user-data-dir=${profile}`, `http://127.0.0.1:${server.address().port}/`], { detached: true, stdio: "ignore" });
browser.on("exit", () => fs.rmSync(profile, { recursive: true, force: true, maxRetries: 5 }));
