package reporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/base/config"
	"lanternpost/internal/seal"
)

// The files in the folder of whoever signs a newsroom's changes of reporters. Each reporter keeps a copy of the second.
const (
	NewsroomKeyFile = "newsroom.key"
	MastheadFile    = "masthead.json"
)

// InitNewsroom makes a newsroom's key in dir, unless there is one.
func InitNewsroom(dir string, ask Passphrase) error {
	_, err := keepOrWrite(filepath.Join(dir, NewsroomKeyFile), seal.NewNewsroomKey(), seal.ParseNewsroomKey, ask)
	return err
}

// LoadMasthead reads a masthead's file.
func LoadMasthead(path string) (seal.Masthead, error) { return load(path, seal.ParseMasthead) }

// SignMasthead replaces the masthead in dir. Without cards, it keeps that one's reporters.
func SignMasthead(dir string, cards seal.Cards, life time.Duration, ask Passphrase) (none seal.Masthead, _ error) {
	keyPath, path := filepath.Join(dir, NewsroomKeyFile), filepath.Join(dir, MastheadFile)
	if config.IsMissing(keyPath) {
		return none, fmt.Errorf("%s holds no %s: name its folder with --dir, or make one with `lanternpost reporter masthead init`", dir, NewsroomKeyFile)
	}
	key, err := loadLocked(keyPath, seal.ParseNewsroomKey, ask)
	if err != nil {
		return none, err
	}
	earlier, err := LoadMasthead(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return none, err
	}
	renews := cards == nil
	signed, err := key.Sign(cards, earlier.Stamp, time.Now(), life)
	if renews {
		signed, err = key.Renew(earlier, time.Now().Add(life))
	}
	if err != nil {
		return none, err
	} else if renews && !signed.SharesKey(earlier.Stamp) {
		return none, fmt.Errorf("another key has signed %s, so name the reporters' cards", path)
	}
	return signed, storeMasthead(dir, signed)
}

// CheckNewsroom refuses an invitation whose newsroom key is not that of the masthead in dir, since that key can choose who reads the tips.
// It also refuses one whose reporters have since changed, or may have.
func CheckNewsroom(dir string, invited seal.Masthead) error {
	known, err := LoadMasthead(filepath.Join(dir, MastheadFile))
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && invited.IsZero():
		return nil
	case missing:
		return fmt.Errorf("the invitation has a newsroom key, which can change its reporters. Put %s in %s, straight from whoever holds that key and not from the operator, and check again", MastheadFile, dir)
	case err != nil:
		return err
	case !known.SharesKey(invited.Stamp):
		return fmt.Errorf("the invitation does not have the newsroom key of your %s, so do not publish it", MastheadFile)
	case invited.Follows(known.Stamp):
		known, err = invited, storeMasthead(dir, invited)
	}
	if outdated := CheckCurrent(invited, known); outdated != nil {
		// The newsroom has signed these cards too, so they still tell who wrote what.
		return errors.Join(fmt.Errorf("do not publish the invitation: %w. Ask the operator for one with the latest masthead", outdated), addFormer(dir, without(invited.Reporters, known.Reporters)))
	} else if err == nil && isOverdue(known) {
		return fmt.Errorf("do not publish the invitation: its masthead ran out on %s. Ask for a new one, once the editor has signed again", known.Due().Format(time.DateOnly))
	}
	return err
}

// CheckCurrent refuses a masthead whose reporters a later one has changed.
func CheckCurrent(given, latest seal.Masthead) error {
	if !latest.Follows(given.Stamp) || len(without(given.Reporters, latest.Reporters))+len(without(latest.Reporters, given.Reporters)) == 0 {
		return nil
	} else if revoked := without(given.Reporters, latest.Reporters); len(revoked) > 0 {
		return fmt.Errorf("a later masthead has revoked the key of %s", strings.Join(revoked.Names(), ", "))
	}
	return fmt.Errorf("a later masthead has added %s", strings.Join(without(latest.Reporters, given.Reporters).Names(), ", "))
}

func isOverdue(m seal.Masthead) bool { return time.Now().After(m.Due()) }

func storeMasthead(dir string, m seal.Masthead) error {
	return config.WriteAtomic(filepath.Join(dir, MastheadFile), []byte(m.Text()), 0o644)
}

// LatestMasthead returns the later of the one in dir and the inbox's, and gives it to the other. The inbox's is earlier after a restore.
func LatestMasthead(ctx context.Context, dir string, remote *inbox.Remote) (seal.Masthead, error) {
	known, knownErr := LoadMasthead(filepath.Join(dir, MastheadFile))
	text, err := remote.Masthead(ctx)
	switch held, invalid := seal.ParseMasthead(text); {
	case knownErr != nil || err != nil:
	case invalid == nil && held.Follows(known.Stamp):
		known, _ = held, storeMasthead(dir, held) // a full disk must not stop a reply, and the next asks again
	case invalid != nil || known.Follows(held.Stamp):
		_ = remote.SetMasthead(ctx, known.Text()) // a colleague may have been quicker, and otherwise the next tries again
	}
	return known, cmp.Or(knownErr, err)
}

// mastheadRest is the time between two looks of a desk at the inbox's masthead.
const mastheadRest = time.Minute

// shareMasthead keeps the folder's masthead and the inbox's alike. The caller holds d.refreshing.
func (d *Desk) shareMasthead(ctx context.Context) {
	if !hasMasthead(d.dir) || time.Since(d.sharedMasthead) < mastheadRest {
		return
	} else if _, err := LatestMasthead(ctx, d.dir, d.Remote); err == nil { // only a reply has to fail without it
		d.sharedMasthead = time.Now()
	}
}

func hasMasthead(dir string) bool {
	return dir != "" && !config.IsMissing(filepath.Join(dir, MastheadFile))
}

// ErrOverdue means that nothing was sent, since the reporter has not agreed to write under a masthead that has run out.
var ErrOverdue = errors.New("the newsroom's masthead has run out, so the inbox may be hiding that a key is revoked. Ask the editor for a new one")

// Overdue returns when the folder's masthead ran out, if it has, and whether the reporter has agreed to write all the same.
func (d *Desk) Overdue() (since time.Time, accepted bool) {
	if !hasMasthead(d.dir) {
		return time.Time{}, false
	} else if known, err := LoadMasthead(filepath.Join(d.dir, MastheadFile)); err == nil && isOverdue(known) { // writing tells of any failure
		return known.Due(), d.acceptedDue.Load() == known.Until
	}
	return time.Time{}, false
}

// AcceptOverdue lets replies and notes leave under the masthead that ran out at a time, until the program ends.
func (d *Desk) AcceptOverdue(since time.Time) { d.acceptedDue.Store(since.Unix()) }

// mayGet returns those among some colleagues for whom a reply or a note is sealed, or ErrOverdue.
func (d *Desk) mayGet(ctx context.Context, colleagues seal.Cards) (seal.Cards, error) {
	colleagues, err := d.unrevoked(ctx, colleagues)
	if since, accepted := d.Overdue(); err != nil || since.IsZero() || accepted {
		return colleagues, err
	} else if known, err := LatestMasthead(ctx, d.dir, d.Remote); err != nil || isOverdue(known) {
		return nil, cmp.Or(err, ErrOverdue)
	}
	return d.unrevoked(ctx, colleagues)
}

// present returns the latest masthead's reporters, or the colleagues if the folder has none.
func (d *Desk) present(ctx context.Context) (seal.Cards, error) {
	if !hasMasthead(d.dir) {
		return d.Colleagues, nil
	}
	known, err := LatestMasthead(ctx, d.dir, d.Remote)
	if err != nil {
		return nil, fmt.Errorf("checking for revoked keys: %w", err)
	}
	d.knowsAllPresent.Store(len(without(known.Reporters, d.Colleagues)) == 0)
	return known.Reporters, nil
}

// unrevoked leaves out the colleagues whom the latest masthead lacks. It asks the inbox only if the folder has a masthead.
func (d *Desk) unrevoked(ctx context.Context, colleagues seal.Cards) (seal.Cards, error) {
	if len(colleagues) == 0 || !hasMasthead(d.dir) {
		return colleagues, nil
	}
	present, err := d.present(ctx)
	return without(colleagues, without(colleagues, present)), err
}
