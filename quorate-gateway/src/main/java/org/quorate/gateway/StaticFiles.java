package org.quorate.gateway;

import com.google.common.io.Resources;
import java.io.IOException;
import org.quorate.gateway.http.Exchange;
import org.quorate.gateway.http.Router;

/** The status page and the OpenAPI file. They hold no data, so they need no token. */
final class StaticFiles {
  /** Only the gateway's own files run, and Trusted Types forbids parsing any string as HTML. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private StaticFiles() {}

  static void addRoutes(Router router) throws IOException {
    addFile(router, "/openapi.json", "openapi.json", Exchange.JSON_TYPE);
    addFile(router, "/", "page/index.html", "text/html; charset=utf-8");
    addFile(router, "/style.css", "page/style.css", "text/css; charset=utf-8");
    addFile(router, "/icon.svg", "page/icon.svg", "image/svg+xml");
    for (String name :
        new String[] {"main.js", "dom.js", "http.js", "activity.js", "topology.js", "lookup.js"}) {
      addFile(router, "/" + name, "page/" + name, "text/javascript; charset=utf-8");
    }
  }

  private static void addFile(Router router, String path, String resourceName, String contentType)
      throws IOException {
    byte[] content = Resources.toByteArray(Resources.getResource(StaticFiles.class, resourceName));
    router.addRoute(
        "GET",
        path,
        exchange -> {
          exchange.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
          exchange.sendResponse(200, contentType, content);
        });
  }
}
