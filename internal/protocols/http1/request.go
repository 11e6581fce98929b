package http1

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"
)

func newRequest(ctx context.Context, remoteAddress string) *http.Request {
	return (&http.Request{
		Method: http.MethodGet, URL: &url.URL{}, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{}, Body: http.NoBody, RemoteAddr: remoteAddress,
	}).WithContext(ctx)
}

// parseRequest fills in request and returns the size of its head, or returns 0. It accepts only a
// complete request that has no body, needs no decoding and leaves the connection as it is. Anything
// that two parsers might read differently is left to net/http.
func parseRequest(data []byte, pathPrefix string, request *http.Request) (headSize int) {
	end := bytes.Index(data, []byte("\r\n\r\n"))
	if end < 0 {
		return 0
	}
	line, fields, _ := strings.Cut(string(data[:end]), "\r\n")
	target, isGet := strings.CutPrefix(line, "GET ")
	target, isVersion11 := strings.CutSuffix(target, " HTTP/1.1")
	if !isGet || !isVersion11 || !strings.HasPrefix(target, pathPrefix) || strings.ContainsFunc(target, needsDecoding) {
		return 0
	}
	request.RequestURI, request.Host = target, ""
	request.URL.Path, request.URL.RawQuery, _ = strings.Cut(target, "?")
	clear(request.Header)
	for field := range strings.SplitSeq(fields, "\r\n") {
		name, value, hasColon := strings.Cut(field, ":")
		if value = strings.Trim(value, " \t"); !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return 0
		}
		switch name = http.CanonicalHeaderKey(name); {
		case name == "Host" && request.Host == "" && value != "" && httpguts.ValidHostHeader(value):
			request.Host = value
		case name == "Host", name == "Content-Length", name == "Transfer-Encoding", name == "Expect", name == "Upgrade",
			name == "Connection" && !strings.EqualFold(value, "keep-alive"):
			return 0
		default:
			request.Header[name] = append(request.Header[name], value)
		}
	}
	if request.Host == "" {
		return 0
	}
	return end + len("\r\n\r\n")
}

func needsDecoding(r rune) bool { return r <= ' ' || r > '~' || r == '%' || r == '#' }
