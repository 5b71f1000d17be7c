"""TRE6: "A rule that is just a file name finds that file, whatever it contains."

Trigger: a file is named `rent jan:feb.pdf`, which is how macOS stores a name that was typed with a slash. A search for
that name gets 400 `invalid_rule`.

Cause (confirmed by the control): PastedName.containsTerm takes any lower-case word before a colon for a misspelled key
(UNKNOWN_KEY), so RuleParser.parseTypedRule does not fall back to the name. --control capitalizes that word.
"""

import json
import sys

from household import run_case, start_household

NAME = "rent Jan:Feb.pdf" if "--control" in sys.argv else "rent jan:feb.pdf"


def find_violation():
    with start_household("laptop") as (root, laptop):
        (root / "files").mkdir()
        (root / "files" / NAME).write_text("receipt")
        (root / "files/other.pdf").write_text("another file")
        laptop.add_volume(root / "files")
        status, content = laptop.send_request("GET", "search", rule=NAME)
        response = json.loads(content)
        actual = [entry["name"] for entry in response["entries"]] if status == 200 else response["code"]
        if actual != [NAME]:
            return f"search for {NAME!r}: expected {[NAME]}, got status {status} and {actual}"
        warnings = laptop.call_api("GET", "search", rule="knd:document other.pdf").get("rule_warnings", [])
        if not any('"knd:"' in warning for warning in warnings):
            return f"search with the misspelled key knd: expected a warning that names it, got {warnings}"


run_case(find_violation)
