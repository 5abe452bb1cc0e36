// Package message is the format that a source and an inbox speak from end to end.
// docs/messages.md specifies it. Package encryption secures the connection that carries it,
// package sourceside is the source's end, and package inbox is the other.
//
// A connection carries frames, and a message takes these:
//
//  1. The source opens with a [Hello], which proves that it holds the stream's [Secret] and says
//     how far the stream has got. The inbox reads that as a [Greeting], and answers with a [Welcome].
//  2. The source sends the message without waiting for that. Its [Position] is a number and a hash
//     from the stream's [Chain], by which the inbox tells a repeat from another message.
//  3. The inbox saves it, and sends a new [Mark] and then the receipt. Or it sends a [Refusal],
//     whose [Code] says whether to try again.
//  4. Replies come the other way, and [Progress] says which of them the source has kept.
//
// Files travel on connections of their own, as a [Piece] or a [Fetch] and its [Answer].
//
// Each hello shows the source's marks. An inbox that lacks one has gone back to an older copy
// of its store. It asks for the source's [Recent] list, and says what [Remains].
//
// The format grows by [Additions] and by new kinds of frame, which an older reader skips.
package message
