package localcluster

import (
	"encoding/json"
	"os"
)

const manifestName = "cluster.json"

// Manifest tells other programs how to reach the processes and how to start them again.
type Manifest struct {
	Version    int              `json:"version"`
	AdminToken string           `json:"admin_token"`
	Servers    []ManifestServer `json:"servers"`
	Workers    []ManifestWorker `json:"workers"`
}

// ManifestServer describes a server in a Manifest.
type ManifestServer struct {
	Name          string   `json:"name"`
	URL           string   `json:"url"`
	RTMPURL       string   `json:"rtmp_url"`
	SRTURL        string   `json:"srt_url"`
	ViewerURL     string   `json:"viewer_url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// ManifestWorker describes a worker in a Manifest.
type ManifestWorker struct {
	PID     int      `json:"pid"`
	Command []string `json:"command"`
}

// WriteManifest atomically replaces cluster.json in Options.Directory. Start deletes an earlier one.
func (c *Cluster) WriteManifest() error {
	manifest := Manifest{Version: 1, AdminToken: c.AdminToken, Workers: []ManifestWorker{}}
	for _, s := range c.GetServers() {
		manifest.Servers = append(manifest.Servers, ManifestServer{s.Name, s.URL, s.RTMPURL, s.SRTURL, s.ViewerURL, s.GetPID(), s.Config.DataDirectory, s.Command})
	}
	for _, worker := range c.GetWorkers() {
		manifest.Workers = append(manifest.Workers, ManifestWorker{worker.GetPID(), worker.Command})
	}
	data, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	path := c.getPath(manifestName)
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
