package rove.client;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.nio.file.Path;
import java.util.logging.LogManager;
import org.apache.catalina.Context;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.descriptor.web.FilterDef;
import org.apache.tomcat.util.descriptor.web.FilterMap;

/** An embedded Tomcat on a loopback port. */
final class Server implements AutoCloseable {
  static {
    LogManager.getLogManager().reset();
  }

  final Context context;

  private final Tomcat tomcat = new Tomcat();

  interface Handler {
    void handle(HttpServletRequest request, HttpServletResponse response) throws Exception;
  }

  Server(Path directory) {
    System.setProperty("catalina.home", directory.toString());
    tomcat.setBaseDir(directory.toString());
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    tomcat.getConnector().setProperty("keepAliveTimeout", "-1");
    tomcat.getConnector().setProperty("maxKeepAliveRequests", "-1");
    context = tomcat.addContext("", null);
  }

  Server filter(String pattern, Filter filter) {
    FilterDef definition = new FilterDef();
    definition.setFilterName("filter" + context.findFilterDefs().length);
    definition.setFilter(filter);
    definition.setAsyncSupported("true");
    context.addFilterDef(definition);
    FilterMap mapping = new FilterMap();
    mapping.setFilterName(definition.getFilterName());
    mapping.addURLPattern(pattern);
    for (DispatcherType type : DispatcherType.values()) mapping.setDispatcher(type.name());
    context.addFilterMap(mapping);
    return this;
  }

  Server serve(String pattern, Handler handler) {
    var servlet = Tomcat.addServlet(context, pattern, new HttpServlet() {
      private static final long serialVersionUID = 1;

      @Override
      protected void service(HttpServletRequest request, HttpServletResponse response) throws ServletException {
        try {
          handler.handle(request, response);
        } catch (Exception e) {
          throw new ServletException(e);
        }
      }
    });
    servlet.setAsyncSupported(true);
    servlet.addMapping(pattern);
    return this;
  }

  /** Returns its URL. */
  String start() throws LifecycleException {
    tomcat.start();
    return "http://127.0.0.1:" + tomcat.getConnector().getLocalPort();
  }

  @Override
  public void close() throws LifecycleException {
    tomcat.stop();
    tomcat.destroy();
  }
}
