# First use

**Method.** A fresh clone, with only the README and `docs/` read. The demo and the first rule; then a shop in Go and a bank in Node.js,
outside the checkout, with one rule (`placed as o -> paid as p`, `where: p.amount >= o.total`) and two rule tests. Each way of breaking it
was looked at with `rove explain`, and the lost context on the page too. Then the rules were changed, verdicts were forwarded to a webhook, and
about 50 command lines, most of them wrong, were tried on a terminal.

**What got in the way.**

| step | what happened | change |
|---|---|---|
| The README's first rule, pasted whole | `rove up &` was not listening yet, and the next three commands failed. | The README uses a second terminal. Making commands wait for a refused connection was weighed on paper: it would slow the answer to every wrong `--url`. |
| `rove rules put order.yaml`, on the README's cluster | It said "version 2", and the parcel rules were gone. Every parcel event would have been refused and dropped from then on. | The command refuses a file that leaves out an entity, without `--remove-entities`. A note would come after the loss. `PUT /v1/rules` still replaces all. |
| The bank sends `payed` | `explain` said "paid never happened", under a table that listed `payed`. | A hint names both, in the text and on the page. The test for slips, shared with `rules check`, would have missed this very case, since it allowed one letter for one. It now allows two for one. |
| The shop sends `shiped`, the trigger | "No rule has been triggered", and no verdict. `rove rules` could not help, since other keys had spelled it right. | The same hint, which is why it belongs to the key and not to a finding. |
| A rule test omits an attribute | It failed with "a guard or where could not be evaluated", and did not say which attribute. `explain` did, on the cluster. | A failed test shows the values that `explain` finds. |
| `rove rules put` with `when: shippd` | It was stored without a word, although `rules check` warns of it. | `put` prints those warnings. |
| Services started before their rules were stored | Their events were refused and dropped. `OnError` said why. | The docs say to store the rules first. |
| A second `rove up` | "port 7701 is not free", with no way out. | It names `--port`. |

The docs also gave two limits in two versions (the trace log's default size, and the size of a rules file), and used port 7700 for peers on
one page and for HTTP on another.

**What worked at the first try.** Both libraries installed as described, and context went from Go to Node.js and back. With the context
lost, `explain` and the page named both missing links. With an attribute left out, `explain` named it. The webhook got each of the
four bad verdicts once. The other wrong command lines named their cause, but for one: `rove verdicts`, pointed at the bank, which answers 200 to
anything, had said nothing when it was stopped after 4 s.

**Left as it is.** A library with no `Nodes` and no `ROVE_URL` fails, although commands default to `rove up`'s first node: a service in production
should not fall back on loopback. Source names such as `shop.ViWBtrQn#0` are long in sentences, but tell two processes of one service apart.
