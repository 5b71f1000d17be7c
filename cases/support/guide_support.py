"""Runs the commands of a guide in docs/guides, for the cases in cases/guides."""

import shlex
from collections.abc import Callable, Sequence
from pathlib import Path

from household import wait_until
from network_support import Device, Fixture, run_case


class GuideViolationError(Exception):
    """The product does not do what the guide says."""


class Guide:
    def __init__(self, name: str) -> None:
        self.path = Path("docs/guides", f"{name}.md")
        self.text = self.path.read_text()

    def run_step(
        self,
        device: Device,
        command: str,
        substitutions: dict[str, object] | None = None,
        extra_arguments: Sequence[str] = (),
    ) -> str:
        """Runs `command`, which the guide must contain, with `substitutions` for whole arguments. Returns stdout."""
        if command not in self.text:
            raise RuntimeError(f"{self.path} does not contain {command!r}")
        words = shlex.split(command.removeprefix("hometree "))
        arguments = [str((substitutions or {}).get(word, word)) for word in words]
        result = device.run_cli(*arguments, *extra_arguments, check=False)
        if result.returncode:
            raise GuideViolationError(f"{device.name}: {command} exited with {result.returncode}: {result.stderr!r}")
        return result.stdout


def assert_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise GuideViolationError(f"{description}: expected {expected!r}, got {actual!r}")


def assert_contains(output: str, *expected_texts: str) -> None:
    for text in expected_texts:
        if text not in output:
            raise GuideViolationError(f"expected {text!r} in {output!r}")


def wait_for_value(description: str, read_value: Callable[[], object], expected: object) -> None:
    if not wait_until(lambda: read_value() == expected, 120):
        assert_equal(description, read_value(), expected)


def wait_for_content(device: Device, path: str, expected: bytes) -> None:
    description = f"{path} on {device.name}"
    wait_for_value(description, lambda: device.send_request("GET", "content", path=path), (200, expected))


def run_guide_case(follow_guide: Callable[[Fixture], None]) -> None:
    def find_violation(fixture: Fixture) -> str | None:
        try:
            follow_guide(fixture)
        except GuideViolationError as violation:
            return str(violation)
        return None

    run_case(find_violation)
