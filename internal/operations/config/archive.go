package config

import (
	"net/url"

	"github.com/pocket-arena/sparecast/internal/archive/bucket"
	"github.com/pocket-arena/sparecast/internal/storage/redundancy"
)

// Archive configures where recordings and clips are kept.
type Archive struct {
	URL           string `yaml:"url"`
	RetentionDays int    `yaml:"retention_days"`
	SpoolLimit    Size   `yaml:"spool_limit"`
}

// FormatDirectoryURL returns the archive URL of an absolute path.
func FormatDirectoryURL(directory string) string {
	return (&url.URL{Scheme: "file", Path: directory}).String()
}

func (c Config) validateArchive(v *validator) {
	if c.Archive.URL == "" {
		return
	}
	location, err := bucket.ParseURL(c.Archive.URL)
	v.require(err == nil, "archive.url: %w", err)
	hosts := map[string]bool{}
	for _, peerURL := range append(c.listMemberURLs(), c.Advertise.PeerURL) {
		if host := redundancy.ParseHost(peerURL); IsLoopback(host) {
			hosts["localhost"] = true
		} else if peerURL != "" {
			hosts[host] = true
		}
	}
	v.require(location.Directory == "" || location.IsShared || len(hosts) <= 1,
		"archive.url is a directory, but the servers are on several hosts, and each would keep the only copy of a part of every recording; "+
			"use s3://, or mount one network filesystem on all hosts and add ?shared=true")
}

func (c Config) listMemberURLs() (urls []string) {
	for _, member := range c.Members {
		urls = append(urls, member.PeerURL)
	}
	return urls
}
