package mobile

import (
	"errors"

	"lanternpost"
)

// MaxMessageSize is the most bytes in one message or reply.
const MaxMessageSize = lanternpost.MaxMessageSize

// Stream is a conversation with an inbox that the app stores by itself. Any thread may use it.
type Stream struct{ inner *lanternpost.Stream }

func newStream(inner *lanternpost.Stream, err error) (*Stream, error) {
	if err != nil {
		return nil, err
	}
	return &Stream{inner}, nil
}

// OpenStream starts a new stream to the inbox at address, KEY@HOST:PORT.
func (c *Client) OpenStream(address string) (*Stream, error) {
	return newStream(c.inner.OpenStream(address))
}

// ResumeStream carries on from the Secret of a stored State. Send again, in order,
// every message whose number is above that State's Saved.
func (c *Client) ResumeStream(secret string) (*Stream, error) {
	state, err := NewState(secret)
	if err != nil {
		return nil, err
	}
	return newStream(c.inner.ResumeStream(state.inner))
}

// NewStream is client's ResumeStream.
func NewStream(client *Client, secret string) (*Stream, error) {
	if client == nil {
		return nil, errors.New("the client is null")
	}
	return client.ResumeStream(secret)
}

// Name returns the ID by which the service knows the stream.
func (s *Stream) Name() string { return s.inner.ID() }

// State is the point that a Stream has reached. It has no fields, since Java would print them.
type State struct{ inner lanternpost.StreamState }

// NewState reads the Secret of a stored State.
func NewState(secret string) (*State, error) {
	state, err := lanternpost.ParseStreamState(secret)
	if err != nil {
		return nil, err
	}
	return &State{state}, nil
}

// State returns what the app must store to carry on later. It works after Close too. Store it only together
// with the replies up to its Received, and drop from the outbox exactly the messages up to its Saved.
func (s *Stream) State() *State { return &State{s.inner.State()} }

// Secret is the whole State as text. Whoever has it can write as the user and read
// the replies, so keep it as you would a key.
func (s *State) Secret() string { return s.inner.Export() }

// Saved is the number of the last message known to be saved.
func (s *State) Saved() int64 { return int64(s.inner.Saved()) }

// Received is the number of the last reply that Receive returned.
func (s *State) Received() int64 { return int64(s.inner.Received()) }

// Address is the inbox's. Store the State when it has changed.
func (s *State) Address() string { return s.inner.Address() }

// WithAddress returns the State for an inbox that moved while the user was away. Whoever
// holds that address's key reads what is sent from then on, so trust it as you did the first.
func (s *State) WithAddress(address string) (*State, error) {
	moved, err := s.inner.WithAddress(address)
	if err != nil {
		return nil, err
	}
	return &State{moved}, nil
}

// ExpiresMillis is when the inbox stops taking the stream, in milliseconds since 1970.
func (s *State) ExpiresMillis() int64 { return s.inner.Expires().UnixMilli() }

// Delivery follows one message to its outcome.
type Delivery struct{ inner *lanternpost.Delivery }

// NewDelivery is stream's Send.
func NewDelivery(stream *Stream, scope *Scope, body []byte) (*Delivery, error) {
	if stream == nil {
		return nil, errors.New("the stream is null")
	}
	return stream.Send(scope, body)
}

// Send queues a copy of body, and returns without waiting for the receipt.
func (s *Stream) Send(scope *Scope, body []byte) (*Delivery, error) {
	return s.SendKeyed(scope, "", body)
}

// SendKeyed is Send for a message that the service knows by the same ID whenever it is sent with this key and body.
func (s *Stream) SendKeyed(scope *Scope, key string, body []byte) (*Delivery, error) {
	delivery, err := s.inner.SendKeyed(scope.context(), key, body)
	if err != nil {
		return nil, err
	}
	return &Delivery{delivery}, nil
}

// Number returns the message's place in its stream, from 1.
func (d *Delivery) Number() int64 { return int64(d.inner.Number()) }

// AwaitReceipt returns once the inbox has the message on disk. If scope ends first,
// the Stream keeps trying and it may be called again.
func (d *Delivery) AwaitReceipt(scope *Scope) error { return d.inner.Wait(scope.context()) }

// Flush returns once the inbox has saved every message, and recorded every Keep, from before the call.
func (s *Stream) Flush(scope *Scope) error { return s.inner.Flush(scope.context()) }

// Reply is a message or a file from the service.
type Reply struct {
	Number int64
	// ID stays the same if the reply comes again after a loss.
	ID string
	// Body is null if it is empty, as every empty array is in Java and Objective-C.
	Body []byte
	// File is null unless the reply is a file to Download.
	File *RemoteFile
	// Withdrawn means that the inbox deleted the reply before it was fetched.
	Withdrawn bool
	// Seen means that a Conversation's handler has had the reply before. It comes again for All, or with news of its file.
	Seen bool
	// Reporter has signed this reply of a sealed Conversation, at WrittenMillis since 1970. A file shows those only once it is saved.
	Reporter      string
	WrittenMillis int64
	// Rejected, unless it is empty, says why such a reply is not a reporter's new one. It then has no Body and no File.
	Rejected string
}

// Receive waits for the next reply. Store it together with State, and then call Keep.
func (s *Stream) Receive(scope *Scope) (*Reply, error) {
	reply, err := s.inner.Receive(scope.context())
	if err != nil {
		return nil, err
	}
	return newReply(reply), nil
}

func newReply(reply lanternpost.Reply) *Reply {
	return &Reply{Number: int64(reply.Number), ID: reply.ID, Body: reply.Body, File: newRemoteFile(reply.File), Withdrawn: reply.Withdrawn}
}

// Keep tells the service that the app has stored the replies up to number.
func (s *Stream) Keep(number int64) { s.inner.Keep(uint64(max(number, 0))) }

// Waiting asks the inbox, and returns how many of the replies that it then holds have yet to be received.
func (s *Stream) Waiting(scope *Scope) (int, error) { return s.inner.Waiting(scope.context()) }

// Close ends the Stream without waiting for receipts. It fails if a message has none,
// or if the inbox has lost something that no call has told of.
func (s *Stream) Close() error { return s.inner.Close() }
