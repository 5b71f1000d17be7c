import { sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { createCopyableText, createHint } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";

export async function openInvitationDialog() {
  /** @type {{code: string, expires_in_seconds: number}} */
  const invitation = await sendJson("POST", "invitations");
  const lifetime = formatCount(Math.round(invitation.expires_in_seconds / 60), "minute");
  openDialog({
    title: "Invite a device",
    content: [
      createElement(
        "p",
        {},
        "Install hometree on the new computer and connect it to the same network. Open it there, choose “Join a household” and paste this invitation:",
      ),
      createCopyableText(invitation.code),
      createHint("On a computer without a screen, run this and then “hometree service install”:"),
      createCopyableText(`hometree join ${invitation.code} --name NAME`),
      createHint(
        `The code works once, within ${lifetime}. Whoever uses it can read every file of the household.`,
      ),
    ],
  });
}
