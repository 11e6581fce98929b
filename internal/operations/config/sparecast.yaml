# Sparecast server configuration. A key that is left out has its default.
# Relative paths are relative to this file. To override a key such as log.level, set
# SPARECAST_LOG_LEVEL or pass --set log.level=debug.

# Format version of this file.
version: 1

# Unique name of this server. Required.
name: ""
# Failure domain, such as a rack. The two copies of a segment go to different zones. Set it on all servers or none.
zone: ""
# If true, this server runs only its etcd member, and clients must not be sent to it.
metadata_only: false
# Holds the segments and the etcd member. One directory per server.
data_directory: data

# The keys from here to members, webhook, and the cluster, origin and webhook secrets must be equal on all servers of a cluster.
# Those that 'sparecast settings get' lists need no restart, and 'sparecast settings set' overrides this file for them.

# Identifies the cluster. Required.
cluster_id: ""
# Channels are spread over this many shards. 1 to 1024. It cannot change after the first start,
# but the shards split by themselves when there are fewer than four per server.
shard_count: 64

encoder:
  # Required: ffmpeg makes playable video; synthetic only burns CPU, for tests.
  kind: ""
  # With ffmpeg: when workers run short, use cheaper settings before shedding any rendition.
  economy: true
  # With ffmpeg and the default preset: spend idle cores on a better picture for the most watched channels.
  slow: true
  # The codec and other arguments depend on the machine: see 'sparecast worker --help'.
  ffmpeg:
    # x264 preset, from ultrafast to slow. A slower one gives a better picture for more CPU.
    # veryfast selects cheaper settings with about the same picture; see docs/ffmpeg.md.
    preset: veryfast
  synthetic:
    # Computation per output pixel; one round takes about 5 CPU cycles.
    rounds_per_pixel: 1
    # Computation per decoded source pixel, relative to an output pixel. Outputs of one encode share it.
    decode_cost: 0

# The default ladder: 1 to 8 transcoded renditions, lowest first. Their names and order cannot change later; 'sparecast ladder' adds others.
# The picture is scaled down to fit the size, and each side is rounded to the nearest even number. A source up to
# 2% above the size and 10% above frame_rate counts as fitting. bitrate is in bit/s.
ladder:
  - {name: 160p30, width: 284, height: 160, frame_rate: 30, bitrate: 230000}
  - {name: 360p30, width: 640, height: 360, frame_rate: 30, bitrate: 630000}
  - {name: 480p30, width: 852, height: 480, frame_rate: 30, bitrate: 1400000}
  - {name: 720p60, width: 1280, height: 720, frame_rate: 60, bitrate: 3400000}

# How long a segment stays stored, or longer if HLS requires that.
retention: 2m
# A broadcast ends after this long without a segment: 5s to 1h. Disks must hold all channels for this time plus 90s,
# because one silent publisher delays the deletion of all segments.
reconnect_window: 30s
# Decisions are batched for this long before they are committed to etcd. A shorter time costs more CPU.
commit_interval: 100ms
# The mode of channels that set none: standard, or low. With low, every variant has parts of 0.5 s, which bring viewers to
# about 5 s behind the broadcaster. That costs the servers several times the CPU time per segment, and the workers some
# capacity (docs/sizing.md, journal/streams.md), so prefer it for single channels.
latency_mode: standard
# If true, master.m3u8 refers to the playlists with EXT-X-GAP tags, on which many players fail.
master_lists_gaps: false
# If true, listen.http serves video, but not /metrics, without the origin secret. init writes true, so that a new cluster plays
# without an edge. Turn it off once viewers use the edge, or anyone who reaches that port can bypass it.
# The default is false, so that a cluster whose configuration has an origin secret stays closed (journal/live-settings.md).
allow_direct_playback: false

# The servers that run an etcd member: 3 or 5 (1 tolerates no failure; at most 7). Required.
# A server that is not listed is only an etcd client. Each entry has the keys name, peer_url,
# etcd_client_url and etcd_peer_url.
members: []

# Addresses as HOST:PORT. An empty viewer, rtmp, rtmps, srt or encrypted_srt address disables that listener.
listen:
  # Ingest, HLS, admin API, workers, metrics and dashboard.
  http: 127.0.0.1:8100
  # Only HLS and the watch page, for a CDN or an edge cache.
  viewer: ""
  # Exposes stream keys to the network.
  rtmp: 127.0.0.1:8101
  # Needs a certificate.
  rtmps: ""
  # UDP. Accepts callers with a passphrase, and plain ones, which expose their stream keys.
  srt: 127.0.0.1:8102
  # UDP. Accepts only callers with a passphrase.
  encrypted_srt: ""
  # Traffic between servers.
  peer: 127.0.0.1:8103
  # Used only by members.
  etcd_client: 127.0.0.1:8104
  etcd_peer: 127.0.0.1:8105

# Base URLs under which others reach this server.
advertise:
  # For workers, publishers and operators. Default: from listen.http, unless that is a wildcard address.
  public_url: ""
  # For other servers. Default: from this server's entry in members, otherwise from listen.peer.
  peer_url: ""

storage:
  # Memory for segment bytes. A machine or cgroup too small for it and 256MiB of heap gets less.
  memory_limit: 1GiB
  # Disk space for segments. New writes are refused above it. 0 leaves only the filesystem's limit.
  disk_limit: 0

# Recordings, clips and the evidence of bans. The first two keys must be equal on all servers.
archive:
  # s3://BUCKET[/PREFIX], with ?endpoint=https://HOST:PORT&region=NAME for another service than Amazon's; or file:///DIRECTORY.
  # On several hosts, the directory must exist on a filesystem that all of them mount, and the URL needs ?shared=true.
  # If empty, no channel can be recorded or clipped, and evidence stays in the spool.
  url: ""
  # Files are deleted this many days after they became ready. 0 keeps them for ever. A shorter value applies after 24 hours.
  retention_days: 30
  # This server's disk space for what the archive cannot take, out of that for segments, and at most half of it.
  # 0 is enough for five minutes of a tenth of the channels that the disk admits: a fifth with the default retention.
  # The evidence of bans may take a further twentieth of the space.
  spool_limit: 0

# Limits of this server. Requests above them are refused.
limits:
  # Open connections per listener (4096 for etcd); at most one per 64 KiB of the heap that memory leaves.
  connections: 50000
  # Attached workers.
  workers: 20000
  # Live channels in the shards that this server owns.
  channels: 10000
  # The Go heap and storage.memory_limit together. 0 means 80% of the machine or cgroup.
  memory: 0
  # Bytes per second that the disk and the network can take as stored copies. 0 means unknown.
  write_rate: 0
  # New broadcasts are refused if they would take more than this share of the CPU, the memory, the
  # disk space or write_rate after the loss of one server. 0 turns this off.
  utilization: 0.8

# PEM files. With these three, peer and etcd traffic uses mutual TLS and listen.http uses TLS. SIGHUP reloads all but ca.
tls:
  ca: ""
  certificate: ""
  key: ""
  # Optional, from a public CA, as OBS requires. Clients get it for the names that it holds (SNI).
  public_certificate: ""
  public_key: ""
  # Whether a client that sends no name, such as HAProxy, gets public_certificate too. Files of release 0.3 lack
  # this key, and their proxies expect that. init writes false, so such clients keep verifying with tls.ca.
  public_without_sni: true

# Must be true to run without TLS when listen.http, peer, etcd_client or etcd_peer is not on loopback.
allow_plaintext: false

# Files that hold one secret each: 16 to 512 ASCII characters without spaces.
secrets:
  # Authenticates servers to each other. Required.
  cluster_secret_file: ""
  # An admin token, and a join token of the pool "default". Each is added when a server first
  # starts with it; once revoked with 'sparecast token', it stays revoked. The server records that
  # in revoked-tokens.json beside the file. If it cannot, the first command adds an empty cluster's tokens.
  admin_token_file: ""
  join_token_file: ""
  # If set, video and /metrics need this secret, or on listen.http an admin token; see allow_direct_playback.
  origin_secret_file: ""
  # Signs webhooks. Required with webhook.url.
  webhook_secret_file: ""
  # For s3://, in the format of ~/.aws/credentials, profile default. If empty, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY apply.
  archive_credentials_file: ""

webhook:
  # Receives the events broadcast.*, publisher.* and recording.ready. If empty, no events are recorded.
  url: ""
  # An event is discarded after delivery has been pending for this long.
  max_age: 24h

# A draining server keeps its connected publishers for at most this long.
drain_timeout: 5m

log:
  # debug, info, warn or error. SIGHUP reloads it.
  level: info
  # text or json.
  format: text
