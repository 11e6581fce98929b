openapi: 3.1.0
info:
  title: Sparecast
  version: 0.5.0
  summary: Live transcoding to HLS on preemptible workers.
  description: |
    Any server accepts any request. An error is JSON with an `error` field. Status 503 means that the
    request may be retried, on any server. A request body with an unknown field is refused.
    For channels, viewers, pools, tokens and backups, a malformed query gets 400. So does an unknown parameter of a write or of the channel list.
    Channels, ladders, pools, settings and drains have a version, served as `ETag`, which every accepted write raises, even one that changes nothing, except an unconditional one of only viewer counts.
  license: {name: MIT, identifier: MIT}
servers:
  - url: http://127.0.0.1:8100
    description: The first server of `sparecast dev`. A cluster from `sparecast init` uses HTTPS.
security:
  - adminToken: []
tags:
  - {name: channels, description: The channels and their stream keys.}
  - {name: recordings, description: "Recordings, clips, and the evidence of bans."}
  - {name: ingest, description: Publishing over HTTP. RTMP and SRT have their own listeners.}
  - {name: playback, description: "HLS and a player. The routes under /hls/ are also on the viewer listener, and allow any origin. If the cluster has an origin secret, they need it in `Sparecast-Origin-Secret`, or on the main listener an admin token. Each route of a channel also takes the element `t~TOKEN/` after its name, without which a signed channel answers 403."}
  - {name: access, description: Tokens and worker pools.}
  - {name: cluster, description: "Status, servers and backups."}
  - {name: workers, description: The routes that `sparecast worker` uses.}
  - {name: monitoring, description: "Probes, metrics and the dashboard's files."}

paths:
  /v1/channels:
    get:
      operationId: listChannels
      tags: [channels]
      summary: List a page of channels
      parameters:
        - {name: search, in: query, description: "A part of the name, in any case.", schema: {type: string}}
        - {name: live, in: query, schema: {type: boolean}}
        - name: sort
          in: query
          description: "`natural` orders the numbers in names by value. With `viewers`, most viewers first; a count that changes between pages may repeat or skip its channel."
          schema: {type: string, enum: [name, natural, viewers], default: name}
        - {name: after, in: query, description: The `next` of the previous page., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 25000, default: 100}}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [channels, total]
                properties:
                  channels: {type: array, items: {$ref: "#/components/schemas/Channel"}}
                  total: {type: integer, description: Matches on all pages.}
                  next: {type: string, description: Absent on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}:
    parameters: [{$ref: "#/components/parameters/channel"}]
    put:
      operationId: putChannel
      tags: [channels]
      summary: Create or update a channel
      description: Lifting a ban, making a signed channel or its saved media public, changing the key and creating a deleted channel again need a precondition (428).
      parameters:
        - {$ref: "#/components/parameters/ifMatch"}
        - {name: If-None-Match, in: header, description: Answers 412 if the channel exists., schema: {type: string, enum: ["*"]}}
        - {$ref: "#/components/parameters/requestID"}
        - name: must_exist
          in: query
          description: Answers 404 instead of creating the channel.
          schema: {type: boolean, default: false}
      requestBody:
        description: An absent field keeps its value. During an upgrade from 0.3, `latency_mode`, `record`, `playback_policy`, `ladder` and `max_bitrate` get 409 unless they have their defaults.
        content:
          application/json:
            schema:
              type: object
              properties:
                viewers: {type: integer, minimum: 0, maximum: 1000000000, description: "Among equal priorities, channels with fewer viewers are shed first."}
                priority: {type: integer, minimum: -1000000, maximum: 1000000, description: A higher value loses each rendition later.}
                protected: {type: boolean, description: Is shed only after all unprotected channels have only their lowest rendition. 409 during an upgrade from 0.2.}
                latency_mode: {type: string, enum: [standard, low, default], description: "From the next broadcast on, but one that continues playlists with parts keeps `low`. `default` follows the servers' setting, as a new channel does."}
                record: {type: boolean, description: "Records each broadcast. 409 without `archive.url`."}
                playback_policy: {type: string, enum: [public, signed], description: "A signed channel's media needs a playback token. What it saves keeps needing one after it becomes public."}
                open_saved_media: {type: boolean, description: "Makes public all that the channel has saved while it was signed. 400 unless the channel is or becomes public."}
                ladder: {type: string, description: "A ladder's name or `default`, from the next broadcast on. 400 if it does not exist."}
                max_bitrate: {type: integer, minimum: 0, maximum: 1000000000, description: "Bits per second: at least 100000, or 0 for no limit. A segment that exceeds it by more than a tenth plus one second's bits gets 413, or ends its stream with the reason in `last_disconnect`. A stream keeps the value of its start."}
                disabled: {type: boolean, description: Disconnects the publisher and stops playback.}
                stream_key: {type: string, pattern: '^[A-Za-z0-9_-][A-Za-z0-9_.~-]{7,127}$', description: "Generated if absent at creation. Choose a random one, since it is stored as an unsalted SHA-256. 409 if another channel has it."}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        "201": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getChannel
      tags: [channels]
      summary: Get a channel with its input status and recent segments
      parameters:
        - {name: settings_only, in: query, description: "Omits the input status and segments, so the channel's owner is not asked.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The channel.
          headers: {ETag: {$ref: "#/components/headers/ETag"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ChannelDetail"}}}
        "404": {$ref: "#/components/responses/Error", description: "The channel does not exist. The response has an `ETag`, for `If-Match` of its creation."}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteChannel
      tags: [channels]
      summary: Delete a channel
      description: A channel that was created again after a deletion needs a precondition (428).
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/requestID"}]
      responses:
        "204": {description: The channel is deleted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}/history:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getChannelHistory
      tags: [channels]
      summary: Get the outcomes of a channel's segments in the last 15 minutes
      responses:
        "200":
          description: The history, on the clock of the server that answers.
          content:
            application/json:
              schema:
                type: object
                required: [from, to, renditions, runs]
                properties:
                  from: {type: string, format: date-time}
                  to: {type: string, format: date-time}
                  renditions: {type: array, items: {type: string}, description: Lowest first.}
                  segments_error: {type: string, description: "Present if the channel's owner did not answer. `unrecorded` may then lack the newest segments."}
                  unrecorded:
                    type: array
                    description: Segments whose outcomes no server knows, oldest first. An element for the source stands for all playlists.
                    items:
                      type: object
                      required: [name, first_sequence, count, after, before, description]
                      properties:
                        name: {type: string}
                        first_sequence: {type: integer}
                        count: {type: integer}
                        after: {type: string, format: date-time}
                        before: {type: string, format: date-time}
                        description: {type: string}
                  missing_servers: {type: array, items: {type: string}, description: The periods in which these owned the channel are absent.}
                  runs:
                    type: array
                    description: Consecutive segments with one outcome in one rendition or the source, oldest first.
                    items:
                      type: object
                      required: [name, state, first_sequence, count, first_time, last_time]
                      properties:
                        name: {type: string}
                        state: {type: string, enum: [published, gap, not_applicable]}
                        reason: {type: string, enum: [deadline, shed, input]}
                        fallback: {type: string}
                        first_sequence: {type: integer}
                        count: {type: integer}
                        first_time: {type: string, format: date-time}
                        last_time: {type: string, format: date-time}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}/health:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getChannelHealth
      tags: [channels]
      summary: Get how a channel's source has arrived in about the last 20 s
      description: A read token suffices, and a page of any origin may ask.
      responses:
        "200":
          description: The health. Its numbers are 0 while the channel is offline.
          content:
            application/json:
              schema:
                type: object
                required: [channel, state, arrival_rate, bitrate, frame_rate, keyframe_interval_seconds, dropped_frames, warnings]
                properties:
                  channel: {type: string}
                  state: {type: string, enum: [healthy, starving, offline, disabled], description: "`starving`: no segment for 8 s, or two intervals in a row below 0.9 of real time."}
                  arrival_rate: {type: number, description: Seconds of media that arrive in a second; 0 before the second segment.}
                  bitrate: {type: integer, description: "Bits per second of media, as stored in MPEG-TS."}
                  frame_rate: {type: number, description: Frames that have arrived per second of media.}
                  nominal_frame_rate: {type: number, description: "The rate of the usual step between frames. Beyond 30% of drops, it is the mean rate."}
                  dropped_frames: {type: integer, description: "Frames that the nominal rate implies within `measured_seconds`, and that have not arrived."}
                  discontinuities: {type: integer, description: Reconnects and jumps of the timestamps.}
                  measured_seconds: {type: number}
                  silence_seconds: {type: number, description: Since the last segment.}
                  pace: {type: string, enum: [steady, uncertain, starving], description: "`uncertain` follows the first segment or a single stall."}
                  width: {type: integer}
                  height: {type: integer}
                  keyframe_interval_seconds: {type: number, description: A change can take a minute to show.}
                  warnings: {type: array, items: {type: string}}
                  last_disconnect: {type: object, description: As in the channel.}
        default: {$ref: "#/components/responses/Error"}
    options:
      operationId: getHealthPreflight
      tags: [channels]
      summary: Answer a CORS preflight request
      security: []
      responses:
        "204": {description: The request is allowed.}
  /v1/channels/{channel}/rotate-key:
    parameters: [{$ref: "#/components/parameters/channel"}]
    post:
      operationId: rotateStreamKey
      tags: [channels]
      summary: Replace the stream key with a generated one
      description: Needs a precondition (428).
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}/playback-tokens:
    parameters: [{$ref: "#/components/parameters/channel"}]
    post:
      operationId: createPlaybackToken
      tags: [access]
      summary: Sign a token for a viewer
      description: The newest generated signing key signs it. If there is none, one is generated. The token is not stored.
      requestBody:
        content: {application/json: {schema: {type: object, properties: {expires_in: {type: string, default: 1h, description: From 1s to 720h.}}}}}
      responses:
        "201":
          description: The token.
          content:
            application/json:
              schema:
                type: object
                required: [token, key_id, expires_at, playlist_url, watch_url]
                properties:
                  token: {type: string, description: "Insert `t~TOKEN/` after `/hls/{channel}/` in any URL of the channel."}
                  key_id: {type: string}
                  expires_at: {type: string, format: date-time}
                  playlist_url: {type: string}
                  watch_url: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}/recordings:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: listRecordings
      tags: [recordings]
      summary: List a channel's recordings
      parameters: [{$ref: "#/components/parameters/after"}, {$ref: "#/components/parameters/recordingLimit"}]
      responses:
        "200":
          description: The page, newest first.
          content:
            application/json:
              schema:
                type: object
                required: [recordings]
                properties:
                  recordings: {type: array, items: {$ref: "#/components/schemas/Recording"}}
                  next: {type: string, description: Absent on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}/evidence:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: listEvidence
      tags: [recordings]
      summary: List the last minutes of the source before each of a channel's bans, also for a day after its deletion, and if its name is reused
      parameters: [{$ref: "#/components/parameters/after"}, {$ref: "#/components/parameters/recordingLimit"}]
      responses:
        "200":
          description: The page, newest first.
          content:
            application/json:
              schema:
                type: object
                required: [evidence]
                properties:
                  evidence: {type: array, items: {$ref: "#/components/schemas/Recording"}}
                  next: {type: string, description: Absent on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}/clips:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: listClips
      tags: [recordings]
      summary: List a channel's clips
      parameters: [{$ref: "#/components/parameters/after"}, {$ref: "#/components/parameters/recordingLimit"}]
      responses:
        "200":
          description: The page, newest first.
          content:
            application/json:
              schema:
                type: object
                required: [clips]
                properties:
                  clips: {type: array, items: {$ref: "#/components/schemas/Recording"}}
                  next: {type: string, description: Absent on the last page.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createClip
      tags: [recordings]
      summary: Cut a clip
      description: >-
        Copies the whole segments that overlap the range, from the keyframe before it, so the clip may be a little longer. It is shorter if the media is.
        Its source may have 256 MiB, or a quarter of the server's heap. 409 without `archive.url`, for a banned channel, and without `recording` for an offline one.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_seconds]
              properties:
                duration_seconds: {type: number, minimum: 1, maximum: 120}
                recording: {type: string, description: "A recording's ID. Without it, the clip comes from the live broadcast, which need not be recorded."}
                start_seconds: {type: number, minimum: 0, description: "The position in `recording`. Without it, the clip ends with the newest saved segment."}
      responses:
        "201": {$ref: "#/components/responses/Recording"}
        default: {$ref: "#/components/responses/Error"}
  /v1/recordings/{id}:
    parameters: [{$ref: "#/components/parameters/recording"}]
    get:
      operationId: getRecording
      tags: [recordings]
      summary: Get a recording, a clip or evidence
      responses:
        "200": {$ref: "#/components/responses/Recording"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRecording
      tags: [recordings]
      summary: Delete a recording with the clips that were cut from it, a clip, or evidence
      description: Every server hides it at once. Its files are purged after 24 hours, and until then the request can be repeated. If it is in progress, the next segment starts another recording.
      responses:
        "204": {description: It is deleted.}
        default: {$ref: "#/components/responses/Error"}
  /v1/recordings/{id}/source.ts:
    parameters: [{$ref: "#/components/parameters/recording"}]
    get:
      operationId: exportSource
      tags: [recordings]
      summary: Export the source segments of a recording, a clip or evidence, also of a banned channel
      responses:
        "200": {description: "The segments as they were saved, in order.", content: {video/mp2t: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/recordings/{id}/clip.mp4:
    parameters: [{$ref: "#/components/parameters/recording"}]
    get:
      operationId: exportMP4
      tags: [recordings]
      summary: Export a clip or evidence as MP4, also of a banned channel
      responses:
        "200": {description: The source., content: {video/mp4: {}}}
        "206": {description: The requested range., content: {video/mp4: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/viewers:
    put:
      operationId: updateViewers
      tags: [channels]
      summary: Set the viewer counts of many channels
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                viewers: {type: object, description: By channel name., additionalProperties: {type: integer, minimum: 0, maximum: 1000000000}}
      responses:
        "200":
          description: The counts are stored.
          content:
            application/json:
              schema:
                type: object
                required: [updated, unknown]
                properties:
                  updated: {type: integer}
                  unknown: {type: array, description: "Names without a channel, including invalid ones.", items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/ingest/{channel}/{broadcast}/{index}:
    parameters:
      - {$ref: "#/components/parameters/channel"}
      - {$ref: "#/components/parameters/broadcast"}
      - {name: index, in: path, required: true, description: Counts from 0., schema: {type: string, pattern: '^[0-9]+(\.ts)?$'}}
    head:
      operationId: queryHedge
      tags: [ingest]
      summary: Ask whether a second upload of a slow segment is useful
      description: Unlike a refused upload with `Sparecast-Hedge`, a refusal keeps the connection. The answer takes 0.5 s, unless a server has failed and no other has an upload of the segment.
      security: [{streamKey: []}]
      responses:
        "204": {description: "Upload the segment, without `Sparecast-Hedge`."}
        "503": {description: The server is congested.}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putSegment
      tags: [ingest]
      summary: Save one source segment
      description: |
        A new broadcast follows the channel's previous one after a discontinuity. Its index 0 gets 503 until that one has ended or missed a segment.

        A segment is stored unchanged unless it needs repair. A timestamp jump inside it, or audio over 2 s from its video, is refused.
        A forward jump of up to 1 s is followed, with a warning.

        Without `exact_duration`, it lasts as long as its video, or as its audio if that is over 1 s longer (2 s with B-frames).
        A shorter gap before the next segment is a discontinuity from 0.5 s on, with a warning.

        After 408, 429 or 503, retry on any server. After `no capacity for a new broadcast`, wait a few seconds.
      security: [{streamKey: []}]
      parameters:
        - {name: Sparecast-Hedge, in: header, description: "Another attempt of this upload is in progress. A congested server answers 503 without reading the body, unless that attempt is on a failed or slow server.", schema: {type: boolean}}
        - {name: Sparecast-Start-Revision, in: header, description: "For index 0: the header of `getTimeline`. The segment replaces no broadcast that started after that answer.", schema: {type: integer}}
        - {name: takeover, in: query, description: "For index 0: replace a live broadcast. It lapses when its client has left, or 2 s later if it has neither `Sparecast-Start-Revision` nor `Content-Length`.", schema: {type: boolean}}
        - {name: needs_preroll, in: query, description: "The segment cannot be decoded without the previous one, so it must not start new playlists.", schema: {type: boolean}}
        - {name: must_continue, in: query, description: "The segment must start within 0.5 s of the channel's `end_ticks`, if it has any. A takeover first disconnects the live publisher, whose last frames change that value, so retry after 412.", schema: {type: boolean}}
        - {name: preroll_duration, in: query, description: "For MPEG-TS: seconds of earlier segments that decoding needs. Without it, an intra refresh that spans segments does not count as a keyframe.", schema: {type: number}}
        - {name: discontinuity, in: query, description: The timestamps or the format change here., schema: {type: boolean}}
        - {name: exact_duration, in: query, description: "For MPEG-TS: seconds until the next segment's first frame.", schema: {type: number}}
        - {name: keyframe_interval, in: query, description: "The source's keyframe interval in seconds.", schema: {type: number}}
        - {name: ends_in_gop, in: query, description: "For MPEG-TS: the next segment does not start with an IDR frame.", schema: {type: boolean}}
        - {name: extra_audio, in: query, description: "For MPEG-TS: the publisher has omitted an audio track.", schema: {type: boolean}}
        - {name: video_pause, in: query, description: "For the status: the input's video has paused for over 4 s. Formerly `shortened_pause`, which is still accepted.", schema: {type: boolean}}
        - {name: track_gap, in: query, description: "For the status: one track of the input has skipped time that the other has not.", schema: {type: boolean}}
        - {name: audio_overlap, in: query, description: "For the status: the input's audio timestamps have overlapped.", schema: {type: boolean}}
        - {name: parts, in: query, description: "For low latency: `SECONDS:BYTES` of each part in the body. A part lasts 0.5 to 0.58 s, or less at the segment's end. It starts with a whole frame that carries an SPS and a PPS. A segment that starts without an IDR frame holds none. Parts are never repaired.", schema: {type: string, examples: ["0.5:376000,0.5:188000"]}}
        - {name: first_part, in: query, description: "The number of the segment's parts that are saved and precede the body. The other parameters describe the body. If `reconnect_window` passes first, the segment ends with the saved parts, and the answer is 409.", schema: {type: integer}}
        - {name: open, in: query, description: "More parts will follow. It needs `accepts_parts` and an index above 0; after 412, send the whole segment. A segment that stays open for `reconnect_window` (at least 24 s) + 4.5 s ends with its saved parts; further ones get 409.", schema: {type: boolean}}
        - {name: duration, in: query, description: "Required for `application/octet-stream`: seconds.", schema: {type: number}}
        - {name: source, in: query, description: "Required for `application/octet-stream`.", schema: {type: string, examples: [1080p60]}}
      requestBody:
        required: true
        description: MPEG-TS is validated. Opaque bytes are accepted only with the synthetic encoder.
        content: {video/mp2t: {}, application/octet-stream: {}}
      responses:
        "200":
          description: An identical segment was saved before.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "201":
          description: The segment is stored on two servers and committed.
          headers:
            Sparecast-Server-Weight: {description: "Sent by a server with less capacity than the others: the share of its publishers that should stay.", schema: {type: number}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        "400": {$ref: "#/components/responses/Error", description: The segment is malformed.}
        "401": {$ref: "#/components/responses/Error", description: The stream key is wrong.}
        "404": {$ref: "#/components/responses/Error", description: The channel does not exist.}
        "409":
          description: The index has other bytes, or an index was skipped.
          content:
            application/json:
              schema:
                type: object
                required: [error, expected_index]
                properties:
                  error: {type: string}
                  expected_index: {type: integer}
        "410": {$ref: "#/components/responses/Error", description: "The broadcast was replaced or has ended, the index has expired, or the channel is disabled or was deleted within a day."}
        "412": {$ref: "#/components/responses/Error", description: "The segment starts inside a GOP, and the playlists have ended. Send one that starts with a keyframe, under this index or the next; `sparecast push` repeats the GOP. The same applies, under this index only, if the GOP began over `reconnect_window` + 48 s ago. With `must_continue`: shift the segment to the new `end_ticks`."}
        "413": {$ref: "#/components/responses/Error", description: The segment is too large.}
        "415": {$ref: "#/components/responses/Error", description: The content type or a codec is not supported.}
        "429": {$ref: "#/components/responses/Error", description: Segments arrive too fast; retry after `Retry-After`.}
        default: {$ref: "#/components/responses/Error"}
  /v1/ingest/{channel}/{broadcast}:
    parameters: [{$ref: "#/components/parameters/channel"}, {$ref: "#/components/parameters/broadcast"}]
    delete:
      operationId: endBroadcast
      tags: [ingest]
      summary: End a broadcast
      security: [{streamKey: []}]
      responses:
        "204": {description: "The broadcast has ended, now or by an earlier attempt."}
        default: {$ref: "#/components/responses/Error"}
  /v1/ingest/{channel}:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getTimeline
      tags: [ingest]
      summary: Get the timestamp from which a new broadcast should continue
      security: [{streamKey: []}]
      parameters:
        - {name: uploading, in: query, description: "The name of the live broadcast, whose next segment is on a slow link to another server. That keeps its turn for 3 s.", schema: {type: string}}
      responses:
        "204": {description: The answer with `uploading`.}
        "200":
          description: The end of the channel's playlists.
          headers:
            Sparecast-Start-Revision: {description: For the upload of index 0., schema: {type: integer}}
          content:
            application/json:
              schema:
                type: object
                properties:
                  end_ticks: {type: integer, description: The 33-bit video DTS after the newest segment. Absent if the channel is offline.}
                  pts_delay: {type: integer, description: "The ticks by which the pictures and the audio end after `end_ticks`. Absent if unknown."}
                  video_only: {type: boolean, description: "True if the playlists are live and have no audio track, else absent. Most players stop where a track appears."}
                  accepts_parts: {type: boolean, description: A new broadcast would have low latency.}
                  has_parts: {type: boolean, description: "The playlists are live and have parts. Viewers stall unless every further segment has them."}
                  sample_rate: {type: integer, description: Of the newest segment's audio. Absent if it has none.}
                  channel_count: {type: integer, description: Of the newest segment's audio. Absent if it has none.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: postStream
      tags: [ingest]
      summary: Publish a continuous MPEG-TS stream as a new broadcast
      security: [{streamKey: []}]
      parameters:
        - {name: bandwidthtest, in: query, description: "If true, the stream is authenticated and discarded, for at most 10 minutes.", schema: {type: boolean}}
        - {name: takeover, in: query, description: Replace a live publisher instead of waiting as a standby., schema: {type: boolean}}
      requestBody: {required: true, content: {video/mp2t: {}}}
      responses:
        "200":
          description: The stream has ended and its segments are saved.
          content:
            application/json:
              schema:
                type: object
                required: [broadcast, segment_count]
                properties:
                  broadcast: {type: string}
                  segment_count: {type: integer}
        "204": {description: The bandwidth test has ended.}
        "409": {$ref: "#/components/responses/Error", description: "The stream ended as a standby, so nothing was saved."}
        "410": {$ref: "#/components/responses/Error", description: "Another publisher took over, or the channel is disabled or deleted."}
        default: {$ref: "#/components/responses/Error"}

  /hls/{channel}/master.m3u8:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getMultivariantPlaylist
      tags: [playback]
      summary: Get the viewers' multivariant playlist
      description: It refers to `filled.m3u8`, or to `index.m3u8` with the setting `master_lists_gaps`.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Error"}
  /hls/{channel}/master-gaps.m3u8:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getMultivariantPlaylistWithGaps
      tags: [playback]
      summary: Get the multivariant playlist that refers to index.m3u8
      security: []
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Error"}
  /hls/{channel}/thumbnail.jpg:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getThumbnail
      tags: [playback]
      summary: Get a picture of the live broadcast
      description: >-
        It has the source's aspect ratio, at most 480x270 pixels (270x480 upright) and 64 KiB, and is replaced with each segment, so it is at most 10 s old.
        While renditions are shed or no worker runs, the last one stays.
      security: []
      responses:
        "200": {description: "Cacheable for 2 s, with an ETag.", content: {image/jpeg: {}}}
        "404": {$ref: "#/components/responses/Error", description: "The channel is offline, or its first picture has not arrived. Cacheable for 1 s."}
        "410": {$ref: "#/components/responses/Error", description: The channel is banned or deleted.}
        default: {$ref: "#/components/responses/Error"}
  /hls/{channel}/{rendition}/{playlist}:
    parameters:
      - {$ref: "#/components/parameters/channel"}
      - {name: rendition, in: path, required: true, description: "`source` or a name in the broadcast's ladder.", schema: {type: string, examples: [720p60]}}
      - name: playlist
        in: path
        required: true
        description: >-
          All list a fallback for each gap. Only `index.m3u8` marks it with `EXT-X-GAP`; the reason is in `#EXT-X-SPARECAST-GAP:REASON=...`. The last two are for Chromium's
          native player: `aligned.m3u8` ends at the same entry in every rendition, and `start.m3u8` one entry earlier. They ignore `_HLS_msn`.
          With the prefix `bN-`, as in `master.m3u8`, the playlist is that of one broadcast. Without it, it follows the newest.
          In low latency mode, `index.m3u8` and `filled.m3u8` of every variant have parts. `bN-SEQUENCE.PART.ts` is such a part. A request for the hinted one waits for it.
        schema: {type: string, pattern: '^((b[1-9][0-9]*-)?(index|filled|aligned|start)\.m3u8|b[1-9][0-9]*-[0-9]+\.[0-9]+\.ts)$'}
    get:
      operationId: getMediaPlaylist
      tags: [playback]
      summary: Get a media playlist
      security: []
      parameters:
        - {name: _HLS_msn, in: query, description: Blocks until this sequence number is listed., schema: {type: integer, minimum: 0}}
        - {name: Sparecast-Wait-Limit, in: header, description: "For proxies, on any playlist or part: the milliseconds after which a request that still waits gets 425.", schema: {type: integer, minimum: 1, maximum: 65535}}
        - {name: _HLS_part, in: query, description: "With `_HLS_msn`, blocks only until this part of that segment is listed.", schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        "425": {description: The request has reached its `Sparecast-Wait-Limit`. Repeat it.}
        "307": {description: "Only for a reload by Chromium's native player: `aligned.m3u8`."}
        default: {$ref: "#/components/responses/Error"}
  /hls/{channel}/segments/{segment}:
    parameters:
      - {$ref: "#/components/parameters/channel"}
      - {name: segment, in: path, required: true, description: From a playlist. It is never reused. A fallback may name several objects that the server joins., schema: {type: string}}
    get:
      operationId: getSegment
      tags: [playback]
      summary: Get a segment
      security: []
      responses:
        "200": {description: The immutable bytes., content: {video/mp2t: {}}}
        "206": {description: The requested range., content: {video/mp2t: {}}}
        "304": {description: The `ETag` matches.}
        default: {$ref: "#/components/responses/Error"}
  /hls/{channel}/rewind.m3u8:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getRewindPlaylist
      tags: [playback]
      summary: Get the multivariant playlist of the recording that is in progress
      description: "Its `EXT-X-SESSION-DATA` `sparecast.start` is the date of the first segment."
      security: []
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        "404": {$ref: "#/components/responses/Error", description: The channel is offline or not recorded. Cacheable for 1 s.}
        default: {$ref: "#/components/responses/Error"}
  /hls/{channel}/{recording}/{directory}/{file}:
    parameters:
      - {$ref: "#/components/parameters/channel"}
      - {name: recording, in: path, required: true, description: "`r~` and the ID of a recording or a clip. Directly below it are `master.m3u8` and a clip's `clip.mp4`.", schema: {type: string, pattern: "^r~[0-9a-f]{16}$"}}
      - {name: directory, in: path, required: true, description: "`source`, a rendition's name, or `segments`.", schema: {type: string}}
      - {name: file, in: path, required: true, description: "`index.m3u8`, `filled.m3u8`, or a segment from one of them.", schema: {type: string}}
    get:
      operationId: getRecordedFile
      tags: [playback]
      summary: Get a media playlist or a segment of a recording or a clip
      description: >-
        The playlists have type `EVENT`, and the live ones' sequence numbers, dates and gaps. What expired before it was archived
        has `#EXT-X-SPARECAST-GAP:REASON=archive`, and if that was the source, `EXT-X-GAP` in every playlist.
      security: []
      responses:
        "200": {description: The playlist or the immutable segment., content: {application/vnd.apple.mpegurl: {}, video/mp2t: {}}}
        "206": {description: The requested range., content: {video/mp2t: {}}}
        default: {$ref: "#/components/responses/Error"}
  /hls/{channel}/cache-scope:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getCacheScope
      parameters: [{name: recording, in: query, description: "The ID after `r~` in the viewer's path. The scope is `none` unless the viewer may play that recording or clip.", schema: {type: string}}]
      tags: [playback]
      summary: Check a viewer's token for an edge cache
      description: >-
        Ask with the viewer's `t~TOKEN/`, if it has one. Requests with the same scope may share cache entries, whose keys then omit the token.
        A response under a token is `private`, unless the request has the header `Sparecast-Checks-Tokens`.
      security: []
      responses:
        "204":
          description: "The answer, which may be cached as its `Cache-Control` says."
          headers:
            Sparecast-Cache-Scope:
              description: "16 hex digits, which change whenever cached media must be hidden. `none`: pass the request on, and use no cached response."
              schema: {type: string}
            Sparecast-Anonymous:
              description: "Present if the scope is that of viewers without a valid token. Remove the token from the request."
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /hls/:
    options:
      operationId: getPreflight
      tags: [playback]
      summary: Answer a CORS preflight request for any path under /hls/
      security: []
      responses:
        "204": {description: The request is allowed.}
  /watch/{channel}:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getPlayerPage
      tags: [playback]
      summary: Get a page that plays the channel
      security: []
      responses:
        "200": {description: The page., content: {text/html: {}}}
        "404": {description: The name is not valid., content: {text/html: {}}}
        default: {$ref: "#/components/responses/Error"}
  /watch/{channel}/:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: redirectToPlayerPage
      tags: [playback]
      summary: Redirect to the page without the trailing slash
      security: []
      responses:
        "301": {description: The page's relative URL is in Location.}
        "404": {description: The name is not valid., content: {text/html: {}}}
  /watch/:
    get:
      operationId: getMissingChannelPage
      tags: [playback]
      summary: Get a page that says that the address names no channel
      security: []
      responses:
        "404": {description: The page., content: {text/html: {}}}
  /watch/assets/{file}:
    parameters: [{name: file, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getPlayerFile
      tags: [playback]
      summary: Get a script, style sheet or licence of the player page
      security: []
      responses:
        "200": {description: The file., content: {"*/*": {}}}
        "404": {description: No file has that name.}

  /v1/tokens:
    get:
      operationId: listTokens
      tags: [access]
      summary: List the tokens, without their secrets
      responses:
        "200":
          description: The tokens.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createToken
      tags: [access]
      summary: Create an admin token, a join token or a read token
      description: >-
        A read token may get channels, their health and history, pools, their usage, workers and ladders. With `channel` it may get only that channel's health, and ends with the channel.
        With `pool` it may get only that pool's usage. Anything else answers 403. It is forgotten a day after its expiry.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role]
              properties:
                role: {type: string, enum: [admin, join, read]}
                pool: {type: string, description: "For a join token, a new name creates the pool."}
                channel: {type: string, description: Only for a read token.}
                description: {type: string, maxLength: 200, description: At most 200 bytes of UTF-8.}
                expires_in: {type: string, description: No expiry if absent., examples: [720h]}
      responses:
        "201":
          description: The token with its secret, which cannot be read again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: revokeToken
      tags: [access]
      summary: Revoke a token
      responses:
        "204": {description: The token is revoked.}
        "409": {$ref: "#/components/responses/Error", description: It is the last admin token without expiry.}
        default: {$ref: "#/components/responses/Error"}
  /v1/signing-keys:
    get:
      operationId: listSigningKeys
      tags: [access]
      summary: List the keys that verify playback tokens, oldest first
      responses:
        "200":
          description: The keys, also revoked ones.
          content: {application/json: {schema: {type: object, required: [signing_keys], properties: {signing_keys: {type: array, items: {$ref: "#/components/schemas/SigningKey"}}}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createSigningKey
      tags: [access]
      summary: Generate a key pair, or import a public key
      description: >-
        A playback token is a JWT of at most 1,024 bytes, with the algorithm ES256 and the key's `id` as the header `kid`.
        Its claims are `sub` (the channel's name), `exp`, and optionally `nbf` and `channel_id`. Without `channel_id`, it also admits to a later channel of that name.
        A restore keeps the keys, but gives channels new IDs.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                public_key: {type: string, description: A P-256 key in PEM. Omit it to generate a pair.}
                description: {type: string, maxLength: 200}
      responses:
        "201":
          description: The key.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/SigningKey"}]
                properties:
                  private_key: {type: string, description: "Of a generated pair, as PKCS #8 in PEM. It cannot be read again."}
        default: {$ref: "#/components/responses/Error"}
  /v1/signing-keys/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: revokeSigningKey
      tags: [access]
      summary: Revoke a key and all its tokens for good
      responses:
        "204": {description: The key is revoked.}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    post:
      operationId: addRevocations
      tags: [access]
      summary: Revoke tokens and signing keys, also those that a later restore adds
      description: "`sparecast restore` first sends the `revoked-tokens.json` beside its client file. A list that leaves no admin token without expiry gets 409."
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {revocations: {$ref: "#/components/schemas/Revocations"}}}}}
      responses:
        "204": {description: The revocations are stored.}
        default: {$ref: "#/components/responses/Error"}
  /v1/seed:
    post:
      operationId: addSeed
      tags: [access]
      summary: Give a cluster the operator's tokens and revocations
      description: >-
        Accepted while the cluster has no valid admin token, and once after its servers' files have seeded it; until then, admin responses have
        `Sparecast-Seed: pending`. The commands call this by themselves. The body may have 1 MiB. A revoked token stays revoked.
      security: [{seedProof: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [admin_token], properties: {admin_token: {type: string}, join_token: {type: string, description: For the pool `default`.}, revocations: {$ref: "#/components/schemas/Revocations"}}}}}
      responses:
        "204": {description: The tokens are stored.}
        "409": {$ref: "#/components/responses/Error", description: The cluster has a valid admin token and no pending seed.}
        default: {$ref: "#/components/responses/Error"}
  /v1/channels/{channel}/thumbnail:
    parameters: [{$ref: "#/components/parameters/channel"}]
    get:
      operationId: getChannelThumbnail
      tags: [channels]
      summary: Get the picture at `thumbnail_url` without a playback token or origin secret
      responses:
        "200": {description: No cache may store it., content: {image/jpeg: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ladders:
    get:
      operationId: listLadders
      tags: [channels]
      summary: List the ladders
      responses:
        "200":
          description: "`default`, which is the configuration's, and then the named ones."
          content: {application/json: {schema: {type: object, required: [ladders], properties: {ladders: {type: array, items: {$ref: "#/components/schemas/Ladder"}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ladders/{name}:
    parameters: [{name: name, in: path, required: true, description: "`default` can only be read.", schema: {$ref: "#/components/schemas/Name"}}]
    get:
      operationId: getLadder
      tags: [channels]
      summary: Get a ladder
      responses:
        "200": {$ref: "#/components/responses/Ladder"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putLadder
      tags: [channels]
      summary: Create or replace a ladder
      description: >-
        A channel selects it with its field `ladder`. Playlists keep the ladder of their first segment until they end, also through reconnects and takeovers.
        One cut line sheds the renditions of all ladders by falling width x height x frame_rate, and never a ladder's lowest.
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {name: If-None-Match, in: header, description: Answers 412 if the ladder exists., schema: {type: string, enum: ["*"]}}, {$ref: "#/components/parameters/requestID"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Ladder"}}}}
      responses:
        "200": {$ref: "#/components/responses/Ladder"}
        "201": {$ref: "#/components/responses/Ladder"}
        "400": {$ref: "#/components/responses/Error", description: "A field is invalid, or the lowest video rendition has more pixels per second than the default ladder's."}
        "409": {$ref: "#/components/responses/Error", description: "There are 64 ladders, or a server still runs release 0.3."}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteLadder
      tags: [channels]
      summary: Delete a ladder
      description: Running broadcasts keep it.
      parameters: [{$ref: "#/components/parameters/ifMatch"}]
      responses:
        "204": {description: It is deleted.}
        "409": {$ref: "#/components/responses/Error", description: A channel's field `ladder` names it.}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools:
    get:
      operationId: listPools
      tags: [access]
      summary: List the worker pools
      responses:
        "200":
          description: The pools.
          content:
            application/json:
              schema:
                type: object
                required: [pools]
                properties:
                  pools: {type: array, items: {$ref: "#/components/schemas/Pool"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}:
    parameters: [{name: pool, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}]
    get:
      operationId: getPool
      tags: [access]
      summary: Get a pool
      responses:
        "200": {$ref: "#/components/responses/Pool"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putPool
      tags: [access]
      summary: Disable or enable a pool
      description: Enabling a disabled pool needs a precondition (428).
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/requestID"}]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [disabled], properties: {disabled: {type: boolean}}}}}
      responses:
        "200": {$ref: "#/components/responses/Pool"}
        default: {$ref: "#/components/responses/Error"}
  /v1/pools/{pool}/usage:
    parameters: [{name: pool, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}]
    get:
      operationId: getPoolUsage
      tags: [access]
      summary: Get the core-seconds that a pool has lent
      description: >-
        Usage is recorded every 5 s, later kept by the minute, and after 15 minutes by the hour, for at least 400 days. A bound within such a period gets its share, so adjacent intervals add up.
        A server's crash loses its last 5 s, or 5 s for each 20 pools. A backup holds no usage.
      parameters:
        - {name: from, in: query, description: "An RFC 3339 time, or a date in UTC. Default: the first record.", schema: {type: string}}
        - {name: to, in: query, description: "Likewise, and excluded. Default: now.", schema: {type: string}}
      responses:
        "200":
          description: The usage.
          content:
            application/json:
              schema:
                type: object
                required: [pool, from, to, core_seconds]
                properties:
                  pool: {type: string}
                  from: {type: string, format: date-time}
                  to: {type: string, format: date-time}
                  core_seconds:
                    type: object
                    required: [lent, used, discarded]
                    properties:
                      lent: {type: number, description: The slots that workers claimed while they were heard.}
                      used: {type: number, description: "Slot time of results that arrived while their job was open, and of checks."}
                      discarded: {type: number, description: "Slot time of attempts that were cancelled, late, failed or lost."}
        default: {$ref: "#/components/responses/Error"}
  /v1/workers:
    get:
      operationId: listWorkers
      tags: [access]
      summary: List a page of the attached workers, by ID
      parameters:
        - {name: pool, in: query, schema: {type: string}}
        - {name: search, in: query, description: "A part of the name, in any case.", schema: {type: string}}
        - {name: after, in: query, description: "The previous page's `next`.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 25000, default: 100}}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [workers, total]
                properties:
                  total: {type: integer}
                  next: {type: string, description: Absent on the last page.}
                  missing_servers: {type: array, items: {type: string}, description: "Servers that did not answer, whose workers are missing."}
                  workers:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {type: string}
                        name: {type: string}
                        pool: {type: string}
                        server: {type: string}
                        state: {type: string, enum: [active, silent, leaving, on_trial]}
                        slot_count: {type: integer}
                        job_count: {type: integer, description: Bundles that occupy a slot or wait for one.}
                        encoder: {type: string, description: "The program that encodes, such as `sparecast-encoder` or `ffmpeg`, or else the cluster's `encoder.kind`."}
                        fallback_reason: {type: string, description: Why the worker does not use `sparecast-encoder`.}
                        connected_seconds: {type: integer, description: To this server.}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      tags: [cluster]
      summary: Get the cluster as the answering server sees it, also without a quorum
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status/history:
    get:
      operationId: getStatusHistory
      tags: [cluster]
      summary: Get the samples of the last ten minutes, as far as a server has kept them
      responses:
        "200":
          description: The samples, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [interval_seconds, samples]
                properties:
                  interval_seconds: {type: number}
                  samples: {type: array, items: {$ref: "#/components/schemas/Sample"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}/drain:
    parameters: [{$ref: "#/components/parameters/server"}]
    get:
      operationId: getDrain
      tags: [cluster]
      summary: Get whether a running server drains
      responses:
        "200": {$ref: "#/components/responses/DrainState"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: drainServer
      tags: [cluster]
      summary: Move a server's shards and workers to the others
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/requestID"}]
      responses:
        "200": {$ref: "#/components/responses/DrainState"}
        "409": {$ref: "#/components/responses/Error", description: "The server is not running, fewer than two with a writable disk would remain, or its stop would end etcd's quorum."}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: resumeServer
      tags: [cluster]
      summary: End a server's drain
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/requestID"}]
      responses:
        "200": {$ref: "#/components/responses/DrainState"}
        default: {$ref: "#/components/responses/Error"}
  /v1/servers/{name}:
    parameters: [{$ref: "#/components/parameters/server"}]
    delete:
      operationId: removeServer
      tags: [cluster]
      summary: Forget a stopped server
      responses:
        "204": {description: The server is removed.}
        "409": {$ref: "#/components/responses/Error", description: The server is running.}
        default: {$ref: "#/components/responses/Error"}
  /v1/metadata/recover:
    post:
      operationId: recoverMetadata
      tags: [cluster]
      summary: Resume without an unreachable etcd member that may hold the last commits
      description: Commits that only an unreachable member holds are lost. A server that has started without a quorum accepts the admin tokens that it knew when it last ran.
      parameters:
        - {name: Sparecast-Recovery-Proof, in: header, description: "The hexadecimal HMAC-SHA256 of `recover` under the cluster secret. A server that has saved no tokens, as after release 0.2, needs it beside its configured admin token.", schema: {type: string}}
        - {name: accept_data_loss, in: query, required: true, schema: {type: boolean, enum: [true]}}
      responses:
        "204": {description: The metadata store has a leader.}
        "409": {$ref: "#/components/responses/Error", description: "The members need no operator, or fewer than a majority are reachable."}
        default: {$ref: "#/components/responses/Error"}
  /v1/settings:
    get:
      operationId: getSettings
      tags: [cluster]
      summary: Get the cluster-wide settings that can change without a restart
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putSettings
      tags: [cluster]
      summary: Override keys of the configuration on all servers
      description: >-
        A change of `allow_direct_playback` to anything but false needs a precondition (428).
        An absent key keeps its value, and the string `default`, for a key of any type, restores that of the servers' configuration. A key may also be dotted, as `webhook.url`.
        Backups hold the overrides in clear, so a `webhook.url` with a user or a query gets 400; it belongs in the configuration.
        Servers apply a change at once. For `encoder.ffmpeg` and `encoder.synthetic`, workers reconnect, about 2% of them each second. 409 during an upgrade from 0.3.
      parameters: [{$ref: "#/components/parameters/ifMatch"}, {$ref: "#/components/parameters/requestID"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
      responses:
        "200": {$ref: "#/components/responses/Settings"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: createBackup
      tags: [cluster]
      summary: Get the channels, pools and tokens, with hashes instead of secrets
      responses:
        "200":
          description: The backup.
          content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/restore:
    post:
      operationId: restoreBackup
      tags: [cluster]
      summary: Add the content of a backup
      description: Creates the missing channels also in a cluster that is in use, but by default none that was deleted. A channel gets the backup's recordings only if it has its origin or stream key, and its read tokens only with that key. Another channel of the name is overwritten only with `skip_deleted=false`, and never if it replaced a deleted one. To lift a ban, change a key, open media, enable a pool or revive a deleted channel, repeat the request with the `ETag` of its 428 in `If-Match`; it then gets 412 if that record has changed since. What the backup or the cluster has hidden stays hidden, with its clips. If the archive is unreachable (503) or an upgrade is incomplete (409), the channels are restored, and a later repetition adds the recordings. The body may take any time while it progresses. `sparecast restore` sends a large backup's `recordings`, with their channels, and its `usage` in further requests.
      parameters:
        - name: on_conflict
          in: query
          description: Applies to a channel, pool or ladder that exists with other settings, to a setting that differs from the value in effect in a cluster with channels, and to an archive that lacks the backup's newest recordings.
          schema: {type: string, enum: [fail, skip, overwrite], default: fail}
        - name: skip_deleted
          in: query
          description: Skips a channel that was deleted within the last day. If the cluster and the backup are both older, a missing channel is a conflict. `false` creates them all, with their old keys, and adds the recordings that a newer, restored backup lacks.
          schema: {type: boolean, default: true}
        - name: replaces_original
          in: query
          description: Confirms that the clusters of this and all earlier restores are gone. Until 24 hours later, no restored recording is purged. Without it, a new or emptied cluster does not get the backup's `webhook.url`. The backup may have only its `version`.
          schema: {type: boolean, default: false}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}
      responses:
        "200":
          description: The records of the backup, counted by what happened to them.
          content:
            application/json:
              schema:
                type: object
                required: [created, unchanged, skipped, overwritten]
                properties:
                  created: {type: integer}
                  unchanged: {type: integer}
                  skipped: {type: integer}
                  overwritten: {type: integer}
                  recordings: {type: object, additionalProperties: {type: integer}, description: "The part of the four counts that is for recordings, clips and evidence."}
                  warnings: {type: array, items: {type: string}, description: "What was not restored or differs from the original, and what to do."}
        default: {$ref: "#/components/responses/Error"}
  /v1/archive/orphans:
    get:
      operationId: listOrphans
      tags: [cluster]
      summary: List the archive's directories that belong to no recording, clip or evidence
      description: They were written after a restored backup, or by another cluster. This cluster neither plays nor purges them.
      parameters:
        - {name: after, in: query, description: The previous page's `next`., schema: {type: string}}
      responses:
        "200":
          description: A page, which may be empty although another follows.
          content:
            application/json:
              schema:
                type: object
                required: [directories]
                properties:
                  directories: {type: array, items: {type: string}, description: Each is `CHANNEL/ID`.}
                  next: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/worker/session:
    get:
      operationId: openWorkerSession
      tags: [workers]
      summary: Open a worker's control stream
      security: [{joinToken: []}]
      parameters:
        - {name: Sparecast-Protocol, in: header, required: true, description: The supported versions., schema: {type: string, examples: [1-1]}}
        - {name: Sparecast-Worker, in: header, required: true, schema: {$ref: "#/components/schemas/Name"}}
        - {name: Sparecast-Instance, in: header, required: true, description: A random hexadecimal number for each process., schema: {type: string}}
        - {name: Sparecast-New-Worker, in: header, description: Set by a process that has never been assigned a job., schema: {type: string}}
        - {name: Sparecast-Unreachable, in: header, description: A server to which the worker has repeatedly failed to move., schema: {type: string}}
      responses:
        "101": {description: The connection is a WebSocket.}
        "403": {$ref: "#/components/responses/Error", description: The pool is disabled or the worker is quarantined.}
        "426": {$ref: "#/components/responses/Error", description: No protocol version is shared.}
        default: {$ref: "#/components/responses/Error"}
  /v1/worker/input/{index}:
    parameters: [{name: index, in: path, required: true, description: The position among the bundle's inputs., schema: {type: integer, minimum: 0}}]
    get:
      operationId: getJobInput
      tags: [workers]
      summary: Get a source segment of a bundle
      security: [{capability: []}]
      responses:
        "200": {description: "The segment, or the part that the bundle's slice needs. Sparecast-Checksum has its XXH3-64.", content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/worker/result:
    put:
      operationId: putJobResult
      tags: [workers]
      summary: Deliver the results of a bundle, concatenated, lowest rendition first
      security: [{capability: []}]
      parameters:
        - {name: Sparecast-Results, in: header, required: true, description: "SIZE:XXH3-64 (hexadecimal) of each result, separated by commas.", schema: {type: string}}
        - {name: Sparecast-Encode-Time, in: header, required: true, description: "The duration of the encode, such as 2.5s.", schema: {type: string}}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200": {description: "`outcomes` has a `status` per result: 201 if committed (with `repeat` if an earlier upload of the worker had committed the same bytes), 202 if it waits for other slices, 410 if its job is closed.", content: {application/json: {}}}
        "410": {$ref: "#/components/responses/Error", description: All jobs of the bundle are closed.}
        "413": {$ref: "#/components/responses/Error", description: A result is far above its bitrate.}
        "422": {$ref: "#/components/responses/Error", description: A result is invalid.}
        default: {$ref: "#/components/responses/Error"}
  /v1/worker/thumbnail:
    put:
      operationId: putThumbnail
      tags: [workers]
      summary: Deliver the thumbnail that the server requested with a bundle
      security: [{capability: []}]
      requestBody: {required: true, content: {image/jpeg: {}}}
      responses:
        "200": {description: "The cluster has this picture, or that of a later segment."}
        "422": {$ref: "#/components/responses/Error", description: "The body is no baseline JPEG image without metadata, has other dimensions than the source's thumbnail, or exceeds 64 KiB."}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: getLiveness
      tags: [monitoring]
      summary: Check that the process answers
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
  /readyz:
    get:
      operationId: getReadiness
      tags: [monitoring]
      summary: Check that the server should get new clients
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        "503": {$ref: "#/components/responses/Error", description: "The server is starting, draining or without a quorum."}
  /metrics:
    get:
      operationId: getMetrics
      tags: [monitoring]
      summary: Get this server's Prometheus metrics
      description: If the cluster has an origin secret, the bearer token must be that secret or an admin token.
      security: []
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
  /:
    get:
      operationId: getDashboard
      tags: [monitoring]
      summary: Get the dashboard, which asks for an admin token
      security: []
      responses:
        "200": {description: The page., content: {text/html: {}}}
  /dashboard/{file}:
    parameters: [{name: file, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getDashboardFile
      tags: [monitoring]
      summary: Get a script, style sheet or image of the dashboard
      security: []
      responses:
        "200": {description: The file., content: {"*/*": {}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    adminToken: {type: http, scheme: bearer, description: From `sparecast init` or `POST /v1/tokens`.}
    streamKey: {type: http, scheme: bearer, description: The channel's stream key.}
    joinToken: {type: http, scheme: bearer, description: A token of a worker pool.}
    seedProof: {type: http, scheme: bearer, description: "The hexadecimal HMAC-SHA256, under the cluster secret, of `seed`, `admin_token` and `join_token`, joined by newlines."}
    capability: {type: http, scheme: bearer, description: Sent with each assignment; valid only for that bundle.}

  parameters:
    channel: {name: channel, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    broadcast: {name: broadcast, in: path, required: true, description: Chosen by the publisher., schema: {$ref: "#/components/schemas/Name"}}
    recording: {name: id, in: path, required: true, description: "The ID of a recording, a clip or evidence.", schema: {type: string}}
    after: {name: after, in: query, description: The `next` of the previous page., schema: {type: string}}
    recordingLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    server: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    ifMatch: {name: If-Match, in: header, description: "Answers 412 unless it lists the current `ETag`. `*` requires only existence, and lets the write apply late.", schema: {type: string}}
    requestID:
      name: Sparecast-Request-Id
      in: header
      description: Random, and the same in all attempts of one write. While that write is the latest, its retry succeeds and changes nothing.
      schema: {type: string, maxLength: 64}

  headers:
    ETag: {description: The version., schema: {type: string}}

  responses:
    Error:
      description: "400: invalid request. 401: wrong token or key. 404: no such resource. 409: conflict. 412: the precondition failed. 428: a precondition is required. 503: retry on any server."
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string}}}}}
    Channel:
      description: The channel; status 201 if it was created.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Channel"}}}
    Ladder:
      description: The ladder; status 201 if it was created.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Ladder"}}}
    Pool:
      description: The pool.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}
    Settings:
      description: The values in effect on the answering server.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}
    Playlist:
      description: The playlist, which may be cached for 1 s.
      content: {application/vnd.apple.mpegurl: {}}
    Recording:
      description: The recording, clip or evidence.
      content: {application/json: {schema: {$ref: "#/components/schemas/Recording"}}}
    DrainState:
      description: The server's state.
      headers: {ETag: {$ref: "#/components/headers/ETag"}}
      content: {application/json: {schema: {type: object, required: [draining], properties: {draining: {type: boolean}}}}}
    Probe:
      description: The check passed.
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}}}

  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$"}
    Work: {type: number, description: "Output pixels per second, weighted by each rendition's measured cost."}
    Receipt:
      type: object
      required: [sequence]
      properties:
        sequence: {type: integer, description: The segment's sequence number in every playlist.}
        accepts_parts: {type: boolean, description: The broadcast has low latency.}
    Channel:
      type: object
      required: [name, id, viewers, priority, protected, disabled, live, thumbnail_url, latency_mode, record, playback_policy, ladder, max_bitrate]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        id: {type: string, description: Random; a recreated channel has another.}
        viewers: {type: integer}
        priority: {type: integer}
        protected: {type: boolean}
        disabled: {type: boolean}
        live: {type: boolean}
        started_at: {type: string, format: date-time, description: "The start of the live broadcast, which a reconnect does not change. Absent while the channel is offline."}
        thumbnail_url: {type: string, description: "A path, which answers 404 while the channel is offline."}
        latency_mode: {type: string, enum: [standard, low], description: "Of the next broadcast: the channel's own, or else the servers' setting."}
        record: {type: boolean}
        playback_policy: {type: string, enum: [public, signed]}
        ladder: {type: string}
        max_bitrate: {type: integer}
        stream_key: {type: string, description: Only in the response to the request that set it.}
        srt_passphrase: {type: string, description: "Comes with stream_key, and changes with it. The credential of encrypted SRT, whose stream ID is the channel's name."}
    Ladder:
      type: object
      required: [renditions]
      properties:
        name: {$ref: "#/components/schemas/Name", description: Optional in a request.}
        renditions:
          type: array
          description: 1 to 8 video renditions, lowest first, and at most one with `audio_only`. Sizes and frame rates are upper bounds; a rendition that is not below the source is left out.
          items:
            type: object
            required: [name]
            properties:
              name: {type: string, pattern: "^[a-z0-9][a-z0-9_-]{0,31}$", description: "Its path element; neither `source` nor `segments`."}
              width: {type: integer, minimum: 16, maximum: 4096, description: The longer side.}
              height: {type: integer, minimum: 16, maximum: 2304}
              frame_rate: {type: number, minimum: 1}
              bitrate: {type: integer, minimum: 10000, maximum: 50000000, description: Video bits per second.}
              audio_only: {type: boolean, description: "Replaces the four numbers. The variant has the source's audio, needs no worker, is never shed, and is listed last in `master.m3u8` if the source has audio."}
    ChannelDetail:
      allOf: [{$ref: "#/components/schemas/Channel"}]
      type: object
      required: [segments]
      properties:
        broadcast_ladder: {type: string, description: "The name of the ladder that `segments` have; `ladder` is that of the next broadcast."}
        input: {$ref: "#/components/schemas/Input"}
        last_disconnect:
          type: object
          description: Why a publisher was last disconnected or refused.
          required: [time, reason]
          properties:
            time: {type: string, format: date-time}
            reason: {type: string}
            broadcast: {type: string, description: Absent if none of the publisher's segments was saved.}
        broadcast: {type: string}
        end_reason: {type: string, description: "Why `broadcast` has ended, for an operator. Absent while the channel is live."}
        segments: {type: array, description: Oldest first., items: {$ref: "#/components/schemas/Segment"}}
        segments_error: {type: string, description: Present if the channel's owner did not answer.}
        standby_count: {type: integer, description: Streams that wait for the live one to end; absent if there are none.}
        silence_seconds: {type: integer, description: Time since the last segment of a live channel; present only above 8 s.}
    Input:
      type: object
      description: What ingest last observed. Measurements are stored again after a change of 20%, at most once a minute.
      required: [width, height, frame_rate, video_codec, bitrate, keyframe_interval_seconds]
      properties:
        protocol: {type: string, enum: [http, mpegts, rtmp, rtmps, srt]}
        server: {type: string}
        width: {type: integer}
        height: {type: integer}
        frame_rate: {type: number}
        video_codec: {type: string, description: RFC 6381 name.}
        audio_codec: {type: string, description: RFC 6381 name; absent without audio.}
        audio_sample_rate: {type: integer, description: Hz.}
        audio_channels: {type: integer}
        interlaced: {type: boolean, description: Two fields count as one frame in frame_rate.}
        full_range: {type: boolean}
        color_primaries: {type: integer, description: ITU-T H.273 code point; absent if untagged.}
        color_transfer: {type: integer, description: ITU-T H.273 code point; absent if untagged.}
        color_matrix: {type: integer, description: ITU-T H.273 code point or 255 for RGB; absent if untagged.}
        bitrate: {type: integer, description: Bits per second.}
        keyframe_interval_seconds: {type: number}
        keyframe_interval_is_minimum: {type: boolean, description: No whole GOP of that length has been seen yet.}
        slow_arrival_rate: {type: number, description: Seconds of media that arrive in a second; present while that is below 0.9.}
        latency_mode: {type: string, enum: [standard, low], description: "Of the newest segment. If the broadcast was to have low latency, a warning says why it has not."}
        warnings: {type: array, items: {type: string}}
    Segment:
      type: object
      required: [sequence, duration_seconds, size, renditions]
      properties:
        sequence: {type: integer}
        duration_seconds: {type: number}
        size: {type: integer, description: Bytes of the source.}
        discontinuity: {type: boolean}
        renditions:
          type: array
          description: Lowest first.
          items:
            type: object
            required: [name, state]
            properties:
              name: {type: string}
              state: {type: string, enum: [pending, published, gap, not_applicable], description: A rendition is not applicable if the source is no larger.}
              reason: {type: string, enum: [deadline, shed, input], description: Only for a gap.}
              fallback: {type: string, description: The rendition that is listed instead of a gap.}
              pool: {type: string}
              worker: {type: string}
    Revocations:
      type: object
      description: The content of `revoked-tokens.json`, keyed by token ID.
      additionalProperties: {type: object, properties: {revoked_at: {type: string, format: date-time}, expires_at: {type: string, format: date-time}}}
    Token:
      type: object
      required: [id, role, created_at]
      properties:
        id: {type: string}
        role: {type: string, enum: [admin, join, read]}
        pool: {type: string}
        channel: {type: string}
        description: {type: string}
        created_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
        revoked_at: {type: string, format: date-time}
        token: {type: string, description: The secret; only in the response that created it.}
        sha256: {type: string, description: The secret's hash; only in a backup.}
    Settings:
      type: object
      description: The keys have the meaning and the ranges that `sparecast.yaml` gives them.
      properties:
        retention: {type: string, examples: [2m]}
        reconnect_window: {type: string}
        commit_interval: {type: string}
        latency_mode: {type: string}
        master_lists_gaps: {type: boolean}
        allow_direct_playback: {type: boolean}
        encoder: {type: object, description: All keys but `kind`.}
        webhook: {type: object, description: "`url` needs `secrets.webhook_secret_file` on every server."}
        overridden: {type: array, items: {type: string}, readOnly: true, description: The keys that this API has set.}
    SigningKey:
      type: object
      required: [id, public_key]
      properties:
        id: {type: string}
        public_key: {type: string}
        description: {type: string}
        created_at: {type: string, format: date-time}
        revoked_at: {type: string, format: date-time}
    Pool:
      type: object
      required: [name, disabled]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        disabled: {type: boolean}
    Recording:
      type: object
      required: [id, channel, state, started_at, duration_seconds, export_url]
      properties:
        id: {type: string}
        channel: {type: string}
        state: {type: string, enum: [recording, ready]}
        started_at: {type: string, format: date-time}
        duration_seconds: {type: number, description: "While recording, 0 if the channel's owner did not answer."}
        gap_seconds: {type: number, description: The part of the duration that was lost. Absent if 0.}
        withdrawn: {type: boolean, description: "A ban has hidden it from viewers for good, because its broadcast had a segment in the `retention` before. Absent if false."}
        signed: {type: boolean, description: "Viewers need a playback token, because the channel is signed or was when this was saved. Absent if false."}
        channel_deleted: {type: boolean, description: "The evidence is that of a deleted channel, not of a later one with its name. Absent if false."}
        recording: {type: string, description: The recording that a clip was cut from.}
        playlist_url: {type: string, description: "Absent for evidence. While recording, it is the rewindable live stream."}
        mp4_url: {type: string, description: "For a clip or evidence, unless the source is synthetic or has over 4 GB. That of evidence needs an admin token. Its sound has the highest sample rate and channel count of the source."}
        export_url: {type: string, description: "The source as MPEG-TS, for admins."}
    Backup:
      type: object
      required: [version, channels, pools, tokens]
      properties:
        version: {type: integer}
        created_at: {type: string, format: date-time}
        channels:
          type: array
          items:
            type: object
            required: [name, stream_key_sha256]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              viewers: {type: integer}
              priority: {type: integer}
              protected: {type: boolean}
              disabled: {type: boolean}
              latency_mode: {type: string, enum: [standard, low]}
              record: {type: boolean}
              playback_policy: {type: string, enum: [public, signed]}
              ladder: {type: string}
              max_bitrate: {type: integer}
              stream_key_sha256: {type: string}
        pools: {type: array, items: {$ref: "#/components/schemas/Pool"}}
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        signing_keys: {type: array, items: {$ref: "#/components/schemas/SigningKey"}}
        settings: {type: object, additionalProperties: {type: string}, description: The overrides by dotted key. They include the path of `webhook.url`.}
        ladders: {type: array, items: {$ref: "#/components/schemas/Ladder"}}
        playback_ids:
          type: object
          description: The IDs that each channel with signed media has had. A restored channel gets a new one, and still accepts these in a playback token's `channel_id`.
          additionalProperties: {type: array, maxItems: 8, items: {type: string}}
        channel_origins: {type: object, additionalProperties: {type: string}, description: Identifies each channel across restores and key rotations.}
        deleted_channels: {type: object, additionalProperties: {type: string}, description: "The IDs of the channels that were deleted in the last day, by name. One that a recovery has revived is a conflict, and `overwrite` deletes it again."}
        archive_retention_days: {type: integer, description: "The value in effect. A restore treats it as a setting if the cluster's is shorter."}
        cluster_secret_fingerprint: {type: string, description: Tells whether a restore keeps the SRT passphrases.}
        usage:
          type: array
          description: The pools' usage by day, and by the cluster that recorded it.
          items:
            type: object
            required: [pool, source, spans]
            properties:
              pool: {$ref: "#/components/schemas/Name"}
              source: {type: string}
              spans: {type: array, items: {type: object, additionalProperties: {type: number}}}
        deleted_recordings:
          type: array
          description: Those that await their purge. A restore keeps them hidden, and purges them.
          items:
            type: object
            required: [id, channel]
            properties:
              id: {type: string}
              channel: {$ref: "#/components/schemas/Name"}
              evidence: {type: object, description: "As in `recordings`, for evidence of a deleted channel, which admins can still export."}
              original: {type: boolean, description: "The cluster that created it has deleted it. Without this, a restore into that cluster keeps it."}
        unverified_bans: {type: array, items: {type: string}, description: "Channels whose shard did not answer, so that some of their entries have `ban_unverified`."}
        unfinished_recordings:
          type: array
          description: Those in progress, which a restore only reports.
          items: {type: object, required: [id, channel], properties: {id: {type: string}, channel: {$ref: "#/components/schemas/Name"}}}
        recordings:
          type: array
          description: The ready recordings, clips and evidence. A restore adds those whose files its cluster's archive has.
          items:
            type: object
            required: [id, kind, channel, first_sequence, pages, date_ns, written_at_ns]
            properties:
              id: {type: string}
              kind: {type: string, enum: [recording, clip, evidence]}
              channel: {$ref: "#/components/schemas/Name"}
              recording: {type: string}
              first_sequence: {type: integer}
              pages:
                type: array
                items: {type: object, properties: {count: {type: integer}, duration_ns: {type: integer}, lost_duration_ns: {type: integer}, checksum: {type: string}}}
              has_mp4: {type: boolean}
              mp4_tag: {type: string}
              mp4_chunked_size: {type: integer}
              withdrawn: {type: boolean}
              ban_unverified: {type: boolean, description: "A ban may cover it, so a restore skips it unless this field is removed."}
              signed: {type: boolean, description: It needs a playback token also in a public channel.}
              date_ns: {type: string}
              written_at_ns: {type: string}
    RenditionCounts:
      type: array
      description: Playlist entries by outcome for the rendition names of all ladders, in the reverse of the shed order.
      items:
        type: object
        required: [name, published, shed, missed, input_errors]
        properties:
          name: {type: string}
          lowest: {type: boolean, description: It is never shed.}
          published: {type: integer}
          shed: {type: integer}
          missed: {type: integer}
          input_errors: {type: integer}
          not_applicable: {type: integer}
    Sample:
      type: object
      required: [age_seconds, capacity, demand, admitted, worker_count, renditions]
      properties:
        age_seconds: {type: number}
        capacity: {$ref: "#/components/schemas/Work"}
        demand: {$ref: "#/components/schemas/Work"}
        admitted: {$ref: "#/components/schemas/Work"}
        worker_count: {type: integer}
        renditions: {$ref: "#/components/schemas/RenditionCounts", description: Since the previous sample.}
    Status:
      type: object
      required: [cluster_id, server, controller, encoder, has_quorum, shard_count, servers, channels, capacity, demand, admitted, cut_line, renditions, pools]
      properties:
        cluster_id: {type: string}
        server: {type: string, description: The server that answered.}
        controller: {type: string}
        encoder: {type: string, enum: [ffmpeg, synthetic]}
        has_quorum: {type: boolean}
        starting: {type: boolean, description: "The server has not joined the cluster yet, and its counts are 0."}
        load_age_seconds: {type: number, description: "The age of the capacity, demand, cut line and pools."}
        webhook_withheld: {type: boolean, description: No events are sent until a restore with `replaces_original`.}
        setting_conflicts:
          type: array
          description: Cluster-wide settings that differ between servers, as during a rolling restart. A digest replaces a list or a secret.
          items:
            type: object
            required: [key, servers_by_value]
            properties:
              key: {type: string}
              servers_by_value: {type: object, additionalProperties: {type: array, items: {type: string}}}
        problems:
          type: array
          description: What is wrong now, for display. The wording may change.
          items:
            type: object
            required: [severity, title, text]
            properties:
              severity: {type: string, enum: [critical, warning, info]}
              title: {type: string}
              text: {type: string}
        metadata:
          type: object
          description: The etcd members. Current even without a quorum.
          required: [members, needs_operator]
          properties:
            problem: {type: string, description: What the members wait for while they have no leader.}
            needs_operator: {type: boolean, description: Only the return of a member or `recoverMetadata` ends the wait.}
            members:
              type: array
              items:
                type: object
                required: [name, state, role]
                properties:
                  name: {type: string}
                  host: {type: string}
                  zone: {type: string}
                  state: {type: string, enum: [unreachable, stopped, starting, running]}
                  role: {type: string, enum: [leader, follower, learner, lagging]}
                  expiring_certificates: {type: array, items: {type: object}, description: "As for a server. Only for one with `metadata_only`."}
                  error: {type: string}
        verification:
          type: object
          required: [pool_too_small, verified_workers]
          properties:
            pool_too_small: {type: boolean, description: "Some worker cannot get two votes, from other pools or other names of its own, so it would not be removed for wrong pictures."}
            verified_workers: {type: integer, description: Workers whose latest checked result was right.}
            quarantined: {type: array, items: {type: string}, description: "Workers that are refused for wrong pictures or invalid data, as pool/name."}
            disputed:
              type: array
              description: Workers whose pictures are repeatedly called wrong, by too few votes to remove them.
              items: {type: object, properties: {worker: {type: string, description: As pool/name.}, accusing_pools: {type: array, items: {type: string}}}}
        format_version: {type: integer, description: The format version that the servers write. It rises once all of them have been upgraded.}
        shard_count: {type: integer}
        servers: {type: array, items: {$ref: "#/components/schemas/Server"}}
        channels:
          type: object
          required: [total, live, disabled]
          properties:
            total: {type: integer}
            live: {type: integer}
            disabled: {type: integer}
        capacity: {$ref: "#/components/schemas/Work", description: What the workers can encode.}
        demand: {$ref: "#/components/schemas/Work", description: What the full ladder of every live channel needs.}
        admitted: {$ref: "#/components/schemas/Work", description: The part of the demand that is not shed.}
        cut_line:
          type: object
          required: [description, protected, protected_channel_count, economy_channel_count, shed_share, priority, viewers]
          properties:
            description: {type: string, description: What is shed on which channels.}
            protected: {type: boolean, description: "If true, the unprotected channels have only their lowest rendition, and the fields below describe the protected ones. Otherwise they describe the unprotected ones."}
            has_economy: {type: boolean, description: The planned order starts with economy settings.}
            protected_channel_count: {type: integer, description: Live protected channels.}
            economy_channel_count: {type: integer, description: Live channels that are encoded with economy settings.}
            slow_channel_count: {type: integer, description: Live channels that idle capacity encodes with slow settings.}
            rendition: {type: string, description: All higher renditions are shed on every channel. Absent if nothing is shed.}
            shed_share: {type: number, description: The part of that rendition's demand that is shed.}
            priority: {type: integer, description: Of the highest-ranked channels that lose it; no meaning if `shed_share` is 0 or 1.}
            viewers: {type: integer, description: Of the same channels.}
            bottleneck: {type: string, enum: [cpu, disk_or_link], description: "Present while this resource of the servers, rather than the workers, limits the work."}
        renditions: {$ref: "#/components/schemas/RenditionCounts", description: The sum over `servers`.}
        pools:
          type: array
          items:
            allOf: [{$ref: "#/components/schemas/Pool"}]
            type: object
            required: [worker_count, slot_count, capacity]
            properties:
              worker_count: {type: integer, description: "Workers that offer a slot. The `worker_count` of a server includes the others."}
              slot_count: {type: integer}
              capacity: {$ref: "#/components/schemas/Work"}
    Server:
      type: object
      required: [name, url, live, draining, shard_count, worker_count, publisher_count, under_replicated, disk_failing]
      properties:
        name: {type: string}
        host: {type: string, description: Equal for servers that share a host.}
        zone: {type: string}
        url: {type: string}
        live: {type: boolean}
        draining: {type: boolean}
        state: {type: string, description: "The most severe condition, for an operator, such as `live`, `down` or `no quorum`."}
        slow: {type: boolean, description: "The server drains because its links are slow or lossy, or because it has no quorum. Absent if false."}
        reason: {type: string, enum: [drain, silent, late_probes, isolated], description: "Why the server is draining, slow or down. Absent otherwise."}
        etcd_role: {type: string, enum: [leader, follower, learner, lagging, client], description: "A learner does not vote yet. A lagging member votes, but has not confirmed within the last second that it replicates."}
        shards: {type: array, description: The indices of the shards that the server owns., items: {type: integer}}
        shard_count: {type: integer}
        worker_count: {type: integer}
        publisher_count: {type: integer, description: Connected continuous streams.}
        under_replicated: {type: integer, description: "Objects and thumbnails that lack copies in two hosts and zones, on servers that are not draining."}
        segment_prefix: {type: string, description: Starts the names of the segments that an edge cache should fetch from this server.}
        disk_failing: {type: boolean}
        bottleneck: {type: string, enum: [cpu, disk_or_link], description: Present while requests queue for this resource of the server.}
        disk_full: {type: boolean}
        archive:
          type: object
          description: Absent while there is neither an archive nor evidence.
          required: [recordings, spool_bytes, spool_limit_bytes]
          properties:
            recordings: {type: integer, description: That this server is writing.}
            spool_bytes: {type: integer}
            spool_limit_bytes: {type: integer}
            files_without_room: {type: integer, description: "Those of `under_replicated` that neither another spool nor the archive can take."}
            awaits_replacement: {type: boolean, description: No restored recording is purged until a restore with `replaces_original`.}
            shorter_retention_at: {type: string, format: date-time, description: When a shorter `archive.retention_days` begins to purge recordings.}
            error: {type: string, description: "Why uploads or reads fail, while they do."}
            purge_error: {type: string, description: "Why purges fail, while they do."}
            keeps_purged_files: {type: boolean, description: "The bucket has versioning, and no known lifecycle rule that expires noncurrent versions."}
            unknown_spool_directories: {type: array, items: {type: string}, description: "Up to ten CHANNEL/ID with spooled files that the catalog lacks. They are kept."}
        unresponsive: {type: array, items: {type: string}, description: "The servers that this one's writes do not wait for, although they would add a zone."}
        expiring_certificates:
          type: array
          items:
            type: object
            required: [key, expires_at, remaining_seconds]
            properties:
              key: {type: string, enum: [tls.ca, tls.certificate, tls.public_certificate]}
              expires_at: {type: string, format: date-time}
              remaining_seconds: {type: integer, description: Negative after the expiry.}
        failed_shards: {type: object, additionalProperties: {type: string}, description: "By index, why the server cannot load or commit a shard that it owns."}
        renditions: {$ref: "#/components/schemas/RenditionCounts", description: Since the server started.}
        error: {type: string, description: Why the server's own figures are missing.}
