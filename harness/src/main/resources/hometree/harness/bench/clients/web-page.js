// The body of the function that OfflineRound runs in the page. Times are in
// milliseconds, from an action to the first frame in which every cell has its entry.
const [path, round] = arguments;
const results = [];
const find = (selector) => document.querySelector(selector);
const waitForFrame = () => new Promise(requestAnimationFrame);
const isLoaded = () => !find(".listing[aria-busy], .entry:empty");

async function measureAction(action, isDone = () => true) {
  const start = performance.now();
  action();
  do await waitForFrame();
  while (!isDone() || !isLoaded());
  return performance.now() - start;
}

function recordTimes(feature, times) {
  const sorted = times.toSorted((left, right) => left - right);
  results.push({ feature: `${feature}_median`, millis: sorted[sorted.length >> 1] });
  results.push({ feature: `${feature}_max`, millis: sorted.at(-1) });
}

const openTime = await measureAction(
  () => (location.hash = `#/files?path=${path}`),
  () => find("h1").textContent === path.slice(1),
);
results.push({ feature: "open_folder", millis: openTime });

for (const view of ["List", "Grid"]) {
  await measureAction(() => find(`[aria-label=${view}]`).click());
  const jumpTimes = [];
  for (let index = 1; index <= 30; index++) {
    const fraction = ((index + 30 * round) * 0.618) % 0.9;
    jumpTimes.push(await measureAction(() => (entries.scrollTop = entries.scrollHeight * fraction)));
  }
  recordTimes(`${view.toLowerCase()}_jump`, jumpTimes);

  const frameTimes = [];
  let previousTime = await waitForFrame();
  while (frameTimes.length < 240) {
    entries.scrollTop += 100;
    const time = await waitForFrame();
    frameTimes.push(time - previousTime);
    previousTime = time;
  }
  recordTimes(`${view.toLowerCase()}_scroll_frame`, frameTimes);
}

const sortTimes = [];
for (const sort of ["taken", "modified", "size", "name"]) {
  find("#sort").value = sort;
  sortTimes.push(await measureAction(() => find("#sort").dispatchEvent(new Event("change"))));
}
recordTimes("sort", sortTimes);

const keyTimes = [];
for (const character of ["invoice", "report", "museum"][round % 3]) {
  const input = find("#search");
  input.value += character;
  const typeKey = () => input.dispatchEvent(new Event("input"));
  keyTimes.push(await measureAction(typeKey, () => document.title.startsWith(`${input.value} ·`)));
}
recordTimes("search_key", keyTimes);
return results;
