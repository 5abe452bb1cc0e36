package sourcecmd

import (
	"log/slog"
	"sync"

	"lanternpost"
	"lanternpost/internal/rig"
)

// pageClient is the one client of a page. It starts only once the user has said whether anything may be written to the disk.
type pageClient struct {
	flags  clientFlags
	logger *slog.Logger

	mu      sync.Mutex
	client  *lanternpost.Client // or nil
	invited *lanternpost.Invitation
	mayKeep bool
	close   func() error
}

// connect implements page.Config.Connect.
func (p *pageClient) connect(invitation *lanternpost.Invitation, mayKeep bool) (_ *lanternpost.Client, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.client != nil && p.invited == invitation && p.mayKeep == mayKeep {
		return p.client, nil
	}
	p.drop()
	flags, network := p.flags, invitation.Config()
	if !mayKeep && !flags.MemoryOnly {
		if err := flags.heedBridgeNotes(network, flags.StateDir); err != nil {
			return nil, err
		}
		flags.StateDir, flags.MemoryOnly = "", true
	}
	rig.Of(&network).Asleep = true // whoever only looks at the page must not show on a watched network
	p.invited, p.mayKeep = invitation, mayKeep
	p.client, p.close, err = flags.openWith(network, p.logger)
	return p.client, err
}

// check fails if the flags do not go with an invitation. It writes and sends nothing.
func (p *pageClient) check(invitation *lanternpost.Invitation) error {
	trial := pageClient{flags: p.flags, logger: p.logger}
	defer trial.stop()
	trial.flags.StateDir, trial.flags.MemoryOnly = "", true
	_, err := trial.connect(invitation, false)
	return err
}

func (p *pageClient) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.drop()
}

func (p *pageClient) drop() {
	if p.client != nil {
		_ = p.close() // what is not saved stays in the outbox
	}
	p.client = nil
}
