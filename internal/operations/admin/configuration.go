package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// criticalExpiryPeriod is the remaining validity below which a certificate is a critical problem.
const criticalExpiryPeriod = 7 * 24 * time.Hour

// ExpiringCertificate is a certificate of one server that must be renewed.
type ExpiringCertificate struct {
	Key              string    `json:"key"` // In the configuration, such as tls.certificate.
	ExpiresAt        time.Time `json:"expires_at"`
	RemainingSeconds int64     `json:"remaining_seconds"` // By that server's clock; negative after the expiry.
}

// SettingConflict is a cluster-wide setting that has several values.
type SettingConflict struct {
	Key            string              `json:"key"`
	ServersByValue map[string][]string `json:"servers_by_value"` // A digest replaces a list or a secret.
}

var renewalStepsByKey = map[string]string{
	"tls.ca":                 "Renew each server with `sparecast init --add`, and give its new ca.crt to all servers, workers and other clients.",
	"tls.certificate":        "Renew it with `sparecast init --add`, and send the server SIGHUP.",
	"tls.public_certificate": "Replace its files, and send the server SIGHUP.",
}

// checkCertificates adds one problem for each key, with the earliest expiry.
func (d *diagnosis) checkCertificates() {
	namesByKey, earliestByKey := map[string][]string{}, map[string]ExpiringCertificate{}
	servers := slices.Clone(d.Servers)
	for _, member := range d.Metadata.Members {
		servers = append(servers, ServerStatus{Name: member.Name, ExpiringCertificates: member.ExpiringCertificates})
	}
	for _, server := range servers {
		for _, certificate := range server.ExpiringCertificates {
			namesByKey[certificate.Key] = append(namesByKey[certificate.Key], server.Name)
			if earliest, found := earliestByKey[certificate.Key]; !found || certificate.ExpiresAt.Before(earliest.ExpiresAt) {
				earliestByKey[certificate.Key] = certificate
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(earliestByKey)) {
		earliest, severity, title := earliestByKey[key], SeverityWarning, "Certificate expires"
		if earliest.RemainingSeconds < int64(criticalExpiryPeriod.Seconds()) {
			severity = SeverityCritical
		}
		if earliest.RemainingSeconds < 0 {
			title = "Certificate expired"
		}
		d.addProblem(severity, title, "On %s, %s needs renewal. The earliest expiry, after which new connections fail, is %s. %s",
			joinNames(namesByKey[key]), key, earliest.ExpiresAt.UTC().Format("2006-01-02 15:04 MST"), renewalStepsByKey[key])
	}
}

func (d *diagnosis) checkSettings() {
	for _, conflict := range d.SettingConflicts {
		var values []string
		for _, value := range slices.Sorted(maps.Keys(conflict.ServersByValue)) {
			values = append(values, fmt.Sprintf("%s on %s", value, joinNames(conflict.ServersByValue[value])))
		}
		d.addProblem(SeverityWarning, "Settings differ", "%s is %s. Use `sparecast settings set` if it has this key, or else give all servers the same value and restart them one at a time.", conflict.Key, strings.Join(values, ", but "))
	}
}
