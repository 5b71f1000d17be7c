# "Remove from FOLDER" acted on another folder

**Found by** the author of the page's folder actions by ID.

**Symptom.** If an album was renamed before the request arrived, the removal failed, or removed the file from another album that had taken the path.

**Cause.** An entry's details had only the paths of its folders, so the request named the folder by path.

**Fix.** The details also have the folders' IDs, and the button sends `folder_id`.

**Cost.** A new optional member in the API, `link_folder_ids`.

**Test.** `ConcurrentChangesIT.unlinksFromTheShownFolder`.
