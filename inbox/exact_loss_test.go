package inbox

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// keeper is one copy of a source, which stores its state and its ledger after every step.
type keeper struct {
	*rig
	state  message.State
	ledger message.Ledger
}

type someRecords []string

func (s *someRecords) Add(record string)      { *s = append(*s, record) }
func (s *someRecords) All() ([]string, error) { return *s, nil }

func (r *rig) keeperOf(state message.State) *keeper {
	return &keeper{r, state, message.Ledger{LedgerHead: new(message.LedgerHead), Records: new(someRecords)}}
}

func (k *keeper) clone() *keeper {
	other := k.keeperOf(k.state)
	if *other.ledger.LedgerHead = *k.ledger.LedgerHead; k.ledger.Earlier != nil {
		other.ledger.Earlier = new(*k.ledger.Earlier)
	}
	other.ledger.Records = new(someRecords(slices.Clone(must(k.ledger.Records.All()))))
	return other
}

// connect returns an open stream, and what the inbox has lost since the last.
func (k *keeper) connect() (*message.Stream, message.Loss) {
	source, loss := k.resume(k.state), new(message.Loss)
	if _, err := source.Welcome(k.ctx); errors.Is(err, message.ErrLost) {
		verdict := source.Verdict()
		source = k.resume(stored(source))
		list := must(source.List(k.ctx, message.Tally{}))
		loss = must(k.ledger.Lacks(list, verdict))
		check(k.ledger.Pass(list, verdict))
	} else if check(err); k.ledger.Behind(source.State()) {
		check(k.ledger.Learn(must(source.List(k.ctx, k.ledger.Known()))))
	}
	k.state = stored(source)
	return source, *loss
}

// save sends a text, or a file if its key begins with f, and returns its number.
func (k *keeper) save(source *message.Stream, key string) (number uint64) {
	defer func() { _ = source.Close(); k.state = stored(source) }()
	if strings.HasPrefix(key, "f") {
		must(source.AttachAll(k.ctx, []message.Attachment{file(key, []byte(key), key)}, func(items []message.Item) { number = must(k.ledger.NoteFiles(items))[0] }))
		return number
	}
	for {
		delivery, err := source.SendKeyed(k.ctx, key, []byte(key))
		if err == nil {
			err = delivery.Wait(k.ctx)
		}
		if !errors.Is(err, message.ErrForked) {
			check(err)
			k.ledger.NoteText(delivery.Entry(), delivery.Number())
			return delivery.Entry().Number
		}
		source = k.resume(stored(source))
	}
}

// downgrade leaves the store's one stream, which has had that many texts, as format 6 would have.
func (r *restorable) downgrade(texts int) {
	check(r.Close())
	db := must(onDisk(r.disk)())
	var changes []kv.Pair
	for _, row := range must(db.Scan(r.ctx, []byte{'G'}, []byte{'d'}, 1000)) {
		switch {
		case row.Key[0] == 'G':
			changes = append(changes, kv.Pair{Key: row.Key})
		case row.Key[0] == 'c' && texts > 0:
			inRecord := texts
			if texts > 8 { // they then have rows of their own
				inRecord = 0
			}
			changes = append(changes, kv.Pair{Key: row.Key, Value: bytes.Clone(row.Value[:len(row.Value)-2-17*inRecord])})
		}
	}
	check(db.Update(r.ctx, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: changes}, nil }))
	check(db.Close())
	r.start()
}

// lossStory has an oracle: the keys in the store, and for each copy of the source those that it counts on.
type lossStory struct {
	*restorable
	*rand.Rand
	held    map[string]uint64 // with their numbers at the inbox
	gaps    []int             // the steps at which an earlier release skipped places, which the store cannot tell from deleted texts
	backups []func()
	copies  []*storyCopy
	keys    []string
	unnamed map[string]bool // the keys that an earlier release has sent, which kept no names
	old     bool            // the inbox runs an earlier release
	log     []string
}

type storyCopy struct {
	*keeper
	counted map[string]bool   // false once it has been told that a key is gone
	numbers map[string]uint64 // zero for a file that it has had no receipt for
	// old is set while it runs an earlier release, which has only the state and the numbers of its files.
	old bool
	// nameless has the texts of that release which no list has shown yet. The copy knows them only by their places.
	nameless map[string]bool
	// hadLoss says that that release had passed a loss, without keeping what it took.
	hadLoss bool
	// strays counts the files that a later backup had brought back by its upgrade. Its marks cover those, until its first list.
	strays uint64
	// strayTexts has the numbers that its marks may cover likewise, although it holds no receipt with them.
	strayTexts message.Runs
	cameBack   map[string]bool
	gapsSeen   []int
}

var stories = flag.Int("stories", 24, "how many seeds TestEachLossIsExactAndNothingArrivesTwice tries")

// rareStories have strays, a gap that the source has never seen, or a text that came back under its earlier number.
var rareStories = []uint64{61, 554, 856, 944, 974, 1495}

func isFile(key string) bool { return key[0] == 'f' }

func (s *lossStory) note(format string, args ...any) {
	s.log = append(s.log, fmt.Sprintf(format, args...))
}

func (s *lossStory) texts() int {
	return len(slices.DeleteFunc(slices.Collect(maps.Keys(s.held)), isFile))
}

func (s *lossStory) lastText() (last uint64) {
	for key, number := range s.held {
		if !isFile(key) {
			last = max(last, number)
		}
	}
	return last
}

// doubtful returns the texts that journal/unchecked-after-an-upgrade.md lets a copy call unchecked, if they are gone.
func (s *lossStory) doubtful(c *storyCopy) message.Runs {
	var numbers []uint64
	strangeGap := slices.ContainsFunc(s.gaps, func(gap int) bool { return !slices.Contains(c.gapsSeen, gap) })
	for key := range c.counted {
		doubted := c.nameless[key] && c.hadLoss || strangeGap
		for other, number := range s.held {
			inItsPlace, stranger := c.nameless[key] && number == c.numbers[key], !c.counted[other] || c.nameless[other] && number != c.numbers[other]
			doubted = doubted || !isFile(other) && (inItsPlace || stranger && (s.unnamed[key] || s.unnamed[other]))
		}
		if doubted && !isFile(key) && !c.old {
			numbers = append(numbers, c.numbers[key])
		}
	}
	return message.RunsOf(numbers...)
}

func (s *lossStory) connect(c *storyCopy) *message.Stream {
	source, told := c.connect()
	var texts, files, absent []uint64
	doubtful := s.doubtful(c)
	fileCount := 0
	for key, counted := range c.counted {
		if !counted || s.held[key] != 0 && (!c.nameless[key] || s.held[key] == c.numbers[key]) {
			continue
		} else if c.counted[key] = false; !isFile(key) {
			if texts = append(texts, c.numbers[key]); s.held[key] == 0 {
				absent = append(absent, c.numbers[key])
			}
		} else if fileCount++; c.numbers[key] != 0 {
			files = append(files, c.numbers[key])
		}
	}
	told.UncheckedMessages = told.UncheckedMessages.Without(c.strayTexts.Without(message.RunsOf(texts...)))
	if told.Messages.Without(message.RunsOf(absent...)) != nil || told.UncheckedFiles.Count() > c.strays || told.UncheckedMessages.Without(doubtful) != nil {
		s.t.Fatalf("after %q, the inbox lacks messages %v, only %v are doubtful, and the source was told %+v", s.log, absent, doubtful, told)
	}
	if !slices.Equal(told.Messages.With(told.UncheckedMessages), message.RunsOf(texts...)) || told.Files.Count() != uint64(fileCount) || message.RunsOf(files...).Without(told.Files) != nil {
		s.t.Fatalf("after %q, messages %v and %d files %v are gone, and the source was told %+v", s.log, texts, fileCount, files, told)
	}
	if c.strays, c.strayTexts = 0, nil; !c.old {
		c.gapsSeen = slices.Concat(c.gapsSeen, s.gaps)
	}
	for key, number := range s.held {
		if _, known := c.counted[key]; !known || c.nameless[key] && number != c.numbers[key] {
			if c.counted[key] = true; !isFile(key) {
				c.numbers[key] = number
			}
		}
		if delete(c.nameless, key); c.old {
			c.cameBack[key] = !c.counted[key] || !isFile(key) && number != c.numbers[key]
		}
	}
	return source
}

func (s *lossStory) send(c *storyCopy, key string) {
	s.note("send %s", key)
	number := c.save(s.connect(c), key)
	if known := c.numbers[key]; isFile(key) && known != 0 && number != known || !isFile(key) && s.held[key] != 0 && number != s.held[key] {
		s.t.Fatalf("after %q, the repeat has number %d", s.log, number)
	}
	if s.old && !isFile(key) && number > s.lastText()+1 {
		s.gaps = append(slices.Clip(s.gaps), len(s.log))
	}
	c.counted[key], c.numbers[key], s.held[key] = true, number, number
	s.unnamed[key] = s.unnamed[key] || s.old
	delete(c.nameless, key)
	if !isFile(key) {
		delete(c.cameBack, key)
	}
	if got := len(s.all()); got != len(s.held) {
		s.t.Fatalf("after %q, the inbox holds %d items for %v", s.log, got, s.held)
	}
}

func (s *lossStory) step() {
	at := s.IntN(len(s.copies))
	c := s.copies[at]
	switch choice := s.IntN(12); {
	case choice < 3 || len(s.keys) == 0:
		s.keys = append(s.keys, fmt.Sprint([]string{"t", "t", "f"}[s.IntN(3)], len(s.keys)))
		s.note("copy %d", at)
		s.send(c, s.keys[len(s.keys)-1])
	case choice < 5:
		if key := s.keys[s.IntN(len(s.keys))]; !s.old || s.held[key] == 0 { // an earlier release would save it twice
			s.note("copy %d", at)
			s.send(c, key)
		}
	case choice < 7:
		s.note("backup %d", len(s.backups))
		s.backUp()
	case choice < 9:
		which := s.IntN(len(s.backups))
		s.note("restore %d", which)
		s.backups[which]()
	case choice < 10 && !c.old && len(s.copies) < 3:
		s.note("fork %d", at)
		s.copies = append(s.copies, &storyCopy{keeper: c.clone(), counted: maps.Clone(c.counted), numbers: maps.Clone(c.numbers), nameless: maps.Clone(c.nameless), hadLoss: c.hadLoss, gapsSeen: c.gapsSeen})
	default:
		s.note("connect %d", at)
		check(s.connect(c).Close())
	}
}

func (s *lossStory) backUp() {
	restore, held, gaps, wasOld := s.snapshot(), maps.Clone(s.held), s.gaps, s.old
	s.backups = append(s.backups, func() {
		restore()
		if s.held, s.gaps = maps.Clone(held), gaps; wasOld && !s.old {
			s.downgrade(s.texts())
		}
	})
}

// upgradeSource leaves the first copy with only what an earlier release kept. That forgot the texts which it had told are gone, and learned of none.
func (s *lossStory) upgradeSource() {
	s.note("upgrade the source")
	c, kept := s.copies[0], message.EarlierRecords{}
	for _, record := range must(c.ledger.Records.All()) {
		entry := must(message.AppendEntries(nil, []byte(record[1:])))[0]
		if entry.Kind == message.ItemFile && entry.Number > kept.FileCount {
			kept.Files, kept.FileCount = append(kept.Files, entry.Item), entry.Number
		}
	}
	s.noteStrayTexts(c)
	maps.DeleteFunc(c.counted, func(key string, counted bool) bool {
		if !counted && isFile(key) && c.cameBack[key] {
			c.strays++
		}
		return !counted
	})
	c.keeper, c.old, c.nameless = s.keeperOf(c.state), false, maps.Clone(c.counted)
	maps.DeleteFunc(c.nameless, func(key string, _ bool) bool { return isFile(key) })
	c.hadLoss = c.state.Losses > 0
	c.ledger.CarryOn(c.state, kept)
}

// noteStrayTexts also forgets a receipt whose text the copy has since met under an earlier number. A real earlier release would have called it lost then.
func (s *lossStory) noteStrayTexts(c *storyCopy) {
	var receipts []uint64
	last, stray := uint64(0), false
	for key, number := range c.numbers {
		if isFile(key) {
			continue
		} else if last = max(last, number); c.cameBack[key] {
			stray, c.counted[key] = true, false
		} else if c.counted[key] {
			receipts = append(receipts, number)
		}
	}
	if stray {
		c.strayTexts = message.Runs{{1, last}}.Without(message.RunsOf(receipts...))
	}
}

func TestEachLossIsExactAndNothingArrivesTwice(t *testing.T) {
	for seed := range max(uint64(*stories), slices.Max(rareStories)+1) {
		if seed >= uint64(*stories) && !slices.Contains(rareStories, seed) {
			continue
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &lossStory{restorable: newRestorable(t), Rand: rand.New(rand.NewPCG(seed, 0)), held: map[string]uint64{}, unnamed: map[string]bool{}, old: seed%3 != 0}
			s.copies = []*storyCopy{{keeper: s.keeperOf(s.newState()), counted: map[string]bool{}, numbers: map[string]uint64{}, cameBack: map[string]bool{}, old: s.old}}
			s.backUp()
			steps := func(count int) {
				for range count {
					s.step()
				}
			}
			if s.old {
				steps(12)
				s.note("upgrade the inbox")
				s.old = false
				s.downgrade(s.texts())
				s.upgradeSource()
			}
			steps(30)
		})
	}
}
