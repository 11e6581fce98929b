package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/pocket-arena/sparecast/internal/operations/config"
)

// Server is a server process. Its addresses stay the same across restarts.
type Server struct {
	*Process
	Index      int
	URL        string
	ViewerURL  string // Always plaintext.
	RTMPURL    string
	RTMPSURL   string // Empty without Options.TLS.
	SRTURL     string
	Config     config.Config
	ConfigPath string

	httpClient *http.Client
}

func getServerName(index int) string { return fmt.Sprintf("server-%d", index+1) }

// AddServer starts one more server, without waiting until it is ready. A server beyond
// Options.MemberCount is only an etcd client.
func (c *Cluster) AddServer() (*Server, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.servers)
	configuration, err := c.buildConfig(index)
	if err != nil {
		return nil, err
	}
	path, listen := c.getPath(getServerName(index)+".yaml"), configuration.Listen
	if err := c.writeConfig(path, configuration); err != nil {
		return nil, err
	}
	server := &Server{
		Process: c.newProcess(configuration.Name, []string{c.options.Binary, "server", "--config", path}),
		Index:   index, Config: configuration, ConfigPath: path, httpClient: c.HTTPClient,
		URL: formatURL(configuration.TLS.GetScheme(), listen.HTTP), ViewerURL: formatURL("http", listen.Viewer),
		RTMPURL: formatURL("rtmp", listen.RTMP), RTMPSURL: formatURL("rtmps", listen.RTMPS), SRTURL: formatURL("srt", listen.SRT),
	}
	if c.options.GetServerCPUs != nil {
		server.cpus = c.options.GetServerCPUs(index)
	}
	c.servers = append(c.servers, server)
	return server, server.Start()
}

// SetMembers rewrites the list of etcd members in every configuration. A server reads it at its next
// start. It changes Server.Config, which must not be read concurrently.
func (c *Cluster) SetMembers(servers ...*Server) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var members []config.Member
	for _, server := range servers {
		member, isMember := server.Config.FindMember()
		if !isMember {
			var err error
			if member, err = c.createMember(server.Index); err != nil {
				return err
			}
		}
		members = append(members, member)
	}
	c.template.Members = members
	for _, server := range c.servers {
		server.Config.Members = members
		if err := c.writeConfig(server.ConfigPath, server.Config); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) writeConfig(path string, configuration config.Config) error {
	data, err := configuration.Render()
	if err == nil && c.options.OmitsDefaults {
		data, err = removeDefaults(data)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func formatURL(scheme, address string) string {
	if address == "" {
		return ""
	}
	return scheme + "://" + address
}

func (c *Cluster) buildConfig(index int) (configuration config.Config, err error) {
	if index >= MaxServerCount {
		return configuration, fmt.Errorf("a local cluster has at most %d servers", MaxServerCount)
	}
	configuration = c.template
	configuration.Name = getServerName(index)
	configuration.DataDirectory = c.getPath(configuration.Name)
	ports := c.ports.getRange(index)
	configuration.Listen = ports.BuildListen(c.options.TLS)
	configuration.Listen.Viewer = ports.GetAddress(config.ViewerPortOffset)
	if member, found := configuration.FindMember(); found {
		configuration.Advertise.PeerURL = member.PeerURL
	} else if configuration.Advertise.PeerURL, err = c.exposePort(index, config.PeerPortOffset); err != nil {
		return configuration, err
	}
	if c.options.ConfigureServer != nil {
		c.options.ConfigureServer(index, &configuration)
	}
	return configuration, configuration.Validate()
}

// exposePort returns the URL under which other servers reach a port.
func (c *Cluster) exposePort(index, offset int) (url string, err error) {
	address := c.ports.getRange(index).GetAddress(offset)
	if c.network != nil {
		address, err = c.network.startProxy(index, address)
	}
	return formatURL(c.template.TLS.GetScheme(), address), err
}

// IsReady reports whether the server answers /readyz with 200 within a second.
func (s *Server) IsReady(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.URL+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// WaitUntilReady waits until IsReady holds. It fails if the server is not running.
func (s *Server) WaitUntilReady(ctx context.Context) error { return waitUntilReady(ctx, []*Server{s}) }

// Wipe kills the server and deletes its data directory. Start then starts it with an empty disk.
func (s *Server) Wipe() error {
	s.Kill()
	return os.RemoveAll(s.Config.DataDirectory)
}
