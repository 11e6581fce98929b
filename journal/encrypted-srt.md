# Encrypted ingest by default

## Problem

`init` opened RTMP and SRT on all addresses, and printed an `rtmp://` URL. Both protocols send the stream key in clear text. SRT refused every caller with a passphrase.

RTMPS existed, but OBS trusts only public authorities. A new cluster therefore needs encrypted SRT as the way in that works without a domain name.

## The credential

SRT sends its stream ID unencrypted, so the ID names the channel and the passphrase authenticates. The listener must hold the passphrase itself to unwrap the session key, and the registry holds only the key's SHA-256.

| Option | Result |
| --- | --- |
| One passphrase for the cluster, with the key in the stream ID | The key stays readable, and every broadcaster knows the passphrase. |
| The stream key as the passphrase | One secret for the user. But the key must be stored reversibly, existing channels lack it, and SRT allows 10 to 79 characters against the key's 8 to 128. |
| The key's hash as the passphrase | Stores nothing new, but every backup would hold credentials. |
| **HMAC of that hash with the cluster secret** | Chosen. It stores nothing, works for existing channels, changes with the key, and has 130 bits however weak the key is. It costs a second secret in the API, which changes if a backup is restored under another `cluster.secret`. |

A session is therefore rechecked by the key's hash, not by the key.

## The listeners

`listen.srt` keeps its meaning and also accepts passphrases. `listen.encrypted_srt` accepts only those, as `rtmps` stands beside `rtmp`. `init --add` follows the template, so an existing cluster's new servers keep their plain listeners.

## Checks

A tshark capture on loopback of one encrypted SRT stream and one RTMPS stream (1.1 MB) had the channel's name in 2 handshake packets and the encryption flag on all 399 SRT data packets. It held neither the key, the passphrase nor x264's SEI text. `TestEncryptedSRTSendsNoSecret` repeats that search. OBS published with the URL that `init` prints.

| RTMPS and HTTPS | FFmpeg 5.1.9 (GnuTLS) | FFmpeg 9.0.2 (OpenSSL) |
| --- | --- | --- |
| No TLS options, as the manual had it | Publishes without verifying | Fails |
| `-tls_verify 1 -ca_file ca.crt` | Publishes | Publishes |
| The same with another authority | Fails | Fails |

## Limit

SRT's key message has no challenge, and AES-CTR authenticates no packet, so someone who has recorded a session can replay it until the key is rotated. [The options](bugs/srt-session-can-be-replayed.md) were rejected, and the manual says so.
