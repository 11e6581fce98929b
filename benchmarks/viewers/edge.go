package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/pocket-arena/sparecast/internal/tools/localcluster"
)

// mainConfigFormat takes the number of worker processes and the site.
const mainConfigFormat = `daemon off; pid pid; worker_processes %d; worker_rlimit_nofile 16384;
events { worker_connections 8192; }
http {
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    %s
}
`

// startEdge runs nginx with deploy/nginx/sparecast.conf, in which it replaces addresses and paths.
func startEdge(o options, originAddresses []string) (address string, stop func(), err error) {
	cpus, err := localcluster.ParseCPUList(o.edgeCPUs)
	if err != nil {
		return "", nil, err
	}
	site, err := os.ReadFile("deploy/nginx/sparecast.conf")
	if err != nil {
		return "", nil, err
	}
	address, addressErr := findFreeAddress()
	updaterAddress, err := findFreeAddress()
	if err = errors.Join(addressErr, err); err != nil {
		return "", nil, err
	}
	directory, err := os.MkdirTemp(o.cacheDirectory, "sparecast-edge-")
	if err != nil {
		return "", nil, err
	}
	replacements := []string{"listen 8080", "listen " + address, "127.0.0.1:8079", updaterAddress, "/var/lib/nginx", directory, "/var/log/nginx", directory}
	for index, origin := range originAddresses {
		replacements = append(replacements, fmt.Sprint("127.0.0.1:", 8201+index), origin)
	}
	config := fmt.Appendf(nil, mainConfigFormat, len(cpus), strings.NewReplacer(replacements...).Replace(string(site)))
	command := exec.Command("taskset", "-c", o.edgeCPUs, o.nginxProgram, "-p", directory, "-e", "stderr", "-c", "nginx.conf")
	command.Stderr = os.Stderr
	err = os.Chmod(directory, 0o755) // If root starts nginx, its workers run as another user.
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, "nginx.conf"), config, 0o600)
	}
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		os.RemoveAll(directory)
		return "", nil, fmt.Errorf("start %s: %w", o.nginxProgram, err)
	}
	return address, func() {
		_ = command.Process.Signal(syscall.SIGTERM) // An earlier exit has already failed the requests.
		_ = command.Wait()
		os.RemoveAll(directory)
	}, nil
}

func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}
