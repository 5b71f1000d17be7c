# A repeated `put` added a second copy once the first name was free

**Found by** an independent test of uploads.

**Symptom.** After `IMG_1.JPG` had been moved, `put` stored the content of `IMG_1 (2).JPG` again.

**Cause.** The search for equal content stopped at the first free name.

**Fix.** It also examines the later suffixes that the directory's recorded files of equal size have.

**Cost.** Each offer and group commit reads the recorded names of its directories once more.

**Test.** `cases/uploads/put_duplicates_file_after_namesake_is_deleted.py`.
