# A thumbnail pin was ready without thumbnails

**Found by** the independent test of clients and connectors.

**Symptom.** A pin made while the owner's disk was full never got them.

**Cause.** Every failure became 415, which a pin stored as an absence for good.

**Fix.** A full disk gives 507 and a killed decoder 503. Stored absences are requested again at each start and each repeated `pin`.

**Cost.** Undecodable files are decoded again at those times.

**Test.** `ThumbnailPinTest` and `LimitedProgramRunnerTest`.
