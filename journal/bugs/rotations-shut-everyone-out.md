# Very many changes of key shut every source out

Status: fixed

**Found by** the tester of the operator's tools, as a lead. After 1,510 runs of `rotate-key`, a source failed with "handshake message of length 276334 bytes exceeds maximum".

**Cause.** Each change adds a certificate of 183 bytes to the handshake, of which `crypto/tls` takes 256 KiB.

**Fix.** `rotate-key` refuses a change after the 1,400th, and says how to make room. An inbox that is past that already shows its newest 1,400, and warns.

**Test.** `TestManyRotationsShutNoSourceOut`.

**Cost.** None.
