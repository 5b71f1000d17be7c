"""After `detach` each value is on its chosen side, and no scanner reconnects them (IDN4, A3).

Trigger: the directory of one of two detached copies is copied to another volume. Then the other copy is deleted, and
then that directory.
Cause (inferred): the new file matches the first deletion by content, although its directory has the name of the other,
and the detachment then vetoes the right match (MatchVetoes).
--control keeps the other copy.
"""
# Expected failure: expected the tag 'own' on the moved file, or none and a missing entry

from client_support import require
from disk_support import IS_CONTROL, run_case, start_household, write_file
from disks_support import list_tags, run_shell, wait_for_comparisons


def find_violation():
    with start_household("nas") as (root, nas):
        write_file(root / "a/trip/photo.jpg", 50_000)
        run_shell("mkdir a/print b b/old; cp -p a/trip/photo.jpg a/print; cp -p a/trip/photo.jpg b/old", root)
        nas.add_volume(root / "a")
        nas.add_volume(root / "b")
        nas.run_cli("tag", "add", "/Devices/nas/a/trip/photo.jpg", "other")
        wait_for_comparisons(nas)
        run_shell("rm a/trip/photo.jpg", root)
        wait_for_comparisons(nas)
        nas.run_cli("detach", "/Devices/nas/a/print/photo.jpg", "--keep-rest", "others")
        nas.run_cli("tag", "add", "/Devices/nas/a/print/photo.jpg", "own")
        tags = [list_tags(nas, f"/Devices/nas/{name}/photo.jpg") for name in ("a/print", "b/old")]
        require(tags == [["own"], ["other"]], f"the detached copies have the tags {tags}")
        commands = ["cp -a a/print b/", "true" if IS_CONTROL else "rm b/old/photo.jpg", "rm -r a/print"]
        for command in commands:
            run_shell(command, root)
            wait_for_comparisons(nas)
        tags = list_tags(nas, "/Devices/nas/b/print/photo.jpg")
        if "other" in tags or (IS_CONTROL and tags != ["own"]):
            return f"expected the tag 'own' on the moved file, or none and a missing entry; got {tags}"


run_case(find_violation)
