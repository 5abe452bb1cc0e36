package conversation

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"lanternpost/internal/base/config"
	"lanternpost/internal/testkit"
)

// failingDisk has every change of the file fail as it says.
type failingDisk struct {
	storage
	failure    *error
	takeEffect bool
}

func (d failingDisk) read() (document, error) {
	read, err := d.storage.read()
	read.ledger = failingLedger{read.ledger, d}
	return read, err
}

type failingLedger struct {
	ledger
	failingDisk
}

func (l failingLedger) Replace(title string, body, head []byte) error {
	if *l.failure != nil && !l.takeEffect {
		return *l.failure
	}
	return errors.Join(l.ledger.Replace(title, body, head), *l.failure)
}

func (l failingLedger) Confirm() (bool, error) { return true, *l.failure }

func queuedOnFailingDisk(t *testing.T, takeEffect bool) (_ *File, id string, failure *error) {
	file, failure := testkit.Must(Create(filepath.Join(t.TempDir(), "c"), newState(), nil)), new(error)
	file.storage = failingDisk{file.storage, failure, takeEffect}
	return file, testkit.Must(file.Queue(nil, "key", []byte("tip"), nil)), failure
}

func TestACancelWithoutRoomIsFinishedLater(t *testing.T) {
	file, id, failure := queuedOnFailingDisk(t, false)
	ticket := file.TicketOf(id)
	*failure = syscall.ENOSPC
	if _, err := file.Cancel(id); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	*failure = nil
	testkit.Must(0, file.Reload())
	courier := &Courier{SendCall: offline{}, File: file}
	if err := courier.Flush(t.Context(), new(TextsAhead)); !errors.Is(err, ErrCancelled) || file.Queued() != nil || !file.MayBeCancelled(ticket) {
		t.Errorf("%v, with %q", err, file.Queued())
	}
	if left := testkit.Must(config.Notes(file.path)); left != nil {
		t.Errorf("%v is left", left)
	}
}

// offline is enough of a call for a Flush that sends nothing.
type offline struct{ SendCall }

func (offline) ThroughLosses(_ context.Context, step func() error) error { return step() }

func TestACopyStaysUntilItsRecordIsSurelyGone(t *testing.T) {
	file, id, failure := queuedOnFailingDisk(t, true)
	letter := testkit.Must(file.OpenLetter(id))
	*failure = config.ErrTookEffect
	if file.Retire([]*Sending{letter}, 0) == nil || file.Sweep() == nil || len(testkit.Must(config.Notes(file.path))) != 1 {
		t.Fatal("the copy has gone on the word of a write that has failed")
	}
	*failure = nil
	if testkit.Must(0, file.Sweep()); testkit.Must(config.Notes(file.path)) != nil {
		t.Error("the copy stays")
	}
}
