// The page of a computer without a household. It enrols the computer, and continues at the device's
// own page with the view "welcome".
import { getJson, hasErrorCode, sendJson } from "../core/api.js";
import { formatError } from "../core/format.js";
import {
  createButton,
  createCheckboxField,
  createErrorText,
  createField,
  createHint,
} from "../ui/controls.js";
import { createBox, createElement } from "../ui/dom.js";

const content = createBox("stack");

/** @param {Responses["setup"]} defaults */
function createSetupForm({ name, has_service: hasService }) {
  const createInput = createElement("input", {
    id: "create",
    type: "radio",
    name: "household",
    required: true,
  });
  const joinInput = createElement("input", { id: "join", type: "radio", name: "household" });
  const invitationInput = createElement("textarea", {
    id: "invitation",
    class: "code",
    rows: 3,
    spellcheck: "false",
    autocapitalize: "off",
  });
  const invitationField = createField(
    "Invitation",
    invitationInput,
    "On a computer of the household, open hometree and choose “Devices”, then “Invite a device”. Keep that computer on.",
  );
  const nameInput = createElement("input", {
    id: "device-name",
    required: true,
    autocomplete: "off",
    value: name,
  });
  const loginInput = createElement("input", {
    id: "start-at-login",
    type: "checkbox",
    checked: !hasService,
  });
  const failure = createElement("div", { role: "alert" });
  const submitButton = createElement("button", { class: "button primary" }, "Continue");

  function showInvitationField() {
    invitationField.hidden = !joinInput.checked;
    invitationInput.required = joinInput.checked;
  }

  /** @param {SubmitEvent} event */
  async function submitForm(event) {
    event.preventDefault();
    if (submitButton.ariaBusy) return;
    submitButton.ariaBusy = "true";
    failure.replaceChildren(createHint("Setting up…"));
    try {
      const body = {
        name: nameInput.value,
        invitation: joinInput.checked ? extractCode(invitationInput.value) : undefined,
        start_at_login: loginInput.checked,
      };
      await startDevice(body);
    } catch (error) {
      failure.replaceChildren(describeFailure(error));
    }
    submitButton.ariaBusy = null;
  }

  showInvitationField();
  return createElement(
    "form",
    { class: "stack", onsubmit: submitForm, onchange: showInvitationField },
    createHint("One place to find every file of your household. Your files stay where they are."),
    createBox(
      "card rows",
      createCheckboxField(
        "Create a household",
        createInput,
        "This is your first computer with hometree.",
      ),
      createCheckboxField(
        "Join a household",
        joinInput,
        "Another of your computers has it already.",
      ),
    ),
    invitationField,
    createField("Name of this computer", nameInput, "The others see its files under this name."),
    createCheckboxField(
      "Start hometree when I log in",
      loginInput,
      hasService
        ? "This replaces the hometree that starts at login now."
        : "Other devices can open this computer's files only while it runs.",
    ),
    failure,
    submitButton,
  );
}

/**
 * People also paste the whole command that the invitation shows.
 * @param {string} text
 */
function extractCode(text) {
  return text
    .replace(/^.*\bjoin\s/s, "")
    .replace(/\s--name\b.*$/s, "")
    .trim();
}

/** @param {object} body empty for a computer that is already enrolled */
async function startDevice(body) {
  /** @type {{notices: string[]}} */
  const { notices } = await sendJson("POST", "setup", {}, body);
  if (notices.length > 0) showNotices(notices, openDevicePage);
  else await openDevicePage();
}

/**
 * @param {string[]} notices
 * @param {() => unknown} continueSetup
 */
function showNotices(notices, continueSetup) {
  content.replaceChildren(
    ...notices.map((notice) => createElement("p", { class: "notice" }, formatError(notice))),
    createButton("Continue", continueSetup, { variant: "primary" }),
  );
}

async function openDevicePage() {
  /** @type {{url: string}} */
  const { url } = await sendJson("POST", "setup/finish");
  location.replace(`${url}/welcome`);
}

/** @param {unknown} error */
function describeFailure(error) {
  return createErrorText(
    hasErrorCode(error, "unreachable") ||
      (hasErrorCode(error, "unauthorized") && !content.firstChild)
      ? "This page has expired. Open hometree again."
      : error,
  );
}

document.body.append(
  createElement(
    "main",
    { class: "stack" },
    createBox("brand", createElement("img", { src: "icon.svg", alt: "" }), "hometree"),
    createElement("h1", {}, "Set up this computer"),
    content,
  ),
);
getJson("setup").then(
  (defaults) =>
    defaults.enrolment
      ? showNotices([defaults.enrolment], () => startDevice({}))
      : content.append(createSetupForm(defaults)),
  (error) => content.append(describeFailure(error)),
);
