package exact

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"
)

// suiteSeed and lastSeed are what -seed has set. The default lets one commit always give one answer.
var suiteSeed, lastSeed uint64 = 1, 1

func parseSeeds(text string) (err error) {
	first, last, _ := strings.Cut(text, "-")
	if _, err = fmt.Sscanln(first+" "+cmp.Or(last, first), &suiteSeed, &lastSeed); err != nil || lastSeed < suiteSeed {
		return errors.New("want a seed, or a range such as 1-40")
	}
	return nil
}

// Seed returns a seed for a test's own draws. It follows from the suite's seed and the test's name.
func Seed(t testing.TB) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, suiteSeed, t.Name())
	return hash.Sum64()
}

// Suite is a TestMain that runs each test in an exact build of the package, in a process of its
// own. A failure names the flags that repeat it. A build for coverage, fuzzing or benchmarks runs its tests itself.
func Suite(m *testing.M) {
	flag.Func("seed", "the seed of every choice in the tests, or a range of seeds to try (default 1)", parseSeeds)
	flag.Parse()
	switch {
	case os.Getenv(realTimeVariable) != "":
		m.Run()
	case Running():
		seedCrypto(new(testing.T))
		m.Run()
	case testing.CoverMode() != "" || testFlag("fuzz") != "" || testFlag("fuzzworker") == "true" || testFlag("list") != "" || testFlag("bench") != "":
		m.Run()
	default:
		if err := runSuite(context.Background()); err != nil {
			fmt.Printf("%v\nFAIL\n", err)
			os.Exit(1)
		}
		fmt.Println("PASS")
	}
}

// realTimeVariable marks a process that runs one test in the ordinary build. An exact one asks for that with realTimeStatus.
const realTimeVariable, realTimeStatus = "EXACT_REAL_TIME", 75

// NeedsRealTime has Suite start the test again in the ordinary build, because it waits on the kernel or on another process.
func NeedsRealTime() {
	if Running() {
		os.Exit(realTimeStatus)
	}
}

func testFlag(name string) string { return flag.Lookup("test." + name).Value.String() }

// testVerb compiles the tests as this program was compiled, with or without the race detector.
func testVerb() []string {
	verb := []string{"test", "-c", "-vet=off"}
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return append(verb, "-race")
	}
	return verb
}

func runSuite(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "exact")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	program, err := compile(ctx, dir, ".", testVerb()...)
	if err != nil {
		return err
	}
	tests, subtests, _ := strings.Cut(testFlag("run"), "/")
	listed, err := Command(ctx, program, suiteSeed, "-test.list", cmp.Or(tests, "^(Test|Fuzz)")).Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	// The record of opened files, which go test asks for, has room for only one process.
	args := slices.DeleteFunc(os.Args[1:], func(arg string) bool { return strings.HasPrefix(arg, "-test.testlogfile") })
	var failures atomic.Int64
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for seed := suiteSeed; seed <= lastSeed; seed++ {
		for name := range strings.FieldsSeq(string(listed)) {
			all.Go(func() error {
				output, err := runTest(ctx, program, seed, slices.Concat(args, []string{fmt.Sprint("-seed=", seed), fmt.Sprintf("-test.run=^%s$/%s", name, subtests)}))
				output = bytes.TrimSuffix(output, []byte("PASS\n"))
				if err != nil {
					failures.Add(1)
					output = fmt.Appendf(output, "%s: %v; repeat it with -run '^%[1]s$' -seed %[3]d\n", name, err, seed)
				}
				_, err = os.Stdout.Write(output)
				return err
			})
		}
	}
	if err := all.Wait(); err != nil || failures.Load() == 0 {
		return err
	}
	return fmt.Errorf("%d failed", failures.Load())
}

func runTest(ctx context.Context, program string, seed uint64, args []string) ([]byte, error) {
	// Temporary names follow from the seed, so two runs would clash in a shared folder.
	temporary, err := os.MkdirTemp(filepath.Dir(program), "")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(temporary)
	command := Command(ctx, program, seed, append(args, "-test.parallel=1")...)
	command.Env = append(command.Env, "TMPDIR="+temporary)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != realTimeStatus {
		return output, err
	}
	command = exec.CommandContext(ctx, os.Args[0], args...)
	command.Env = append(os.Environ(), realTimeVariable+"=1")
	return command.CombinedOutput()
}
