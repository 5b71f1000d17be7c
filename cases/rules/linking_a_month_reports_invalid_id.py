"""CLI1 and docs/cli.md: `folder link FOLDER PATH...` takes paths, and a refusal says what is wrong with the request.

Trigger: a month of a grouped folder, "/Photos 2019/2019-06", is linked into an album. The error is
'"HEX-N/2019-06" is not an ID: expected 16 hexadecimal digits, "-" and a number', about a text that the user never
typed. `tag add` of the same path says that it only groups other entries.

Cause (confirmed by reading): FolderCommand.createLinkRequest sends the `id` of each stat result, without the check for
groups that SetCommand.sendEdit has. --control links a file of that month.
"""
# Expected failure: expected a link or a refusal that concerns the path

from network_support import IS_CONTROL, run_case
from user_support import join_lines, write_photos


def find_violation(fixture):
    laptop = fixture.start_device("laptop")
    write_photos(fixture.root / "pictures", 2)
    laptop.add_volume(fixture.root / "pictures")
    laptop.run_cli("folder", "create", "/Photos 2019", "--rule", "kind:photo taken:2019", "--group-by", "month")
    laptop.run_cli("folder", "create", "/Italy")
    path = "/Photos 2019/2019-06" + ("/IMG_20190601_120000.jpg" if IS_CONTROL else "")
    result = laptop.run_cli("folder", "link", "/Italy", path, check=False)
    is_linked = result.returncode == 0 and laptop.list_names("/Italy")
    if not is_linked and (IS_CONTROL or result.returncode == 0 or "hexadecimal" in result.stderr):
        return (
            f"folder link /Italy {path!r}: expected a link or a refusal that concerns the path,"
            f" got status {result.returncode} and {join_lines(result.stderr)!r}"
        )


run_case(find_violation)
