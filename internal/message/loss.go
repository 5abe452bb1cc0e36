package message

// RecentReplies is how many of its latest replies a source can recognise after a loss.
const RecentReplies = 16

// Remains is what an inbox still holds of a stream, when it lacks something that the source
// has been told of. All of it is zero for a stream that the inbox does not know.
type Remains struct {
	HasSaved, HasFile bool     // it holds the hello's Saved, and its File
	Saved, File       Position // its own last message, and last attachment
	Kept              Position // the last reply that it knows to be stored
	// Recent are its hashes of the reply that the hello has Taken, and of those before it,
	// newest first. One that it does not hold is zero.
	Recent [RecentReplies]Hash
}
