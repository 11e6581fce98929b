package s3test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/pocket-arena/sparecast/internal/tools/testenv"
)

// Seaweed is a running SeaweedFS with the bucket.
type Seaweed struct {
	Endpoint string
	Process  *os.Process
}

// reservePorts returns the first of 8 ports that no other test's SeaweedFS uses. It names its Unix sockets after them.
func reservePorts(t testing.TB) (port int) {
	testenv.WaitUntil(t, time.Minute, "a range of ports is free", func() bool {
		port = 19_000 + 8*rand.IntN(120)
		lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err == nil {
			t.Cleanup(func() { lock.Close() })
		}
		return err == nil
	})
	return port
}

// StartSeaweed skips the test without the program weed. That cannot listen on port 0, so it gets a loopback address of its own.
func StartSeaweed(t testing.TB) *Seaweed {
	program, directory := testenv.RequireProgram(t, "weed"), t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, AccessKey, SecretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	host, port := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)), reservePorts(t)
	arguments := strings.Fields("server -dir=. -s3 -s3.config=s3.json -s3.port.iceberg=0 -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=64 " +
		"-master.electionTimeout=1s -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock -ip=" + host + " -ip.bind=" + host)
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*index+1))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port+2*index+1)) }) // It may not exist.
	}
	log, err := os.Create(filepath.Join(directory, "weed.log"))
	require.NoError(t, err)
	command := exec.Command(program, arguments...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = directory, log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_, _, _ = command.Process.Kill(), command.Wait(), log.Close() // It ends with the signal.
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("log of weed ends with:\n%s", text[max(0, len(text)-4000):])
		}
	})

	address := fmt.Sprintf("%s:%d", host, port)
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	// The first write gets one volume. The next ones wait for the others, which are created only 15 s after the start.
	storedCount := 0
	testenv.WaitUntil(t, 5*time.Minute, "SeaweedFS stores objects", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // It may exist already.
		_, err := client.PutObject(ctx, Bucket, "ready", strings.NewReader(strings.Repeat("x", 1<<22)), 1<<22, minio.PutObjectOptions{})
		if storedCount++; err != nil {
			storedCount = 0
		}
		return storedCount == 3
	})
	return &Seaweed{Endpoint: "http://" + address, Process: command.Process}
}
