package message

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func randomMarks(random *rand.Rand, count int) MarkSet {
	marks := make([]Mark, count)
	for i := range marks {
		marks[i] = Mark{Count: 1 + random.Uint64N(1000), Random: [8]byte{byte(i), byte(random.Uint32())}}
	}
	return SetOf(marks...)
}

func randomRecent(random *rand.Rand, marks, items int) (Recent, Remains) {
	recent := Recent{Base: randomMarks(random, marks)}
	remains := Remains{Extent: Extent{Mark: Mark{}.Next(), Messages: random.Uint64(), Files: random.Uint64(), Replies: random.Uint64(), HasBase: marks%2 == 0}}
	for range items {
		recent.Items = append(recent.Items, Item{ItemKind(1 + random.IntN(4)), random.Uint64(), Print{byte(random.Uint32())}})
		remains.Has = append(remains.Has, random.IntN(2) == 0)
	}
	return recent, remains
}

func bodyOf(frame Frame) []byte { return append(Encode(nil, frame.Fields), frame.Payload...) }

// helloShowing returns the body of a hello that proves itself by its secret.
func helloShowing(additions Additions) []byte {
	return bodyOf(Frame{Fields: Hello{Version: Version}, Payload: additions.With(tagSecret, Encode(nil, secretProof{}))})
}

func TestMarksAndListsComeBackFromTheWire(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		marks, replay, file := randomMarks(random, random.IntN(MaxMarks+1)), Reader{random.Uint64(), random.Uint32()}, Print{byte(seed)}
		recent, remains := randomRecent(random, random.IntN(MaxMarks+1), random.IntN(MaxRecent+1))
		additions := Additions(nil).WithShown(marks, replay).WithRecent(recent).WithRemains(remains).WithPrint(file)

		hello := testkit.Must(ParseHello(nil, helloShowing(additions)))
		if hello.Shown != marks || hello.Reader != replay || !reflect.DeepEqual(hello.Recent, &recent) {
			t.Fatalf("seed %d: the hello became %+v", seed, hello)
		}
		if got := testkit.Must(additions.Remains(len(recent.Items))); !reflect.DeepEqual(got, &remains) || testkit.Must(additions.Print()) != file {
			t.Fatalf("seed %d: the answer became %+v", seed, got)
		}
		if change := (Replacement{remains.Mark, marks}); testkit.Must(ParseReplacement(bodyOf(change.Frame()))) != change {
			t.Fatalf("seed %d: the mark frame has changed", seed)
		}
	}
}

func TestMarksHaveTheSpecifiedLayout(t *testing.T) {
	one, two := Mark{1, [8]byte([]byte("aaaaaaaa"))}, Mark{2, [8]byte([]byte("bbbbbbbb"))}
	const pad = "\x00\x00\x00\x00\x00\x00\x00"
	const first, second = pad + "\x01aaaaaaaa", pad + "\x02bbbbbbbb"
	var frames bytes.Buffer
	if err := WriteFrames(&frames, Replacement{two, SetOf(one)}.Frame(), KeyFrame([16]byte([]byte("0123456789abcdef")))); err != nil {
		t.Fatal(err)
	}
	const tally = pad + "\x03" + pad + "\x02" + pad + "\x04"
	file := Print([]byte("printing"))
	remains := Remains{Extent{Mark: one, Messages: 3, Files: 4, Replies: 5, HasBase: true, Forgotten: Forgotten{8, 9}}, Tally{3, 2, 4}, []bool{false, true}}
	for want, got := range map[string][]byte{
		"\x0e\x00\x00\x20" + second + first + "\x0f\x00\x00\x100123456789abcdef":                                                                                 frames.Bytes(),
		"\x12\x2c" + pad + "\x07\x00\x00\x00\x08" + first + second:                                                                                               Additions(nil).WithShown(SetOf(two, one), Reader{7, 8}),
		"\x13\x22\x01" + first + "\x02" + pad + "\x09printing":                                                                                                   Additions(nil).WithRecent(Recent{SetOf(one), []Item{{ItemFile, 9, file}}}),
		"\x14\x47" + first + pad + "\x03" + pad + "\x04" + pad + "\x05\x01" + pad + "\x00\x00\x00\x00\x00" + pad + "\x08" + pad + "\x09\x00\x01\x16\x18" + tally: Additions(nil).WithRemains(remains),
		"\x15\x08printing": Additions(nil).WithPrint(file),
	} {
		if string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAHelloWithoutMarksIsOfAnotherVersion(t *testing.T) {
	if _, err := ParseHello(nil, helloShowing(nil)); !errors.Is(err, ErrVersion) {
		t.Errorf("got %v", err)
	}
}

func TestTheLargestHelloFitsAFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	recent, _ := randomRecent(random, MaxMarks, MaxRecent)
	hello := Age{Heard: 1}.addTo(NewState(Address{}, time.Unix(0, 0)).HelloFrame(&declined{}))
	hello.Payload = Additions(hello.Payload).WithShown(randomMarks(random, MaxMarks), Reader{}).WithRecent(recent)
	if size := len(bodyOf(hello)); size > maxOtherSize {
		t.Errorf("it has %d bytes", size)
	}
}

func TestMarksAndListsPastTheirLimitsAreRefused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	tooMany, shown := randomMarks(random, MaxMarks+1), Additions(nil).WithShown("", Reader{})
	long, remains := randomRecent(random, 1, MaxRecent+1)
	hello := func(additions Additions) error {
		_, err := ParseHello(nil, helloShowing(additions))
		return err
	}
	_, longFrame := ParseReplacement(bodyOf(Replacement{Checked: tooMany}.Frame()))
	_, otherAnswer := Additions(nil).WithRemains(remains).Remains(MaxRecent)
	_, noPrint := shown.Print()
	for name, err := range map[string]error{
		"too many marks":             hello(Additions(nil).WithShown(tooMany, Reader{})),
		"half a mark":                hello(Additions(nil).WithShown(tooMany[:8], Reader{})),
		"half a replay":              hello(Additions(nil).With(tagShown, make([]byte, 4))),
		"too large a base":           hello(shown.WithRecent(Recent{Base: tooMany})),
		"a base that is cut short":   hello(shown.With(tagRecent, []byte{1, 0})),
		"too many items":             hello(shown.WithRecent(long)),
		"half an item":               hello(shown.With(tagRecent, make([]byte, 9))),
		"too many replaced marks":    longFrame,
		"an answer for another list": otherAnswer,
		"no fingerprint":             noPrint,
	} {
		if !errors.Is(err, ErrProtocol) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

// Whatever is read keeps to the limits, and is written again as something that reads the same.
func FuzzMarkFrames(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	recent, remains := randomRecent(random, 2, 3)
	f.Add([]byte(Additions(nil).WithShown(recent.Base, Reader{5, 1}).WithRecent(recent).WithRemains(remains).WithPrint(Print{1})), uint8(3))
	f.Add(bodyOf(Replacement{remains.Mark, recent.Base}.Frame()), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, items uint8) {
		var empty Additions
		if change, err := ParseReplacement(data); err == nil && testkit.Must(ParseReplacement(bodyOf(change.Frame()))) != change {
			t.Errorf("the frame %+v has changed", change)
		}
		if marks, replay, err := Additions(data).Shown(); err == nil {
			if again, replayAgain, _ := empty.WithShown(marks, replay).Shown(); marks.Len() > MaxMarks || marks.Has(Mark{}) || again != marks || replayAgain != replay {
				t.Errorf("the marks %x became %x", marks, again)
			}
		}
		if list, _ := Additions(data).Recent(); list != nil {
			if len(list.Items) > MaxRecent || !reflect.DeepEqual(testkit.Must(empty.WithRecent(*list).Recent()), list) {
				t.Errorf("the list %+v has changed", list)
			}
		}
		if answer, _ := Additions(data).Remains(int(items)); answer != nil {
			if len(answer.Has) != int(items) || !reflect.DeepEqual(testkit.Must(empty.WithRemains(*answer).Remains(int(items))), answer) {
				t.Errorf("the answer %+v has changed", answer)
			}
		}
	})
}
