# The peak with real books

## The question for separate machines

At a twentieth of [the target](../bench/books.md), the nodes took 3.3 cores and the load 2.8, and on eight cores the load no longer kept up. So 32 cores carry about
a seventh. There a partition has some hundreds of open manuscripts, where the target has thousands; and no zone can lose its power.

**The question:** at half of the target, on nodes that each have about as much as they would at the whole, what breaks first? Is anything lost when a zone loses its power, and are
150,000 laptops back within a minute of reconnecting at once? Seven minutes will do.
