# The thumbnail of a refused file was served

**Found by** the independent test of clients and connectors.

**Symptom.** An owner refused a photo under an invalid ignore file, but sent its thumbnail.

**Cause.** A cached thumbnail was sent without opening the file, which checks the ignore rules.

**Fix.** The owner opens the file for each request of another device.

**Cost.** One open per request, which may wake a disk.

**Test.** `ThumbnailPinTest.ownerThatRefusesAFileRefusesItsCachedThumbnail`.
