package spec

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func write(t *testing.T, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestExamplesAreValid(t *testing.T) {
	paths, _ := filepath.Glob("../../../examples/sim/*.toml")
	if len(paths) == 0 {
		t.Fatal("no examples")
	}
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestFaultsAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"epocs = 3":                                                "epocs",
		"epochs = 0":                                               "epochs is 0",
		"tier_shares = [500, 500]":                                 "tier_shares",
		"[demand]\nload = nan":                                     "demand.load",
		"[population]\nmedian = 10":                                "unit",
		"[population]\ncsv = 'none.csv'":                           "none.csv",
		"[[attacker]]\nkind = 'wizard'":                            "wizard",
		"[[event]]\nkind='join'\nepoch=97":                         "event 1: epoch",
		"[[event]]\nkind='outage'\nepoch=2\nrelay='x'":             "no relay named",
		"[[attacker]]\nkind='rent'\nlinks=30000\nidentities=30000": "the most is",
	} {
		if _, err := Read(write(t, t.TempDir(), "spec.toml", text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestPopulationFilesAsPeopleSaveThem(t *testing.T) {
	for text, want := range map[string][]Relay{
		"\uFEFFWeight, Guard,EXIT,group\r\n\r\n120,1,0,7\r\n0,No,TRUE,\r\n": {
			{Capacity: 120, Unit: 8000, Entry: true, Group: "7"}, {Unit: 8000, Exit: true},
		},
		"name,kind,mbit,region,loss_percent,entry,exit\nr0,Relay,2.5,asia,0,yes,no\nc0,client,1000,asia,0,no,no": {
			{Name: "r0", Capacity: 2.5, Unit: 1e6, Entry: true},
		},
		"weight;guard;exit\n1;1;1\n":      {{Capacity: 1, Unit: 8000, Entry: true, Exit: true}},
		"weight;guard;exit\n12.000;1;1\n": nil,
		"weight,guard,exit\n-1,1,1\n":     nil,
		"weight,guard,exit\n":             nil,
	} {
		got, err := ReadRelays(write(t, t.TempDir(), "relays.csv", text))
		if (err != nil) != (want == nil) || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

func FuzzReadRelays(f *testing.F) {
	f.Add("weight,guard,exit,group\n120,1,0,7\n")
	f.Add("name,kind,mbit,entry,exit\nr0,relay,2.5,yes,no\n")
	f.Fuzz(func(t *testing.T, text string) {
		relays, err := ReadRelays(write(t, t.TempDir(), "relays.csv", text))
		for _, r := range relays {
			if err == nil && !(r.Capacity >= 0 && r.Capacity <= 1e9) {
				t.Fatalf("accepted %+v", r)
			}
		}
	})
}
