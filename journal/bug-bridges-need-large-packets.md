# No bridge works on a line that silently drops large packets

Status: open

**Found by** the tester of lossy lines, a model. All 26 commands failed on lines of 1,280 and 1,492 bytes that sent no ICMP. Without bridges the same lines work.

**Cause.** A client of bridges uses full TCP segments, [so as to look like a browser](bridges.md), and so does `obfs4proxy`. Nothing tries smaller ones.

**Left to try.** We have made no attempt. A WebSocket's later tries could use small segments, but a network could then single out our clients by failing their first. A transport's program opens its own sockets, so it would need a local proxy.

**Test.** `bench/bridge/narrow-line`, which first sends on a sound line.
