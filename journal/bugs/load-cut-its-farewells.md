# `rove load` cut its slow links before their clients had ended

The chart's test got 94 forwarded verdicts where 84 were due. The others were marks of `rove.process`, two for a run of `rove load`.
They named the two processes behind slow links. Those links ended with the run, before the clients said farewell, so the cluster rightly took them for vanished.
The links now last until the clients have closed. Our first guesses were starved copies and too little time for the farewell, and both were wrong.
