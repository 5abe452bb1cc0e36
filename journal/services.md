# Reloads that can fail, and probes that spare other servers

**A refused reload.** The relay's unit checked the file and sent SIGHUP, so `systemctl reload` succeeded even when the relay refused a change that needs a restart.

| Option | Why not, or why |
| --- | --- |
| `Type=notify-reload` | This was the first guess. It needs systemd 253, while Debian 12 has 252, and its protocol has no refusal that leaves the daemon running. |
| SIGHUP, then poll `/status` | `metrics` may be off, and two reloads could take each other's verdicts. |
| A socket in the state folder | Chosen. `relay reload` connects and reads the verdict, and its exit status is systemd's. A path of over about 100 bytes cannot hold a socket, and then only SIGHUP works. |

**Probes.** Authorities treated every destination that was named in full as a possible inbox. On a testnet with four authorities, epochs of 10 s and no user, a plain TCP server took 179 connections in 30 s: 92 service probes, 84 requests for a prekey and 3 TLS hellos.

A charter could mark its inboxes, but those in use do not, so their inboxes would have lost their prekeys and probes at the upgrade. Instead an offer of a prekey marks an inbox.
Asking a silent server only once would miss an inbox that starts behind a proxy, so the wait grows fourfold, from 4 s to six hours. The same 30 s now bring 12 connections, all requests for a prekey, and a settled authority makes four a day.
