const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const CIRCLE = "M3 12a9 9 0 1 0 18 0a9 9 0 1 0-18 0";
const SHEET = "M7 3h7l5 5v11a2 2 0 0 1-2 2H7a2 2 0 0 1-2-2V5a2 2 0 0 1 2-2zM14 3v5h5";
const FRAME = "M5 4h14a2 2 0 0 1 2 2v12a2 2 0 0 1-2 2H5a2 2 0 0 1-2-2V6a2 2 0 0 1 2-2z";
const FOLDER = "M5 5h4l2 2.5h8a2 2 0 0 1 2 2V17a2 2 0 0 1-2 2H5a2 2 0 0 1-2-2V7a2 2 0 0 1 2-2z";
const CLOUD = "M7 18a4 4 0 0 1-.5-8 5.5 5.5 0 0 1 10.7-1 4.5 4.5 0 0 1-.2 9z";
const CODE_SHEET = `${SHEET}M10.5 12l-2 2.5 2 2.5M13.5 12l2 2.5-2 2.5`;
const TEXT_SHEET = `${SHEET}M9 13h6M9 17h4`;

/** Stroked paths on a grid of 24 by 24. */
const ICON_PATHS = {
  archive: "M3 4h18v4H3zM5 8v10a2 2 0 0 0 2 2h10a2 2 0 0 0 2-2V8M10 12h4",
  ascending: "M12 19V5M6 11l6-6 6 6",
  audio:
    "M9 17V6l10-2v11M9 17a2.5 2.5 0 1 1-5 0 2.5 2.5 0 0 1 5 0M19 15a2.5 2.5 0 1 1-5 0 2.5 2.5 0 0 1 5 0",
  check: `${CIRCLE}M8 12.5l2.7 2.7L16 9.5`,
  close: "M6 6l12 12M18 6L6 18",
  cloud: CLOUD,
  cloudOff: `${CLOUD}M4 4l16 17`,
  code: CODE_SHEET,
  conflict: "M12 21v-7L6 8V3M12 14l6-6V3M3 6l3-3 3 3M15 6l3-3 3 3",
  copy: "M10 8h8a2 2 0 0 1 2 2v8a2 2 0 0 1-2 2h-8a2 2 0 0 1-2-2v-8a2 2 0 0 1 2-2zM4 15V6a2 2 0 0 1 2-2h9",
  descending: "M12 5v14M6 13l6 6 6-6",
  device: "M6 5h12a2 2 0 0 1 2 2v9H4V7a2 2 0 0 1 2-2zM2 19.5h20",
  directory: FOLDER,
  document: TEXT_SHEET,
  download: "M12 4v11M7 10.5l5 5 5-5M5 20h14",
  drive: "M3 13l3-8h12l3 8v4a2 2 0 0 1-2 2H5a2 2 0 0 1-2-2zM3 13h18M7 16h.1M10.5 16h.1",
  edit: "M4 20l1-4.5L16 4.5a2.4 2.4 0 0 1 3.5 3.5L8.5 19zM14 6.5l3.5 3.5",
  grid: "M4 4h6.5v6.5H4zM13.5 4H20v6.5h-6.5zM4 13.5h6.5V20H4zM13.5 13.5H20V20h-6.5z",
  home: "M4 10.5L12 4l8 6.5V20h-5.5v-6h-5v6H4z",
  html: CODE_SHEET,
  info: `${CIRCLE}M12 11v5M12 8v.1`,
  list: "M9 6h11M9 12h11M9 18h11M4 6h1M4 12h1M4 18h1",
  menu: "M4 7h16M4 12h16M4 17h16",
  move: `${FOLDER}M8.5 13h7M13 10.5l2.5 2.5-2.5 2.5`,
  newFolder: `${FOLDER}M12 10.5v5M9.5 13h5`,
  next: "M9.5 6l6 6-6 6",
  open: "M14 4h6v6M20 4l-9 9M18 14v4a2 2 0 0 1-2 2H6a2 2 0 0 1-2-2V8a2 2 0 0 1 2-2h4",
  other: SHEET,
  pause: "M9 5v14M15 5v14",
  pdf: TEXT_SHEET,
  phone: "M9 3h6a2 2 0 0 1 2 2v14a2 2 0 0 1-2 2H9a2 2 0 0 1-2-2V5a2 2 0 0 1 2-2zM11 18h2",
  photo: `${FRAME}M3 17l5.5-5.5 4.5 4.5 3-3 5 4.5M15.5 8.5h.1`,
  pin: "M8 3h8M9.5 3v6L6 14.5h12L14.5 9V3M12 14.5V21",
  play: "M8 5v14l11-7z",
  plus: "M12 5v14M5 12h14",
  previous: "M14.5 6l-6 6 6 6",
  refresh: "M20 12a8 8 0 1 1-2.5-5.8L20 8.5M20 4v4.5h-4.5",
  search: "M4 11a7 7 0 1 0 14 0a7 7 0 1 0-14 0M16 16l4.5 4.5",
  select: `${FRAME}M8 12.5l2.7 2.7L16 9.5`,
  star: "M12 3.5l2.6 5.5 6 .8-4.4 4.2 1.1 6-5.3-2.9L6.7 20l1.1-6-4.4-4.2 6-.8z",
  storage: `${CIRCLE}M12 3v9l6.5 6`,
  symlink: `${SHEET}M9 17l5-5M10.5 12H14v3.5`,
  tag: "M4 4h7.5l9 9-7.5 7.5-9-9zM8.5 8.5h.1",
  text: TEXT_SHEET,
  trash: "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
  upload: "M12 16V5M7 9.5l5-5 5 5M5 20h14",
  video: `${FRAME}M10 9v6l5-3z`,
  view: "M2.5 12Q6 5.5 12 5.5T21.5 12Q18 18.5 12 18.5T2.5 12zM9.5 12a2.5 2.5 0 1 0 5 0a2.5 2.5 0 1 0-5 0",
  warning: "M12 4L2.5 20h19zM12 10v4.5M12 17.2v.1",
};

/** @typedef {keyof typeof ICON_PATHS} IconName */

/** @param {IconName} name */
export function createIcon(name) {
  const icon = document.createElementNS(SVG_NAMESPACE, "svg");
  icon.setAttribute("class", `icon icon-${name}`);
  icon.setAttribute("viewBox", "0 0 24 24");
  icon.setAttribute("aria-hidden", "true");
  const path = document.createElementNS(SVG_NAMESPACE, "path");
  path.setAttribute("d", ICON_PATHS[name]);
  icon.append(path);
  return icon;
}
