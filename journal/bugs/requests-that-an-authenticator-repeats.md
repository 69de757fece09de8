# Requests that an Authenticator repeats

`java.net.http` answers a 401 by itself, with a copy of the request's headers. The second handler so missed the events of the first, and could be falsely violated.

| option | finding |
|---|---|
| Answer challenges in the wrapper, as it follows redirects | It carries the edge. But rove would hold and cache passwords, and would have to match each JDK's rules for proxies and tunnels. |
| Make every request with credentials unsure | The JDK sends cached credentials unasked, so nearly all would be. |
| A reference whose note gives the refusal's events as edges | The first handler holds the same token, so its events would follow themselves. |
| **A reference whose note makes them possible** | Only keys on which a refusal had events are unsure. |

Only the last was built. A node may ask about the note before the caller has any response. The JDK shows a hidden response only to a cookie handler, so the wrapper puts one around the program's.
The price is a reference in each request of a client that has an `Authenticator`. That cost is not measured.
