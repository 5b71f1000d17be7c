"""Changes whose effect a phone must derive from deltas: moves, deletions, conflicts, resolutions, links and rules."""

import contextlib
import itertools
import os
import random
import shutil

from workload import Member, RequestFailure, request_json

RULES = ["rating:>=3", "name:*7.txt -rating:1", "modified:2019 OR note:x", "tag:phone1-1* OR size:>100KB"]
FOLDER_COUNT, EDITED_FILE_COUNT = 3, 25
# What a phone answers offline is compared with the devices' answers to these.
SEARCHES = [{"rule": rule, "sort": sort} for rule, sort in zip(
    [*RULES, "renamed", "0012", "taken:2019", "kind:photo"], itertools.cycle(["name", "modified", "size", "taken"]))]


class TreeChanges:
    """Changes `archive1` and `archive2` of `owner`. No request is recorded: the final trees must be equal."""

    def __init__(self, owner: Member, members: list[Member]) -> None:
        self.owner, self.members, self.numbers = owner, members, itertools.count()
        self.ids = [entry["id"] for name in ("archive1", "archive2")
                    for entry in owner.list_entries(f"/Devices/{owner.name}/disk/{name}")[:EDITED_FILE_COUNT]]
        for index in range(FOLDER_COUNT):
            owner.device.call_api("PUT", "folders", {"rule": RULES[index]}, path=f"/Folder {index}")

    def change_disk(self, generator: random.Random) -> None:
        directory = self.owner.volume / generator.choice(["archive1", "archive2"])
        number, action = next(self.numbers), generator.randrange(6)
        path = directory / f"{generator.randrange(generator.choice([EDITED_FILE_COUNT, 8000])):05}.txt"
        group, other_group = (self.owner.volume / f"archive{generator.randint(1, 2)}/group{generator.randrange(3)}"
                              for _ in range(2))
        with self.owner.write_lock, contextlib.suppress(OSError):
            if action == 0:
                path.write_text(f"version {number}")
                os.utime(path, (1_560_000_000 + number, 1_560_000_000 + number))
            elif action == 1:
                group.mkdir(exist_ok=True)
                path.rename(group / f"renamed {number}{generator.choice(['.txt', '.jpg'])}")
            elif action == 2:
                path.unlink()
            elif action == 3:
                shutil.copy2(path, directory / f"copy {number}.txt")
            elif action == 4:
                group.rename(other_group / generator.choice(["node_modules", "nested"]))
            elif generator.random() < 0.3:
                shutil.rmtree(group)

    def edit_tree(self, generator: random.Random) -> None:
        member, file_id, action = generator.choice(self.members), generator.choice(self.ids), generator.randrange(8)
        folder = f"/Folder {generator.randrange(FOLDER_COUNT)}"
        if not member.write_lock.acquire(blocking=False):
            return
        with contextlib.ExitStack() as stack, contextlib.suppress(RequestFailure):
            stack.callback(member.write_lock.release)
            if action < 4:
                field, values = generator.choice([("rating", [None, 1, 3, 5]), ("rating", [2, 4]), ("note", ["x", "y"]),
                                                  ("display_name", [None, "shown.txt"]), ("hidden", [None, True])])
                edit = {"id": generator.choice(self.ids[:8]), "set": {field: generator.choice(values)}}
                request_json(member.device, "POST", "edits", {"edits": [edit]})
            elif action == 4:
                request_json(member.device, "PATCH", "folders", {"rule": generator.choice(RULES)}, path=folder)
            elif action == 5:
                request_json(member.device, "POST", f"folders/{generator.choice(['link', 'link', 'unlink'])}",
                             {"folder": folder, "ids": [file_id]})
            elif conflicts := [conflict for conflict in request_json(member.device, "GET", "conflicts")["entries"]
                               if "/notes/" not in (conflict["path"] or "")]:
                conflict = generator.choice(conflicts)
                request_json(member.device, "POST", "conflicts/resolve", {
                    "keep": conflict["losers"][0]["revision"], "discard": [conflict["winner"]["revision"]]})
