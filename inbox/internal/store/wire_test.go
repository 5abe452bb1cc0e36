package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// staysHome are the fields that the other machine has no use for.
var staysHome = map[string]bool{
	"repetition.repeated": true, "Draft.digest": true, "Draft.request": true, "Draft.read": true, "foreignFile.from": true, "foreignFile.digest": true,
	"Incoming.id": true, "Incoming.mends": true,
}

// fill gives every field that travels a random value, but for errors.
func fill(v reflect.Value, random *rand.Rand) {
	switch v = reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem(); {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(timeOf(random.Int64N(2) << 40)))
	case v.Type() == reflect.TypeFor[message.ItemKind]():
		v.SetUint(uint64(message.ItemMessage) + random.Uint64N(2))
	case v.CanInt():
		v.SetInt(1 + random.Int64N(32))
	case v.CanUint():
		v.SetUint(1 + random.Uint64N(32))
	case v.Kind() == reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case v.Kind() == reflect.String:
		v.SetString(fmt.Sprint(random.Int()))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if field.Name != "_" && !staysHome[v.Type().Name()+"."+field.Name] {
				fill(value, random)
			}
		}
	}
}

func filled(kind reflect.Type, seed uint64) call {
	c := reflect.New(kind)
	fill(c.Elem(), rand.New(rand.NewPCG(seed, 0)))
	return c.Interface().(call)
}

// A field that is added to an argument or a result must be added to its call's request or answer.
func TestEveryFieldOfEveryCallTravels(t *testing.T) {
	for _, kind := range callTypes {
		for seed := range uint64(20) {
			var request, answer codec
			sent := filled(kind, seed)
			writeRequest(&request, sent)
			writeAnswer(&answer, sent, nil)
			const added = "by a later version"
			got := readRequest(append(request.data, added...))
			if got == nil || readAnswer(append(answer.data, added...), got) != nil || !reflect.DeepEqual(got, sent) {
				t.Fatalf("%v:\n got %+v\nwant %+v", kind, got, sent)
			}
		}
	}
}

func TestErrorsKeepTheirIdentityAndText(t *testing.T) {
	all := append([]error{message.ErrQuota, message.ErrForgotten, message.ErrForked}, knownErrors...)
	for _, cause := range append(all, &kv.DamageError{Cause: errors.New("a bad block")}, errors.New("another")) {
		var answer codec
		sent := fmt.Errorf("reply 3: %w", cause)
		writeAnswer(&answer, nil, sent)
		got := readAnswer(answer.data, nil)
		for _, target := range all {
			if errors.Is(got, target) != errors.Is(sent, target) || got.Error() != sent.Error() {
				t.Errorf("%q became %q, which differs as to %q", sent, got, target)
			}
		}
	}
}

func FuzzCalls(f *testing.F) {
	for _, kind := range callTypes {
		var request, answer codec
		writeRequest(&request, filled(kind, 0))
		writeAnswer(&answer, filled(kind, 0), nil)
		f.Add(request.data, answer.data)
	}
	f.Fuzz(func(t *testing.T, request, answer []byte) {
		if c := readRequest(request); c != nil {
			var again codec
			if writeRequest(&again, c); !reflect.DeepEqual(readRequest(again.data), c) {
				t.Errorf("%+v changes on its way", c)
			}
			_ = readAnswer(answer, c)
		}
	})
}
