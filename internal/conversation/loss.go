package conversation

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/message"
)

func (c *Conversation) saved() message.Ledger {
	return message.Ledger{LedgerHead: &c.savedHead, Records: &c.items}
}

// savedLoss is the latest that an earlier release has told.
type savedLoss struct {
	Number   uint32    `toml:"number"`
	Messages savedGone `toml:"messages"`
	Files    savedGone `toml:"files"`
}

type savedGone struct {
	Runs   message.Runs `toml:"runs,omitempty"`
	Unsure uint64       `toml:"unsure,omitzero"`
}

// carryOnSaved begins the ledger of a conversation that an earlier release or an app has kept so far.
func (c *Conversation) carryOnSaved(files numbering, told *savedLoss, hadLoss bool) {
	kept := message.EarlierRecords{FileCount: files.last, HadLoss: hadLoss, Sealed: c.Reporters != nil}
	for _, file := range files.known {
		kept.Files = append(kept.Files, message.Item{Kind: message.ItemFile, Number: file.Number, Print: file.Print})
	}
	if told != nil {
		kept.Told = message.Loss{Messages: told.Messages.Runs.With(nil), Files: told.Files.Runs.With(nil)}
	}
	c.saved().CarryOn(c.State, kept)
}

// FilesSaved returns the highest number that a file has been given.
func (c *Conversation) FilesSaved() uint64 { return c.savedHead.Files }

// Unknown reports whether the inbox has shown a stream something that the conversation lacks. A list of that may leave out what is known.
func (c *Conversation) Unknown(shown message.State) (known message.Tally, behind bool) {
	return c.saved().Known(), shown.Losses == c.State.Losses && c.saved().Behind(shown)
}

// TakeList is Advance for a stream that has fetched such a list.
func (c *Conversation) TakeList(list message.List, began, reached message.State) error {
	if err := c.Advance(began, reached); err != nil || c.State.Losses != reached.Losses {
		return err
	}
	return errors.Join(c.saved().Learn(list), c.noteReturned(list))
}

// ErrReturned stops a letter under a new key, which may be a copy of something that has just been found again.
var ErrReturned = errors.New("nothing was sent, since the inbox has got back some of what it had lost")

// TellReturned precedes TakeList and PassLoss. It says what a list has of all that the source has been told to send again.
func (f *File) TellReturned(list message.List, notice func(sentences string)) error {
	if f.State.Losses == 0 {
		return nil
	}
	back, err := f.saved().Returned(list)
	if err == nil && !back.Harmless() {
		f.toldReturned = true
		notice(fmt.Sprintf("The inbox has got back what it had lost: %s. You need not send that again, nor any other copy of it.", message.NameParts(back.Messages, back.Files)))
	}
	return err
}

func (c *Conversation) noteReturned(list message.List) error {
	if c.State.Losses == 0 {
		return nil
	}
	return c.saved().NoteReturned(list)
}

// Records counts what the conversation has noted of its texts and files. Gone changes only when that grows.
func (c *Conversation) Records() int { return c.items.Len() }

// Finding is what an inbox that lacks the conversation's marks has said.
type Finding struct {
	List    message.List
	Verdict message.Verdict
	Coming  Coming
}

// Lost returns what the source must send again, if it is to arrive.
func (c *Conversation) Lost(found Finding) (*message.Loss, error) {
	loss, err := c.saved().Lacks(found.List, found.Verdict)
	if err != nil {
		return nil, err
	}
	for _, letter := range c.outbox {
		loss = loss.Doubting(message.Loss{Files: message.Runs{{0, letter.FilesAmong}}})
	}
	return c.leaveOut(loss, found.Coming), nil
}

// PassLoss takes the conversation past a loss that the source has been told of. It does not if it has moved on from
// began, the state for which that was worked out, or if a letter that was to bring its own parts again has left since.
func (c *Conversation) PassLoss(found Finding, told *message.Loss, began, reached message.State) error {
	if now, err := c.Lost(found); err != nil || !now.Without(*told).Harmless() {
		return err
	}
	lacked, err := c.saved().Lacks(found.List, found.Verdict)
	losses := c.State.Losses
	if err = cmp.Or(err, c.advance(began, reached)); err != nil || c.State.Losses == losses {
		return err
	}
	untold := lacked.Without(*told)
	c.withhold(untold, found.Coming)
	return errors.Join(c.saved().PassWithout(found.List, found.Verdict, *untold), c.noteReturned(found.List), c.skipLostNumbers(found.List))
}

// skipLostNumbers keeps the next text from taking the number of a lost one that another copy of the conversation has sent.
func (c *Conversation) skipLostNumbers(list message.List) error {
	last, err := c.saved().LastText()
	if last > max(c.State.Saved.Number, list.Tally.LastMessage) {
		c.State.Saved.Number = last
		rand.Read(c.State.Saved.Hash[:])
	}
	return err
}

// Gone returns all that losses have taken, and that has neither had a receipt nor come back since.
func (c *Conversation) Gone() (message.Loss, error) { return c.saved().Told() }

// mostRuns keeps a letter's entry within what a List takes.
const mostRuns = 20

// noteLeaving keeps the numbers of a letter that leaves the outbox as saved. They go under its record's random ID, which confirms no guess at it.
func (c *Conversation) noteLeaving(letter *queued) {
	id, files := letterPrint(letter.ID), message.RunsOf(letter.Files...)
	if len(files) > mostRuns {
		files = message.Runs{{files[0][0], files[len(files)-1][1]}}
	}
	entry := binary.AppendUvarint(id[:], letter.Text)
	for _, run := range files {
		entry = binary.AppendUvarint(binary.AppendUvarint(entry, run[0]), run[1]-run[0])
	}
	c.left.Add(string(entry))
	if text, _ := hex.DecodeString(letter.TextPrint); len(text) == printSize {
		id = textPrintID(letter.ID)
		c.left.Add(string(id[:]) + string(text))
	}
}

func textPrintID(record string) message.Print { return letterPrint("text of " + record) }

// leftByID returns what follows the ID in each entry of the letters that have left.
func (c *Conversation) leftByID() (map[message.Print]string, error) {
	entries, err := c.left.All()
	byID := map[message.Print]string{}
	for _, entry := range entries {
		var id message.Print
		size := copy(id[:], entry)
		byID[id] = entry[size:]
	}
	return byID, err
}

// GoneTextOf returns what gives the part of Gone that is the text of a letter which has left the outbox as saved. known is false if an earlier release has sent it.
func (c *Conversation) GoneTextOf() (func(Ticket) (_ message.Loss, known bool), error) {
	byID, err := c.leftByID()
	toldOf, unread := c.saved().ToldOf()
	return func(t Ticket) (message.Loss, bool) {
		var text message.Print
		known := copy(text[:], byID[textPrintID(t.record)]) == printSize
		return toldOf(text), known
	}, cmp.Or(err, unread)
}

// PartsOf returns what gives the numbers of a letter that has left the outbox as saved, whichever program sent it.
func (c *Conversation) PartsOf() (func(Ticket) message.Loss, error) {
	byID, err := c.leftByID()
	return func(t Ticket) (parts message.Loss) {
		var numbers []uint64
		for rest := []byte(byID[letterPrint(t.record)]); len(rest) > 0; {
			number, size := binary.Uvarint(rest)
			numbers, rest = append(numbers, number), rest[max(size, 1):]
		}
		if len(numbers)%2 == 0 {
			return parts
		} else if numbers[0] != 0 {
			parts.Messages = message.RunsOf(numbers[0])
		}
		for run := range slices.Chunk(numbers[1:], 2) {
			parts.Files = append(parts.Files, message.Run{run[0], run[0] + run[1]})
		}
		return parts
	}, err
}
