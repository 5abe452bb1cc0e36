# A hello without the secret

**Problem.** A hello showed the stream's secret, and early data carried the hello. Someone who recorded an exit and read the inbox's memory within three hours could then act as
the source for the stream's whole life, which no longer ends while it is in use.

The inbox needed the secret for two things.

**Whose stream it is.** A key derived from the secret, with a MAC, would have needed the inbox to store that key, and its disk would then let someone write as the source.
So the ID is now the hash of a public key, and the hello is signed. Signing the ClientHello alone is not enough: a thief could seal the stolen hello under a newer prekey, beside the same ClientHello, and read
the early answer. The signature also covers the HPKE encapsulation. Checking it is about a tenth of what a new connection costs the inbox.

**The chain of hashes.** A derived key in the hello would still confirm guesses at deleted text. But the inbox only compares hashes, and a wrong one harms only its sender. So each message
brings its own, for 16 bytes, and the inbox hashes nothing.

**Older streams.** Their ID is a hash of the secret, so they must go on showing it. They wait for the handshake, which costs a cold message one round trip. Registering a key for each would have saved that,
with one more thing for a restore to lose.

**The proof of work** leaked in a similar way: its nonce counted the tries, and its time then gave the device's speed. A random start hides the count, but an inbox can still average the time over many challenges.
So the answer is also held back to the pace of 2^21 hashes a second. At the highest price that is 32 s on average, and a device slower than that pace still shows.
