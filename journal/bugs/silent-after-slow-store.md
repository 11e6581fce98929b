# A healthy server was silent for 0.1 s after etcd had been slow

- **Found in** a CI log of `TestSlowTakeoverStallsNoViewerOnASlowLink`. Release 0.3.1 has it too.
- **Symptom.** Right after etcd had been slow for everyone, a healthy server lost all of its shards.
- **Cause.** Silence is a second's worth of another server's heartbeats. When the store recovered, one server's heartbeat still waited for 0.9 s, while another already committed five fast ones.
- **Fix.** An observer adds the time that its own recent heartbeats took, up to 2.4 s. It adds nothing for a server whose probes fail too.
- **Test.** `TestRecoveryOfASlowStoreMakesNoServerSilent`, in both formats.
