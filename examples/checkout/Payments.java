import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.Map;
import org.apache.catalina.startup.Tomcat;
import rove.client.Options;
import rove.client.Rove;
import rove.client.RoveFilter;

/** Captures an order's payment. */
public final class Payments extends HttpServlet {
  private static final Rove ROVE = new Rove(new Options().name("payments"));

  @Override
  protected void doPost(HttpServletRequest request, HttpServletResponse response) {
    String order = request.getParameter("order");
    long cents = Long.parseLong(request.getParameter("cents"));
    if (order.startsWith("coupon")) { // The bug: the shop has already taken the coupon off.
      cents -= 100;
    }
    ROVE.emit("order", order, "captured", Map.of("cents", cents));
  }

  public static void main(String[] args) throws Exception {
    Tomcat tomcat = new Tomcat();
    tomcat.setBaseDir(Files.createTempDirectory("payments").toString());
    tomcat.setPort(0);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    tomcat.addContext("", null).addServletContainerInitializer((classes, context) -> {
      context.addFilter("rove", new RoveFilter(ROVE))
          .addMappingForUrlPatterns(EnumSet.allOf(DispatcherType.class), false, "/*");
      context.addServlet("payments", new Payments()).addMapping("/capture");
    }, null);
    tomcat.start();
    System.out.println("http://127.0.0.1:" + tomcat.getConnector().getLocalPort());
    tomcat.getServer().await();
  }
}
