openapi: 3.1.0
info:
  title: Stet
  version: "1"
  description: |
    The HTTP API of an editing server. Any server answers for the whole cluster.

    Send a token (access.md) as `Authorization: Bearer TOKEN`.
    Each operation's `x-level` is what the token must
    grant on the manuscript; `operator` means admin on `*`. A manuscript's name is one path segment, so escape it whole
    (`novel/ch 1` is `novel%2Fch%201`). The comment threads of NAME live in the manuscript NAME/comments, which is
    shared and deleted with it and left out of lists. Such a name takes no title, and no import but a Delta.
    A shared link to read or comment gets 403 for every call on versions.

    Some proxies decode `%2F`, which turns one call into another. So repeat the path in the header `Stet-Path`, from after `/v1/`, escaped as
    you send it and without its query. Without that, and unless the name has a slash, a `DELETE` of versions, anchors or a manuscript's recovery gets 409.
    So does any other deletion, or a version's export, that could have been meant for another manuscript that exists, or did.

    Nothing is ignored. A parameter, a field, a body or a write's condition that the operation does not take gets 400, and so does a boolean other than `true` or `false`.
    Any operation may answer 429 if the token's subject has met a limit (see operating.md), 408 if its body stands still for
    30 seconds, and 503 if the server cannot tell whether the token is revoked.
    Every answer has the header `Stet-Api`, and none is a redirect. One without it is a proxy's: Stet's clients report it with the `code` `not_stet`.
    Its `Stet-Request-Id` is in the server's log with each change, each failure of the cluster and each call that takes over 5 seconds.
    A server that has more calls waiting than it can soon answer gives 503 with the `code` `busy` and `Retry-After`. Wait that long, and repeat the call.
    A step of a conversion that takes over 25 seconds (60 for an import's comparison), or 1.25 GiB besides six times its file or images (or half of a small machine's memory), is ended: with 413
    if the body is the cause, and otherwise with 409. A server that is short of processor time waits up to four times as long, and then answers 503.

    A call that deletes, erases, discards, retires or revokes takes effect at once, but answers only when the cluster's archive, if it has one, has that too.
    After 15 seconds it answers 503 with the `code` `not_archived`. It need not be repeated.
    Any other write to a manuscript, its versions, images or threads waits for the archive too. If that is failing, or takes 15 seconds, the call succeeds
    all the same, with the header `Stet-Archived: false`: it is saved, but losing the whole cluster now could undo it.

    Laptops do not sync through this API, but through the WebSocket at `/v1/sync`: see protocol.md.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7380
security:
  - token: []

paths:
  /v1/manuscripts:
    get:
      operationId: list
      summary: List the manuscripts that the token may read, by name
      description: A page may be short, even empty, and still have a next. It may lack the last 40 seconds' changes.
      x-level: any
      parameters:
        - { name: prefix, in: query, schema: { type: string } }
        - { name: trashed, in: query, description: "List those in the trash instead, on which the token has admin access.", schema: { type: boolean } }
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 200 } }
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [manuscripts]
                properties:
                  manuscripts:
                    type: array
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        level: { $ref: "#/components/schemas/Level" }
                        title: { type: string }
                        metadata: { $ref: "#/components/schemas/Metadata" }
                        changed:
                          type: string
                          format: date-time
                          description: The last edit's time. If an earlier release or its backup lacks that, it is the last cut's, if any.
                        stored_bytes: { type: integer, description: In its file; the last moments' edits are not counted. }
                        version_bytes: { type: integer, description: What its versions take besides. }
                        erase_time: { type: string, format: date-time, description: "When it leaves the trash for good, at the earliest." }
                  next: { type: string, description: Absent on the last page. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: stat
      summary: A manuscript's storage and pins
      x-level: read
      responses:
        "200": { $ref: "#/components/responses/Manuscript" }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: setDetails
      summary: Set the title, or some keys of the metadata
      description: An empty string removes one.
      x-level: write
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, properties: { title: { type: string }, metadata: { $ref: "#/components/schemas/Metadata" } } }
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: create
      summary: Create an empty manuscript
      description: |
        Answers 409 if it exists, and 503 if a fault leaves it unknown whether this request made it. The name of a deleted
        one can be used again.
      x-level: write
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "201": { $ref: "#/components/responses/Manuscript" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: delete
      summary: Delete a manuscript, its comments and its versions
      description: |
        Laptops stop syncing it, and keep their copies with any unsent edits. A request never deletes a later manuscript
        of that name than the one that it found; it answers 503 if it cannot tell. If the cluster has ever been restored, a name that
        does not exist is deleted too, so that no laptop brings it back; the answer then has the header `Stet-Absent`. Otherwise that gets 404, and nothing is erased, not even NAME/comments.
      x-level: admin
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: trashed, in: query, description: "Only if it is in the trash. One that is in use gets 409 with the code `not_in_trash`.", schema: { type: boolean } }
      responses:
        "204": { description: It is deleted, or was already. Its text leaves the disks within the erase time. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/trash:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: trash
      summary: Put a manuscript and its comments in the trash
      description: |
        It is erased after the server's `--keep-deleted`, or by a DELETE. Until then laptops are refused as if it were deleted, and keep
        their pins. Calls on it get 404 with the code `in_trash`, and those that would make a manuscript of its name get 409.
        A write that it interrupts gets 503 if any of that was saved. If its date passes while the whole store is stopped, or the store
        is restored, it stays at least 14 more days.
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "204": { description: "It is in the trash, or was already." }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/untrash:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: untrash
      summary: Bring a manuscript back from the trash
      description: Its comments, versions, images, anchors and links come back too. Laptops merge as if they had been offline.
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "204": { description: "It is back, or was not in the trash." }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/content:
    parameters:
      - $ref: "#/components/parameters/Name"
      - name: format
        in: query
        description: If absent, it follows from Accept or Content-Type, and is otherwise markdown.
        schema: { enum: [markdown, text, html, docx, prosemirror, delta] }
    get:
      operationId: export
      summary: Export the text
      description: |
        Only http, https, mailto, tel and relative links stay. features.md says what each format keeps. `text` is the characters alone, as text/plain. It names no version, and no import takes its ETag.

        Marks may take 256 MiB, written out on each piece and line of text that they cover. Each counts as its type, name
        and value and 32 bytes. Beyond the fourth on each character, there may be 8 million in all. If comments take a
        manuscript over either limit, the long ones are shown only where they start, and `Stet-Lost` says so; an import
        leaves those as they are. `delta` has them whole if they are within the first limit. If other marks are over
        the first, the answer is 409. The manuscript still syncs; remove some marks, or the text under them.
      x-level: read
      parameters:
        - name: at
          in: query
          description: |
            The newest text that is kept from that time or before. It needs write access, and gets 409 unless the cluster has `--keep-history`.
            It is exact on each full hour, and otherwise up to an hour old. `Memento-Datetime` says since when the text read so, and
            `Stet-Exact` whether it surely still did. It has no ETag. Before all that is kept, the answer is 404 with the code `not_kept`.
          schema: { type: string, format: date-time }
        - { name: force, in: query, description: "It changes no export, and is taken so that one address serves an import too.", schema: { type: boolean } }
        - { name: suggest, in: query, description: Likewise., schema: { type: boolean } }
        - name: section
          in: query
          description: |
            Only the section with this title. With none the answer is 404 with the `code` `no_section`, and with several 409.
            A part names no version and has no ETag.
          schema: { type: string }
        - { name: from, in: query, description: "With `to`, only the blocks that have any of this range.", schema: { type: integer } }
        - { name: to, in: query, schema: { type: integer } }
        - name: with_version
          in: query
          description: |
            Write a stamp into the body, which names this version and this export. For whoever may import, also keep the version, and
            which comments it has seen, so that the file can be merged later. HTML and Word also get a label on each block.
          schema: { type: boolean }
        - name: If-None-Match
          in: header
          description: |
            The ETag of an earlier export in this format. It is ignored with `with_version`, and for a file that has more than the
            tag covers: Word's, HTML with stored images, and any with comments that are shown only where they start.
          schema: { type: string }
      responses:
        "304": { description: The file would be the same. }
        "200":
          description: The text, with every edit saved before the request.
          headers:
            ETag: { description: "The version, a digest of the text and its formatting. It has a suffix if an import may have been made under the bare digest already.", schema: { type: string } }
            Stet-Revision: { $ref: "#/components/headers/Revision" }
            Stet-Range: { description: "Of a part, as FROM-TO.", schema: { type: string } }
            Stet-Lost: { description: Once for each kind of thing that the file lacks., schema: { type: string } }
          content: &formats
            text/markdown: { schema: { type: string } }
            text/html: { schema: { type: string } }
            application/vnd.openxmlformats-officedocument.wordprocessingml.document: {}
            application/vnd.prosemirror+json: { schema: { type: object, description: "What ProseMirror's `doc.toJSON()` returns." } }
            application/json: { schema: { $ref: "#/components/schemas/Delta" } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: import
      summary: Make the text read like the body, creating the manuscript if need be
      description: |
        "Importing and exporting files" in features.md has the rules. The body may be up to 16 MiB, or 128 MiB with its images.
        It names the version that it started from, itself or in If-Match. It gets 412 for a conflict or if that version is gone, 428 if it
        names none and the manuscript has text, and 422 if it is empty or would delete over half of the text.

        An import is whole or absent, and safe to repeat. A repeat gets 412 if some of its changes have been taken back (`lost` says if that
        cannot be told). So does a body that may have been imported in a way that is no longer known, or whose version over 64 others have named
        (fewer for a long book). The answer's `base` makes those changes again. A manuscript remembers up to 1,000 imports, for 31 days
        or as long as its versions. After that it is refused.

        The export's limit on marks applies to the manuscript (409) and to the body (413). So does another: the marks
        beyond the fourth on each character may add up to 8,388,608. A body may have 1,000 marks on one character, and
        an import may make 1,048,576 edits, of 64 MiB in all (413). Markdown or HTML that would
        swell as it is parsed, through repeated link references, short table rows or unclosed tags, gets 400. A page
        whose formatting tags are all closed and properly nested does not swell; a long one in which any is not may be refused.
        None of these changes the text. If the import's edits stop fitting the manuscript, as after a restore, it gets 503.
      x-level: suggest
      parameters:
        - $ref: "#/components/parameters/Key"
        - name: If-Match
          in: header
          description: An export's ETag, the `version` of the last import of this file, the `id` of a version that it started from, or * to replace whatever is there.
          schema: { type: string }
        - { name: with_version, in: query, description: "Keep the answer's `version`, so that the file can be merged again. An import that edits the version that it names always does.", schema: { type: boolean } }
        - { name: force, in: query, description: "Go ahead despite 422 and 428, but not 412.", schema: { type: boolean } }
        - name: suggest
          in: query
          description: |
            Make the changes as tracked changes; see "Suggesting a file" in features.md. A conflict, a repeat and a body that names no
            version are then not refused, and `deleted` counts what is struck. Without it, or to create the manuscript, the level is `write`.
          schema: { type: boolean }
        - name: ask
          in: query
          description: |
            For a sender that does not know whether this is a file that it has imported before, edited further. If it may be, the
            answer is 409, and `earlier` lists those imports. Repeat the request with one's `base` as If-Match, or else without `ask`.
          schema: { type: boolean }
        - { name: file_name, in: query, description: "Kept with the version, to be shown in `earlier`.", schema: { type: string } }
      requestBody: { required: true, content: *formats }
      responses:
        "200":
          description: The edits are saved.
          content:
            application/json:
              schema:
                type: object
                properties:
                  created: { type: boolean }
                  lost: { type: array, items: { type: string }, description: What the body had that could not be kept. }
                  repeated: { type: boolean, description: "A call with the same key had made the import. The counts are that call's." }
                  foreign: { type: boolean, description: "The body's stamp seems to be another manuscript's. Keep it, if the file is to go there too." }
                  merged: { type: boolean, description: With changes made since the body's version. }
                  version: { type: string, description: What the body now stands for; send it with the next import of that file. }
                  comments:
                    type: string
                    description: |
                      For a Word file, which comments it now stands for. To import it again, write this into its custom
                      properties StetComments1, StetComments2 and so on, in parts of up to 255 characters.
                  length: { type: integer, description: Characters in the manuscript now. }
                  inserted: { type: integer }
                  deleted: { type: integer }
                  formatted: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/authors:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: authors
      summary: Who entered each character, and when
      description: |
        It gets 409 unless the cluster has `--keep-authors`. Positions count code points, as in a Delta. Moved words keep their author.
        A run has only `at` and `text` if it is from before the option was on, or from a log that was lost in a disaster.
      x-level: write
      parameters:
        - { name: from, in: query, schema: { type: integer, default: 0 } }
        - { name: to, in: query, description: By default the end., schema: { type: integer } }
      responses:
        "200":
          description: Runs that cover the range once, in order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  length: { type: integer, description: Of the whole text. }
                  runs:
                    type: array
                    items:
                      type: object
                      properties:
                        at: { type: integer }
                        text: { type: string }
                        subject: { type: string, description: Of the token with which they were saved. }
                        time: { type: string, format: date-time, description: "The start of the hour in which they were saved." }
                        via:
                          enum: [typing, edit, import, merge, undo]
                          description: "`import` covers a copy and a restored version, `merge` is the fallback, and `undo` has brought back text long after its deletion."
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/outline:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: outline
      summary: List the sections
      description: Each reaches from a heading to the next that is not below it. A heading in a list, a table or a quotation starts none.
      x-level: read
      responses:
        "200":
          description: In order. Positions count the code points of the format `text`.
          headers: { Stet-Revision: { $ref: "#/components/headers/Revision" } }
          content:
            application/json:
              schema:
                type: object
                properties:
                  sections:
                    type: array
                    items:
                      type: object
                      properties: { title: { type: string }, level: { type: integer }, from: { type: integer }, to: { type: integer } }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/suggestions:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: listSuggestions
      summary: List the tracked changes
      description: |
        A suggestion is what one call of `edits` has made in one place, or else all of an author's that touches. Over 16 MiB of them get 409.
        Its `id` changes with its words, so a verdict settles only what was listed. The caller's own from `edits` keep the id of that answer.
      x-level: read
      responses:
        "200":
          description: In order.
          headers: { Stet-Revision: { $ref: "#/components/headers/Revision" } }
          content:
            application/json:
              schema:
                type: object
                properties:
                  suggestions:
                    type: array
                    items:
                      type: object
                      properties:
                        id: { type: string, description: "Unless `edits` has made it, this changes with its words and the 16 characters on each side." }
                        author: { type: string }
                        time: { type: string }
                        at: { type: integer }
                        inserted: { type: string }
                        deleted: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/edits:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: edit
      summary: Change words by quoting them, stream a suggestion, or settle some
      description: |
        All edits are found in one reading of the present text, and saved together. One that does not fit is skipped. Only a large deletion keeps a version.
        A verdict, or a replacement without `suggest`, needs `write`. The body may have 1 MiB and add 1,000 paragraphs, and no U+FFFD, carriage return or null. Its key lasts an hour or 1,000 keys.
      x-level: suggest
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [edits]
              properties:
                suggest: { type: boolean, description: "Make replacements tracked changes, under the token's name." }
                edits:
                  type: array
                  minItems: 1
                  maxItems: 64
                  items:
                    type: object
                    description: It has `replace`, `append` or `verdict`.
                    properties:
                      prefix: { type: string, description: "With `quote` and `suffix`, it must occur exactly once in the format `text`. Give 32 characters on each side." }
                      quote: { type: string, description: "Within one block, with no inline node. Leave it out to insert." }
                      suffix: { type: string }
                      replace: { type: string, description: "It takes the quote's first format. A newline starts a paragraph in the same list or cell; the rest of a block keeps its style." }
                      suggestion: { type: string, description: "The id, for `append` or `verdict`." }
                      offset: { type: integer, description: How many code points the suggestion inserts so far. }
                      append: { type: string, description: "A chunk for an open suggestion that the same name has made with `replace`. Send one at a time; a repeat adds nothing." }
                      verdict: { enum: [accept, reject] }
      responses:
        "200":
          description: One result for each edit, even if all were skipped.
          headers: { Stet-Revision: { $ref: "#/components/headers/Revision" } }
          content:
            application/json:
              schema:
                type: object
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      properties:
                        status:
                          enum: [applied, not_found, ambiguous, overlaps, unsupported]
                          description: |
                            `overlaps`: an earlier edit of the call is in the way, or its quote has words that are struck already.
                            `unsupported`: no quote can be that, the words have U+FFFC or would follow the end of a cell, or only an editor can give the verdict, as on a move, a table's cells, a note or a block's style.
                        suggestion: { type: string, description: "Names one that it has made, whatever is added to that. For other names, its listed `id` starts with this." }
        default: { $ref: "#/components/responses/Error" }

  /v1/changes:
    get:
      operationId: changes
      summary: List the manuscripts that have changed since a cursor
      description: |
        It has those that the token may list, at least once each, and may lack the last 40 seconds. Ignore a revision that is no higher than one you have had.
        Cursors never expire. One from before a restore gets 410: start again with none, and forget the revisions. Start again too when the token gains grants.
      x-level: any
      parameters:
        - { name: cursor, in: query, description: "That of the page before. Without it, all are listed.", schema: { type: string } }
      responses:
        "200":
          description: One page, in no order. It may be empty, and still have more.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      properties:
                        manuscript: { type: string }
                        revision: { type: integer }
                        changed: { type: string, format: date-time }
                        deleted: { type: boolean }
                  cursor: { type: string }
                  has_more: { type: boolean }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/versions:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: listVersions
      summary: List the versions, newest first
      description: It includes the version from before any large deletion that has been saved, but adds at most 16 at a time. See features.md.
      x-level: read
      parameters:
        - { name: hourly, in: query, description: "Also those of reason `hour`, and all by their `time`. It needs write access, as does reading one.", schema: { type: boolean } }
        - { name: stored_only, in: query, description: "For a stuck manuscript: do not read the edits since its last cut.", schema: { type: boolean } }
      responses:
        "200":
          description: The versions.
          content:
            application/json:
              schema:
                type: object
                properties:
                  versions: { type: array, items: { $ref: "#/components/schemas/Version" } }
                  stored_bytes: { type: integer, description: Of all of them together. }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: saveVersion
      summary: Keep the present text as a named version
      description: Answers 409 if there are 500 named versions already, or they take 64 MiB.
      x-level: write
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: &naming
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: { type: string, description: Up to 200 bytes. }
      responses:
        "201": { $ref: "#/components/responses/Version" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: eraseVersions
      summary: Erase every version of a manuscript and of its comments
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "204": { description: They are erased. Their text leaves the disks within the erase time. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/versions/{id}:
    parameters: &version
      - $ref: "#/components/parameters/Name"
      - { name: id, in: path, required: true, description: "A version's `id`.", schema: { type: string } }
    patch:
      operationId: nameVersion
      summary: Name or rename a version; an automatic one then no longer expires
      x-level: write
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: *naming
      responses:
        "200": { $ref: "#/components/responses/Version" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: eraseVersion
      summary: Erase one version
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "204": { description: It is erased. Text that no other version has leaves the disks within the erase time. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/versions/{id}/content:
    parameters: *version
    get:
      operationId: exportVersion
      summary: Export a version
      x-level: read
      parameters:
        - { name: format, in: query, description: As for an export., schema: { enum: [markdown, text, html, docx, prosemirror, delta] } }
      responses:
        "200": { description: Its text., content: *formats }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/versions/{id}/changes:
    parameters: *version
    get:
      operationId: compareVersions
      summary: Compare a version with another, or with the present
      x-level: read
      parameters:
        - { name: with, in: query, description: "Another version's `id`.", schema: { type: string, default: present } }
      responses:
        "200":
          description: The passages that differ, in order. Each is one or more whole paragraphs. Those that only one side has are a passage of their own.
          content:
            application/json:
              schema:
                type: object
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      properties:
                        id: { type: string, description: "For a restore. It changes if either side does, other than by comments." }
                        from: { type: integer, description: "Where it starts in this version, in characters." }
                        to: { type: integer }
                        group: { type: string, description: "The same for passages that share something: the ends of a move, a footnote and its reference, or the cells of a row or column." }
                        parts:
                          type: array
                          items:
                            type: object
                            properties:
                              kind:
                                enum: [same, commented, suggested, formatted, removed, added]
                                description: "`removed` text is only in this version. `commented` and `suggested` text is in both, with different comments or tracked changes."
                              suggested: { enum: [insertion, deletion], description: "What the other side only suggests of the text, or this version if it is `removed`." }
                              author: { type: string, description: Of that suggestion. }
                              text: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/versions/{id}/restore:
    parameters: *version
    post:
      operationId: restoreVersion
      summary: Make the manuscript, or one passage, read as it does in a version
      description: |
        It makes ordinary edits, which merge with what others are writing. Like an import it is one commit, and has the same limits.
        Comments that were made since the version stay on the words that stay. What a passage shares with its `group` is restored there too, and nothing else is.
        Only a part of some words that were both moved and changed gets 409.
      x-level: write
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: "`{}` restores the whole version. No field may be null."
              properties:
                changes:
                  type: array
                  items: { type: string }
                  description: "Undo only the changes with these ids. If one is no longer a change against the present, the answer is 409, and nothing is restored."
                from: { type: integer, description: "Where the passage starts in the version, in characters." }
                to: { type: integer, description: "Text added since then between the two, or right at either, is removed, but for whole new paragraphs before or after. If the two are those of a change, just that is undone." }
                discard: { type: boolean, description: "For a stuck manuscript: throw the present text away unread, keeping no version of it. It is one commit too. Needs admin." }
      responses:
        "200":
          description: The edits are saved.
          content:
            application/json:
              schema:
                type: object
                properties:
                  length: { type: integer, description: Characters in the manuscript now. }
                  inserted: { type: integer }
                  deleted: { type: integer }
                  formatted: { type: integer }
                  before: { type: integer, description: A version from just before. Restoring that takes this back. }
                  repeated: { type: boolean, description: "A call with the same key had done it, so this one did nothing. The rest is that call's answer." }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/versions/{id}/revert:
    parameters: *version
    post:
      operationId: revertVersion
      summary: Take back the import or restore that followed a version, and keep all later work
      description: |
        A change to words that have been worked on since is skipped whole, however long it is. The answer is 409 if the version precedes neither, or if the text that was left is not
        the present one and no version has it. That is kept for a whole restore, and for an import that names its version or has `with_version`, unless it only suggests.
      x-level: write
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { dry_run: { type: boolean, description: Only say what would be done. } } } } }
      responses:
        "200":
          description: As for a restore.
          content:
            application/json:
              schema:
                type: object
                properties:
                  length: { type: integer }
                  inserted: { type: integer }
                  deleted: { type: integer }
                  formatted: { type: integer }
                  before: { type: integer }
                  repeated: { type: boolean, description: Then `skipped` is empty. }
                  skipped: { type: array, items: { type: object, properties: { near: { type: string }, thread: { type: string, description: Set for each thread that the import has changed. Those stay so. } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/images:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: claimImages
      summary: Say which images the text refers to, and learn which of them to upload
      description: The others are then kept for at least 7 days. See features.md.
      x-level: write
      requestBody:
        required: true
        content: &imageList
          application/json:
            schema:
              type: object
              properties:
                images: { type: array, items: { type: string, pattern: "^stet:sha256:[0-9a-f]{64}$" } }
      responses:
        "200": { description: Those that the service lacks., content: *imageList }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/images/{hash}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: hash, in: path, required: true, description: "The image's SHA-256, in hexadecimal.", schema: { type: string } }
    get:
      operationId: getImage
      summary: An image that the text calls `stet:sha256:HASH`
      x-level: read
      responses:
        "200":
          description: Its bytes.
          content: &images { image/png: {}, image/jpeg: {}, image/gif: {}, image/webp: {}, image/avif: {} }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putImage
      summary: Store an image of up to 10 MiB
      description: Its type is taken from its bytes; any other gets 415. A manuscript can have 10,000 images and 1 GiB (409).
      x-level: write
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody: { required: true, content: *images }
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeImage
      summary: Erase an image now
      description: Remove it from the text first, or a laptop that has it will upload it again.
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "204": { description: It is gone. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/cut:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: cut
      summary: Cut now, and answer when the snapshot is saved
      x-level: admin
      responses:
        "200": { $ref: "#/components/responses/Manuscript" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/uncomment:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: uncomment
      summary: Take off the comments that have no thread, or all of them
      description: |
        This clears up after a hostile commenter. The text and the threads stay, and a version from just before keeps the
        comments. One request does only so much: repeat it until `left` is 0.
        While the manuscript is in a recovery, laptops may still bring threads back, so it gets 409 without `all`.
      x-level: admin
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: all, in: query, schema: { type: boolean }, description: Take off those that have a thread too. }
      responses:
        "200":
          description: How many stretches of comments were taken off, how many are left to take off, and the version from before.
          content:
            application/json:
              schema:
                type: object
                required: [removed, left]
                properties:
                  removed: { type: integer }
                  left: { type: integer }
                  before: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/sign-in:
    get:
      operationId: signIn
      summary: How the editor signs in with the publisher's identity provider
      x-level: public
      security: []
      responses:
        "200":
          description: The `--oidc` settings, and the endpoints that the provider has published.
          content:
            application/json:
              schema: { type: object }
        "204": { description: There is no provider to sign in with. }
        default: { $ref: "#/components/responses/Error" }
  /v1/certificates:
    post:
      operationId: certify
      summary: Certify the key with which a laptop signs its comments
      x-level: any
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              properties:
                key: { type: string, description: "An Ed25519 public key, in base64url without padding." }
      responses:
        "200":
          description: The key is now known as the caller's.
          content:
            application/json:
              schema:
                type: object
                properties:
                  certificate: { type: string, description: "A JWT (EdDSA) with `sub`, `name`, `key`, `iat`, and in `from` the token and those that it was shared from. It never expires, but is revoked with any of those." }
                  revoked:
                    type: object
                    description: What is revoked. Each id and subject is given as the first 12 bytes of its SHA-256, in base64url.
                    properties:
                      ids: { type: array, items: { type: string } }
                      subjects: { type: object, additionalProperties: { type: integer }, description: "Tokens that were issued until then, in Unix seconds." }
                  service_key: { type: string, description: The Ed25519 public key that checks every certificate. }
        default: { $ref: "#/components/responses/Error" }
  /v1/proofs:
    post:
      operationId: verifyProofs
      summary: Say whether a laptop's stored manuscripts came from this service
      description: The JavaScript package asks this before it sends anything from a default directory of 1.0. A proof has no name and no text.
      x-level: any
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [proofs]
              properties:
                proofs:
                  type: array
                  minItems: 1
                  description: "In the encoding of protocol.md: the low 16 bits of the name's CRC-32 (IEEE) as a number, a position, its MAC, and the ledger's hash of 32 bytes."
                  items: { type: string, contentEncoding: base64 }
      responses:
        "200":
          description: The answer.
          content:
            application/json:
              schema:
                type: object
                properties:
                  verified: { type: boolean, description: Whether this service attested all of them. }
        default: { $ref: "#/components/responses/Error" }
  /v1/manuscripts/{name}/share:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: share
      summary: Mint a token for one manuscript and its comments
      description: It never grants more than the caller's token, and is revoked with it. It expires no later, except under the access hook (access.md). Once the manuscript is deleted it gets 404, even if the name is used again.
      x-level: read
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [level]
              properties:
                level: { enum: [read, comment, suggest, write] }
                seconds: { type: integer, minimum: 1, default: 2592000, description: How long it should last. }
                guest: { type: string, description: "Whom it is for: up to 60 bytes, with no parentheses. They show as `GUEST (guest of SHARER)`." }
      responses:
        "200":
          description: The editor opens it at `/#token=TOKEN&doc=NAME`.
          content:
            application/json:
              schema:
                type: object
                properties:
                  token: { type: string }
                  id: { type: string, description: By which it can be revoked. }
                  level: { $ref: "#/components/schemas/Level" }
                  expires: { type: string, format: date-time }
        default: { $ref: "#/components/responses/Error" }

  /v1/unshare:
    post:
      operationId: unshare
      summary: Revoke a link that came from the caller, and those made from it
      description: It answers when `revoke` would. It has no limit, but the guests of one link may make only 1,000 links in 30 days, and a subject without admin, or all of one sharer's guests, 10,000 (429).
      x-level: any
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [token], properties: { token: { type: string } } }
      responses:
        "204": { description: It no longer works. }
        default: { $ref: "#/components/responses/Error" }

  /v1/guest:
    post:
      operationId: nameGuest
      summary: Get the caller's own link under another name
      description: Each answer is another person's token, even for the same name. Keep it, to reword the remarks that it makes.
      x-level: any
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [name], properties: { name: { type: string, description: As for `share`. } } }
      responses:
        "200":
          description: It has the same id, rights and expiry.
          content:
            application/json:
              schema: { type: object, properties: { token: { type: string } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/copy:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: copy
      summary: Copy the text, title, metadata, images and comments
      description: It needs `write` on the new name, and the same levels on both names' comments if there are any. Answers 409 if that name has been edited. The comments are saved just after the text, and a repeat adds them if they are missing.
      x-level: read
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [to], properties: { to: { type: string } } } } }
      responses:
        "201":
          description: It is saved, but for images that had not reached the service.
          content: { application/json: { schema: { type: object, properties: { missing_images: { type: array, items: { type: string } } } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/anchors:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: addAnchors
      summary: Make a lasting anchor on each of some ranges
      description: The answer is 409, and none is made, if the text does not have some `quote` at its `at`. The body may have 1 MiB.
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                ranges:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [at, quote]
                    properties:
                      at: { type: integer, description: "A position in the format `delta`, in code points." }
                      quote: { type: string, maxLength: 100000, description: The words there. }
      responses:
        "201":
          description: They are saved. The list is in the order of the ranges.
          content: { application/json: { schema: { $ref: "#/components/schemas/Anchors" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: dropAllAnchors
      summary: Drop every program's anchors
      description: One request drops up to 10,000, so repeat it until `dropped` is 0.
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "200":
          description: It is saved.
          content: { application/json: { schema: { type: object, properties: { dropped: { type: integer } } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/anchors/find:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: findAnchors
      summary: Say where the words of some anchors are
      x-level: read
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Anchors" } } }
      responses:
        "200":
          description: One answer for each, in order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  found:
                    type: array
                    items:
                      type: object
                      properties:
                        state: { enum: [intact, edited, gone], description: "Only `intact` has just the words that the anchor was made on." }
                        ranges: { $ref: "#/components/schemas/Ranges" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/anchors/drop:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: dropAnchors
      summary: Drop some anchors, which then read as gone
      description: Another subject's need `write`.
      x-level: comment
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Anchors" } } }
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/threads:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: listThreads
      summary: List the comment threads, in the order in which they were started
      description: Each call on threads needs its level on `NAME/comments` too.
      x-level: read
      responses:
        "200":
          description: All of them, resolved ones included.
          content:
            application/json:
              schema: { type: object, properties: { threads: { type: array, items: { $ref: "#/components/schemas/Thread" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: startThread
      summary: Start a thread
      description: Its author is the token's holder. The answer is 409 if the text does not have `quote` at `at`.
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [at, quote, text]
              properties:
                at: { type: integer, description: "A position in the format `delta`, in code points." }
                quote: { type: string, description: The words there that it is about. }
                text: { $ref: "#/components/schemas/Wording" }
                id: { $ref: "#/components/schemas/OwnId" }
      responses:
        "201":
          description: It is saved.
          content: { application/json: { schema: { type: object, properties: { id: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/threads/{thread}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: thread, in: path, required: true, schema: { type: string } }
    patch:
      operationId: resolveThread
      summary: Resolve a thread, or reopen it
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [resolved], properties: { resolved: { type: boolean } } } } }
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteThread
      summary: Delete a thread and its mark
      description: Only whoever started it, or a writer, can. One that does not exist gets 204 too.
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/threads/{thread}/remarks:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: thread, in: path, required: true, schema: { type: string } }
    post:
      operationId: reply
      summary: Reply in a thread, which reopens it
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [text]
              properties: { text: { $ref: "#/components/schemas/Wording" }, id: { $ref: "#/components/schemas/OwnId" } }
      responses:
        "201":
          description: It is saved.
          content: { application/json: { schema: { type: object, properties: { id: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/threads/{thread}/remarks/{remark}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: thread, in: path, required: true, schema: { type: string } }
      - { name: remark, in: path, required: true, schema: { type: string } }
    patch:
      operationId: reword
      summary: Reword a remark of one's own
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [text], properties: { text: { $ref: "#/components/schemas/Wording" } } } } }
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRemark
      summary: Delete a reply
      description: Only its author, or a writer, can. The remark that starts a thread gets 409.
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/retract:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: retract
      summary: Delete a thread that the caller started, or delete or replace a remark of theirs
      description: The clients call this for a commenter, whose laptop can only add to `NAME/comments`. A version of that is kept from before the change.
      x-level: comment
      parameters: [$ref: "#/components/parameters/Key"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [thread, signature]
              properties:
                thread: { type: string }
                note: { type: string, description: "The remark's id, or else the whole thread goes." }
                replacement: { type: string, description: The line that takes the remark's place. }
                signature: { type: string, description: 'By `Signatures`, of the JSON `["stet retraction","NAME/comments",THREAD,NOTE]`, in which NOTE may be `""`.' }
      responses:
        "204": { description: It is saved. }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/laptops/{id}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - { name: id, in: path, required: true, description: "A pin's `laptop`, in hexadecimal.", schema: { type: string } }
    delete:
      operationId: retire
      summary: Release a lost laptop's pins
      description: If it returns after all, its unsent edits are merged by paragraphs. Its token stays valid.
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "200": { $ref: "#/components/responses/Manuscript" }
        default: { $ref: "#/components/responses/Error" }

  /v1/pins:
    parameters:
      - { name: subject, in: query, description: Only the laptops of this token subject., schema: { type: string } }
      - name: silent_days
        in: query
        description: Only laptops that have missed a cut, and have been silent for so many days.
        schema: { type: number }
    get:
      operationId: costlyPins
      summary: List the manuscripts on which absent laptops cost the most, among those on which the token has admin
      x-level: any
      parameters:
        - { name: limit, in: query, schema: { type: integer, default: 20, maximum: 200 } }
        - name: by_cut
          in: query
          description: >-
            Also give each pin `cut_bytes`, which is how much smaller the snapshot would be without the listed pins on its cut.
            The manuscripts share 200 such measurements, for their oldest cuts.
          schema: { type: boolean }
      responses:
        "200":
          description: The costliest first. Only the 200 largest manuscripts with such pins are measured.
          content:
            application/json:
              schema:
                type: object
                properties:
                  unmeasured: { type: integer }
                  unexamined: { type: integer, description: "With admin on `*` and neither filter, only the 5,000 largest are examined. This counts the rest." }
                  pinned: { type: integer, description: How many of those examined have such pins. }
                  holders:
                    type: array
                    description: The 100 longest silent of the laptops that hold any pin in those, by name.
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        last_seen: { type: string, format: date-time, description: "In any of them. Once a laptop has gone, this can be up to six hours too early." }
                        manuscripts: { type: integer }
                        behind: { type: integer, description: Those in which it holds an old cut. }
                        connected: { type: boolean, description: A laptop of this name is connected now. }
                        away: { type: integer, description: The pins of this name whose laptop is not connected to that manuscript. }
                        away_since: { type: string, format: date-time, description: When the longest silent of those was last seen. }
                  unlisted_holders: { type: integer }
                  manuscripts:
                    type: array
                    items:
                      type: object
                      properties:
                        name: { type: string }
                        snapshot_bytes: { type: integer }
                        pin_bytes: { type: integer, description: How much smaller the snapshot would be without these pins. }
                        pins: { type: array, items: { type: object }, description: As in a manuscript's description. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: retirePins
      summary: Release those pins, in every manuscript on which the token has admin
      description: It needs `subject` or `silent_days`, and leaves the backups' pin alone.
      x-level: any
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "200":
          description: Lines of progress, as from `retireEverywhere`.
        default: { $ref: "#/components/responses/Error" }

  /v1/laptops/{laptop}:
    parameters:
      - { name: laptop, in: path, required: true, description: "A pin's `name`.", schema: { type: string } }
      - { name: subject, in: query, description: As for `/v1/pins`., schema: { type: string } }
      - { name: silent_days, in: query, description: As for `/v1/pins`., schema: { type: number } }
    delete:
      operationId: retireEverywhere
      summary: Release the pins of all laptops with a name, in every manuscript on which the token has admin
      description: The token must have admin on something.
      x-level: any
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "200":
          description: One line of progress after another. The last has `finished` or `error`; after an error, ask again.
          content:
            application/x-ndjson:
              schema:
                type: object
                properties:
                  checked: { type: integer }
                  total: { type: integer }
                  retired: { type: array, items: { type: string }, description: Manuscripts since the line before. }
                  finished: { type: boolean }
                  error: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/revocations:
    get:
      operationId: revocations
      summary: List the revocations
      x-level: operator
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                properties:
                  revocations: { type: array, items: { $ref: "#/components/schemas/Revocation" } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: revoke
      summary: Revoke one token, or all that a subject has been issued so far
      description: |
        What was shared from them goes too. Once it is confirmed, no server sends anything new to those tokens, or takes
        anything from them. In a cluster, confirming takes about 5 seconds. Unsent edits stay on the laptops.
        An id that holds a whole token or link is refused with 400.
      x-level: operator
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: ahead, in: query, description: "Also revoke the subject's tokens of the next minute, since a fast clock dates old ones so.", schema: { type: boolean } }
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Revocation" }
      responses:
        "201":
          description: It is stored.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Revocation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster:
    get:
      operationId: cluster
      summary: The servers, who owns each partition, and the stores
      x-level: operator
      responses:
        "200":
          description: As this server sees it.
          content:
            application/json:
              schema:
                type: object
                properties:
                  healthy: { type: boolean, description: "Every store node answers, every partition has an owner, and nothing is stuck." }
                  problems:
                    type: array
                    description: Why `stet status` fails, the gravest first.
                    items:
                      type: object
                      properties: { part: { type: string, enum: [cluster, recovery, archive] }, text: { type: string } }
                  stuck:
                    type: array
                    description: Manuscripts that cannot be cut; up to ten of each node.
                    items:
                      type: object
                      properties: { name: { type: string }, reason: { type: string } }
                  limited:
                    type: array
                    description: Subjects that have met a limit within the last minute; up to ten of each node.
                    items:
                      type: object
                      properties: { subject: { type: string }, limit: { type: string } }
                  loss:
                    type: object
                    description: Present while the cluster recovers, from laptops, saved edits that its store may have lost.
                    properties:
                      noticed: { type: string, format: date-time }
                      waiting:
                        type: array
                        description: Manuscripts whose edits wait for laptops that are away; up to ten of each node.
                        items:
                          type: object
                          properties: { name: { type: string }, laptops: { type: integer } }
                  archive:
                    type: object
                    description: Absent if the cluster has none.
                    properties:
                      location: { type: string }
                      lag_seconds: { type: number, description: A restore would have all that was saved so long ago. }
                      error: { type: string }
                  burdened: { type: integer, description: "Without an archive: open manuscripts whose laptops one would spare the pins of absent ones." }
                  newest_backup: { type: string, format: date-time, description: Of those that hold pins. }
                  servers:
                    type: array
                    items:
                      type: object
                      properties:
                        address: { type: string }
                        laptops: { type: integer }
                        partitions: { type: integer }
                        draining: { type: boolean }
                        error: { type: string, description: Names the owners that it cannot reach. }
                        zone: { type: string }
                  partitions:
                    type: array
                    items:
                      type: object
                      properties:
                        number: { type: integer }
                        owner: { type: string, description: Empty if no live node claims it. }
                  store:
                    type: object
                    properties:
                      nodes:
                        type: array
                        items:
                          type: object
                          properties:
                            address: { type: string }
                            removed: { type: boolean }
                            replicas: { type: integer }
                            share: { type: integer, description: The replicas that it should have. }
                            leads: { type: integer, description: Partitions. }
                            behind: { type: integer, description: Raft entries that others have applied and it has not. }
                            bytes: { type: integer }
                            error: { type: string }
                            warning: { type: string, description: "Why it leads nothing, though it may be ready." }
                            erasure_late_seconds: { type: number, description: By how much its sweeps are behind. }
                            zone: { type: string }
                      leader_zone: { type: string }
                      zone_error: { type: string, description: The store could not do without some zone. }
                      stored_bytes:
                        type: object
                        description: In one copy.
                        properties:
                          manuscripts: { type: integer }
                          versions: { type: integer }
                          images: { type: integer }
                          logs: { type: integer }
                      read_ms: { type: number }
                      error: { type: string }
                  saving:
                    type: object
                    description: Measured while this was asked.
                    properties:
                      edits_per_second: { type: integer }
                      commit_ms: { type: number, description: The slowest node's mean. }
                      backlog_bytes: { type: integer }
                  releases:
                    type: object
                    description: For each release, the addresses of the servers and store nodes that run it.
                    additionalProperties: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/backup:
    get:
      operationId: backup
      summary: A copy of the whole cluster that takes no pins
      description: Like a backup, but it takes no pins, and recovery after restoring it need not be exact.
      x-level: operator
      responses:
        "200":
          description: One checksummed stream.
          content:
            application/octet-stream: {}
        default: { $ref: "#/components/responses/Error" }

  /v1/backup/copy:
    post:
      operationId: copyFromBackup
      summary: Copy one manuscript out of a backup
      description: |
        The copy has the text, title, metadata, images, comments and versions, but not the anchors or authors. The name must be free,
        and may be the original's. No recovery begins, and laptops treat it as a new book. `stet copy --backup` sends only that book.
      x-level: operator
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: from, in: query, required: true, description: Its name in the backup., schema: { type: string } }
        - { name: to, in: query, required: true, schema: { type: string } }
      requestBody:
        required: true
        description: A backup that is not encrypted, of up to 128 MiB.
        content: { application/octet-stream: {} }
      responses:
        "201": { description: As for a copy of a manuscript. }
        default: { $ref: "#/components/responses/Error" }

  /v1/backups:
    post:
      operationId: beginBackup
      summary: A backup of the whole cluster, for `stet restore`
      description: |
        It holds every edit saved before the request, and pins the cut that it has of each manuscript. Confirm it once it is
        stored. A backup that is still under way fails. Prefer `stet backup`, which also checks that it is whole.
      x-level: operator
      responses:
        "200":
          description: One checksummed stream. `stet restore --check --json` prints its id.
          content:
            application/octet-stream: {}
        default: { $ref: "#/components/responses/Error" }

  /v1/backups/{id}/confirm:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    post:
      operationId: confirmBackup
      summary: Say that a backup is durably stored, and release the pins of the one before
      description: It may be repeated. It is 409 if another backup has begun since.
      x-level: operator
      responses:
        "204": { description: It is now the newest backup. }
        default: { $ref: "#/components/responses/Error" }

  /v1/recovery:
    get:
      operationId: recovery
      summary: How far recovery from the last restore has got
      description: While one is open this reads every manuscript's ledger, which takes time in a large cluster.
      x-level: operator
      responses:
        "200": { $ref: "#/components/responses/Recovery" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: endRecovery
      summary: End the recovery, for good
      description: Cuts begin again. A laptop that returns later, ahead of the cluster, takes the paragraph fallback.
      x-level: operator
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "200": { $ref: "#/components/responses/Recovery" }
        default: { $ref: "#/components/responses/Error" }

  /v1/manuscripts/{name}/recovery:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: manuscriptRecovery
      summary: How far one manuscript's recovery has got
      x-level: admin
      responses:
        "200": { $ref: "#/components/responses/Recovery" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: endManuscriptRecovery
      summary: End the recovery of one manuscript and its comments, for good
      x-level: admin
      parameters: [$ref: "#/components/parameters/Key"]
      responses:
        "200": { $ref: "#/components/responses/Recovery" }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, bearerFormat: JWT }
  parameters:
    Key:
      name: Idempotency-Key
      in: header
      description: |
        A random string, new for each call, and the same when you repeat one that got no answer. The call is then made once, and
        its repeat gets the same status, ids and counts, and the header `Stet-Repeated: true` unless it is about an image. Without it, repeating a restore or an import that replaces the text undoes what others have written in between.
        A key counts only for the same subject and request. A manuscript remembers at least its last 1,000, for at least 31 days.
      schema: { type: string }
    Name:
      name: name
      in: path
      required: true
      description: Up to 200 bytes of UTF-8. The names `.` and `..` may be followed by `%09`, so that a browser does not take them for steps in the path. The name `/` must be.
      schema: { type: string }
  headers:
    Revision: { description: "A number that rises with each change, as in /v1/changes.", schema: { type: integer } }
  responses:
    Recovery:
      description: The state of recovery, in the cluster or in one manuscript.
      content:
        application/json:
          schema:
            type: object
            properties:
              open: { type: boolean }
              began: { type: string, format: date-time, description: When the last restore or loss was. Absent if there has been none. }
              until: { type: string, format: date-time }
              newest_backup: { type: string, format: date-time, description: When the newest confirmed backup began. }
              manuscripts: { type: integer, description: Those that are in recovery. The fields below count only these. }
              adopted: { type: integer, description: Manuscripts that have adopted a laptop's state. }
              waiting: { type: integer, description: Manuscripts with a laptop that is not yet back. }
              laptops_back: { type: integer }
              laptops_away:
                type: array
                description: Laptops that hold a pin and have not synced since the restore, most recently seen first.
                items:
                  type: object
                  properties:
                    name: { type: string, description: Laptops with one name count as one. }
                    last_seen: { type: string, format: date-time }
                    manuscripts: { type: integer }
                    example: { type: string, description: One of those manuscripts. }
                    ids: { type: array, items: { type: string }, description: "In that manuscript, of each such laptop." }
    Manuscript:
      description: The manuscript's storage and pins.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Manuscript" }
    Version:
      description: The version.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Version" }
    Error:
      description: "400 malformed, 401 no valid token, 403 too low a level, 404, 409, 413 too large, 503 try again."
      content:
        application/json:
          schema:
            type: object
            properties:
              error: { type: string, description: What went wrong and what to do next. }
              code: { enum: [conflict, repeat, deleted, no_version, too_much, which_file, in_trash, not_in_trash, not_kept, no_section, busy, not_archived], description: "Why an import was refused; or, with `not_archived`, that the call has taken effect." }
              reason: { type: string, description: "With a `code`: what went wrong, without the advice." }
              base: { type: string, description: An If-Match that lets the import through. }
              earlier:
                type: array
                description: "With `which_file`: the caller's imports that may have been of this file, the latest first."
                items:
                  type: object
                  properties:
                    base: { type: string, description: The If-Match that says so. }
                    name: { type: string }
                    time: { type: string, format: date-time }
  schemas:
    Level: { enum: [read, comment, suggest, write, admin] }
    Metadata: { type: object, additionalProperties: { type: string } }
    Anchors: { type: object, properties: { anchors: { type: array, maxItems: 10000, items: { type: string, maxLength: 42 } } } }
    Wording: { type: string, description: "Plain text, of up to 100,000 bytes." }
    OwnId: { type: string, description: "Give one, and a repeat of the request adds nothing, unless the first has been deleted since." }
    Ranges:
      type: array
      description: Positions in the format `delta`, in code points and in order. There are none if the words have been deleted.
      items: { type: object, properties: { at: { type: integer }, length: { type: integer } } }
    Thread:
      type: object
      properties:
        id: { type: string, description: The name of its `comment` mark. }
        quote: { type: string, description: The first 200 characters that it was made on. }
        ranges: { $ref: "#/components/schemas/Ranges" }
        resolved: { type: boolean }
        remarks:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              text: { $ref: "#/components/schemas/Wording" }
              time: { type: string, format: date-time }
              edited: { type: boolean }
              author: { type: string, description: "The name in its author's token, or `(unverified) ` and the name that it claims." }
              verified: { type: boolean }
              subject: { type: string, description: "That token's, if it is verified." }
              own: { type: boolean, description: The caller wrote it. }
    Delta:
      description: A Quill Delta of inserts, as an array or as an object with `ops`.
      type: [array, object]
    Manuscript:
      type: object
      properties:
        name: { type: string }
        cut: { type: integer, description: The newest. }
        title: { type: string }
        metadata: { $ref: "#/components/schemas/Metadata" }
        stored_bytes: { type: integer, description: Of one copy. }
        versions: { type: integer, description: "How many are stored. One from a deletion of the last few minutes may not be yet." }
        version_bytes: { type: integer, description: What they take besides stored_bytes. }
        images: { type: integer }
        image_bytes: { type: integer }
        edits_since_cut: { type: integer }
        connected: { type: integer, description: Laptops. }
        pins:
          type: array
          items:
            type: object
            properties:
              laptop: { type: string }
              name: { type: string }
              cut: { type: integer, description: The oldest that it holds. }
              since: { type: string, format: date-time, description: When it was last granted a cut. }
              expires: { type: string, format: date-time, description: When it may be released if the laptop stays silent. Absent if it asked for no expiry. }
              cold: { type: boolean, description: "Only the service keeps what it needs, so it costs co-editors nothing." }
              connected: { type: boolean, description: "The laptop is connected to this manuscript now. Only a `GET` says so." }
              cut_bytes: { type: integer, description: Only from `costlyPins` with `by_cut`. }
        samples:
          type: array
          description: Storage at some of the cuts, the newest last.
          items:
            type: object
            properties:
              time: { type: string, format: date-time }
              stored_bytes: { type: integer }
              uncompacted_bytes: { type: integer }
    Version:
      type: object
      properties:
        id: { type: integer }
        reason: { enum: [named, deletion, gathered, import, restore, fallback, export, hour], description: "A `gathered` one has the words of many large deletions, all still in place." }
        name: { type: string, description: Only if it is named. }
        author: { type: string, description: "Who named it, or whose change it precedes." }
        time: { type: string, format: date-time, description: "When it was stored; with `until`, since when the text read so." }
        until: { type: string, format: date-time, description: "Only for one from the end of an hour: when the text next changed." }
        expires: { type: string, format: date-time, description: Absent if it is named. }
        length: { type: integer, description: Characters. }
        stored_bytes: { type: integer, description: "Of its difference from an earlier version, or of all of it." }
        other_book: { type: boolean, description: "It is of an earlier or later book of this name, as can happen after a restore. Only admins get such a version." }
        subjects:
          type: array
          items: { type: string }
          description: |
            Whose edits it has beyond the last earlier version that is still kept and has this field. It is absent from the body of an
            import, from an earlier release's version, and if the manuscript knows over 1,000 laptops that have edited it.
        perhaps_others: { type: boolean, description: "The list may lack some: beyond 200, after a recovery, or once 128 laptops and imports have joined, as those that have left are then forgotten." }
    Revocation:
      type: object
      description: Give either `id` or `subject`.
      properties:
        id: { type: string, description: A token's `jti`. }
        subject: { type: string }
        time: { type: string, format: date-time, readOnly: true }
        sharer: { type: string, readOnly: true, description: "Whose link it was, if it was withdrawn by `unshare`." }
        via: { type: string, readOnly: true, description: "If a guest withdrew it, the id of the sharer's link from which theirs came." }
        call: { type: string, readOnly: true, description: "A hash of the request, if that had an Idempotency-Key." }
        amends: { type: boolean, readOnly: true, description: "A server has added this one, for a token that a wrong clock had let escape an earlier one." }
