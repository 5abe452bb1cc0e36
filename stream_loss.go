package lanternpost

import (
	"context"
	"errors"
	"fmt"

	"lanternpost/internal/message"
)

var errUncheckedLoss = fmt.Errorf("the inbox has gone back to an older copy of its store, and the stream was closed before it knew what that lacks%.0w", ErrInboxLost)

// receipts is what a Stream has called saved. The stream's lock guards it, except while a run is comparing. Its ledger is in memory, and cannot fail.
type receipts struct {
	ledger       message.Ledger
	texts, files message.Runs // the numbers that the app was given

	losses  int  // how many runs have ended with one
	lost    bool // a loss has come since the last comparison
	verdict message.Verdict
	origin  *message.State // of a lab's stream, until its first list: only that can get a verdict on all its past
	learns  bool           // it speaks for earlier copies of its state too, as only the lab's do
}

func (r *receipts) noteText(saved *message.Delivery) (number uint64) {
	entry := saved.Entry()
	r.ledger.NoteText(entry, saved.Number())
	r.texts = withNumber(r.texts, entry.Number)
	return entry.Number
}

// fileReceipts are those of a call that has yet to return. No loss names them, so they hold only until the next.
type fileReceipts struct {
	numbers []uint64
	losses  int
}

func (r *receipts) dropOutdated(call *fileReceipts) {
	if call.losses != r.losses {
		*call = fileReceipts{losses: r.losses}
	}
}

func (r *receipts) noteFiles(call *fileReceipts, saved []message.Item) {
	numbers, _ := r.ledger.NoteFiles(saved)
	call.numbers = append(call.numbers, numbers...)
}

// giveOut returns the numbers that still hold, and has later losses name them.
func (r *receipts) giveOut(call *fileReceipts) []uint64 {
	if r.dropOutdated(call); call.numbers != nil {
		r.files = r.files.With(message.RunsOf(call.numbers...))
	}
	return call.numbers
}

func withNumber(all message.Runs, number uint64) message.Runs {
	if last := len(all) - 1; last >= 0 && all[last][1]+1 == number {
		all[last][1]++
		return all
	}
	return all.With(message.RunsOf(number))
}

// meetLoss takes a run that a loss has ended, and returns the state from which the next one starts.
func (r *receipts) meetLoss(run *message.Stream) message.State {
	if r.losses++; r.lost && r.origin != nil {
		r.lost = false
		return *r.origin
	}
	r.lost, r.verdict = true, run.Verdict()
	return run.State()
}

// needsList reports whether a run from state must begin with compare.
func (r *receipts) needsList(state message.State) bool {
	return r.lost || r.learns && r.ledger.Behind(state)
}

// compare returns what the inbox lacks, or nil. It fails only once the run has ended or ctx has.
func (r *receipts) compare(ctx context.Context, run *message.Stream) (*message.Loss, error) {
	list, err := run.List(ctx, message.Tally{})
	if err != nil {
		return nil, err
	} else if r.origin = nil; !r.lost {
		return nil, r.ledger.Learn(list)
	}
	loss, _ := r.ledger.Lacks(list, r.verdict)
	_ = r.ledger.Pass(list, r.verdict)
	if !r.learns { // an earlier list may have shown something that had no receipt
		loss = loss.Within(message.Loss{Messages: r.texts, Files: r.files})
	}
	if loss.Harmless() {
		return nil, nil
	}
	return loss, nil
}

// isLoss reports whether err tells of a stream's loss, and not only of one file's.
func isLoss(err error) bool { return errors.As(err, new(*message.Loss)) }
