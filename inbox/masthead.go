package inbox

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

const (
	routeMasthead    = "GET /v1/masthead"
	routeSetMasthead = "PUT /v1/masthead"
	// mastheadStep is the time between two looks at the store, for a masthead that another process has set.
	mastheadStep = 2 * time.Second
	// mastheadFile has the last masthead that this machine has seen, since a restore takes the store back to an earlier one.
	mastheadFile = "last-masthead.json"
	// unconfirmedFile is in a folder that was restored without a mastheadFile, so that its store's masthead may name a key that has since been revoked.
	unconfirmedFile = "masthead.restored"
)

var errUnconfirmed = fmt.Errorf("%w: this folder has no record of the latest masthead, and the backup's may name a key that has since been revoked: "+
	"get the latest from the editor or a reporter, and first run `lanternpost inbox masthead FILE` on this machine", errBadRequest)

// masthead is a process's copy of the newsroom's signed list of reporters. It is read only once a source has asked for it, or the machine has seen one or is a tip line's replica.
type masthead struct {
	reading   sync.Mutex
	following sync.Once
	copy      atomic.Pointer[mastheadCopy]

	path     string                        // of mastheadFile
	doubt    string                        // the path of unconfirmedFile
	kept     atomic.Pointer[seal.Masthead] // what that holds, or nil
	warnings rate.Sometimes
}

type mastheadCopy struct {
	serial uint64
	frames []message.Frame
}

// recallMasthead comes before the inbox serves. A file that cannot be read counts as none, since the reporters have copies too.
func (in *Inbox) recallMasthead(c Config) {
	in.masthead.path, in.masthead.warnings.Interval = filepath.Join(c.Dir, mastheadFile), time.Hour
	in.masthead.doubt = filepath.Join(c.Dir, unconfirmedFile)
	text, _ := os.ReadFile(in.masthead.path)
	kept, err := seal.ParseMasthead(string(text))
	if err == nil {
		in.masthead.kept.Store(&kept)
	}
	if err == nil || c.Reporters != "" && c.isReplicated() { // whose masthead may be set at another machine
		in.working.Go(func() { _ = in.followMasthead(in.ctx) }) // which goes on trying
	}
}

// latestMasthead returns the store's, unless that has gone back behind the machine's own. It then puts the latter back.
// A damaged one counts as none, so that tips still arrive.
func (in *Inbox) latestMasthead(ctx context.Context) (text string, serial int64, err error) {
	kept := in.masthead.kept.Load()
	if text, serial, err = in.store.Masthead(ctx); err != nil && !kv.IsLasting(err) {
		return "", 0, err
	} else if kept == nil || serial >= kept.Serial {
		return text, serial, nil
	} else if stored, invalid := seal.ParseMasthead(text); invalid == nil && !kept.Follows(stored.Stamp) { // the operator has changed the key
		return text, serial, nil
	}
	_ = in.store.SetMasthead(ctx, *kept, false) // the next look tries again
	return kept.Text(), kept.Serial, nil
}

// noteMasthead is called with the lock held.
func (in *Inbox) noteMasthead(text string, serial int64) {
	if kept := in.masthead.kept.Load(); kept != nil && kept.Serial == serial {
		return
	} else if m, err := seal.ParseMasthead(text); err != nil {
		return
	} else if err := config.WriteSecret(in.masthead.path, []byte(text)); err != nil {
		in.masthead.warnings.Do(func() { in.logger.Warn("could not keep the masthead against a restore", "error", err) })
	} else {
		in.masthead.kept.Store(&m)
	}
}

// followMasthead returns nil once the process has a copy.
func (in *Inbox) followMasthead(ctx context.Context) error {
	in.masthead.following.Do(func() { in.working.Go(in.keepMasthead) })
	if in.masthead.copy.Load() == nil && in.readMasthead(ctx) != nil {
		return message.ErrBusy
	}
	return nil
}

func (in *Inbox) keepMasthead() {
	for {
		select {
		case <-in.ctx.Done():
			return
		case <-time.After(mastheadStep):
			_ = in.readMasthead(in.ctx) // the copy serves meanwhile
			if !config.IsMissing(in.masthead.doubt) {
				if hold, err := in.store.Held(in.ctx); hold == nil && err == nil { // another machine has resumed
					_ = config.Remove(in.masthead.doubt) // or else the next look does
				}
			}
		}
	}
}

// checkMastheadConfirmed keeps an inbox held while sources could get a masthead from it that nobody has vouched for since a restore.
func (in *Inbox) checkMastheadConfirmed(ctx context.Context) error {
	if config.IsMissing(in.masthead.doubt) {
		return nil
	} else if text, _, err := in.latestMasthead(ctx); err != nil || text == "" { // another store may have taken that one's place
		return err
	}
	return errUnconfirmed
}

// readMasthead tells the sources that are connected of a new one.
func (in *Inbox) readMasthead(ctx context.Context) error {
	before := in.masthead.copy.Load()
	text, serial, err := in.latestMasthead(ctx)
	if err != nil {
		return err
	}
	in.masthead.reading.Lock()
	defer in.masthead.reading.Unlock()
	now := in.masthead.copy.Load()
	if now != before && now.serial > uint64(serial) { // a later look has overtaken this one
		return nil
	} else if in.noteMasthead(text, serial); now != nil && now.serial == uint64(serial) {
		return nil
	}
	in.masthead.copy.Store(&mastheadCopy{uint64(serial), message.MastheadFrames([]byte(text))})
	var all []*session
	in.mu.Lock()
	for _, sessions := range in.sessions {
		all = append(all, sessions...)
	}
	in.mu.Unlock()
	for _, s := range all {
		s.mu.Lock()
		if s.lacksMasthead() {
			s.startSender()
		}
		s.mu.Unlock()
	}
	return nil
}

// lacksMasthead is called with the lock held.
func (s *session) lacksMasthead() bool {
	return s.out.masthead != 0 && (!s.ended || s.out.refusal != nil) && s.in.masthead.copy.Load().serial > s.out.masthead
}

// guardReaders has the session read nothing that its source has written under an earlier masthead than the inbox's, since that may be sealed for a revoked key.
// The source hears of the later one with the refusal, and sends again what is still permitted.
func (s *session) guardReaders(serial uint64) error {
	if serial == 0 {
		return nil
	}
	s.frames = &guardedFrames{Reader: s.frames, masthead: &s.in.masthead, serial: serial}
	return s.in.followMasthead(s.ctx)
}

// guardedFrames fails only once, so that the refusal can drain it.
type guardedFrames struct {
	io.Reader
	masthead *masthead
	serial   uint64
}

func (g *guardedFrames) Read(p []byte) (int, error) {
	n, err := g.Reader.Read(p)
	if latest := g.masthead.copy.Load(); n > 0 && latest != nil && latest.serial > g.serial {
		g.serial = math.MaxUint64
		return 0, message.ErrMasthead
	}
	return n, err
}

// takeMasthead is called with the lock held.
func (s *session) takeMasthead() []message.Frame {
	if !s.lacksMasthead() {
		return nil
	}
	latest := s.in.masthead.copy.Load()
	s.out.masthead = latest.serial
	return latest.frames
}

// SetMasthead stores a newsroom's signed list of its reporters, which sources then get as they connect. docs/tip-line.md describes it.
// A named token cannot replace that of another newsroom key.
func (in *Inbox) SetMasthead(ctx context.Context, text string) error {
	m, err := seal.ParseMasthead(text)
	if err != nil {
		return fmt.Errorf("%w: %w", errBadRequest, err)
	}
	isOperator := ctx.Value(callerKey{}) == nil
	return in.do(ctx, func(ctx context.Context) error {
		if err := in.store.SetMasthead(ctx, m, isOperator); err != nil {
			return err
		} else if err := cmp.Or(in.readMasthead(ctx), in.followMasthead(ctx)); err != nil || config.IsMissing(in.masthead.doubt) {
			return err
		}
		return config.Remove(in.masthead.doubt)
	})
}

func (in *Inbox) serveMasthead(r *request) (any, error) {
	return r.unlessBad(func(ctx context.Context) (any, error) {
		return using(ctx, in, func(ctx context.Context) (string, error) {
			text, _, err := in.latestMasthead(ctx)
			return text, err
		})
	})
}

// Masthead returns the text that was set last, or "".
func (r *Remote) Masthead(ctx context.Context) (string, error) {
	return get[string](ctx, r, "masthead")
}

func (in *Inbox) serveSetMasthead(r *request) (any, error) {
	return r.withBody(in.transit.posted, message.MaxMasthead, func(ctx context.Context, body []byte) (any, error) {
		return nil, in.logged(ctx, "set the masthead", in.SetMasthead(ctx, string(body)))
	})
}

// SetMasthead is [Inbox.SetMasthead].
func (r *Remote) SetMasthead(ctx context.Context, text string) error {
	_, err := fetch[any](ctx, r, http.MethodPut, "masthead", bytes.NewReader([]byte(text)))
	return err
}
