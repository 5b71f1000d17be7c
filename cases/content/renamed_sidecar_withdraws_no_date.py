"""A photo loses a date that is removed from its sidecar, or whose sidecar is renamed to another photo's.

CaptureDateJob withdrew a date only from the files at the sidecar's last name. That missed a photo that was renamed with
its sidecar, and a sidecar that passed through a name without a photo. --control omits those renames.

Found by: the independent test of the clients.
"""

from client_support import IS_CONTROL, require, stop_device
from household import run_case, start_household, wait_until


def write_sidecar(path, date):
    path.write_text(
        "<x:xmpmeta xmlns:x='adobe:ns:meta/'><rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#'>"
        f"<rdf:Description xmlns:exif='http://ns.adobe.com/exif/1.0/' exif:DateTimeOriginal='{date}'/>"
        "</rdf:RDF></x:xmpmeta>"
    )


def wait_for_source(device, name, expected_source):
    device.rescan_volumes()
    return wait_until(lambda: device.stat_path(f"/Devices/nas/photos/{name}")["taken_source"] == expected_source, 30)


def find_violation():
    with start_household("nas") as (root, nas):
        photos = root / "photos"
        photos.mkdir()
        for stem in "cleared", "wrong", "correct", "marker":
            (photos / f"{stem}.jpg").write_text(stem)
        write_sidecar(photos / "cleared.xmp", "1991-01-01T10:00:00")
        write_sidecar(photos / "wrong.xmp", "1992-01-01T10:00:00")
        nas.add_volume(photos)
        for name in "cleared.jpg", "wrong.jpg":
            require(wait_for_source(nas, name, "sidecar"), f"{name} did not get its sidecar's date")

        stop_device(nas)
        stem = "cleared" if IS_CONTROL else "renamed"
        (photos / "cleared.jpg").rename(photos / f"{stem}.jpg")
        write_sidecar((photos / "cleared.xmp").rename(photos / f"{stem}.xmp"), "")
        sidecar = (photos / "wrong.xmp").rename(photos / ("wrong.xmp" if IS_CONTROL else "temporary.xmp"))
        nas.start_process()
        nas.rescan_volumes()
        # Dates are recorded in order, so this one shows that the renamed sidecars have been read.
        write_sidecar(photos / "marker.xmp", "1993-01-01T10:00:00")
        require(wait_for_source(nas, "marker.jpg", "sidecar"), "marker.jpg did not get its sidecar's date")
        sidecar.rename(photos / "correct.xmp")

        if names := [name for name in (f"{stem}.jpg", "wrong.jpg") if not wait_for_source(nas, name, "modified")]:
            return f"{names} kept a withdrawn date"


run_case(find_violation)
