"""Child processes that fetch bursts of small results from workers for a store. See journal/publication.md."""
