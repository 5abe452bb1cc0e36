// Package lanternpost is the client of a Lanternpost network, an anonymity relay
// network for secure messaging.
//
// Make one [Client] from the network's authorities. Then send messages with
// receipts in a [Conversation], or run an ordinary protocol over [Client.DialContext].
// Nothing ever goes to a destination directly, and its name is resolved by the exit.
//
// [Client.Isolate] keeps two identities off the same path. [Client.Status] and
// [Client.Watch] tell what to show the user. Package lanterntest runs a whole
// network inside a test, and package inbox is the server side.
//
// The package has no global state, uses no cgo and handles no signals. Every
// method of a Client is safe for concurrent use.
package lanternpost
