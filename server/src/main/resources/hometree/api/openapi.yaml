openapi: 3.1.0
info:
  title: hometree
  version: "1"
  description: |
    The client API of one device. `serve` writes its address and token to `<home>/api.json` as
    `{"url": "http://127.0.0.1:PORT", "token": "...", "process_token": "..."}`. Either token authorizes a request;
    `process_token` expires with the process.

    Every response carries an opaque `Hometree-Session` header. A request that sends it back, to any device, is
    answered from a state at least as new, or after a short wait with 503 `replica_behind`. Operations marked
    `x-always-answers` never wait. Every operation accepts `allow_stale=true`, which waives the check.
    A recovering device gives a paired client only the status of a `scoped` client, and `POST /v1/bundle`.

    Operations marked `x-owner-only` refuse a paired client's token with 403.

    Unknown or repeated query parameters and unknown JSON members are refused with 400 `invalid_request`.
    A request body is at most 16 MiB. Failures are `Problem` documents. Clients must ignore unknown response members.
security:
  - bearer: []
  - cookie: []
paths:
  /v1/status:
    get:
      summary: State of this device, its peers and its scans
      x-always-answers: true
      responses:
        "200": { description: The status, content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/list:
    get:
      summary: One page of a directory or virtual folder
      parameters:
        - { name: path, in: query, schema: { type: string, default: / } }
        - $ref: "#/components/parameters/sort"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/anchors"
        - $ref: "#/components/parameters/directoriesFirst"
        - $ref: "#/components/parameters/annotations"
        - $ref: "#/components/parameters/months"
      responses:
        "200": { description: The page, content: { application/json: { schema: { $ref: "#/components/schemas/Page" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/search:
    get:
      summary: One page of the files that match a rule; each entry has its `path`
      parameters:
        - { name: rule, in: query, description: Required unless `cursor` is given, schema: { type: string } }
        - $ref: "#/components/parameters/sort"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/anchors"
        - $ref: "#/components/parameters/directoriesFirst"
        - $ref: "#/components/parameters/annotations"
        - $ref: "#/components/parameters/months"
      responses:
        "200": { description: The page, content: { application/json: { schema: { $ref: "#/components/schemas/Page" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/stat:
    get:
      summary: Everything known about one entry, named by exactly one of `path` and `id`
      parameters:
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/id"
      responses:
        "200": { description: The details, content: { application/json: { schema: { $ref: "#/components/schemas/Details" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/content:
    get:
      summary: The bytes of a file, named by exactly one of `path` and `id`
      description: |
        `HEAD`, a single `Range`, `If-Range`, `If-Match` and `If-None-Match` work. `ETag` names the content version and
        `Hometree-Revision` the revision. `Hometree-Permissions` has the file's permission bits in octal, and `Hometree-Modified`
        its modification time, even in the future. A failure after the first byte closes the connection short of `Content-Length`.
        503 `owner_unreachable` names the device or drive needed; 409 `revision_changed`.
      parameters:
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/id"
        - { name: revision, in: query, description: Read only this revision, schema: { $ref: "#/components/schemas/Id" } }
        - { name: download, in: query, description: Ask a browser to save the file, schema: { type: boolean, default: false } }
      responses:
        "200": { description: The whole file, content: { "*/*": {} } }
        "206": { description: The requested range, content: { "*/*": {} } }
        "304": { description: "`If-None-Match` names the current content version" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/archive:
    get:
      summary: A ZIP archive of what exactly one of `path`, `rule` and `selection` names, without symbolic links
      description: |
        It is streamed, and a failure after the first byte closes the connection before the archive's index.
        The names of all running archives may take an eighth of the heap, at about 1 KB each; beyond that, 413 or 429.
      parameters:
        - $ref: "#/components/parameters/path"
        - { name: rule, in: query, schema: { type: string } }
        - { name: selection, in: query, description: A result of `POST /v1/archive/selections`, schema: { type: string } }
        - { name: skip_unavailable, in: query, description: "Name the files that cannot be opened in `Files left out.txt`, instead of failing", schema: { type: boolean, default: false } }
      responses:
        "200": { description: The archive, content: { application/zip: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/archive/summary:
    get:
      summary: What the same request to `/v1/archive` would contain
      parameters:
        - $ref: "#/components/parameters/path"
        - { name: rule, in: query, schema: { type: string } }
        - { name: selection, in: query, description: A result of `POST /v1/archive/selections`, schema: { type: string } }
      responses:
        "200":
          description: "`unavailable` counts the files whose `availability` is `offline`; the totals include them"
          content:
            application/json:
              schema:
                type: object
                properties:
                  file_count: { type: integer }
                  byte_count: { type: integer }
                  unavailable: { type: array, items: { type: object, properties: { device: { type: string }, file_count: { type: integer } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/archive/selections:
    post:
      summary: Name a set of entries for `/v1/archive`. The device keeps the latest 8 until it stops
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [ids], properties: { ids: { type: array, maxItems: 10000, items: { type: string } }, parent: { type: string, description: "The folder that listed them. Below a virtual folder, a directory omits its hidden entries" } } }
      responses:
        "200": { description: The name, content: { application/json: { schema: { type: object, properties: { selection: { type: string } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/open:
    post:
      summary: Opens a file, named by exactly one of `path` and `id`, in its program on this computer
      description: |
        Only for the account that runs the device. A file of another device is first copied to a read-only file.
        403 `forbidden` for a name or content that a desktop could run. A directory or link is only shown in the file manager.
      x-owner-only: true
      parameters:
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/id"
        - { name: reveal, in: query, description: Show the entry in the file manager instead. It must be on a disk of this device, schema: { type: boolean, default: false } }
        - { name: dry_run, in: query, description: "Check the file and make any copy, but start no program", schema: { type: boolean, default: false } }
      responses:
        "200": { description: What the desktop was given, content: { application/json: { schema: { type: object, properties: { disk_path: { type: string }, is_copy: { type: boolean }, revealed: { type: boolean } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/disk-paths:
    get:
      summary: As `/v1/search`, for each matching copy on this device's attached disks; each entry has its `disk_path`
      x-owner-only: true
      parameters:
        - { name: rule, in: query, description: Required unless `cursor` is given, schema: { type: string } }
        - $ref: "#/components/parameters/sort"
        - $ref: "#/components/parameters/order"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200": { description: The page, content: { application/json: { schema: { $ref: "#/components/schemas/Page" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/directories:
    get:
      summary: Up to 1,000 subdirectories of a directory on this device, without those that start with a dot
      x-always-answers: true
      x-owner-only: true
      parameters:
        - { name: path, in: query, description: "Absolute, or starting with `~` for the home directory", schema: { type: string, default: "~" } }
      responses:
        "200":
          description: The directory and its subdirectories
          content:
            application/json:
              schema:
                type: object
                properties:
                  path: { type: string }
                  parent: { type: [string, "null"] }
                  truncated: { type: boolean }
                  directories: { type: array, items: { type: object, properties: { name: { type: string }, path: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/du:
    get:
      summary: The bytes and regular files below `path` (default `/Devices`), and below its `limit` largest children
      parameters:
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: "`total_count` counts all children"
          content:
            application/json:
              schema:
                type: object
                properties:
                  byte_count: { type: integer }
                  file_count: { type: integer }
                  uncompared_count: { type: integer, description: "The counted files that have the size and mtime of another, and may share its storage until they are compared" }
                  uncompared_bytes: { type: integer }
                  total_count: { type: integer }
                  entries:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/Entry"
                        - { type: object, required: [byte_count, file_count], properties: { byte_count: { type: integer }, file_count: { type: integer } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/duplicates:
    get:
      summary: The groups of copies that take the most extra space
      parameters:
        - { name: rule, in: query, description: Only groups in which a file matches, schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 50 } }
      responses:
        "200":
          description: "`total_count` and `redundant_bytes` cover all groups"
          content:
            application/json:
              schema:
                type: object
                properties:
                  total_count: { type: integer }
                  redundant_bytes: { type: integer }
                  uncompared_count: { type: integer, description: "The household's nominated files that have not been compared, whatever the rule" }
                  rule_warnings: { $ref: "#/components/schemas/RuleWarnings" }
                  groups: { type: array, items: { $ref: "#/components/schemas/Copies" } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/whereis:
    get:
      summary: The copies of the file named by exactly one of `path` and `id`, itself included
      description: Reachable devices first check their copies and backups. 409 `revision_changed` if one has changed and no record of that has arrived.
      parameters:
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/id"
        - { name: recorded, in: query, description: Answer from this device's records and ask no device, schema: { type: boolean, default: false } }
        - { name: uncompared_after, in: query, description: Continues `uncompared_entries` after this ID, schema: { $ref: "#/components/schemas/Id" } }
      responses:
        "200": { description: The copies, content: { application/json: { schema: { $ref: "#/components/schemas/Copies" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/digest:
    get:
      summary: The recorded SHA-256 digest of a file's listed content version, without contacting its owner
      parameters:
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: The digest, which is null if none is recorded
          content:
            application/json:
              schema: { type: object, properties: { sha256: { type: [string, "null"] }, content_version: { $ref: "#/components/schemas/Id" } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      summary: The SHA-256 digest of a file; unless it is recorded, the owner reads the file and records it
      parameters:
        - { name: verify, in: query, description: "Read the file even if its digest is recorded; if that differs, the file gets a new content version", schema: { type: boolean, default: false } }
        - { name: backup, in: query, description: "Hash instead the backup of the file, or of a copy, on this managed volume; 503 if it is unreachable, damaged or different", schema: { $ref: "#/components/schemas/Id" } }
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: The digest
          content:
            application/json:
              schema: { type: object, properties: { sha256: { type: string }, content_version: { $ref: "#/components/schemas/Id" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/thumbnail:
    get:
      summary: An upright JPEG of the listed content version of a photo or video
      description: It stays available offline once seen. 415 `unsupported_media` for other files; 503 `owner_unreachable`.
      parameters:
        - { name: size, in: query, description: "At most 320 or 1,600 pixels per edge", schema: { type: string, enum: [thumbnail, preview], default: thumbnail } }
        - $ref: "#/components/parameters/path"
        - $ref: "#/components/parameters/id"
      responses:
        "200": { description: The thumbnail, content: { image/jpeg: {} } }
        "304": { description: "`If-None-Match` names the listed content version" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/pins:
    get:
      summary: This device's pins, and whether their content has arrived
      x-owner-only: true
      responses:
        "200": { $ref: "#/components/responses/Pins" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Pin a file, directory or folder; its content is fetched in the background
      x-owner-only: true
      description: 413 `limit_exceeded` names the size needed if it does not fit the pin budget or the disk.
      parameters:
        - { name: thumbnails, in: query, description: Keep only the thumbnails of photos and videos, schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/requiredPath"
      responses:
        "200": { $ref: "#/components/responses/Pins" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Remove a pin
      x-owner-only: true
      parameters:
        - $ref: "#/components/parameters/requiredPath"
      responses:
        "200": { $ref: "#/components/responses/Pins" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups:
    get:
      summary: The household's backups, and which files have no current copy
      parameters:
        - { name: path, in: query, description: Only the backups of this source, schema: { type: string } }
        - $ref: "#/components/parameters/backupTarget"
      responses:
        "200": { $ref: "#/components/responses/Backups" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Back up a directory or folder, resume its backup, or change its retention
      x-owner-only: true
      description: Only the host of the backup may shorten the retention.
      parameters:
        - $ref: "#/components/parameters/requiredPath"
        - { name: to, in: query, required: true, description: The path of a managed volume, schema: { type: string } }
        - { name: keep_days, in: query, schema: { type: integer, minimum: 1, maximum: 36500, default: 30 } }
      responses:
        "200": { $ref: "#/components/responses/Backups" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Stop a backup
      x-owner-only: true
      parameters:
        - $ref: "#/components/parameters/requiredPath"
        - $ref: "#/components/parameters/backupTarget"
        - { name: delete_copies, in: query, description: Also delete its copies and versions; only on its host, schema: { type: boolean, default: false } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups/accept:
    post:
      summary: On the host of a backup, accept a large overwrite or deletion, so that versions expire again
      x-owner-only: true
      parameters:
        - { name: path, in: query, description: Only the backups of this source, schema: { type: string } }
        - $ref: "#/components/parameters/backupTarget"
      responses:
        "200": { $ref: "#/components/responses/Backups" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups/verify:
    post:
      summary: On the host of a backup, read every copy, and answer at the end
      x-owner-only: true
      parameters:
        - { name: path, in: query, description: Only the backups of this source, schema: { type: string } }
        - $ref: "#/components/parameters/backupTarget"
      responses:
        "200": { $ref: "#/components/responses/Backups" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups/lost:
    get:
      summary: The files of retired devices that no backup or confirmed copy holds
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: A page of the files
          content:
            application/json:
              schema:
                type: object
                properties:
                  total_count: { type: integer }
                  byte_count: { type: integer }
                  next_cursor: { type: [string, "null"] }
                  entries:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/Entry"
                        - type: object
                          properties:
                            has_older_version: { type: boolean }
                            detached_backups: { type: array, items: { type: string }, description: "The names of the volumes that back it up, and whose last host is retired" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups/files:
    get:
      summary: The entries at or below a backed-up path, as they were at one time
      x-owner-only: true
      description: A page may be empty although `next_cursor` is not null. Paths are relative to `path`, and repeat if a folder lists namesakes.
      parameters:
        - $ref: "#/components/parameters/requiredPath"
        - $ref: "#/components/parameters/backupTarget"
        - { name: before, in: query, description: "The time to return to; by default, the present", schema: { type: string, format: date-time } }
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: A page of entries
          content:
            application/json:
              schema:
                type: object
                properties:
                  volume: { type: string }
                  next_cursor: { type: [string, "null"] }
                  incomplete: { type: boolean, description: "Whether `warnings` has any" }
                  warnings: { type: array, items: { type: string }, description: "Why the path may have had other entries than the pages list. Any page can add one" }
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        path: { type: string }
                        raw_names: { type: array, items: { type: string }, description: "The bytes of each name of `path` in hexadecimal, if one is not UTF-8" }
                        state: { enum: [exact, uncertain, outdated, missing, empty_directory] }
                        id: { type: string }
                        version: { type: string }
                        size: { type: integer }
                        modified: { type: string, format: date-time }
                        sha256: { type: string }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups/content:
    get:
      summary: The bytes of an entry of `/v1/backups/files`
      x-owner-only: true
      parameters:
        - { name: volume, in: query, required: true, schema: { type: string } }
        - { name: id, in: query, required: true, schema: { type: string } }
        - { name: version, in: query, required: true, schema: { type: string } }
        - { name: size, in: query, required: true, schema: { type: integer } }
      responses:
        "200": { description: The bytes, content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/backups/archive:
    get:
      summary: The entries of `/v1/backups/files` as a ZIP file, in which `NOT RESTORED.txt` names any that it lacks
      x-owner-only: true
      parameters:
        - $ref: "#/components/parameters/requiredPath"
        - $ref: "#/components/parameters/backupTarget"
        - { name: before, in: query, description: "The time to return to; by default, the present", schema: { type: string, format: date-time } }
      responses:
        "200": { description: The archive, content: { application/zip: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cache:
    get:
      summary: This device's disk limits for content
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/Cache" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Change either limit
      x-owner-only: true
      x-always-answers: true
      parameters:
        - { name: size, in: query, description: "The cache's capacity, in bytes or as `20GB`", schema: { type: string } }
        - { name: pin_budget, in: query, description: "The limit for pinned content, or `none`", schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Cache" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/clutter:
    get:
      summary: The household's patterns of clutter, which rules leave out
      responses:
        "200":
          description: The patterns in effect
          content:
            application/json:
              schema:
                type: object
                properties:
                  patterns: { type: array, items: { type: object, properties: { pattern: { type: string }, default: { type: boolean } } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Add a pattern of clutter
      parameters:
        - { name: pattern, in: query, required: true, description: "Such as `*.bak`, `renders/ beside:*.blend`, or the exception `!Website/dist/`", schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Remove a pattern of clutter, which may be a default one
      parameters:
        - { name: pattern, in: query, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/edits:
    post:
      summary: Edit attributes and tags; 200 once all edits are durable
      description: Edits apply in order. 409 `edit_conflict` if a field has changed since its base revision.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [edits]
              properties:
                edits: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Edit" } }
      responses:
        "200":
          description: The edits are durable
          content: { application/json: { schema: { type: object, properties: { edit_count: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/folders:
    put:
      summary: Create a virtual folder, or replace its rule and grouping
      parameters:
        - $ref: "#/components/parameters/requiredPath"
        - { name: parent_id, in: query, description: The folder that replaces all but the last segment of `path`, schema: { $ref: "#/components/schemas/Id" } }
        - { name: exclusive, in: query, description: Refuse with 409 `already_exists` if the folder exists, schema: { type: boolean, default: false } }
      requestBody: { content: { application/json: { schema: { $ref: "#/components/schemas/FolderDefinition" } } } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      summary: Change the given members of an existing virtual folder and keep the others. A refused request writes nothing
      parameters: [{ $ref: "#/components/parameters/path" }, { $ref: "#/components/parameters/id" }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                rule: { type: [string, "null"] }
                group_by: { type: [array, string, "null"], items: { type: string } }
                new_path: { type: string, description: "The new path, including the name" }
                name: { type: string, description: "Instead of `new_path`, a new name in the same parent" }
                base_revisions:
                  type: object
                  description: "Of `location`, `rule` and `group_by` in `attribute_revisions`; 409 `edit_conflict` if one has changed"
                  additionalProperties: { $ref: "#/components/schemas/Id" }
      responses:
        "200": { $ref: "#/components/responses/FolderId" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Delete a virtual folder with its subfolders; no file is touched
      parameters: [{ $ref: "#/components/parameters/path" }, { $ref: "#/components/parameters/id" }]
      responses:
        "200": { $ref: "#/components/responses/FolderId" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/folders/deleted:
    get:
      summary: One page of the deleted virtual folders, the last deleted first
      parameters:
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/DeletedFolder" } }
                  total_count: { type: integer }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }
  /v1/folders/restore:
    post:
      summary: Bring back a deleted folder with its rule, links and subfolders
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: { $ref: "#/components/schemas/Id" }
      responses:
        "200":
          description: The folder
          content: { application/json: { schema: { type: object, properties: { id: { $ref: "#/components/schemas/Id" }, path: { type: string } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/folders/move:
    post:
      summary: Move or rename a virtual folder
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                from: { type: string, description: The current path }
                id: { type: string, description: "Instead of `from`, the folder's ID" }
                to: { type: string, description: "The new path, including the name" }
                into_id: { type: string, description: "Instead of `to`, the ID of the new parent. The folder keeps its name" }
                into: { type: string, description: "Instead of `to`, the path of the new parent below `into_id` or the root. It is created if missing" }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/folders/link:
    post:
      summary: Add entries to a virtual folder by hand
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Links" } } } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/folders/unlink:
    post:
      summary: Remove links from a virtual folder
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Links" } } } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/conflicts:
    get:
      summary: One page of the open conflicts
      parameters:
        - { name: revision, in: query, schema: { type: string }, description: Lists only the conflict that has this revision as its winner or as a loser }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/Conflict" } }
                  total_count: { type: integer }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }
  /v1/conflicts/resolve:
    post:
      summary: Settle a conflict by naming the revision to keep and those to discard
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [keep, discard]
              properties:
                keep: { $ref: "#/components/schemas/Id" }
                discard: { type: array, items: { $ref: "#/components/schemas/Id" } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/missing:
    get:
      summary: One page of the annotations that no entry shows, ordered by ID
      parameters:
        - { name: folder, in: query, description: Only the entries that are linked into this folder, schema: { type: string } }
        - { name: path, in: query, description: Only the entries whose last path is at or below this one, schema: { type: string } }
        - { name: suggestions, in: query, description: Derive `suggestions` for the entries of the page, schema: { type: boolean } }
        - { name: to, in: query, description: "Suggest only entries in this directory below `/Devices`, which replaces `path` when positions are compared", schema: { type: string } }
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: The page
          content:
            application/json:
              schema:
                type: object
                properties:
                  entries: { type: array, items: { $ref: "#/components/schemas/MissingEntry" } }
                  total_count: { type: integer }
                  next_cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }
  /v1/missing/attach:
    post:
      summary: Give the annotations of a missing entry to an existing one
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                id: { $ref: "#/components/schemas/Id" }
                to: { type: string, description: "The ID of the existing entry; by default, the entry at `successor_path`" }
                attachments:
                  description: Instead of `id` and `to`. All are applied or none, and no entry may occur twice
                  type: array
                  maxItems: 10000
                  items: { type: object, required: [id], properties: { id: { $ref: "#/components/schemas/Id" }, to: { type: string } } }
      responses:
        "200":
          description: The existing entries show the attached values
          content:
            application/json:
              schema:
                type: object
                properties:
                  conflict_count: { type: integer, description: The fields that differed and now have an open conflict }
                  lost_value_count: { type: integer, description: Those conflicts in which the attached value lost }
                  remaining_value_count: { type: integer, description: The values of an alias or a full component that stay missing }
        default: { $ref: "#/components/responses/Problem" }
  /v1/missing/dismiss:
    post:
      summary: Remove the annotations of missing entries
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Id" } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/component:
    get:
      summary: The other IDs that share an entry's annotations, and the side that keeps each value in a detachment
      parameters: [{ $ref: "#/components/parameters/path" }, { $ref: "#/components/parameters/id" }]
      responses:
        "200":
          description: The component
          content: { application/json: { schema: { $ref: "#/components/schemas/Component" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/component/detach:
    post:
      summary: Stop an entry from sharing annotations with the other members of its component
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties:
                id: { $ref: "#/components/schemas/Id" }
                sides: { type: object, description: By field or by revision, additionalProperties: { $ref: "#/components/schemas/Side" } }
                default_side: { $ref: "#/components/schemas/Side" }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/volumes:
    get:
      summary: The household's volumes, or the one that `volume` names, with the scan state of those on this device
      x-always-answers: true
      parameters: [{ name: volume, in: query, description: "A name, DEVICE/NAME or ID", schema: { type: string } }]
      responses:
        "200":
          description: The volumes
          content:
            application/json:
              schema:
                type: object
                properties:
                  volumes: { type: array, items: { $ref: "#/components/schemas/Volume" } }
                  removed_volumes: { type: array, description: "Those that can be restored, with only id, name, device and portable", items: { $ref: "#/components/schemas/Volume" } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      summary: Index a directory of this device; the scan starts in the background
      x-owner-only: true
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [path]
              properties:
                path: { type: string, description: An absolute path on this device }
                name: { type: string, description: "Required with `managed`. Under a known volume's name, a copy of it replaces its disk. Without a name, the volume gets that of the directory, and a copy of another device's fixed volume is a new one" }
                portable: { type: boolean, default: false }
                managed: { type: boolean, default: false, description: "The directory is empty and takes uploads and backups. Such a volume includes every class of files" }
                include_clutter: { type: boolean, default: false, description: "Index caches, trash, temporary files and snapshots" }
                include_credentials: { type: boolean, default: false, description: Index credentials and application state }
                exclude: { type: array, items: { type: string }, description: "Subdirectories, relative to `path`, that are excluded before the first scan, as by `/v1/volumes/exclude`" }
                default_ignores: { type: boolean, default: true, description: False makes both include options default to true }
      responses:
        "200":
          description: The volume
          content: { application/json: { schema: { $ref: "#/components/schemas/Volume" } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Remove a volume from the tree; no file is touched. A name that several devices use gets 400
      x-owner-only: true
      parameters: [{ name: volume, in: query, required: true, description: "A name, DEVICE/NAME or ID", schema: { type: string } }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/uploads:
    put:
      summary: Add a file to a managed volume. 200 with a path means that the file and its record are durable on the host. Different content under a taken name gets a suffix
      parameters:
        - { name: directory, in: query, required: true, description: "At or below one of `GET /v1/uploads/directories`. Missing directories are created", schema: { type: string } }
        - { name: name, in: query, required: true, description: "Relative to `directory`; it may contain `/`", schema: { type: string } }
        - { name: size, in: query, description: "Of the whole file. The default is Content-Length; required with `offset`", schema: { type: integer, minimum: 0 } }
        - { name: modified, in: query, description: The default is now, schema: { type: string, format: date-time } }
        - { name: sha256, in: query, description: "Of the whole file; other bytes get 400 `digest_mismatch`. Required with the last of several parts", schema: { type: string } }
        - { name: offset, in: query, description: "Makes the upload resumable: the body is the part at this position, and what arrives is kept for a day. 409 if the host has fewer bytes", schema: { type: integer, minimum: 0 } }
      requestBody: { content: { application/octet-stream: {} } }
      responses:
        "200": { description: The outcome, content: { application/json: { schema: { $ref: "#/components/schemas/Upload" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/uploads/offers:
    post:
      summary: Store the files whose content the host already has in the client's upload directory, and learn where the others resume
      parameters: [{ name: directory, in: query, required: true, schema: { type: string } }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [files]
              properties:
                skip_known_media: { type: boolean, default: false, description: "A known photo or video is `unchanged` anywhere below `directory` or a phone's upload directory, except in a trash, instead of being copied to its name" }
                files:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [name, size]
                    properties:
                      name: { type: string }
                      size: { type: integer, minimum: 0 }
                      modified: { type: string, format: date-time }
                      sha256: { type: string }
      responses:
        "200":
          description: The outcome of each file, in order
          content: { application/json: { schema: { type: object, properties: { files: { type: array, items: { $ref: "#/components/schemas/Upload" } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/uploads/directories:
    get:
      summary: The directories below which this client may write
      responses:
        "200":
          description: The managed volumes, or a paired client's upload directory
          content:
            application/json:
              schema:
                type: object
                properties:
                  directories: { type: array, items: { type: object, properties: { path: { type: string }, quota_bytes: { type: integer } } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      summary: Create a directory of a managed volume, and its parents, unless it exists
      parameters: [{ name: path, in: query, required: true, schema: { type: string } }]
      responses:
        "200": { description: Its path, content: { application/json: { schema: { type: object, properties: { path: { type: string } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/versions:
    get:
      summary: The replaced and deleted uploads at or below a path, newest first, 1,000 at a time
      x-owner-only: true
      parameters:
        - { name: path, in: query, required: true, schema: { type: string } }
        - { name: cursor, in: query, schema: { type: string } }
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                type: object
                properties:
                  next_cursor: { type: [string, "null"] }
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        version: { type: string, description: Shared by the files of a deleted directory }
                        path: { type: string }
                        size: { type: integer }
                        modified: { type: string, format: date-time }
                        replaced: { type: string, format: date-time }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Delete the files of a version at or below a path permanently. Only on the volume's host
      x-owner-only: true
      parameters:
        - { name: path, in: query, required: true, schema: { type: string } }
        - { name: version, in: query, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/versions/restore:
    post:
      summary: Put back the files of a version at or below a path. What has their names becomes a version
      x-owner-only: true
      parameters:
        - { name: path, in: query, required: true, schema: { type: string } }
        - { name: version, in: query, required: true, schema: { type: string } }
      responses:
        "200": { description: They are durable, content: { application/json: { schema: { type: object, properties: { file_count: { type: integer } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/volumes/restore:
    post:
      summary: Return a removed volume to the tree
      x-owner-only: true
      parameters: [{ name: volume, in: query, required: true, description: "A name, DEVICE/NAME or ID", schema: { type: string } }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/volumes/settings:
    post:
      summary: Change the settings of a volume of this device; a scan starts in the background
      x-owner-only: true
      parameters:
        - { name: volume, in: query, required: true, description: "A name, DEVICE/NAME or ID", schema: { type: string } }
        - { name: rescan_minutes, in: query, description: The time between full scans; 0 restores the default, schema: { type: integer, minimum: 0 } }
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { include_clutter: { type: boolean }, include_credentials: { type: boolean } } } } }
      responses:
        "200":
          description: The volume
          content: { application/json: { schema: { $ref: "#/components/schemas/Volume" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/volumes/rescan:
    post:
      summary: Rescan one or all attached volumes; 200 once the result is visible locally
      description: A named volume that cannot be scanned gets 503 owner_unreachable. Without a name such volumes are skipped, and their state says so.
      parameters: [{ name: volume, in: query, description: "A name, DEVICE/NAME or ID", schema: { type: string } }]
      responses:
        "200":
          description: The volumes
          content: { application/json: { schema: { type: object, properties: { volumes: { type: array, items: { $ref: "#/components/schemas/Volume" } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/volumes/exclude:
    post:
      summary: Stop sharing a directory of this device
      x-owner-only: true
      parameters: [{ name: path, in: query, required: true, description: A tree path, schema: { type: string } }]
      responses:
        "200": { description: The tree shows the result }
        default: { $ref: "#/components/responses/Problem" }
  /v1/volumes/include:
    post:
      summary: Share an excluded directory again
      x-owner-only: true
      parameters: [{ name: path, in: query, required: true, description: A tree path, schema: { type: string } }]
      responses:
        "200": { description: The tree shows the result }
        default: { $ref: "#/components/responses/Problem" }
  /v1/offline/excluded:
    post:
      summary: Find out which of a client's stored files are no longer shared, and must be deleted
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [ids], properties: { ids: { type: array, maxItems: 10000, items: { type: string } } } } } }
      responses:
        "200":
          description: The excluded ones among `ids`
          content: { application/json: { schema: { type: object, properties: { ids: { type: array, items: { type: string } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/volumes/accept:
    post:
      summary: Accept the current content of a volume whose scan stopped to ask, such as an old copy of a disk
      x-owner-only: true
      parameters: [{ name: volume, in: query, required: true, description: A name or ID, schema: { type: string } }]
      responses:
        "200":
          description: The volume
          content: { application/json: { schema: { $ref: "#/components/schemas/Volume" } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices:
    get:
      summary: The household's devices
      x-always-answers: true
      responses:
        "200":
          description: The devices
          content: { application/json: { schema: { type: object, properties: { devices: { type: array, items: { $ref: "#/components/schemas/Device" } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices/retire:
    post:
      summary: Refuse a device from now on; its earlier changes stay
      x-owner-only: true
      parameters: [{ name: device, in: query, required: true, description: A name or ID, schema: { type: string } }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices/addresses:
    put:
      summary: Tell this device where a member can be reached; an address of this device itself is published
      x-owner-only: true
      x-always-answers: true
      parameters:
        - { name: device, in: query, required: true, description: A name or ID, schema: { type: string } }
        - { name: address, in: query, required: true, description: "HOST:PORT", schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Remove an address that was added on this device
      x-owner-only: true
      x-always-answers: true
      parameters:
        - { name: device, in: query, required: true, description: A name or ID, schema: { type: string } }
        - { name: address, in: query, required: true, description: "HOST:PORT", schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/remote:
    get:
      summary: The state of this device's port mapping
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/PortMapping" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Keep this device's port mapped on the router, which is asked in the background
      x-owner-only: true
      x-always-answers: true
      parameters: [{ name: phones, in: query, description: Also map the port of the LAN listener, schema: { type: boolean } }]
      responses:
        "200": { $ref: "#/components/responses/PortMapping" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Remove the mappings from the router
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/PortMapping" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/relays:
    get:
      summary: The household's relays, the preferred ones first
      x-owner-only: true
      x-always-answers: true
      responses:
        "200":
          description: The relays
          content:
            application/json:
              schema:
                type: object
                properties:
                  relays:
                    type: array
                    items:
                      type: object
                      properties:
                        url: { type: string, description: Holds the household's token }
                        address: { type: string }
                        state: { enum: [unused, connecting, registered, failed] }
                        device_count: { type: integer, description: The other devices that are registered there }
                        last_error: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Make every device use a relay; replaces a URL with the same key
      x-owner-only: true
      x-always-answers: true
      parameters: [{ name: url, in: query, required: true, description: The output of relay invite, schema: { type: string } }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Make the household stop using a relay
      x-owner-only: true
      x-always-answers: true
      parameters: [{ name: url, in: query, required: true, description: "Its URL or its HOST:PORT", schema: { type: string } }]
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices/expel:
    post:
      summary: Retire stolen devices for good, and reverse the retirements that they made
      description: Without `key` it acts on this device only.
      x-owner-only: true
      x-always-answers: true
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [devices], properties: { devices: { type: array, description: Names or IDs, items: { type: string } }, key: { type: string, description: The text of the recovery key's file } } } } }
      responses:
        "200": { $ref: "#/components/responses/OrderOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/devices/reinstate:
    post:
      summary: Reverse the retirement of a device
      description: Without `key` it acts on this device only.
      x-owner-only: true
      x-always-answers: true
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [device], properties: { device: { type: string }, key: { type: string } } } } }
      responses:
        "200": { $ref: "#/components/responses/OrderOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery-key:
    get:
      summary: The fingerprint of the recovery key that this device trusts, and the keys that await confirmation
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/RecoveryKey" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Trust and announce a recovery key. The device keeps only its fingerprint
      x-owner-only: true
      x-always-answers: true
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [key], properties: { key: { type: string }, old_key: { type: string, description: Required if a key is trusted } } } } }
      responses:
        "200": { $ref: "#/components/responses/RecoveryKey" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery-key/generate:
    post:
      summary: Return the text of a new key, to be saved before it is installed
      x-owner-only: true
      x-always-answers: true
      responses:
        "200":
          description: The key
          content: { application/json: { schema: { type: object, properties: { key: { type: string } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/recovery-key/confirm:
    post:
      summary: Trust a key that was created on another device
      x-owner-only: true
      x-always-answers: true
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { fingerprint: { type: string, description: By default the only announced one }, old_key: { type: string, description: Required if another key is trusted } } } } }
      responses:
        "200": { $ref: "#/components/responses/RecoveryKey" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/invitations:
    post:
      summary: Create a single-use, expiring invitation
      x-owner-only: true
      parameters: [{ name: expires_in_seconds, in: query, schema: { type: integer, minimum: 1, maximum: 604800, default: 3600 } }]
      responses:
        "200":
          description: The invitation
          content: { application/json: { schema: { type: object, properties: { code: { type: string }, expires_in_seconds: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/bundle:
    get:
      summary: A bundle of the changes that some active device has not confirmed, encrypted for the active devices and signed
      parameters: [{ name: all, in: query, description: Include every record, schema: { type: boolean, default: false } }]
      responses:
        "200": { description: The bundle file, content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      summary: Verify and apply a bundle; answers once its changes are durable and visible
      description: >-
        400 `invalid_bundle` for a truncated or damaged file; 403 `forbidden` for another household's or a retired device's bundle,
        or one not encrypted for this device; 413 `limit_exceeded` above a quarter of the heap; 503 `replica_behind` if it needs `all=true`.
      x-always-answers: true
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses:
        "200":
          description: The bundle is applied
          content: { application/json: { schema: { type: object, properties: { exporter: { type: string }, exporter_name: { type: string }, new_changes: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/bundle/from-retired:
    post:
      summary: As `POST /v1/bundle`, but the exporter may be retired
      description: 403 `forbidden` if a retired exporter's bundle enrols or retires a device.
      x-owner-only: true
      x-always-answers: true
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses:
        "200":
          description: The bundle is applied
          content: { application/json: { schema: { type: object, properties: { exporter: { type: string }, exporter_name: { type: string }, new_changes: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sync/check:
    post:
      summary: Ask each connected peer for its current changes; a peer that is silent for 8 s is disconnected
      x-owner-only: true
      responses:
        "200":
          description: The peers that answered, and the changes that they or this device lack
          content: { application/json: { schema: { type: object, properties: { connected_peers: { type: integer }, changes_to_exchange: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sync/pause:
    post:
      summary: Stop all peer traffic in both directions; survives a restart
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sync/metered:
    get:
      summary: Whether pins, backups and thumbnails ahead of use are held
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/Metered" }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Set whether this device's link is metered; survives a restart
      x-owner-only: true
      x-always-answers: true
      parameters: [{ name: mode, in: query, required: true, schema: { enum: ["on", "off", auto] } }]
      responses:
        "200": { $ref: "#/components/responses/Metered" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sync/resume:
    post:
      summary: Resume peer traffic
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/sync/accept-stale:
    post:
      summary: Leave the recovering state with the data at hand; the response starts a new session
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { $ref: "#/components/responses/Empty" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/verify:
    post:
      summary: Check the store and the index against each other
      x-owner-only: true
      x-always-answers: true
      responses:
        "200":
          description: The result; `problems` is empty when they agree
          content:
            application/json:
              schema:
                type: object
                properties:
                  ok: { type: boolean }
                  problems: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/events:
    get:
      summary: Server-sent events
      description: |
        A `change` event at once and after each change to the tree, coalesced; its data is
        `{file_count, tree_digest, session}`. The results of a comparison of copies are announced
        every 15 s if they have found copies, and otherwise once they have paused for 2 s.
      x-always-answers: true
      responses:
        "200": { description: The stream, content: { text/event-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/openapi.yaml:
    get:
      summary: This document
      security: []
      x-always-answers: true
      responses:
        "200": { description: The document, content: { application/yaml: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/login-codes:
    post:
      summary: Create a one-time code that signs a browser in
      x-owner-only: true
      x-always-answers: true
      responses:
        "200":
          description: Open `url` in the browser before the code expires
          content:
            application/json:
              schema:
                type: object
                properties:
                  code: { type: string }
                  url: { type: string }
                  expires_in_seconds: { type: integer }
        default: { $ref: "#/components/responses/Problem" }
  /v1/login:
    post:
      summary: Exchange a one-time code for a cookie that is valid below the returned path
      security: []
      x-always-answers: true
      requestBody: { required: true, content: { application/json: { schema: { type: object, required: [code], properties: { code: { type: string } } } } } }
      responses:
        "200":
          description: The cookie is set. `path` is `/b/KEY/`; the web page and every operation are also served below it.
          content: { application/json: { schema: { type: object, properties: { path: { type: string } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lan:
    get:
      summary: State of the LAN listener
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { description: The listener's state, content: { application/json: { schema: { $ref: "#/components/schemas/Lan" } } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      summary: Enable the LAN listener; survives a restart
      x-owner-only: true
      x-always-answers: true
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                listen: { type: string, default: "0.0.0.0:7443" }
                names: { type: array, maxItems: 16, items: { type: string }, description: Host names of this device. Absent keeps the current ones }
                new_authority: { type: boolean, description: Replace this device's certificate authority, and a shared one }
      responses:
        "200": { description: The listener's state, content: { application/json: { schema: { $ref: "#/components/schemas/Lan" } } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Disable the LAN listener; clients stay paired
      x-owner-only: true
      x-always-answers: true
      responses:
        "200": { description: The listener's state, content: { application/json: { schema: { $ref: "#/components/schemas/Lan" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lan/authority.crt:
    get:
      summary: The certificate of this device's certificate authority
      security: []
      x-always-answers: true
      responses:
        "200": { description: DER, content: { application/x-x509-ca-cert: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lan/members:
    get:
      summary: The other members that a paired client can call
      responses:
        "200":
          description: "`members` is empty unless this device paired the client"
          content:
            application/json:
              schema:
                type: object
                properties:
                  members: { type: array, items: { type: object, properties: { id: { type: string }, urls: { type: array, items: { type: string } }, token: { type: string, description: "A bearer token for that member alone, also across origins" } } } }
                  retired_ids: { type: array, items: { type: string }, description: Members that the client must no longer call }
        default: { $ref: "#/components/responses/Problem" }
  /v1/lan/clients:
    post:
      summary: Pair a client, or get a new sign-in link for a paired one
      x-owner-only: true
      x-always-answers: true
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { type: string, maxLength: 64 }
                folders: { type: array, minItems: 1, maxItems: 64, items: { type: string }, description: "The paths that it may see. Absent keeps the current ones, at first `/`" }
                read_only: { type: boolean, description: "Absent keeps the current value, at first false" }
                upload: { type: string, description: "The directory of a managed volume below which it may write; it is created, and added to limited folders. Empty withdraws the right, and absent keeps it" }
                quota: { type: string, description: "The most that the directory may hold with its versions, such as `20 GB`. Absent keeps the current value, at first 250 GB" }
      responses:
        "200":
          description: The client's credentials
          content:
            application/json:
              schema:
                type: object
                properties:
                  name: { type: string }
                  paired_at: { type: string, format: date-time }
                  upload: { type: [string, "null"], description: "Absent if it may not upload, and null if the directory was deleted" }
                  quota_bytes: { type: integer }
                  folders: { type: array, items: { type: string } }
                  read_only: { type: boolean }
                  url: { type: string, description: A one-time sign-in link }
                  expires_in_seconds: { type: integer }
                  qr_code: { type: array, description: "`url` as rows of modules, 1 for dark, without the quiet zone", items: { type: string } }
                  webdav_url: { type: string }
                  token: { type: string, description: The bearer token and WebDAV password }
                  fingerprint: { type: string }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      summary: Revoke the clients of that name on every member, and abort their open responses. Waits up to 5 s for the other members to confirm
      x-owner-only: true
      x-always-answers: true
      parameters: [{ name: name, in: query, required: true, schema: { type: string } }]
      responses:
        "200": { description: The listener's state, content: { application/json: { schema: { $ref: "#/components/schemas/Lan" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/offline/delta:
    post:
      summary: What the web page lacks of the client's tree, from one snapshot. It changes nothing. The format may change with each release
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                vectors: { type: array, items: { type: string }, description: Version vectors of earlier responses }
                parts: { type: array, items: { type: string }, description: "For each stored part: its key, its digest and optionally an index into vectors, separated by spaces" }
                token: { type: string, description: The session token of the stored tree. A device that does not cover it refuses }
                receipts: { type: array, items: { type: string }, description: "As in `/v1/offline/receipts`. The header has `held`" }
                accepts_partial: { type: boolean, description: "Lets a device that is still deriving a large change send only the rows of new blocks. The header then has `partial`, and a further request gets the rest" }
      responses:
        "200": { description: "A header and the parts that differ, always in the content coding `deflate`", content: { application/octet-stream: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/offline/edits:
    post:
      summary: Apply an edit that was made offline, at most once. A concurrent edit becomes a conflict
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [delivery_id, action]
              properties:
                delivery_id: { type: string, description: "`UUID/N`: the client's queue, and a number that increases with each edit. Use a new UUID after each start, so that restored client data repeats no ID" }
                edited_at: { type: string, format: date-time, description: "The client's clock at the edit. With it, an edit that is sent to several members counts once, and ranks among concurrent edits by this time" }
                action: { enum: [annotate, link, unlink, create_folder] }
                base_revisions: { type: array, items: { type: string }, description: "The values of `attribute_revisions` that the client had seen" }
                base_values: { type: array, items: { type: object }, description: "The `revision`, `field`, `value` and the timestamp in `millis` of each base revision, from `history`. If the member lacks that revision, the edit replaces those with the same field, timestamp and value" }
                base_deliveries: { type: array, items: { type: string }, description: "The `delivery_id`s of earlier edits of `id` whose values the client had shown. If absent, all earlier ones of its queue" }
                base_changes: { type: array, items: { type: string }, description: "The `receipt`s of those `base_deliveries` that the client no longer sends. List them in `required_changes` too" }
                seen_entry: { type: object, description: "`path`, `size` and `modified` from `/v1/stat`. With it, an edit of an entry that has gone follows the entry or is listed as missing. For a client that is limited to folders, it applies to the only file in them with that name, size and mtime" }
                id: { type: string }
                set: { type: object, description: "As in `/v1/edits`" }
                add_tags: { type: array, items: { type: string } }
                remove_tags: { type: array, items: { type: string } }
                folder: { type: string, description: A path }
                folder_id: { type: string, description: "Replaces `folder` in `link` and `unlink`" }
                folder_delivery: { type: string, description: "The `delivery_id` of a `create_folder`. If that created a folder, it replaces `folder` in `link` and `unlink`, and a `folder_id` that the member lacks" }
                seen_ancestor: { type: object, description: "`id` and `path` of a folder above `folder`. With it, `folder` follows a move of that folder" }
                folder_revisions: { type: array, items: { type: string }, description: "The `attribute_revisions.location` of that folder and its ancestors. With it, a link also keeps a folder whose deletion the client had not seen and which is still shown for a subfolder" }
                required_changes: { type: array, items: { type: string }, description: "The IDs and revisions that the edit refers to or must follow, except those that `base_deliveries` and `folder_delivery` wrote. With it and `edited_at`, a member that is behind the session applies the edit if it has these changes and those deliveries. Its only refusal is `replica_behind`. Any other member answers 503 `missing_base` if it lacks one of them that the edit refers to, until every active member is connected and none has it" }
                required_token: { type: string, description: A session token that such a member must also cover }
                tree_token: { type: string, description: "The token of the client's stored tree, which counts as part of the session" }
      responses:
        "200": { description: "The edit is durable on this member, in the changes from `first_change` to `receipt`", content: { application/json: { schema: { type: object, properties: { duplicate: { type: boolean }, first_change: { type: string }, receipt: { type: string } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/offline/receipts:
    post:
      summary: Which delivered edits this member holds, and which a second member holds. It changes nothing, and a member that is behind the session answers too
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                receipts: { type: array, items: { type: string }, description: "The greatest `receipt` of each stream, which is the part before the hyphen" }
                tree_token: { type: string, description: "As in `/v1/offline/edits`" }
      responses:
        "200":
          description: For each of those streams, the last change up to its receipt
          content:
            application/json:
              schema:
                type: object
                properties:
                  held: { type: array, items: { type: string } }
                  replicated: { type: array, items: { type: string }, description: "Equal to `held` in a household of one device, and empty if this member is behind the session" }
                  can_replicate: { type: boolean, description: "False if this member is behind the session, or none of the other members is connected" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/offline/session:
    get:
      summary: Whether the session has seen a change that no active member has any more. A member that is behind the session answers too
      responses:
        "200": { description: "`lost` is true only while every active member is connected. The client can then offer to drop its token", content: { application/json: { schema: { type: object, properties: { lost: { type: boolean } } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/offline/http-cache:
    delete:
      summary: Make the calling browser clear its HTTP cache of this origin, as a revoked page does
      security: []
      x-always-answers: true
      responses:
        "200": { description: "Has `Clear-Site-Data`", content: { application/json: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /service-worker.js:
    get:
      summary: The web page's service worker
      security: []
      x-always-answers: true
      responses:
        "200": { description: The script, content: { text/javascript: {} } }
        default: { $ref: "#/components/responses/Problem" }
  /metrics:
    get:
      summary: Prometheus text
      x-always-answers: true
      responses:
        "200": { description: The metrics, content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Problem" }
components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }
    cookie: { type: apiKey, in: cookie, name: hometree, description: "Valid only below the path that `/v1/login` returns" }
  parameters:
    path: { name: path, in: query, schema: { type: string } }
    backupTarget: { name: to, in: query, description: Only the backup on this managed volume, schema: { type: string } }
    requiredPath: { name: path, in: query, required: true, schema: { type: string } }
    id: { name: id, in: query, schema: { $ref: "#/components/schemas/Id" } }
    sort: { name: sort, in: query, schema: { enum: [name, modified, taken, size], default: name } }
    order: { name: order, in: query, schema: { enum: [asc, desc], default: asc } }
    limit: { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 200 } }
    cursor:
      name: cursor
      in: query
      description: The `next_cursor` of an earlier page. It keeps that page's snapshot; 410 `cursor_expired` past its limits.
      schema: { type: string }
    offset: { name: offset, in: query, description: The index of the first entry, schema: { type: integer, minimum: 0, default: 0 } }
    anchors:
      name: anchors
      in: query
      description: |
        Up to 9 pairs `INDEX:ID`, separated by commas: entries and the indexes at which the client expects them. `offset` moves by
        the median distance that those which are still listed have moved, so a page follows its entries while others arrive.
      schema: { type: string }
    months: { name: months, in: query, description: Add `months` to the page, schema: { type: boolean, default: false } }
    directoriesFirst: { name: directories_first, in: query, description: Directories precede files in either order, schema: { type: boolean, default: false } }
    annotations: { name: annotations, in: query, description: Add `tags` and `rating` to the entries that have them, schema: { type: boolean, default: false } }
  responses:
    OrderOutcome:
      description: The devices that are active again, and all active ones, as in `GET /v1/devices`
      content: { application/json: { schema: { type: object, properties: { reinstated: { type: array, items: { type: object } }, active: { type: array, items: { type: object } } } } } }
    Metered:
      description: The setting, and its effect now
      content: { application/json: { schema: { type: object, properties: { mode: { enum: ["on", "off", auto] }, metered: { type: boolean } } } } }
    PortMapping:
      description: The outcome of the latest request to the router
      content:
        application/json:
          schema:
            type: object
            properties:
              enabled: { type: boolean }
              phones: { type: boolean }
              state: { enum: ["off", pending, mapped, failed] }
              address: { type: [string, "null"], description: The public HOST:PORT for members }
              phone_port: { type: [integer, "null"] }
              error: { type: [string, "null"] }
    RecoveryKey:
      description: The state of the recovery key on this device
      content: { application/json: { schema: { type: object, properties: { fingerprint: { type: [string, "null"] }, announced: { type: array, items: { type: object, properties: { fingerprint: { type: string }, device: { type: string }, device_retired: { type: boolean } } } } } } } }
    FolderId: { description: Done and durable, content: { application/json: { schema: { type: object, properties: { id: { $ref: "#/components/schemas/Id" } } } } } }
    Empty: { description: Done and durable, content: { application/json: { schema: { type: object } } } }
    Backups:
      description: The selected backups
      content:
        application/json:
          schema:
            type: object
            properties:
              backups:
                type: array
                items:
                  type: object
                  properties:
                    path: { type: string }
                    to: { type: string }
                    host: { type: string }
                    reachable: { type: boolean }
                    state: { enum: [current, incomplete, removed] }
                    keep_days: { type: integer }
                    file_count: { type: integer }
                    byte_count: { type: integer }
                    missing_count: { type: integer, description: The files without a current copy }
                    version_count: { type: integer }
                    version_bytes: { type: integer }
                    damaged_count: { type: integer }
                    scanning: { type: boolean, description: "Whether this device has yet to finish its first scan of the source since its start, so that files may be unlisted" }
                    expiry_suspended: { type: boolean }
                    unaccepted_count: { type: integer, description: The overwritten or deleted files that have suspended expiry }
                    problem: { type: [string, "null"] }
                    missing:
                      type: array
                      items:
                        type: object
                        properties:
                          device: { type: string }
                          reachable: { type: boolean }
                          file_count: { type: integer }
                          byte_count: { type: integer }
                          since: { type: string, format: date-time }
                          example_paths: { type: array, items: { type: string } }
    Pins:
      description: The pins
      content:
        application/json:
          schema:
            type: object
            properties:
              ready: { type: boolean, description: Whether every pinned file is readable with no network }
              total_bytes: { type: integer, description: Of the files that need a copy on this device }
              missing_bytes: { type: integer }
              queued_file_count: { type: integer, description: Missing files that have not failed }
              pins:
                type: array
                items:
                  type: object
                  properties:
                    path: { type: string }
                    thumbnails: { type: boolean }
                    ready: { type: boolean }
                    file_count: { type: integer }
                    total_bytes: { type: integer }
                    missing_bytes: { type: integer }
                    problem: { type: [string, "null"] }
                    missing:
                      type: array
                      description: One item per device or drive
                      items:
                        type: object
                        properties:
                          device: { type: string }
                          file_count: { type: integer }
                          bytes: { type: integer }
                          example_path: { type: string }
                          error: { type: [string, "null"], description: Null while the files are only queued }
    Cache:
      description: The limits, in bytes
      content:
        application/json:
          schema:
            type: object
            properties:
              size: { type: integer }
              used_bytes: { type: integer, description: Without pinned content }
              free_disk_bytes: { type: integer }
              pin_budget: { type: [integer, "null"] }
    Problem: { description: A failure, content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } } }
  schemas:
    Copies:
      type: object
      properties:
        match: { enum: [likely, confirmed], description: "`confirmed`: two or more copies or backups with the same SHA-256; `likely`: there is no second one" }
        size: { type: integer }
        file_count: { type: integer }
        device_count: { type: integer }
        redundant_bytes: { type: integer }
        entries:
          type: array
          maxItems: 100
          items:
            allOf:
              - $ref: "#/components/schemas/Entry"
              - { type: object, properties: { verified: { type: [string, "null"], format: date-time, description: When its owner last hashed all of it } } }
        uncompared_count: { type: integer, description: "In `whereis`: the files of this size that have not been compared with it" }
        uncompared_entries: { type: array, maxItems: 100, description: "The first of those, by ID", items: { $ref: "#/components/schemas/Entry" } }
        backups: { type: array, description: "In `whereis`, the managed volumes with a current backup", items: { $ref: "#/components/schemas/Entry" } }
        other_entries:
          type: array
          description: Files with this content that add no copy
          items:
            allOf:
              - $ref: "#/components/schemas/Entry"
              - { type: object, required: [reason], properties: { reason: { enum: [shared_storage, retired_device] } } }
    Id: { type: string, examples: [3fa9c2d417be0c55-1042] }
    Problem:
      type: object
      required: [status, title, code, detail]
      properties:
        type: { const: "about:blank" }
        status: { type: integer }
        title: { type: string }
        code: { type: string, examples: [not_found, invalid_rule, owner_unreachable, replica_behind] }
        detail: { type: string, description: One line with the cause and the remedy }
    Entry:
      type: object
      required: [id, name, type, size, modified, taken, revision, device, availability]
      properties:
        id: { type: string }
        name: { type: string }
        type: { enum: [file, directory, symlink] }
        kind: { enum: [photo, video, audio, document, archive, code, other], description: "Of a file, as in rules" }
        size: { type: integer }
        modified: { type: string, format: date-time, description: "RFC 3339 in UTC; 1970-01-01T00:00:00Z for a directory that is not on a disk" }
        taken: { type: [string, "null"], description: "Local date and time without a zone, such as 2019-12-31T23:30:00; null for a directory" }
        revision: { type: [string, "null"] }
        device: { type: [string, "null"], description: The name of the device or portable drive that holds it }
        availability: { enum: [local, cached, online, offline] }
        copy_count: { type: integer, minimum: 1, description: "The compared copies of a file, itself included. In virtual folders, search results and details only" }
        path: { type: string, description: In search results and details only }
        tags: { type: array, items: { type: string }, description: With `annotations=true` and in details }
        rating: { type: string, description: "With `annotations=true`: a digit from 0 to 5" }
    Page:
      type: object
      required: [entries, total_count, next_cursor]
      properties:
        entries: { type: array, items: { $ref: "#/components/schemas/Entry" } }
        total_count: { type: integer }
        next_cursor: { type: [string, "null"] }
        offset: { type: integer, description: The index of the first of `entries` }
        rule_warnings: { $ref: "#/components/schemas/RuleWarnings" }
        months:
          description: With `months=true` and without `cursor`, the entries of the whole listing, except directories, by the month of `taken`, in the direction of `order`
          type: array
          items: { type: object, properties: { month: { type: string, examples: [2016-07] }, count: { type: integer } } }
        clutter_count: { type: integer, description: "Without `cursor`, for a folder or search: how many matches are left out as clutter, if any. `clutter:include` in the rule lists them" }
        reference_date: { type: string, format: date, description: "Without `cursor`, if the rule is relative (`past-14d`): the date from which it counts" }
    RuleWarnings: { type: array, items: { type: string }, description: "Without `cursor`: one line per term of the rule that names nothing in the household, or that explains an empty result. Absent if there is none" }
    FieldRevision:
      type: object
      properties:
        field: { type: string, description: "An attribute such as `note`, `tag:NAME`, or the entry itself" }
        value: { type: [string, "null"], description: Null for a deletion }
        revision: { $ref: "#/components/schemas/Id" }
        device: { type: string }
        timestamp: { type: string, format: date-time }
    Details:
      allOf:
        - $ref: "#/components/schemas/Entry"
        - type: object
          properties:
            attributes: { type: object, additionalProperties: { type: string } }
            taken_source: { type: string, enum: [metadata, sidecar, name, modified], description: "Where a file's `taken` comes from" }
            attribute_revisions: { type: object, description: For `base_revisions`, additionalProperties: { $ref: "#/components/schemas/Id" } }
            tags: { type: array, items: { type: string } }
            links: { type: array, description: The folders that it is linked into, items: { type: string } }
            link_folder_ids: { type: object, description: "The `folder_id` of each path in `links`; absent if there is none", additionalProperties: { $ref: "#/components/schemas/Id" } }
            conflicts: { type: array, description: The losers, items: { $ref: "#/components/schemas/FieldRevision" } }
            history: { type: array, description: Newest first, items: { $ref: "#/components/schemas/FieldRevision" } }
            annotated_copies:
              type: array
              description: The other copies that have annotations; of more than 100, the first 100 with each of the first 100 values of a field. For a path in a virtual folder, `attributes`, `tags` and `links` include theirs
              items:
                type: object
                properties:
                  id: { $ref: "#/components/schemas/Id" }
                  path: { type: string }
                  attributes: { type: object, additionalProperties: { type: string } }
                  tags: { type: array, items: { type: string } }
            rule: { type: string, description: Virtual folders only }
            group_by: { type: array, description: Virtual folders only, items: { type: string } }
    Edit:
      type: object
      required: [id]
      properties:
        id: { $ref: "#/components/schemas/Id" }
        set:
          type: object
          description: "`display_name`, `note`, `rating` or `hidden`; null removes the attribute"
          additionalProperties: { type: [string, number, boolean, "null"] }
        add_tags: { type: array, items: { type: string } }
        remove_tags: { type: array, items: { type: string } }
        base_revisions:
          type: object
          description: The revision of each field that the edit is based on; null if the field had none
          additionalProperties: { type: [string, "null"] }
    FolderDefinition:
      type: object
      properties:
        rule: { type: [string, "null"], description: Empty for a folder that holds only links and other folders }
        group_by:
          description: An array, or the same keys joined by commas
          type: [array, string, "null"]
          items: { type: string, examples: [year, month] }
        base_revisions:
          type: object
          description: As for `PATCH`. The folder must then exist
          additionalProperties: { $ref: "#/components/schemas/Id" }
    Links:
      type: object
      required: [ids]
      properties:
        folder: { type: string, description: The path of the virtual folder }
        folder_id: { type: string, description: "Its ID, which replaces `folder`" }
        ids: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Id" } }
    DeletedFolder:
      type: object
      properties:
        id: { $ref: "#/components/schemas/Id" }
        path: { type: string }
        device: { type: string }
        deleted: { type: string, format: date-time }
    MissingEntry:
      type: object
      properties:
        id: { $ref: "#/components/schemas/Id" }
        name: { type: [string, "null"] }
        last_path: { type: [string, "null"] }
        type: { enum: [file, directory, symlink] }
        size: { type: [integer, "null"] }
        modified: { type: [string, "null"], format: date-time }
        reason: { enum: [deleted, not_shared, volume_removed, not_transferred] }
        successor_path: { type: [string, "null"], description: "For `not_transferred`, the entry that the values never reached" }
        suggestions:
          description: Up to three existing entries, the best first. Empty unless requested
          type: array
          items:
            type: object
            properties:
              id: { $ref: "#/components/schemas/Id" }
              path: { type: string }
              evidence: { type: array, items: { enum: [digest, size_and_mtime, name, position] } }
              unambiguous: { type: boolean, description: "No other entry, nor another missing entry of the page, ranks as high, and no value differs" }
        values: { type: array, items: { $ref: "#/components/schemas/FieldRevision" } }
    Side: { enum: [entry, others, both] }
    Component:
      type: object
      properties:
        members:
          type: array
          items: { type: object, properties: { id: { $ref: "#/components/schemas/Id" }, path: { type: [string, "null"] }, live: { type: boolean } } }
        values:
          type: array
          items: { allOf: [{ $ref: "#/components/schemas/FieldRevision" }, { properties: { side: { $ref: "#/components/schemas/Side" } } }] }
    Conflict:
      type: object
      properties:
        id: { type: string }
        name: { type: [string, "null"], description: "The last known name, also if `path` is null" }
        path: { type: [string, "null"] }
        field: { type: string }
        winner: { $ref: "#/components/schemas/FieldRevision" }
        losers: { type: array, items: { $ref: "#/components/schemas/FieldRevision" } }
    Upload:
      type: object
      required: [status]
      properties:
        status: { enum: [created, unchanged, incomplete, digest_needed], description: "The first two acknowledge the file. After `digest_needed`, offer it again with `sha256`" }
        offset: { type: integer, description: "If incomplete, the bytes that the host has" }
        path: { type: string }
        id: { $ref: "#/components/schemas/Id" }
        size: { type: integer }
        sha256: { type: string }
    Volume:
      type: object
      properties:
        id: { $ref: "#/components/schemas/Id" }
        name: { type: string }
        device: { type: string, description: The device that last had it attached }
        portable: { type: boolean }
        managed: { type: boolean, description: "Whether it takes uploads and backups; absent in the status" }
        path: { type: [string, "null"], description: Null unless it is configured on this device }
        state: { enum: [remote, waiting, scanning, reading_dates, idle, unavailable, old_copy, failed] }
        scanned_count: { type: integer, description: "Entries seen by the current or last scan. A remote volume has this and known_count only while its device reports a running scan, which a request shortly after an earlier one shows" }
        known_count: { type: integer, description: "Entries recorded so far: the expected total of a rescan" }
        pending_capture_date_count: { type: integer }
        ignored_count: { type: integer }
        ignore_rules: { type: array, description: Not in the status, items: { type: string } }
        ignored_paths: { type: array, description: The first 100; not in the status, items: { type: string } }
        ignored:
          type: array
          description: What the current or last full scan left out, by reason; not in the status
          items:
            type: object
            properties:
              reason: { enum: [application_state, clutter, snapshot, ignore_file, foreign_mount, hometree] }
              description: { type: string }
              count: { type: integer }
              paths: { type: array, description: The first 100, items: { type: string } }
        include_clutter: { type: boolean, description: Not in the status }
        include_credentials: { type: boolean, description: Not in the status }
        readable_by: { type: array, description: "The devices that, with their paired phones, can read what is indexed; not in the status", items: { type: string } }
        fully_watched: { type: boolean }
        last_scan: { type: [string, "null"], format: date-time }
        errors: { type: array, items: { type: string } }
    Lan:
      type: object
      properties:
        enabled: { type: boolean }
        urls: { type: array, items: { type: string } }
        fingerprint: { type: [string, "null"], description: SHA-256 of the authority's certificate }
        names: { type: array, items: { type: string } }
        error: { type: [string, "null"], description: Why it is not listening }
        shared_authority: { type: boolean, description: "Every member holds the authority's key, as up to version 0.3.0" }
        other_clients: { type: array, items: { type: object }, description: "Those of the other members: as in `clients`, with the `device` that paired each" }
        unconfirmed_revocations: { type: array, items: { type: object, properties: { name: { type: string }, devices: { type: array, items: { type: string }, description: The members that may still accept it } } } }
        clients: { type: array, items: { type: object, properties: { name: { type: string }, paired_at: { type: string, format: date-time }, folders: { type: array, items: { type: string } }, read_only: { type: boolean }, upload: { type: [string, "null"] }, quota_bytes: { type: integer } } } }
    Device:
      type: object
      required: [name, connected, bytes_sent, bytes_received]
      properties:
        self: { type: boolean }
        retired: { type: boolean }
        cloned: { type: boolean, description: Two copies of it are running }
        addresses: { type: array, items: { type: string } }
        last_error: { type: [string, "null"], description: Why the last connection attempt failed }
        route: { type: [string, "null"], description: "How a read would reach it: direct, through NAME, or through relay HOST:PORT; null if none would. A device can have a route without being connected" }
        added_addresses: { type: array, items: { type: string }, description: Those that were added for it on this device }
        id: { type: string }
        name: { type: string }
        connected: { type: boolean }
        bytes_sent: { type: integer }
        bytes_received: { type: integer }
        last_seen: { type: [string, "null"], format: date-time }
        changes_ahead: { type: integer, description: Changes that the peer holds and this device lacks }
        changes_behind: { type: integer, description: Changes that this device holds and the peer has not confirmed }
        clock_skew_millis: { type: integer }
    Status:
      type: object
      required: [state, tree_digest]
      properties:
        state: { enum: [ready, recovering] }
        file_count: { type: integer }
        tree_digest: { type: string }
        missing_programs:
          type: array
          description: Optional decoders that are not installed on this device
          items: { type: object, properties: { name: { type: string }, package: { type: string }, purpose: { type: string } } }
        pin_count: { type: integer, description: "`/v1/pins` says whether they are ready" }
        scanning: { type: boolean, description: Covers the capture-date pass too }
        comparing: { type: boolean, description: Whether files of this device are waiting to be compared with their possible copies }
        peers: { type: array, items: { $ref: "#/components/schemas/Device" } }
        device_id: { type: string }
        device_name: { type: string }
        read_only: { type: boolean, description: Whether this client is paired for reading only }
        scoped: { type: boolean, description: "Whether this client is limited to chosen folders. It then gets only `state`, `tree_digest`, `device_name` and these two" }
        addresses: { type: array, items: { type: string } }
        paused: { type: boolean }
        metered: { type: boolean }
        transfer:
          type: object
          description: Present during a state transfer
          properties: { received_bytes: { type: integer }, total_bytes: { type: integer } }
        retired: { type: boolean, description: "Whether this device knows that it is retired; edits then get 403 `device_retired`" }
        reference_date: { type: string, format: date, description: The date from which relative rules count }
        pending_changes: { type: integer, description: Changes that this device is known to lack }
        volumes: { type: array, description: The volumes of this device, items: { $ref: "#/components/schemas/Volume" } }
        errors: { type: array, description: "Problems that need attention, one line each", items: { type: string } }
