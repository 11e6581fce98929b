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

A client that dials an address sends no name. FFmpeg and Prometheus then expect the cluster's certificate, but a proxy that was set up for 0.3.1 [expects the public one](bugs/upgrade-locks-out-proxy-without-sni.md), and their handshakes do not differ.
Either fixed answer locks one of them out, so `tls.public_without_sni` states it: true where the key is absent, as in every file of 0.3, and false after `init`. Workers and commands state their trust, and work with both.

## Name constraints, with hosts that are added later

The dashboard needs a browser that trusts `ca.crt`. Without constraints, `ca.key` could impersonate any site to that browser. But `init --add` accepts any host.

| Option | Result |
| --- | --- |
| Permit all private addresses and the hosts' parent domains | Too wide for a browser, and still refuses some additions. |
| A second, constrained certificate for browsers | Whoever imports the obvious file, `ca.crt`, stays exposed. |
| Constrain `ca.crt`, and distribute it again after an addition | Every server restarts, and every lender is asked, before a server can be added. |
| **Constrain `ca.crt`; `init --add` widens it with the same key; Sparecast's own processes ignore the constraints** | Chosen. They trust the file only for the cluster, so constraints give them nothing. Other clients need the new file only for the new server. |

A host without a dot, such as `live`, would permit a top-level domain, so its subdomains are excluded. An authority of release 0.3 stays unconstrained, because its hosts are unknown.
The same reissue extends an authority that would expire before a new server certificate.
