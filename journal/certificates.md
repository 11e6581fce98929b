# Certificates

## Which certificate a client gets

OBS needs a public certificate, while workers and commands trust only `ca.crt`. Both use the same listeners. SNI decides when the names differ.
It cannot when both certificates hold the name, as with servers `a.example.com` and a public `*.example.com`.

| Option for a common name | Result |
| --- | --- |
| The public certificate | Workers with `ca.crt` stay locked out. |
| The cluster's | Locks out browsers, and the workers of 0.3.1 that had dropped `--ca-file` to get around the bug. |
| Clients also trust the system's authorities | `--ca-file` would no longer restrict anything. |
| **The public one, unless the client names the cluster's authority in ALPN** | Chosen: every client gets a certificate that it can verify. |

TLS 1.3 has the extension `certificate_authorities` for this, but Go neither sends it in a ClientHello nor exposes it.
`net/http` drops ALPN from WebSocket handshakes, which `pki.WebSocketTransport` prevents. A custom TLS dialer would not apply behind a proxy.
