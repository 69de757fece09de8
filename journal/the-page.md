# The page

## Behind a token that a browser can't send

Every call but `/readyz` needs a bearer header, and a browser sends none when it loads a page or a script.
The options were weighed on paper:

| option | against it |
|---|---|
| The token in the address | It lands in history, logs and shared links. |
| A cookie | A second way in, sent to every port of the host. |
| Basic authentication | A second way in, which the browser also sends for other sites' requests. |
| Open paths for the page and its scripts | It breaks the promise about every call. |
| One document with no data, as the body of the 401 | Chosen. Chromium renders it and runs its script. |

So scripts and styles are inline, allowed by their hashes. That rules out module imports: the files are joined into one
scope, and `tsc` checks them as such.

## Staying usable

The test has a made-up cluster of 400 nodes, each with hops from all the others, and 5,000 verdicts a second.
With software rendering on a shared machine, 5 s of that had one task over 50 ms (199 ms), and the page kept
under 2,000 elements. The list draws 100 rows at most four times a second, the map is a canvas with about 70 dots a second, and
counters are read every 4 s at that size, because hops by peer grow with the square of the nodes.

Verdicts count only once a cursor follows them. That delays them by up to 0.4 s, and a reconnection needs no set of ids.

## What the screenshots showed

- A window of 60 events on a long history put the offending event several screens from the trigger. It is now 9 events
  and the marked ones, with a slider.
- Sources from the client library are long and differ at the end, so names are cut in the middle.
