"""Times name searches on a running device, and plocate on the same paths.

Usage: run.py HOME

HOME is the state directory of the device. Each search has a term of its own that excludes nothing, so no cache
answers it. It returns the count and a sorted page of 200; plocate prints every match, or the first 200 unsorted.
"""

import http.client
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

WORDS = ["zebra", "kubernetes", "dsc_0471", "4711", "invoice", "report", "summer", "img"]
REPETITIONS = 21


class SearchClient:
    def __init__(self, home: Path) -> None:
        api = json.loads((home / "api.json").read_text())
        self.connection = http.client.HTTPConnection(urllib.parse.urlsplit(api["url"]).netloc)
        self.headers = {"Authorization": f"Bearer {api['token']}"}

    def read_page(self, **parameters: str | int) -> dict:
        self.connection.request("GET", f"/v1/search?{urllib.parse.urlencode(parameters)}", headers=self.headers)
        return json.load(self.connection.getresponse())

    def search_word(self, word: str) -> int:
        return self.read_page(rule=f"{word} -tag:unused{random.getrandbits(64)}")["total_count"]

    def list_paths(self) -> list[str]:
        parameters = {"rule": "size:>=0 show:copies", "limit": 5000}
        paths = []
        while True:
            page = self.read_page(**parameters)
            paths += (entry["path"] for entry in page["entries"])
            if not page["next_cursor"]:
                return sorted(paths)
            parameters["cursor"] = page["next_cursor"]


def run_plocate(database: Path, *arguments: str) -> int:
    command = ["plocate", "--database", database, "--ignore-case", "--basename", *arguments]
    return subprocess.run(command, capture_output=True, check=False).stdout.count(b"\n")


def measure_median_ms(function: Callable[..., int], *arguments: object) -> float:
    durations_ms = []
    for _ in range(REPETITIONS):
        start_s = time.perf_counter()
        function(*arguments)
        durations_ms.append(1000 * (time.perf_counter() - start_s))
    return statistics.median(durations_ms)


def main() -> None:
    client = SearchClient(Path(sys.argv[1]))
    with tempfile.TemporaryDirectory() as directory:
        path_list, database = Path(directory, "paths"), Path(directory, "database")
        path_list.write_text("\n".join(client.list_paths()) + "\n")
        subprocess.run(["plocate-build", "--plaintext", "--require-visibility", "no", path_list, database], check=True)
        client = SearchClient(Path(sys.argv[1]))
        for word in WORDS * REPETITIONS:
            client.search_word(word)
        rows = []
        for word in WORDS:
            rows.append(
                (
                    measure_median_ms(client.search_word, word),
                    measure_median_ms(run_plocate, database, word),
                    measure_median_ms(run_plocate, database, "--limit", "200", word),
                )
            )
            counts = f"{client.search_word(word)} and {run_plocate(database, word)} matches"
            print(f"{word}: {rows[-1][0]:.1f} ms; plocate {rows[-1][1]:.1f}, or {rows[-1][2]:.1f} for 200; {counts}")
    means = [statistics.geometric_mean(column) for column in zip(*rows, strict=True)]
    print(f"geometric mean: {means[0]:.1f} ms; plocate {means[1]:.1f}, or {means[2]:.1f} for 200")


if __name__ == "__main__":
    main()
