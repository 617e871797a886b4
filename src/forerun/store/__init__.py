"""The store node: replicated records and blobs. forerun.sink is its client."""
