# Behind RoveFilter, a forward answered before the filters had ended

**Found by.** A tester of the Java client.

**How it showed.** 10 of 10 callers had their answer before a filter's commit, and none did without rove.

**Cause.** After a forward, Tomcat suspends its own response, but takes the writer of a wrapped one and closes that, which sends it.

**Fix.** If Tomcat's dispatcher itself asks the wrapper for its writer, the wrapper suspends the response. With another wrapper above or below, it is closed, as it would be without rove.

**What lost, on paper.** Unwrapping in the request's `getRequestDispatcher` misses the dispatchers of a `ServletContext`.

**Cost.** `getWriter` looks at its caller's frame.

**Tests.** `aForwardAnswersOnlyOnceTheFiltersHaveEnded`. `aForwardCarriesItsTargetsLastEvent` shows that order is still carried.
