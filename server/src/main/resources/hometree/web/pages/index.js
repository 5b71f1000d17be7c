import { createBackupsPage } from "./backups.js";
import { createConflictsPage } from "./conflicts.js";
import { createDevicesPage } from "./devices.js";
import { createDuplicatesPage } from "./duplicates.js";
import { createMissingPage } from "./missing.js";
import { createPinsPage } from "./pins.js";
import { createStoragePage } from "./storage.js";
import { createWelcomePage } from "./welcome.js";

/** @type {Map<string, (parameters: URLSearchParams, signal: AbortSignal) => HTMLElement>} */
export const PAGE_FACTORIES = new Map([
  ["backups", createBackupsPage],
  ["conflicts", createConflictsPage],
  ["devices", createDevicesPage],
  ["duplicates", createDuplicatesPage],
  ["missing", createMissingPage],
  ["pins", createPinsPage],
  ["storage", createStoragePage],
  ["welcome", createWelcomePage],
]);
