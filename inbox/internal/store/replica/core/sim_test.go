package core

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"hash"
	"hash/fnv"
	"io/fs"
	"math/rand/v2"
	"time"

	"lanternpost/inbox/internal/store/replica/raftlog"
	"lanternpost/internal/base/kv"
)

// small limits make a run cut its logs and send snapshots often.
var small = Limits{Cut: 2 << 10, Keep: 8 << 10, Append: 600, Piece: 150, Changes: 16}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a *agenda) Push(e any) { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// weather is in chances for each frame, or for each job.
type weather struct{ lose, repeat, late, slowJob float64 }

// mostMachines is three, and those that seats can move to.
const mostMachines = 5

// sim is some machines and a network, in virtual time. All its chance comes from one seed.
type sim struct {
	oversized int // the bytes of an entry that a test makes larger than the limits

	dice         *rand.Rand
	now          time.Duration
	agenda       agenda
	events       int
	machines     [3]*machine // by seat, in the latest roster
	all          []*machine  // by number, from 1
	roster       Roster
	gossipGap    time.Duration
	weather      weather
	gap          time.Duration // between transactions
	waitsToBegin bool          // or else each start has the operator's leave
	manyKeys     bool          // which share prefixes
	trace        hash.Hash64   // of every frame and its time
	failure      error
	mutant       mutant
	loses        func(from, to *machine, f frame) bool
	isBad        func(Machine) bool // if set, no two disks are bad at once
	unawareUntil time.Duration      // a machine that passes for mended may yet find that it has gone back
	onStep       func(*machine)
	onSend       func(from *machine, f frame)
	record
	counts map[string]int
}

type machine struct {
	sim     *sim
	number  Machine
	id      ID   // its seat, or the last that it had
	idle    bool // it runs, and has no replica
	disk    *disk
	token   raftlog.Token
	passes  [2]Passes
	reached raftlog.Position
	decided [2]Decision // and what was witnessed
	partner ID
	lives   int // how often it has gone back with its memory
	// No network repeats what a machine has read before it went back. These are times of sending, by sender.
	delivered, spent [mostMachines]time.Duration
	bootedAt         time.Duration // as its uptime has it
	startedAt        time.Duration // of its host
	isOld            bool          // its release knows no successions
	*process
	pausedUntil time.Duration
	syncTime    time.Duration
	lag         time.Duration               // of each frame, to it or from it
	stuckUntil  time.Duration               // its state does not answer
	cutUntil    [mostMachines]time.Duration // what it sends to each
	onCrash     func()                      // for when its disk's fuse blows

	byteTime      time.Duration // of entries and pieces on their way to it
	lineBusyUntil [Classes]time.Duration
	uplink        *uplink // if that is slow
}

// process is a World.
type process struct {
	machine  *machine
	replica  *Replica
	shown    View
	jobs     []Job
	thens    []func()
	busy     bool // with a transaction
	tokens   int
	end      tip // as the last step left it
	paired   bool
	asides   int
	syncedAt time.Duration // when the last step's syncs end
	syncs    int           // the disk's, as the last step ended
}

// newSim has three empty machines, or if grown, a first that was a lone store.
func newSim(seed uint64, grown bool, m mutant) *sim {
	s := &sim{dice: rand.New(rand.NewPCG(seed, 0)), trace: fnv.New64(), mutant: m, record: newRecord(), counts: map[string]int{}}
	for i := range s.machines {
		s.machines[i] = s.addMachine()
	}
	s.roster = firstRoster
	if grown {
		s.machines[0].disk = convertedDisk(7)
	}
	for _, m := range s.machines {
		m.start()
	}
	return s
}

var firstRoster = raftlog.FirstRoster(1, 2, 3)

func (s *sim) addMachine() *machine {
	m := &machine{sim: s, number: Machine(len(s.all) + 1), id: ID(len(s.all)%3 + 1), disk: newDisk(), bootedAt: -time.Hour << len(s.all)}
	s.all = append(s.all, m)
	return m
}

// has is false only for a machine that a fuzzed frame has named.
func (s *sim) has(m Machine) bool { return 1 <= m && m <= Machine(len(s.all)) }

func convertedDisk(origin uint64) *disk {
	d, at := newDisk(), raftlog.Position{Term: 1, Index: 1}
	head := raftlog.Head{Term: 1, Commit: 1, Cut: at, Origin: origin}
	writes := []kv.Pair{{Key: []byte("lone"), Value: []byte("store")}, Mark{Position: at}.Write()}
	if err := errors.Join(raftlog.New(d, "").Replace(raftlog.Record{Head: head}), d.state.Apply(writes), d.state.Sync()); err != nil {
		panic(err)
	}
	return d
}

func (s *sim) fail(format string, args ...any) {
	if s.failure == nil {
		s.failure = fmt.Errorf("at %v: %s%s", s.now, fmt.Sprintf(format, args...), s.describe())
	}
}

func (s *sim) describe() (text string) {
	for _, m := range s.all {
		if m.process == nil || m.replica == nil {
			continue
		}
		r := m.replica
		text += fmt.Sprintf("\n%d: %v, roster %v, term %d, leader %d, commit %d, end %v, %+v, out %t, floors %v %v",
			m.number, r.phase(), r.log.Roster, r.log.Term, r.leader(), r.log.Commit, r.log.tip(), r.stance(), r.out, r.peers[0].floor, r.peers[1].floor)
	}
	return text
}

func (s *sim) chance(p float64) bool { return s.dice.Float64() < p }

func (s *sim) upTo(d time.Duration) time.Duration { return time.Duration(s.dice.Int64N(int64(d))) }

func (s *sim) after(d time.Duration, do func()) {
	s.events++
	heap.Push(&s.agenda, event{s.now + d, s.events, do})
}

// await lets time pass until done holds, and reports whether it did within a limit.
func (s *sim) await(limit time.Duration, done func() bool) bool {
	for end := s.now + limit; s.failure == nil && !done(); {
		if len(s.agenda) == 0 || s.agenda[0].at > end {
			s.now = end
			return false
		}
		next := heap.Pop(&s.agenda).(event)
		s.now = next.at
		next.do()
	}
	return s.failure == nil
}

func (s *sim) pass(d time.Duration) { s.await(d, func() bool { return false }) }

// start ends any process that runs, and begins another.
func (m *machine) start() { m.startWithFuse(0) }

// startWithFuse leaves no process if the disk's fuse blows during the start.
func (m *machine) startWithFuse(fuse int) {
	s, d, p := m.sim, m.disk, &process{machine: m, syncs: m.disk.syncs}
	if !m.idle {
		m.startedAt = s.now
	}
	m.process, m.pausedUntil, d.fuse, d.blown = nil, 0, fuse, false
	log, known := raftlog.New(d, ""), cmp.Or(d.notice.Roster, firstRoster)
	saved, err := raftlog.Read(d, "")
	if roster, retired := RosterOf(saved, known); roster.SeatOf(m.number) == 0 && !retired {
		m.idle = true
		return
	}
	m.idle = false
	if errors.Is(err, fs.ErrNotExist) && len(d.state.rows) == 0 {
		err = log.Replace(saved)
	}
	if d.state.marked = s.compare; err == nil {
		p.replica, err = New(Config{Self: m.number, Roster: known, Limits: small, Rand: s.dice, World: p, Log: log, Saved: saved, State: d.state, Token: m.token, Passes: m.passes, Partner: m.partner, Reached: m.reached, Decided: m.decided[0], Witnessed: m.decided[1], Doubt: d.doubt})
	}
	if d.blown {
		return
	} else if err != nil {
		s.fail("replica %d does not start: %v", m.id, err)
		return
	}
	if m.process = p; p.replica.node != nil {
		s.counts["trusted start"]++
	}
	if !s.waitsToBegin {
		p.replica.Begin()
	}
	p.replica.Hear(d.notice)
	p.tick()
}

func (m *machine) kill() { m.process, m.idle = nil, false }

func (m *machine) cutPower() {
	m.kill()
	m.disk, m.token, m.decided = m.disk.image(m.sim.dice), raftlog.Token{}, [2]Decision{}
	m.bootedAt = m.sim.now - time.Second
}

func (p *process) tick() {
	last := p.machine.sim.now
	p.later(Tick+p.machine.sim.upTo(Tick/20), func() {
		p.replica.Missed(int((p.machine.sim.now-last)/Tick) - 1)
		p.replica.Tick()
		p.tick()
	})
}

// later does something in the process, unless it has ended. Some calls share a Flush.
func (p *process) later(d time.Duration, do func()) {
	m, s := p.machine, p.machine.sim
	life := m.lives
	s.after(d, func() {
		if m.process != p || m.lives != life {
			return
		} else if s.now < m.pausedUntil {
			p.later(m.pausedUntil-s.now, do)
			return
		}
		if do(); s.chance(0.2) {
			p.later(s.upTo(time.Millisecond), func() {})
		} else {
			p.replica.Flush()
		}
		if m.disk.blown {
			m.onCrash()
			return
		}
		m.pausedUntil, p.syncs = s.now+p.blocked(), m.disk.syncs
		p.syncedAt = m.pausedUntil
		s.mutant.meddle(p.replica)
		if s.inspect(m); s.onStep != nil {
			s.onStep(m)
		}
	})
}

// blocked returns how long the present step has waited for syncs.
func (p *process) blocked() time.Duration {
	return time.Duration(p.machine.disk.syncs-p.syncs) * p.machine.syncTime
}

func (p *process) Send(to Machine, class Class, head []byte, body ...byte) {
	from, s, encoded := p.machine, p.machine.sim, append(head, body...)
	if !s.has(to) {
		return
	}
	fmt.Fprint(s.trace, int64(s.now), to)
	s.trace.Write(encoded)
	f, err := parseFrame(encoded)
	if err != nil {
		s.fail("replica %d sent a malformed frame", from.id)
	} else if f.kind == kindReport && from.isOld {
		f.succeeds = false
		encoded = f.encode()
	}
	if f.kind == kindPiece {
		s.countPiece(f)
	} else if s.onSend != nil {
		s.onSend(from, f)
	} else if s.loses != nil && s.loses(from, s.all[to-1], f) {
		return
	}
	if encoded[0] == kindHeardOf {
		s.counts["hearing"]++
	}
	var queueing time.Duration
	if m := s.all[to-1]; m.byteTime > 0 && class != Control {
		m.lineBusyUntil[class] = max(m.lineBusyUntil[class], s.now) + time.Duration(len(encoded))*m.byteTime
		queueing = m.lineBusyUntil[class] - s.now
	}
	if from.uplink != nil {
		queueing += from.uplink.delay(s.now, to, class, len(encoded))
	}
	for again := true; again; again = s.chance(s.weather.repeat) {
		delay := 2*time.Millisecond + s.upTo(time.Duration(1+s.weather.late*float64(time.Millisecond)))
		if s.chance(s.weather.late) {
			delay = s.upTo(10 * time.Millisecond << s.dice.IntN(11))
		}
		if s.chance(s.weather.lose) || s.now < from.cutUntil[to-1] {
			continue
		}
		m, sentAt := s.all[to-1], s.now
		s.after(p.blocked()+queueing+delay+from.lag+m.lag, func() {
			if encoded[0] == kindInquiry {
				m.giveWord(from, encoded, sentAt)
			} else if q := m.process; q != nil && sentAt >= m.spent[from.number-1] {
				q.overhear(from, encoded, sentAt)
				q.later(0, func() {
					m.delivered[from.number-1] = max(m.delivered[from.number-1], sentAt+1)
					q.replica.Receive(from.number, s.mutant.garble(q.replica, from.id, encoded))
				})
			}
		})
	}
}

// overhear gives a frame to the ear, which is open if the replica is in a sync. The step that began that has already ended here.
func (p *process) overhear(from *machine, encoded []byte, sentAt time.Duration) {
	m, s := p.machine, p.machine.sim
	if encoded[0] != kindTell || s.now < m.pausedUntil && m.pausedUntil != p.syncedAt {
		return
	}
	m.delivered[from.number-1] = max(m.delivered[from.number-1], sentAt+1)
	hear := func() { p.replica.ear.Overhear(from.number, s.mutant.garble(p.replica, from.id, encoded)) }
	r := p.replica
	// What it has taken since the sync must be no rival, and of no later term.
	if s.now < p.syncedAt && r.node != nil && (!r.node.HasReady() || s.badDisks == 0 && r.node.BasicStatus().GetTerm() == r.log.Term) {
		r.whileListening(hear)
	} else {
		hear()
	}
}

func (p *process) IsSending(to Machine, class Class) bool {
	s := p.machine.sim
	if u := p.machine.uplink; u != nil && s.has(to) && s.now < u.busyUntil[to-1][class] {
		return true
	}
	return s.has(to) && s.now < s.all[to-1].lineBusyUntil[class]
}

func (p *process) jobTime() time.Duration {
	s := p.machine.sim
	if s.chance(s.weather.slowJob) {
		return s.upTo(2 * time.Second)
	}
	return max(s.upTo(time.Millisecond), p.machine.stuckUntil-s.now)
}

func (p *process) InOrder(job Job) {
	if p.jobs = append(p.jobs, job); len(p.jobs) == 1 {
		p.nextJob()
	}
}

func (p *process) nextJob() {
	p.later(p.jobTime(), func() {
		p.thens = append(p.thens, p.jobs[0]())
		p.later(time.Millisecond, func() {
			then := p.thens[0]
			p.thens = p.thens[1:]
			then()
		})
		if p.jobs = p.jobs[1:]; len(p.jobs) > 0 {
			p.nextJob()
		}
	})
}

func (p *process) Aside(job Job) {
	p.asides++
	p.later(p.jobTime(), func() {
		then := job()
		p.later(p.jobTime(), func() {
			p.asides--
			then()
		})
	})
}

func (p *process) SaveToken(token raftlog.Token, end raftlog.Position) error {
	m := p.machine
	return m.disk.do(func() {
		if m.sim.mutant != tokenOnce || p.tokens == 0 {
			m.token, m.reached = token, end
		}
		if token.Process != 0 {
			p.tokens++
		}
	})
}

func (p *process) SavePasses(passes [2]Passes) error {
	return p.machine.disk.do(func() { p.machine.passes = passes })
}

func (p *process) SavePartner(partner ID) error {
	return p.machine.disk.do(func() { p.machine.partner = partner })
}

func (p *process) SaveDecided(decided, witnessed Decision) error {
	if p.machine.disk.blown {
		return errCrash
	}
	p.machine.decided = [2]Decision{decided, witnessed}
	return nil
}

func (p *process) SaveDoubt(d Doubt) error {
	return p.machine.disk.do(func() { p.machine.disk.doubt = d })
}

func (p *process) Uptime() time.Duration { return p.machine.sim.now - p.machine.bootedAt }

func (s *sim) countPiece(f frame) {
	if s.counts["snapshot bytes"] += len(f.writes); !f.piece.Last {
		return
	}
	s.counts["snapshot"]++
	switch f.piece.Prefix {
	case 0:
		s.counts["snapshot of all"]++
	case longestPrefix, finePrefix:
		s.counts["snapshot of keys"]++
	default:
		s.counts["snapshot of prefixes"]++
	}
}

func (p *process) Show(view View) {
	p.shown = view
	p.machine.sim.noteRoster(view.Roster)
}

// leader returns the machine that serves in the latest term, if any does.
func (s *sim) leader() (found *machine) {
	for _, m := range s.machines {
		if m.process != nil && m.shown.State != nil && (found == nil || m.shown.Term > found.shown.Term) {
			found = m
		}
	}
	return found
}

// isolate cuts two machines apart, both ways.
func (s *sim) isolate(a, b *machine, d time.Duration) {
	a.cutUntil[b.number-1], b.cutUntil[a.number-1] = s.now+d, s.now+d
}

func (m *machine) others() (a, b *machine) { return m.sim.machines[m.id%3], m.sim.machines[(m.id+1)%3] }

func (m *machine) cutOff(d time.Duration) {
	for _, other := range m.sim.all {
		m.sim.isolate(m, other, d)
	}
}

func (m *machine) recovered() bool { return m.process != nil && m.replica.recovered() }
