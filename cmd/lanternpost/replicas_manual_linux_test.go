package main

import (
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"lanternpost/internal/testkit"
)

// fleet does what docs/operating-replicas.md says. Each machine is a folder, and ports on loopback.
type fleet struct {
	machines []*operator
	peers    []string
	tokens   string
}

// newFleet takes a machine that has an inbox.
func newFleet(first *operator) *fleet {
	first.page = manualPages(first.T)["docs/operating-replicas.md"] + first.page
	f := &fleet{machines: []*operator{first, nil, nil}, tokens: testkit.Must(os.MkdirTemp("/dev/shm", "lanternpost-test-"))}
	first.Cleanup(func() { first.check(os.RemoveAll(f.tokens)) })
	for range f.machines {
		f.peers = append(f.peers, testkit.ServerAddress())
	}
	return f
}

func (f *fleet) grow() {
	first := f.machines[0]
	first.shell(strings.Replace(first.says(" grow "), "in1,in2,in3", strings.Join(f.peers, ","), 1))
	f.replace(1, first)
	f.replace(2, first)
	f.startAll()
}

// replace makes a new machine from another's folder.
func (f *fleet) replace(place int, from *operator) {
	fresh := *from
	fresh.dir, f.machines[place] = from.TempDir(), &fresh
	from.shell(from.says("tar -chf"), "mv tips-folder.tar "+fresh.dir)
	fresh.shell(fresh.says("tar -xpf"), "test ! -e tips/store")
	fresh.shell(`sed -i 's/^api = .*/api = "` + testkit.ServerAddress() + `"/; s/^listen = .*/listen = "` + testkit.ServerAddress() + `"/' tips/inbox.toml`)
}

// start waits until the process has taken its address, since a new one takes the first that is free.
func (f *fleet) start(place int) {
	o := f.machines[place]
	command := o.command("inbox", "run")
	command.Env = append(command.Env, "RUNTIME_DIRECTORY="+f.tokens)
	o.check(command.Start())
	o.stopInbox = func() { _, _ = command.Process.Signal(syscall.SIGTERM), command.Wait() }
	o.Cleanup(o.stopInbox)
	o.awaitListener(f.peers[place])
}

func (o *operator) awaitListener(address string) {
	testkit.Eventually(o, "the peer to listen", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

func (f *fleet) startAll() {
	for place := range f.machines {
		f.start(place)
	}
	f.awaitCurrent()
}

func (f *fleet) awaitCurrent() {
	f.machines[1].shell(here("timeout 120 sh", f.machines[1].says("until ")))
}

func (o *operator) awaitStatus(texts ...string) {
	o.Helper()
	for _, text := range texts {
		testkit.Eventually(o, "a status with "+text, func() bool { return strings.Contains(o.shell(o.says("tips status"), "true"), text) })
	}
}

func TestTheManualsStepsForReplicasLoseNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(stoppedWith(t, "one"))
	f.grow()
	f.machines[2].wantTexts("one")
	for place, o := range f.machines {
		o.stopInbox()
		f.start(place)
		f.awaitCurrent()
	}

	first := f.machines[0]
	f.machines[2].stopInbox()
	first.send("two")
	first.awaitStatus(f.peers[2]+" unreachable", "start an empty one in its place")
	f.machines[1].stopInbox()
	first.awaitStatus("1 of 1 shards cannot serve")
	f.start(1)
	f.replace(2, first)
	f.start(2)
	f.awaitCurrent()

	first.stopInbox()
	first.shell("mv " + first.says("store/replica") + " damaged")
	f.machines[2].wantTexts("one two")
	f.start(0)
	f.awaitCurrent()

	f.machines[2].shell(first.says(`tips backup "`), "cp tips-2*.tar "+first.dir, "cp tips-2*.tar "+f.machines[1].dir)
	first.send("three")
	for _, o := range f.machines {
		o.stopInbox()
	}
	for place, o := range f.machines {
		if place < 2 {
			o.restore()
		}
		f.start(place)
	}
	first.awaitStatus(f.peers[2] + " holds another store")
	f.machines[2].stopInbox()
	f.machines[2].restore()
	f.start(2)
	f.awaitCurrent()
	f.machines[2].shell("if lanternpost inbox --dir tips status; then exit 1; fi", first.says("resume --went-back"), first.says("tips status"))
	first.wantTexts("one two")
}

func TestTheManualsSpareInboxShowsWhatOneDiskHas(t *testing.T) {
	t.Parallel()
	f := newFleet(stoppedWith(t, "early"))
	f.grow()
	f.machines[1].stopInbox()
	f.machines[0].send("late")
	o := f.machines[2]
	o.stopInbox()

	read := `until lanternpost inbox --dir spare status >shown && grep HELD shown && lanternpost inbox --dir spare list >streams &&
		awk 'NR > 1 {print $1}' streams | xargs -n 1 lanternpost inbox --dir spare read; do sleep 0.2; done`
	shown := o.shell(strings.ReplaceAll(o.says("backup --stopped"), "127.0.0.1:7500", testkit.ServerAddress()), here("timeout 120 sh", read), "jobs -p >spares; kill $(cat spares); wait")
	if !strings.Contains(shown, "| early") || !strings.Contains(shown, "| late") {
		t.Errorf("the spare inbox lacks a message:\n%s", shown)
	}
}
