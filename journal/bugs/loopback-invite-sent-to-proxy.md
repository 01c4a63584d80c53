# A loopback URL sent the invite to a proxy in clear text

**Found by** an independent, model-run review of the libraries, and shown with a mock proxy.

**How it showed.** In an app with its own `ProxySelector`, the proxy received each request to an `http://` loopback URL, with the invite.

**Cause.** OkHttp asks the default selector about every URL. The JDK's sockets also ask it for a SOCKS proxy.

**Fix.** The client uses the app's proxies only for HTTPS, and opens direct sockets otherwise.

**Cost.** None.

**Test.** `ProxySelectorTest`
