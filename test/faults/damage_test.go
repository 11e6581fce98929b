package faults

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

var damageCaseCount = flag.Int("damage-cases", 2, "number of cases of TestRandomDamage, with seeds from -fault-seed on")

const (
	sectorSize = 512
	// The channels are few, so that many cases can run side by side.
	damageChannelCount = 4
	minRoundCount      = 3
	damageDuration     = warmUp + minRoundCount*maxRoundDuration
	// maxRoundDuration must remain for a further round to begin, so that all of it is under load even on a busy machine.
	maxRoundDuration = 25 * time.Second
)

// Each case damages random bytes of any file of one server, while it runs and while it is stopped, and
// restarts and drains servers in between. Damage and a restart are two failures, so entries may be late.
// Nothing may be lost or wrong, and the damaged server must repair itself.
func TestRandomDamage(t *testing.T) {
	requireFaultSet(t, "short")
	for seed := *faultSeed; seed < *faultSeed+uint64(*damageCaseCount); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := startScenario(t, localcluster.Options{}, damageDuration, fmt.Appendf(nil, scenarioFormat, damageDuration, seed, damageChannelCount, 3*damageChannelCount, damageDuration/2))
			d := &damageCase{loadRun: r, random: rand.New(rand.NewPCG(seed, 0)), victim: r.findLeader()}
			if d.random.IntN(2) == 0 {
				d.victim = r.findOther(d.victim)
			}
			stopWrites, sources := r.startTokenWrites(), map[string]string{}
			for round := 0; round < minRoundCount || time.Until(r.endTime) > maxRoundDuration; round++ {
				time.Sleep(time.Duration(d.random.Int64N(int64(4 * time.Second))))
				maps.Copy(sources, r.fetchSources(r.findOther(d.victim)))
				d.damageFiles()
				time.Sleep(time.Duration(d.random.Int64N(int64(2 * time.Second))))
				d.runOperation()
				r.waitUntilRepaired()
			}
			require.True(t, time.Now().Before(r.endTime), "the load ended before the rounds did")
			tokens := stopWrites()
			for _, server := range r.GetServers() {
				r.requireSources(server, sources)
				r.requireTokens(server, tokens)
			}
			r.requireOnlyDelays(r.WaitForResult())
		})
	}
}

type damageCase struct {
	*loadRun
	random *rand.Rand
	victim *localcluster.Server
}

// runOperation restarts or drains servers. If the victim stops, its files are damaged again.
func (d *damageCase) runOperation() {
	servers := d.GetServers()
	selected := servers[d.random.IntN(len(servers))]
	name := []string{"drain", restart.name, crash.name, "rolling restart", "cluster crash"}[d.random.IntN(5)]
	if name == crash.name {
		selected = d.victim
	}
	d.t.Logf("%s, from %s; the victim is %s", name, selected.Name, d.victim.Name)
	switch name {
	case "drain":
		ctx, cancel := context.WithTimeout(d.t.Context(), conditionTimeout)
		defer cancel()
		defer d.recordFault(selected.URL, name)()
		output, err := exec.CommandContext(ctx, selected.Command[0], "server", "drain", selected.Name, "--client", d.ClientFile).CombinedOutput()
		require.NoError(d.t, err, "%s", output)
		require.NoError(d.t, d.Admin.ResumeServer(ctx, selected.Name))
	case restart.name:
		d.restartServers(restart, selected)
	case crash.name:
		d.restartServers(crash, selected)
	case "rolling restart":
		for offset := range servers {
			d.restartServers(restart, servers[(selected.Index+offset)%len(servers)])
			d.waitUntilRepaired()
		}
	default:
		d.restartServers(crash, servers...)
	}
}

func (d *damageCase) restartServers(stop fault, servers ...*localcluster.Server) {
	serverURL := ""
	if len(servers) == 1 {
		serverURL = servers[0].URL
	}
	defer d.recordFault(serverURL, stop.name)()
	for _, server := range servers {
		stop.inject(d.loadRun, server)
	}
	if slices.Contains(servers, d.victim) {
		d.damageFiles()
	}
	for _, server := range servers {
		require.NoError(d.t, server.Start())
	}
	ctx, cancel := context.WithTimeout(d.t.Context(), conditionTimeout)
	defer cancel()
	require.NoError(d.t, d.WaitUntilReady(ctx))
}

// damageFiles damages each of the victim's files with a probability of one half.
func (d *damageCase) damageFiles() {
	root := d.victim.Config.DataDirectory
	require.NoError(d.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && d.random.IntN(2) == 0 {
			var description string
			if description, err = damageFile(d.random, path); description != "" {
				d.t.Logf("%s: %s", path[len(root):], description)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // The server has just removed it.
			return nil
		}
		return err
	}))
}

// damageFile changes sectors that hold data, because most of a preallocated file is empty.
func damageFile(random *rand.Rand, path string) (description string, err error) {
	data, err := os.ReadFile(path)
	var offsets []int
	for offset := 0; offset < len(data); offset += sectorSize {
		if sector := data[offset:min(offset+sectorSize, len(data))]; bytes.Count(sector, []byte{0}) < len(sector) {
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return "", err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	kind, count := []string{"flipped bits", "random bytes", "zeroed sectors"}[random.IntN(3)], 1<<random.IntN(7)
	for range count {
		offset := offsets[random.IntN(len(offsets))]
		damage := data[offset:min(offset+sectorSize, len(data))]
		switch skipped := random.IntN(len(damage)); kind {
		case "zeroed sectors":
			clear(damage)
		case "flipped bits":
			offset, damage = offset+skipped, []byte{damage[skipped] ^ 1<<random.IntN(8)}
		default:
			offset, damage = offset+skipped, damage[skipped:]
			for index := range damage {
				damage[index] = byte(random.Uint32())
			}
		}
		if _, err := file.WriteAt(damage, int64(offset)); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%s at %d offsets", kind, count), nil
}
