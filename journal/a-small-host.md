# A small host

## Metrics

With 3,000 rules a holder has 19,000 series, and a scrape took 128 ms on a busy machine. Prometheus's library made a dozen objects for each, and then checked and sorted them.
The node now appends the text itself, and the first scrape of a new process took 51 ms. The library still reads Go's and the process's own figures.
