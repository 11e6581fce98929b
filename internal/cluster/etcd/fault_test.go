package etcd

import (
	"bytes"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/cluster/kv"
	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

var (
	faultRoundCount = flag.Int("fault-rounds", 2, "number of rounds of the leader and random fault tests")
	faultSeed       = flag.Uint64("fault-seed", 1, "seed of the random fault test")
)

func TestLeaderFailures(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	for range *faultRoundCount {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
			leader := c.waitUntilRecovered()
			c.takeLongestStall()
			switch signal {
			case syscall.SIGKILL:
				c.kill(leader)
			case syscall.SIGTERM:
				c.terminate(leader)
			default:
				c.sendSignal(signal, leader)
			}
			c.waitForProgress()
			stall, start := c.takeLongestStall(), time.Now()
			c.sendSignal(syscall.SIGCONT, leader)
			c.start(leader)
			c.waitUntilRecovered()
			t.Logf("signal=%q stall=%v return=%v return_stall=%v", signal, stall, time.Since(start).Round(time.Millisecond), c.takeLongestStall())
		}
	}
}

func TestMemberRejoinsWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	restore := c.copyDisk(1)
	for _, damage := range []func(){restore, func() { c.wipeDisk(1) }} {
		c.kill(1)
		damage()
		c.start(1)
		c.waitUntilRecovered()
	}
	c.kill(0) // The rejoined member is now part of the only quorum.
	c.waitForProgress()
}

// Members 0 and 1 commit while member 2 is down. Member 1 then returns with an old disk, so members
// 1 and 2 are a majority that lacks those commits.
func TestStaleMajorityWaitsForNewestLog(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	restore := c.copyDisk(1)
	c.kill(2)
	c.waitForProgress()
	c.kill(0, 1)
	restore()
	c.start(1, 2)
	_, _, err := c.client.Get(t.Context(), "counter")
	require.ErrorIs(t, err, kv.ErrUnavailable)
	testenv.WaitUntil(t, testTimeout, "members 1 and 2 wait", func() bool {
		members := c.client.GetStatus().Members
		return members[0].State == StateUnreachable && members[1].State == StateStopped && members[2].State == StateStopped
	})
	c.start(0)
	c.waitUntilRecovered()
}

func TestClusterRestartsWithOneDamagedDisk(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	corrupt := func(index int, pattern string, offset int64) {
		paths, err := filepath.Glob(filepath.Join(c.specs[index].Directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte("corrupt corrupt corrupt corrupt corrupt"), offset)
		require.NoError(t, err)
	}
	for _, damage := range []func(int){
		func(int) {},
		c.wipeDisk,
		func(index int) { corrupt(index, "*/member/wal/v2/*.wal", 200) },
		func(index int) { // Both meta pages of the checkpoint.
			corrupt(index, "*/member/snap/db", 16)
			corrupt(index, "*/member/snap/db", int64(os.Getpagesize())+16)
		},
	} {
		leader := c.waitUntilRecovered()
		c.waitUntilVerified()
		c.kill(c.listAll()...)
		damage(leader)
		start := time.Now()
		c.start(c.listAll()...)
		c.waitForProgress()
		t.Logf("recovery=%v", time.Since(start).Round(time.Millisecond))
	}
	c.waitUntilRecovered()
}

// A power loss tears the last write of every member's log.
func TestClusterRestartsWithTornLogs(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	c.waitUntilVerified()
	c.kill(c.listAll()...)
	for _, spec := range c.specs {
		paths, err := filepath.Glob(filepath.Join(spec.Directory, "*/member/wal/v2/*.wal"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		data, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		// A frame is a word with the lengths of a record and of its padding, followed by both.
		end := 0
		for word := binary.LittleEndian.Uint64(data); word != 0; word = binary.LittleEndian.Uint64(data[end:]) {
			end += 8 + int(word&(1<<56-1)+word>>56&7)
		}
		binary.LittleEndian.PutUint64(data[end:], 4096)
		copy(data[end+8:], bytes.Repeat([]byte{0xa5}, 512-end%512+504)) // Its later sectors stay empty.
		require.NoError(t, os.WriteFile(paths[0], data, 0o600))
	}
	c.start(c.listAll()...)
	c.waitUntilRecovered()
}

// The others cannot be restarted with the new address first, since the two of them are the quorum.
func TestLostMemberIsReplacedAtANewAddress(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	lost := c.waitUntilRecovered()
	c.kill(lost)
	replacement, members := createSpecs(t, 3)[lost], slices.Clone(c.specs[0].Members)
	members[lost] = replacement.Members[lost]
	c.specs[lost] = replacement
	client := startClient(t, members)
	for offset := range 3 {
		index := (lost + offset) % 3
		c.specs[index].Members = members
		c.kill(index)
		c.waitForProgress()
		c.start(index)
		waitUntilHealthy(t, client)
	}
}

func TestTwoOfThreeMembersCrashAndReturn(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, 3)
	for offset := range 2 { // With and without the leader.
		first := c.waitUntilRecovered() + offset
		c.kill(first%3, (first+1)%3)
		c.wipeDisk(first % 3)
		c.start(c.listAll()...)
	}
	c.waitUntilRecovered()
}

// Each round crashes, pauses and restarts members at random instants, so that faults also interrupt
// rejoins and recoveries. One member per round loses its disk.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for name, memberCount := range map[string]int{"ThreeMembers": 3, "FiveMembers": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startProcessCluster(t, memberCount)
			random := rand.New(rand.NewPCG(*faultSeed, uint64(memberCount)))
			for range *faultRoundCount {
				victim, damageStep := random.IntN(memberCount), random.IntN(5)
				damage := func() { c.wipeDisk(victim) }
				if random.IntN(2) == 0 {
					damage = c.copyDisk(victim)
				}
				for step := range 5 {
					selected := random.Perm(memberCount)[:1+random.IntN(memberCount)]
					if random.IntN(4) == 0 {
						c.sendSignal(syscall.SIGSTOP, selected[0])
					} else {
						c.kill(selected...)
					}
					if step == damageStep {
						c.kill(victim)
						damage()
					}
					c.start(c.listAll()...)
					time.Sleep(time.Duration(random.Int64N(int64(time.Second) >> random.IntN(3)))) // The instant of the next fault.
					c.sendSignal(syscall.SIGCONT, c.listAll()...)
				}
				c.waitUntilRecovered()
			}
		})
	}
}
