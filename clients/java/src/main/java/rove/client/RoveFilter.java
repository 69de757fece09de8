package rove.client;

import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/**
 * Gives each request a flow that follows its caller's events, and carries that flow back in the response's header. Put
 * it first, with support for asynchronous requests, and for all dispatcher types. It needs Jakarta Servlet 5 or later.
 */
public final class RoveFilter implements Filter {
  private static final String VISIT = RoveFilter.class.getName();

  private final Rove rove;

  /** Makes a filter for a client, which it does not close. */
  public RoveFilter(Rove rove) {
    this.rove = rove;
  }

  @Override
  public void doFilter(ServletRequest in, ServletResponse out, FilterChain chain) throws IOException, ServletException {
    if (!(in instanceof HttpServletRequest request && out instanceof HttpServletResponse response)) {
      chain.doFilter(in, out);
      return;
    }
    Visit visit = request.getAttribute(VISIT) instanceof Visit known ? known : new Visit(rove.tokens, request, response);
    request.setAttribute(VISIT, visit);
    HttpServletResponse counted = CountedResponse.of(response, visit.reply);
    Flow.Scope scope = visit.flow.enter();
    try (scope) {
      visit.beginDispatch();
      chain.doFilter(CountedRequest.of(request, counted, visit), counted);
    } finally {
      visit.endDispatch();
    }
  }
}
