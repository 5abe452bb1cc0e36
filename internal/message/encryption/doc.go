// Package encryption secures the connection between a source and an inbox, so that no relay
// can read or change the frames of package message. It holds both ends.
//
// A source calls [Handshake], and an inbox [Server.Accept]. They speak TLS 1.3 with a hybrid
// post-quantum key exchange. The source accepts only the key in the inbox's address, or one to
// which that has handed over by [Endorse].
//
// A first message need not wait for the handshake. Each process of an inbox signs a short-lived
// [Prekey], which authorities get with [FetchPrekey] and list in the consensus. A source that finds
// one calls [StartEarly], and what it writes goes out with the ClientHello, sealed to the prekey.
// An inbox that no longer holds it declines, and the source sends the same bytes inside TLS.
//
// Either way both ends get a [Binding], which the source signs in its hello.
// A [Probe] is an authority's test of relays, to which it looks like a message.
package encryption
