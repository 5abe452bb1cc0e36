//go:build linux

package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"lanternpost/internal/lab/fault"
	"lanternpost/internal/lab/journal"
)

// install writes every host's folder, and what its disk holds once it has been emptied.
func (p *Plan) install() error {
	for _, h := range With(p.Hosts, Authority, Entry, Middle, Exit, Source, Proxy, Database) {
		if err := os.MkdirAll(filepath.Join(p.path(h.Name), h.diskName()), 0o700); err != nil {
			return err
		}
	}
	if err := p.found(); err != nil {
		return err
	}
	for _, h := range p.Hosts {
		dir := p.path(h.Name)
		if err := p.configure(h, dir); err != nil {
			return err
		}
		var err error
		if h.Role == Inbox || h.Role == Process {
			err = os.Mkdir(dir+emptyDisk, 0o700)
		} else {
			err = fault.Replace(dir+emptyDisk, filepath.Join(dir, h.diskName())) // a relay keeps its identity
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) rate() string { return fmt.Sprint(h.Mbit, "Mbit/s") }

func (p *Plan) found() error {
	found := []string{
		p.Program, "authority", "found", "--dir", p.Dir, "--private-network", "--shared-subnets", "--epoch", Epoch.String(),
		"--relays", strconv.Itoa(len(With(p.Hosts, Entry, Middle, Exit))), "--destination", p.Destination().String(),
	}
	for _, h := range With(p.Hosts, Inbox, Process) {
		found = append(found, "--destination", h.Front())
	}
	for _, h := range With(p.Hosts, Authority) {
		_, err := fault.Run(p.Program, "authority", "init", "--dir", p.path(h.Name), "--address", h.Address(), "--peer-address", h.SecondAddress(), "--bandwidth", h.rate())
		if err != nil {
			return err
		}
		found = append(found, filepath.Join(p.path(h.Name), "member.toml"))
	}
	if _, err := fault.Run(found...); err != nil {
		return err
	}
	return prepend(p.path("charter.toml"), `probe_interval = "20s"`, `probe_length = "500ms"`)
}

func prepend(path string, settings ...string) error {
	return rewrite(path, "", strings.Join(settings, "\n")+"\n")
}

// rewrite replaces the first place where a file has the old text.
func rewrite(path, old, text string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.Replace(string(content), old, text, 1)), 0o600)
}

func (p *Plan) configure(h *Host, dir string) error {
	switch h.Role {
	case Authority:
		member, err := os.ReadFile(filepath.Join(dir, "member.toml"))
		h.Key = string(regexp.MustCompile(`[0-9a-f]{64}`).Find(member))
		return errors.Join(err, os.Link(p.path("charter.toml"), filepath.Join(dir, "charter.toml")))
	case Entry, Middle, Exit:
		config := filepath.Join(dir, "relay.toml")
		command := []string{
			p.Program, "relay", "init", "-c", config, "--network", p.NetworkFile(), "--bandwidth", h.rate(),
			"--listen", h.Address(), fmt.Sprint("--entry=", h.Role == Entry),
		}
		if h.Role == Exit {
			command = append(command, "--exit", "--allow-private", p.Destination().Addr().String()+"/32")
			for _, inbox := range With(p.Hosts, Inbox, Process) {
				command = append(command, "--allow-private", inbox.IP.String()+"/32")
			}
		}
		_, err := fault.Run(command...)
		settings := []string{`drain = "2s"`}
		if p.Memory != "" {
			settings = append(settings, fmt.Sprintf("memory = %q", p.Memory))
		}
		return errors.Join(err, prepend(config, settings...))
	case Inbox:
		address, err := fault.Run(p.Program, "inbox", "--dir", dir, "init", "--address", h.Front(), "--listen", h.Address(), "--api", h.SecondAddress())
		if err == nil && p.Postgres != "" {
			err = rewrite(filepath.Join(dir, "inbox.toml"), `postgres = ""`, fmt.Sprintf("postgres = %q", p.databaseURL(h)))
		}
		token, tokenErr := os.ReadFile(filepath.Join(dir, "api.token"))
		h.InboxAddress, h.Token = address, strings.TrimSpace(string(token))
		return errors.Join(err, tokenErr)
	case Process:
		return fault.Replace(dir, p.path(h.inbox().Name))
	case Database:
		return p.initDatabase(h, filepath.Join(dir, h.diskName()))
	}
	return nil
}

// Prepare readies a machine's hosts to be started. Unless they are there already,
// it copies their folders into disks, which is all that a power cut may reach.
func (p *Plan) Prepare(machine int, disks string, log journal.Log) error {
	if err := os.MkdirAll(disks, 0o711); err != nil {
		return err
	}
	if p.Harsh {
		if err := shareMounts(disks); err != nil {
			return err
		}
	}
	for _, h := range p.On(machine) {
		dir := filepath.Join(disks, h.Name)
		if p.Harsh {
			h.volume = volume(dir)
			dir = filepath.Join(dir, "host")
			if err := h.volume.format(); err != nil {
				return err
			}
		}
		h.Log, h.Disk = log.For(h.Name), filepath.Join(dir, h.diskName())
		h.Spawn, h.Link, h.Backup, h.Empty = h.spawn, h.setLink, p.path(h.Name+oldDisk), p.path(h.Name+emptyDisk)
		if _, err := os.Stat(dir); err != nil {
			if err := fault.Replace(dir, p.path(h.Name)); err != nil {
				return err
			}
		}
		if err := h.setClock(0); err != nil {
			return err
		}
		var args []string
		switch h.Role {
		case Authority:
			args = []string{"authority", "run", "--config", filepath.Join(dir, "authority.toml")}
		case Entry, Middle, Exit:
			args = []string{"relay", "run", "-c", filepath.Join(dir, "relay.toml")}
		case Inbox:
			args = []string{"inbox", "--dir", dir, "run"}
		case Process:
			args = []string{"inbox", "--dir", dir, "run", "--own-address", h.Front(), "--listen", h.Address(), "--api", h.SecondAddress()}
		case Proxy:
			args = []string{"proxy", "--network", p.ClientsFile(), "--state-dir", h.Disk, "--listen", h.ProxyAddress(), "--gateway"}
		}
		h.Command = func() []string { return append([]string{p.Program, "--log-level", "debug"}, args...) }
		if h.Role == Database {
			h.Command, h.Signalled = h.databaseCommand, h.signalBackends
		}
	}
	return nil
}

// NameEntries writes ClientsFile from the consensus, unless it is there from before a power cut.
func (p *Plan) NameEntries() (err error) {
	if _, err = os.Stat(p.ClientsFile()); err != nil {
		_, err = fault.Run(p.Program, "network-file", "--network", p.NetworkFile(), "--out", p.ClientsFile())
	}
	return err
}

// SearchLogs records each line of a relay's or a client's log that names a client or a destination.
func (p *Plan) SearchLogs(machine int) error {
	secrets := []string{regexp.QuoteMeta(p.Destination().String())}
	for _, h := range With(p.Hosts, Source, Proxy, Inbox, Process) {
		secrets = append(secrets, regexp.QuoteMeta(h.IP.String())+`\b`)
	}
	secret := regexp.MustCompile(strings.Join(secrets, "|"))
	for _, h := range With(p.On(machine), Entry, Middle, Exit, Source, Proxy) {
		text, err := os.ReadFile(h.logPath())
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(text)) {
			if secret.MatchString(line) {
				h.Log.Add(journal.Event{Kind: journal.Logged, Text: strings.TrimSpace(line)})
			}
		}
	}
	return nil
}
