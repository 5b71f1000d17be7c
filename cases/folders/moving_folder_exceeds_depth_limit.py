"""Virtual folders nest at most 64 deep.

Cause: FolderWriter.moveFolder checks the depth of the destination, not that of the moved subtree.
FolderWriter.splitFolderPath then refuses every edit, link and deletion of the folders below depth 64. --control
moves the subtree to a depth of 64.

Found by: the independent test of the core, on bf24f69.
"""

# Expected failure: a move created a folder at depth 80, whose deletion returns

from core_support import IS_CONTROL
from household import run_case, start_household


def find_violation():
    with start_household("desktop") as (_, desktop):
        destination = "/b" * (24 if IS_CONTROL else 40)
        desktop.call_api("PUT", "folders", {"rule": ""}, path="/a" * 40)
        if desktop.send_request("POST", "folders/move", {"from": "/a", "to": f"{destination}/a"})[0] == 413:
            return None
        if (status := desktop.send_request("DELETE", "folders", path=destination + "/a" * 40)[0]) != 200:
            return f"a move created a folder at depth 80, whose deletion returns {status}; expected 413 for the move"


run_case(find_violation)
