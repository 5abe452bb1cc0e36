package mobile

import (
	"errors"

	"lanternpost"
)

// MaxMessageSize is the most bytes in one message or reply.
const MaxMessageSize = lanternpost.MaxMessageSize

// Stream is a conversation that is stored in memory. Any thread may use it, and it carries on after an error.
// Any call that takes a Scope may throw a loss in place of its work, so give each exception to LossOf.
type Stream struct{ inner *lanternpost.Stream }

// OpenStream starts a new stream to the inbox at address, KEY@HOST:PORT.
func (c *Client) OpenStream(address string) (*Stream, error) {
	inner, err := c.inner.OpenStream(address)
	if err != nil {
		return nil, err
	}
	return &Stream{inner}, nil
}

// NewStream is client's OpenStream.
func NewStream(client *Client, address string) (*Stream, error) {
	if client == nil {
		return nil, errors.New("the client is null")
	}
	return client.OpenStream(address)
}

// Name returns the ID by which the service knows the stream.
func (s *Stream) Name() string { return s.inner.ID() }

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

// SendKeyed is Send for a message that the inbox saves once, however often it is sent with this key and body.
func (s *Stream) SendKeyed(scope *Scope, key string, body []byte) (*Delivery, error) {
	delivery, err := s.inner.SendKeyed(scope.context(), key, body)
	if err != nil {
		return nil, err
	}
	return &Delivery{delivery}, nil
}

// Number returns the number by which a Loss names the message. Read it once the message is saved.
func (d *Delivery) Number() int64 { return int64(d.inner.Number()) }

// AwaitReceipt returns once the inbox has the message on disk. If scope ends first,
// the Stream keeps trying and it may be called again.
func (d *Delivery) AwaitReceipt(scope *Scope) error { return d.inner.Wait(scope.context()) }

// Flush returns once the inbox has saved every message, and recorded every Keep, from before the call.
func (s *Stream) Flush(scope *Scope) error { return s.inner.Flush(scope.context()) }

// Reply is a message or a file from the service.
type Reply struct {
	// ID names the reply for good.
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

	inner lanternpost.Reply // if it is a Stream's
}

// Receive waits for the next reply. Store it, and then call Keep.
func (s *Stream) Receive(scope *Scope) (*Reply, error) {
	reply, err := s.inner.Receive(scope.context())
	if err != nil {
		return nil, err
	}
	return newReply(reply), nil
}

func newReply(reply lanternpost.Reply) *Reply {
	return &Reply{inner: reply, ID: reply.ID, Body: reply.Body, File: newRemoteFile(reply.File), Withdrawn: reply.Withdrawn}
}

// Keep tells the service that the app has stored a reply from Receive, and all before it.
func (s *Stream) Keep(reply *Reply) {
	if reply != nil {
		s.inner.Keep(reply.inner)
	}
}

// Waiting asks the inbox, and returns how many of the replies that it then holds have yet to be received.
func (s *Stream) Waiting(scope *Scope) (int, error) { return s.inner.Waiting(scope.context()) }

// Close ends the Stream without waiting for receipts. It fails if a message has none,
// or if the inbox has lost something that no call has told of.
func (s *Stream) Close() error { return s.inner.Close() }
