package doctor

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"
)

// reach makes one real request, and tells from how far it got which step failed.
func (v *visit) reach(ctx context.Context) bool {
	var looking, connected, secured atomic.Bool
	a := v.ask(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart:     func(httptrace.DNSStartInfo) { looking.Store(true) },
		ConnectStart: func(_, _ string) { looking.Store(false) },
		ConnectDone:  func(_, _ string, err error) { connected.CompareAndSwap(false, err == nil) },
		GotConn:      func(httptrace.GotConnInfo) { secured.Store(true) },
	}), http.MethodGet, "/healthz", "")

	switch {
	case v.proxy != nil && !v.throughProxy(a.err, connected.Load()):
		return false
	case v.proxy == nil && !v.directly(a.err, looking.Load(), connected.Load()):
		return false
	case !secured.Load():
		return v.insecure(a.err)
	case a.err != nil:
		return v.broke(a.err)
	}
	expires := a.tls.PeerCertificates[0].NotAfter
	v.pass(TLS, "the certificate is trusted, and good until %s", expires.Format(time.DateOnly))
	if time.Until(expires) < 30*24*time.Hour {
		v.findings[len(v.findings)-1].Next = "that is soon: remind the operator to renew it"
	}
	return a.status == http.StatusOK || v.stranger(a)
}

func (v *visit) throughProxy(err error, connected bool) bool {
	// Only the host is shown, since a proxy's URL may hold a password.
	switch status := int(v.tunnel.Load()); {
	case !connected:
		return v.fail(Proxy, "correct HTTPS_PROXY, or list the node in NO_PROXY", "the proxy %s cannot be reached: %v", v.proxy.Host, err)
	case status == http.StatusProxyAuthRequired:
		return v.fail(Proxy, "set HTTPS_PROXY=http://USER:PASSWORD@"+v.proxy.Host, "the proxy %s wants a valid login", v.proxy.Host)
	case status >= 500:
		return v.fail(Proxy, "ask IT whether the proxy may reach that name and port, and the operator whether the node is up",
			"the proxy %s cannot reach %s: %d %s", v.proxy.Host, v.target.Host, status, http.StatusText(status))
	case status > http.StatusOK:
		return v.fail(Proxy, "ask IT to allow CONNECT to "+v.target.Host+"; many proxies allow only port 443",
			"the proxy %s refuses: %d %s", v.proxy.Host, status, http.StatusText(status))
	case status == 0 && err != nil:
		return v.fail(Proxy, "check HTTPS_PROXY with IT", "the proxy %s opens no tunnel: %v", v.proxy.Host, err)
	}
	return v.pass(Proxy, "%s opens a tunnel to the node", v.proxy.Host)
}

func (v *visit) directly(err error, looking, connected bool) bool {
	const viaProxy = "; if this network needs a proxy, set HTTPS_PROXY"
	host := v.target.Hostname()
	if looking {
		return v.fail(Name, "check this machine's network and DNS"+viaProxy, "the name %s cannot be looked up: %v", host, err)
	}
	if net.ParseIP(host) == nil {
		v.pass(Name, "%s is found", host)
	}
	switch {
	case connected:
		return v.pass(Connection, "%s accepts, with no proxy", v.target.Host)
	case errors.Is(err, syscall.ECONNREFUSED):
		return v.fail(Connection, "ask the operator whether the node is running", "%s refuses: nothing listens there, or a firewall rejects it", v.target.Host)
	}
	return v.fail(Connection, "check that this site is online, and ask IT to allow outgoing TCP to "+v.target.Host+viaProxy,
		"%s cannot be reached: %v", v.target.Host, err)
}

func (v *visit) insecure(err error) bool {
	unverified, ok := errors.AsType[*tls.CertificateVerificationError](err)
	if !ok {
		return v.fail(TLS, "ask the operator whether the node hangs, and IT whether a firewall blocks TLS on this port", "the handshake did not finish: %v", err)
	}
	leaf := unverified.UnverifiedCertificates[0]
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return v.fail(TLS, "correct this machine's clock, or if it is right, ask the operator to renew the certificate",
			"the certificate is good from %s to %s, and this machine thinks that today is %s",
			invalid.Cert.NotBefore.Format(time.DateOnly), invalid.Cert.NotAfter.Format(time.DateOnly), time.Now().Format(time.DateOnly))
	}
	if _, ok := errors.AsType[x509.HostnameError](err); ok {
		return v.fail(TLS, "use the address that the operator gave, unchanged", "the certificate is for %v %v, not for %s", leaf.DNSNames, leaf.IPAddresses, v.target.Hostname())
	}
	return v.fail(TLS, `if that is this network's TLS inspection, ask IT to exempt the node, or add its certificate to "ca" in the credentials file; `+
		"otherwise the credentials are another cluster's", "the certificate is signed by %q, which the credentials do not trust", leaf.Issuer.String())
}
