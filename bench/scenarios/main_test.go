package main

import (
	"testing"

	"lanternpost/lab/scenario"
)

func TestEveryRecipeWritesAScenarioThatReads(t *testing.T) {
	for name := range recipes {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			if err := (command{Name: name, Dir: dir, Seed: 1, Users: 10, Chat: 1}).Run(); err != nil {
				t.Fatal(err)
			}
			s, err := scenario.Read(dir)
			if err != nil {
				t.Fatal(err)
			}
			if len(s.Sends) == 0 {
				t.Error("it has no sends")
			}
		})
	}
}
