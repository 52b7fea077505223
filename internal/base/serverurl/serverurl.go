// Package serverurl parses the URLs of outside stores, which may list several hosts.
package serverurl

import (
	"errors"
	"net/url"
	"regexp"
	"strings"
)

var (
	errInvalid = errors.New("is not a valid URL; percent-encode special characters in the user name, the password and the parameters")
	// hostListPattern captures what precedes the hosts, the hosts, and what follows them.
	hostListPattern = regexp.MustCompile(`^([^/?#]*//(?:[^/?#]*@)?)([^/?#]*)(.*)$`)
)

// ParseURL is url.Parse, but accepts a comma-separated list in Host. Its errors quote no part of text, which may contain a password.
func ParseURL(text string) (*url.URL, error) {
	parts := hostListPattern.FindStringSubmatch(text)
	if parts == nil {
		return nil, errInvalid
	}
	var parsed *url.URL
	var err error
	hosts := strings.Split(parts[2], ",")
	for index, host := range hosts {
		if parsed, err = url.Parse(parts[1] + host + parts[3]); err != nil {
			return nil, errInvalid
		}
		hosts[index] = parsed.Host
	}
	parsed.Host = strings.Join(hosts, ",")
	// An unescaped '/', '?' or '#' in a password moves the rest of it out of the user information.
	if _, err = url.ParseQuery(parsed.RawQuery); err != nil || parsed.Fragment != "" || strings.Contains(parsed.EscapedPath()+parsed.RawQuery, "@") {
		return nil, errInvalid
	}
	return parsed, nil
}
