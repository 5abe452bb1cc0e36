package conversation

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/message"
)

const (
	// outboxPoll is the time between two looks for new texts, while files are moving.
	outboxPoll = 20 * time.Millisecond
	// burstTime is the longest that files wait while letters keep coming, so that they can all travel together.
	burstTime = time.Second
)

// TextsAhead has the queued letters that lack only their files, and whose texts' receipts have been told. A Flush that succeeds leaves it to the next.
type TextsAhead struct {
	mu     sync.Mutex
	losses uint32            // the count under which the receipts hold
	texts  map[string]uint64 // by the record's ID, the number on the receipt, or 0 for a letter without a text
}

func (a *TextsAhead) has(q queued) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	number, known := a.texts[q.ID]
	return known && number == q.Text
}

func (a *TextsAhead) add(q queued) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.texts[q.ID] = q.Text
}

// keepFor drops what does not hold for the outbox as it now is.
func (a *TextsAhead) keepFor(c *Conversation) {
	a.mu.Lock()
	defer a.mu.Unlock()
	kept := map[string]uint64{}
	for _, q := range c.outbox {
		if number, known := a.texts[q.ID]; known && a.losses == c.State.Losses {
			kept[q.ID] = number
		}
	}
	a.texts, a.losses = kept, c.State.Losses
}

func (a *TextsAhead) clear() { a.keepFor(new(Conversation)) }

// flush is a Flush that has the outbox's turn. Texts leave in order, and so do files, on lines of their own.
type flush struct {
	awaited []string
	ahead   *TextsAhead
	losses  uint32 // the count under which the present step's receipts hold
	mayWait bool   // a text may yet keep its place behind slight files

	mu      sync.Mutex
	retired []string
}

// Flush returns nil once all that is now in the outbox is saved.
func (c *Courier) Flush(ctx context.Context, ahead *TextsAhead) error {
	f, checkSaved := &flush{awaited: c.File.Queued(), ahead: ahead, mayWait: true}, c.File.WatchQueued()
	if f.awaited == nil {
		return c.File.Sweep()
	}
	done, err := c.File.awaitTurn(ctx, OutboxJob)
	if err != nil {
		return err
	}
	defer done()
	c.onWhole = func(letters []*Sending) error { return f.retire(c, letters) }
	for err == nil && f.isAwaited(c.File) {
		err = c.ThroughLosses(ctx, func() error {
			err := f.step(ctx, c)
			if err != nil {
				ahead.clear()
			}
			return err
		})
		if errors.Is(err, ErrUnreadable) {
			err = c.File.cancelStopped(err)
		}
	}
	if concernsOneLetter(err) && c.File.Reload() == nil && !f.isAwaited(c.File) { // that letter's own Flush meets it again
		err = nil
	}
	return Without(cmp.Or(err, checkSaved(f.retired)), message.ErrRefused) // the letter stays in the outbox, and some of it may be saved
}

func (f *flush) isAwaited(file *File) bool {
	return len(file.outbox) > 0 && slices.Contains(f.awaited, file.outbox[0].Letter)
}

// concernsOneLetter reports whether other letters' parts may still be saved after err.
func concernsOneLetter(err error) bool {
	return slices.ContainsFunc([]error{message.ErrQuota, message.ErrFull, ErrUnreadable, ErrEarlierSend}, func(own error) bool { return errors.Is(err, own) })
}

// step sends the next texts, and then the files of the letters that lack nothing else. A text's own failure counts only once its letter is the first.
func (f *flush) step(ctx context.Context, c *Courier) error {
	if err := c.File.Reload(); err != nil || !f.isAwaited(c.File) {
		return err
	}
	f.losses = c.File.State.Losses
	f.ahead.keepFor(&c.File.Conversation)
	textErr := f.sendBurst(ctx, c)
	if textErr != nil && !concernsOneLetter(textErr) || !f.isAwaited(c.File) {
		return textErr
	}
	letters, err := f.openFiles(c.File)
	if letters == nil {
		return cmp.Or(err, textErr)
	}
	send := func(ctx context.Context) error { return restartAtFormerKey(c.sendFiles(ctx, letters, f.losses)) }
	if f.keepPlace(letters) || textErr != nil {
		err = send(ctx)
	} else {
		err = f.besideTexts(ctx, c.Beside(), send)
	}
	if f.mayWait = false; concernsOneLetter(err) && textErr == nil {
		return cmp.Or(f.sendRows(ctx, c), err)
	}
	return cmp.Or(err, c.File.Reload())
}

// sendBurst sends texts for as long as more are queued, up to any that waits for slight files.
func (f *flush) sendBurst(ctx context.Context, c *Courier) (err error) {
	heavy := false // some files are ready, and more would not make them slight
	for began, sent := time.Now(), 1; sent > 0 && err == nil && f.isAwaited(c.File) && time.Since(began) < burstTime; {
		if !heavy {
			ready, _ := f.openFiles(c.File) // step meets any failure again
			if f.keepPlace(ready) {
				break
			}
			heavy = ready != nil
		}
		sent, err = f.sendRow(ctx, c, f.mayWait)
	}
	return err
}

// keepPlace reports whether later texts wait for the letters' files.
func (f *flush) keepPlace(letters []*Sending) bool {
	var files heft
	for _, file := range filesOf(letters) {
		files.add(file.Size)
	}
	return f.mayWait && files > 0 && files.isSlight()
}

// restartAtFormerKey has the next step find out which letter must not leave.
func restartAtFormerKey(err error) error {
	if errors.Is(err, ErrFormerKey) {
		return message.ErrOvertaken
	}
	return err
}

// besideTexts runs sendFiles, and meanwhile has c send every text that is queued.
func (f *flush) besideTexts(ctx context.Context, c *Courier, sendFiles func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	over, textErr := make(chan struct{}), make(chan error, 1)
	go func() {
		for changed := c.File.storage.watch(); ; {
			if changed() {
				if err := f.sendRows(ctx, c); err != nil {
					textErr <- err
					stop()
					return
				}
			}
			select {
			case <-over:
				textErr <- nil
				return
			case <-time.After(outboxPoll):
			}
		}
	}()
	err := sendFiles(ctx)
	endsBoth := err != nil && !concernsOneLetter(err) && (ctx.Err() == nil || len(textErr) == 0)
	if close(over); endsBoth {
		stop()
	}
	if failure := <-textErr; failure != nil && !endsBoth {
		return failure
	}
	return err
}

// sendRows sends the texts that are queued by now, up to one that fails for a cause of its own.
func (f *flush) sendRows(ctx context.Context, c *Courier) error {
	if err := c.File.Reload(); err != nil {
		return err
	}
	for left := len(c.File.outbox); left > 0; {
		sent, err := f.sendRow(ctx, c, false)
		if concernsOneLetter(err) {
			return nil
		} else if err != nil || sent == 0 {
			return err
		}
		left -= sent
	}
	return nil
}

// sendRow sends the next texts that can travel together, and retires the letters that have nothing else. With mayWait it stops behind slight files.
func (f *flush) sendRow(ctx context.Context, c *Courier, mayWait bool) (sent int, _ error) {
	if err := c.File.CheckLosses(f.losses); err != nil {
		return 0, err
	}
	if err := f.tellStored(c); err != nil {
		return 0, err
	}
	row, err := f.openRow(c.File, mayWait)
	if row == nil {
		return 0, err
	}
	if c.File.savedEarlier(row[0].Letter()) {
		return 1, f.confirmEarlier(ctx, c, row[0])
	} else if sent, err = c.sendTexts(ctx, row); err != nil {
		return 0, restartAtFormerKey(err)
	}
	var whole []*Sending
	for _, letter := range row[:sent] {
		if letter.Files == nil {
			whole = append(whole, letter)
		} else if q := c.File.queuedAs(letter.Letter()); q != nil {
			f.ahead.add(*q)
		}
	}
	return sent, f.retire(c, whole)
}

// tellStored tells again the receipts that an earlier call has stored for the texts of letters with files, so that those need not leave again.
// The files' connection shows the conversation's marks, and so meets any loss of them.
func (f *flush) tellStored(c *Courier) error {
	for _, q := range c.File.outbox {
		if q.TextHolds == f.losses+1 && !f.ahead.has(q) {
			if err := c.tell(Saved{Letter: q.Letter, Message: q.Text, Warning: q.warning()}); err != nil {
				return err
			}
			f.ahead.add(q)
		}
	}
	return nil
}

// openRow opens the first letters whose texts are yet to be sent. It fails only if it can open none.
func (f *flush) openRow(file *File, mayWait bool) (row []*Sending, _ error) {
	var size int
	var passed heft
	for _, q := range file.outbox {
		if f.ahead.has(q) {
			mayWait = false
			continue
		}
		letter, err := file.openSendable(q.Letter)
		if err != nil && row == nil {
			return nil, err
		} else if err != nil {
			break
		}
		alone := file.savedEarlier(q.Letter)
		if size += len(letter.Text); letter.Text == nil && !alone {
			f.ahead.add(q)
		} else if mayWait && passed > 0 && passed.isSlight() || row != nil && (alone || q.Places != nil || letter.mayRepeat(row) || size > message.MaxSize) {
			break
		} else if row = append(row, letter); alone {
			break
		}
		for _, enclosed := range letter.Files {
			passed.add(enclosed.Size)
		}
	}
	return row, nil
}

// openFiles opens the first letters that lack only their files, as far as those can travel together. It fails only if it can open none.
func (f *flush) openFiles(file *File) (letters []*Sending, _ error) {
	size, names := 0, map[string]bool{}
	for _, q := range file.outbox {
		if !f.ahead.has(q) || len(names) >= MaxFiles || size > message.MaxSize {
			break
		}
		letter, err := file.openSendable(q.Letter)
		if err != nil && letters == nil {
			return nil, err
		} else if err != nil {
			break
		} else if slices.ContainsFunc(letter.Files, func(a Attachment) bool { return names[letter.nameOf(a)] }) { // it repeats one that must be saved first
			break
		}
		for _, enclosed := range letter.Files {
			names[letter.nameOf(enclosed)] = true
		}
		letters, size = append(letters, letter), size+len(letter.Text)
	}
	return letters, nil
}

// openSendable is OpenLetter that fails for a letter which must not leave.
func (f *File) openSendable(id string) (*Sending, error) {
	letter, err := f.OpenLetter(id)
	if err == nil && letter.Problem != nil {
		return nil, letter.Problem
	}
	return letter, err
}

// retire takes letters out of the outbox, unless a loss has come since their receipts.
func (f *flush) retire(c *Courier, letters []*Sending) error {
	if letters == nil {
		return nil
	}
	return c.BetweenLosses(func() error { return f.retireInTurn(c.File, letters...) })
}

func (f *flush) retireInTurn(file *File, letters ...*Sending) error {
	err := file.Retire(letters, f.losses)
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := 0; i < len(letters) && err == nil; i++ {
		f.retired = append(f.retired, letters[i].Letter())
	}
	return err
}

// confirmEarlier retires a letter that an earlier release has had saved. The inbox need not know its names, so it leaves only if a restore has taken something.
func (f *flush) confirmEarlier(ctx context.Context, c *Courier, letter *Sending) error {
	if err := c.checkInbox(ctx); err != nil {
		return err
	}
	return c.BetweenLosses(func() error {
		if err := c.File.Reload(); err != nil {
			return err
		} else if !c.File.savedEarlier(letter.Letter()) {
			return message.ErrOvertaken
		}
		return f.retireInTurn(c.File, letter)
	})
}
