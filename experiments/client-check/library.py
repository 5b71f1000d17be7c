"""A volume of many files that changes in rounds, and the answers of `du` and searches as computed from its disk."""

import itertools
import os
import random
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from workload import hash_content

LIBRARY = "/Devices/nas/library"
# An image of over 16 MB is not verified whole at a start.
SECTION_COUNT, SUBDIRECTORY_COUNT, DIRECTORY_FILE_COUNT = 40, 10, 600
# No directory, extension or tag has a word of these letters.
NAME_LETTERS, NAME_LENGTH = "bcfghjkqvwyz", 24
DIRECTORY_NAMES = ["node_modules", "build", "dist", "papers", "scans"]
MARKER_NAME = "package.json"


class File(NamedTuple):
    path: str
    name: str
    size: int
    inode: int
    is_clutter: bool


def list_files(directory: Path, path: str, is_clutter: bool = False) -> Iterator[File]:
    """Applies the default patterns `node_modules/` and `{build,dist}/ beside:package.json`."""
    has_marker = (directory / MARKER_NAME).exists()
    for entry in list(os.scandir(directory)):
        if entry.is_dir():
            yield from list_files(Path(entry.path), f"{path}/{entry.name}", is_clutter or entry.name == "node_modules"
                                  or (has_marker and entry.name in ("build", "dist")))
        else:
            yield File(f"{path}/{entry.name}", entry.name, entry.stat().st_size, entry.inode(), is_clutter)


def summarize_paths(paths: list[str]) -> dict[str, object]:
    return {"count": len(paths), "digest": hash_content("\n".join(sorted(paths)).encode())[:16]}


class Library:
    """Each file is sparse and has its own size, so that no device compares it. Hard links are the exception."""

    def __init__(self, root: Path, generator: random.Random) -> None:
        self.root, self.sizes, self.files_by_section = root, itertools.count(100), {}
        self.sections = [root / f"section{index}" for index in range(SECTION_COUNT)]
        for section in self.sections:
            for index in range(SUBDIRECTORY_COUNT):
                self.create_files(section / f"{index}", DIRECTORY_FILE_COUNT, generator)
        self.changed_sections = self.sections
        self.read_changed_sections()

    def create_files(self, directory: Path, file_count: int, generator: random.Random) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        for _ in range(file_count):
            self.create_file(f"{directory}/{self.create_name(generator)}")

    def create_file(self, path: str | Path) -> None:
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
        os.ftruncate(descriptor, next(self.sizes))
        os.close(descriptor)

    def create_name(self, generator: random.Random) -> str:
        return "".join(generator.choices(NAME_LETTERS, k=NAME_LENGTH)) + ".txt"

    def read_changed_sections(self) -> None:
        for section in self.changed_sections:
            self.files_by_section[section] = list(list_files(section, f"{LIBRARY}/{section.name}"))

    def change_files(self, generator: random.Random) -> None:
        """Changes two of the first six sections. A file with several links keeps its size, which others may list."""
        self.changed_sections = generator.sample(self.sections[:6], 2)
        for _ in range(10):
            directories = sorted(Path(path) for section in self.changed_sections for path, _, _ in os.walk(section))
            self.change_directory(generator.choice(directories), generator.choice(directories), generator)
        self.read_changed_sections()

    def change_directory(self, directory: Path, other: Path, generator: random.Random) -> None:
        action, target = generator.randrange(9), other / generator.choice(DIRECTORY_NAMES)
        files = sorted(entry.path for entry in os.scandir(directory) if entry.name.endswith(".txt"))
        files = generator.sample(files, min(len(files), 20))
        if action == 0:
            self.create_files(target, generator.choice([3, 2000]), generator)
        elif action == 1 and directory not in self.sections:
            shutil.rmtree(directory)
        elif action < 4 and directory not in self.sections:
            if not target.exists() and not target.is_relative_to(directory):
                directory.rename(target)
        elif action < 6:
            marker = next((path for path in [directory, *directory.parents] if path.name in ("build", "dist")),
                          target).with_name(MARKER_NAME)
            marker.unlink() if marker.exists() else self.create_file(marker)
        for path in files if action >= 6 else []:
            if action == 6:
                os.rename(path, other / self.create_name(generator))
            elif action == 7 and os.stat(path).st_nlink == 1:
                self.create_file(path)
            elif action == 8:
                os.link(path, other / self.create_name(generator))

    def touch_files(self) -> None:
        """Replaces the rows of half of the files, which starts a compaction."""
        for section in self.sections[SECTION_COUNT // 2:]:
            for file in self.files_by_section[section]:
                os.utime(f"{self.root}{file.path.removeprefix(LIBRARY)}")

    def create_query(self, generator: random.Random) -> tuple[str, dict[str, str], dict[str, object]]:
        """Returns a route, its parameters and the expected summary of its answer."""
        section = generator.choice([*self.changed_sections[:2], generator.choice(self.sections)])
        files = list(itertools.chain.from_iterable(self.files_by_section.values()))
        kind = generator.choice(["section", "total", "word", "word", "name", "clutter"])
        if kind in ("section", "total"):
            sizes = {file.inode: file.size for file in (self.files_by_section[section] if kind == "section" else files)}
            return "du", {"path": f"{LIBRARY}/{section.name}" if kind == "section" else LIBRARY}, {
                "byte_count": sum(sizes.values()), "file_count": len(sizes)}
        name = generator.choice([file.name for file in self.files_by_section[section] if file.name != MARKER_NAME]
                                or [self.create_name(generator)])
        word = name[generator.randrange(NAME_LENGTH - 8):][:generator.choice([3, 4, 8])]
        matches = [file for file in files if word in file.name]
        rule, paths = {
            "word": (word, [file.path for file in matches if not file.is_clutter]),
            "name": (f"name:*{word}* clutter:include", [file.path for file in matches]),
            "clutter": (f"{word} clutter:only", [file.path for file in matches if file.is_clutter]),
        }[kind]
        expected = summarize_paths(paths)
        if kind == "word":
            expected["clutter_count"] = len(matches) - len(paths)
        return "search", {"rule": f"{rule} show:copies", "limit": "10000"}, expected
